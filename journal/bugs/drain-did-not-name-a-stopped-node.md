# A drain waited for a reserved node, and nothing said so

**Found by** an earlier tester, after [the fix that makes it wait](old-copy-went-beside-a-silent-member.md).

**Cause.** A draining node keeps its copies while another node that has the same data is silent. A reserved node is not replaced for its silence, so that can last a week. `status` named only the jobs that hold up a drain.

**Fix.** `status` and `node drain --wait` name those nodes too, and so does the new field `waits_for_nodes`.

**Not chosen.** Ending the drain anyway would delete one of three live copies, and the drained machine is about to go for good. The wait stays, and the manual says so.

**Test.** `a_drain_names_the_stopped_node_that_it_waits_for`, in the catalog.

**Cost.** None known; not timed.
