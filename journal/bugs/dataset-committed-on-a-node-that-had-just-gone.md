# A dataset could commit on a node that had just been lost

**Found by** the known issues, and then by the tester of the core.

**How it showed.** A node was erased or paused, or its disk failed, right after a dataset's last draft. The write succeeded 0.01 s later, with two copies of some bricks.

**Cause.** A publication [counted every node that the leader heard](dataset-committed-on-lost-copies.md), and the leader takes over a second to miss one. An array's commit had [a roll call](commit-cited-a-node-that-had-just-gone.md) for that, and a dataset's had none.

**Fix.** The node that takes the publication calls the roll of the drafts' holders, which test their disks as they do for `can-stop`. One that has restarted and not yet registered answers no. The caller's own failure to reach a holder proves nothing, so the leader calls such a node itself. If it gets no answer either, the node's next heartbeat or its silence decides. The publication is then refused as before, and the client drafts again.

The leader does not call every holder, since its work must not grow with the cluster.

**What no fix can end.** A node can fail between its answer and the commit's write. A disk that has only stalled counts for 20 s, as it does everywhere.

**Tests.** `a_publication_counts_no_node_that_was_lost_a_moment_before` and `a_publication_counts_a_node_that_only_some_others_cannot_reach`, in the catalog.

**Cost.** One more read of the catalog, and one call and one synced write on each holder. A holder that the caller cannot reach delays the write by up to about four seconds. On seven nodes of one busy machine, the median publication of a small dataset took 4.7, 4.4 and 4.6 ms before, and 15.0, 15.3 and 15.0 ms after, though that build was the less optimised.
