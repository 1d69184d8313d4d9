# One stalled disk hung uploads, reads, exports and `verify`

**Found by** the storage and history testers, who stalled the writes of a node that still answered pings.

**Cause.** Calls wait for as long as their peer answers pings, and an upload's part waited for all three replicas.

**Fix.** A part waits only a little for a replica that is far slower than the others. A node whose test of its disk has taken 20 s counts as
silent. It then refuses any call or HTTP request that has waited 3 s, so every caller goes elsewhere with no rule of its own. It does not if
most nodes are silent, since they may share one busy disk.

**Tests.** `half_dead::an_upload_and_a_verification_do_not_wait_for_a_stalled_disk`, `a_node_whose_disk_has_stalled_is_replaced`,
`slow_and_full_disks_and_a_stall_of_all_cost_no_node_its_place`, and the history check's `stall-disk`.

**Cost.** In the first 25 s of a stall, `verify`, an export, or a request sent to that very node may still wait.
