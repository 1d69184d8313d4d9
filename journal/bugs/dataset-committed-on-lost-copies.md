# A dataset could commit on copies that were lost after a variable was drafted

**Found by** the tester of the core.

**How it showed.** Two of nine nodes were erased after an import's first variable. Ten seconds later the import reported success, with one live copy of some bricks.

**Cause.** The rule that a commit rests on live nodes was applied when each draft's job ended, which may be hours before the publication.

**Fix.** The leader puts the nodes that it does not hear into the publication. That is refused as a `conflict` unless each draft's shards have all their copies on other nodes, and the client then drafts again. The refusal is logged, so a late repeat cannot publish.

A rule of settled replicas alone would refuse fresh drafts for as long as any of their nodes is filling its set. So a draft notes the incarnations of such nodes, whose receipts it has, and they count until they restart.

**Tests.** `a_draft_that_has_lost_a_copy_is_not_published` and `a_publication_that_rests_on_a_silent_node_is_refused_for_good`.

**Cost.** If a draft's node is down, or has restarted and not yet checked its bricks, as the write ends, the write starts again. Jobs reuse their work, and uploads send their cells again. Not timed.
