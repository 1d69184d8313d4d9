# An interrupted recovery cast out sound nodes, and asked for their folders to be emptied

**Found by** the tester of the catalog.

**How it showed.** The power failed once the source had saved the new catalog, and `recover` was run again without that node. When it returned, either it or all the others exited, and said that they needed empty folders. Those held the last copies of many bricks.

**Cause.** The two runs made sibling branches, between which no node could pass. The loser was chosen by a remembered number of voters, which was still that from before the recovery.

**Fix.** A fence records the attempt's id, so the source goes over to the run that repeated it. Any other node of a [provisional](../provisional-recoveries.md) recovery joins the catalog in use at its next start, with its bricks.

The tester also suspected that parted recoveries could exchange cells, and they could: a call for cells named only restores and resumptions, though two recoveries can have the same job ids. It names the whole lineage.

**Tests.** `the_source_of_an_interrupted_recovery_joins_the_next_one`, `an_abandoned_recovery_never_displaces_the_one_in_use` and `recoveries_that_have_parted_answer_none_of_each_others_calls_for_cells`, in the catalog.

**Cost.** Greetings, fences and replies to heartbeats have new fields. Not timed.
