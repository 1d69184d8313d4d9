# A dataset committed on copies that were known to be lost (101)

**Found by** an independent check of 0.5.0.

**How it showed.** Two nodes were catching up while a dataset's first variable was drafted. They finished, and each then lost a disk, which `status` showed. The write committed with one copy of three bricks, and two of 32 more.

**Cause.** A draft had a rule of its own. It trusted the receipt of a node that was filling its replica set until that node restarted, whatever it lost meanwhile.

**Fix.** The receipt now ends when the node reports damage in that set, or joins the set again after leaving it.
The reported case needed no more, but a node that was *still* filling reported no loss at all, since nothing was thought to count on it. `HeldSet::counted` now lists the shards that the catalog counts on, drafts included, and both places that report losses use it.
The remaining copies go through `Custody`, as a commit's do, so a reserved node or a crowded rack counts for as little as it does there. The draft keeps its job's list of nodes that could not take a copy, or a write with a full rack would start again for ever.

**Not chosen.** Counting only settled members is simpler, but no dataset could then be written during a repair of hours. Having a filling node report every loss would restart its filling at each one.

**Tests.** `a_filling_node_must_report_the_loss_of_a_draft_which_then_counts_no_more` and `a_draft_does_not_rest_on_a_node_that_is_reserved_for_a_stop`, in the catalog.

**Cost.** The leader looks through the drafts once for each inquiry of a node that is filling. Entries that 0.5.0 logged replay under the old rule.
