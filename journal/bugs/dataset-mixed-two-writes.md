# A dataset could be a mix of two writes

**Found by** the testers of files and of clients, and in following their leads. A third of the reads beside overwrites were mixed. Rival appends misaligned rows, a repeat after a crash doubled steps, a failed `store` left some variables replaced, and Ctrl-C between two variables was lost.

**Cause.** Each variable was a commit of its own, in three separate loops, and was opened by a read of its own. Only each variable's import listened for signals.

**Fix.** Jobs commit drafts, and one conditional write publishes them ([the design](../datasets.md)). One read opens them. The command keeps one bookmark and one listener for the whole write, and asks nothing after the commit.

**Tests.** `state/tests/datasets.rs` in the catalog, and in `test_whole_datasets.py` the tests of a reader, of rival writers, of a failed store and of appends that were stopped.

**Cost.** New fields and acts in the catalog's format, and three routes. A write that loses a race, or is repeated after a crash, sends all its variables again. Not timed.
