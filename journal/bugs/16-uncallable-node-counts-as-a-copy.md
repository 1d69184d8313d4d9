# A node that nobody could call counted as a copy, and was given data

**Found by** the storage, history and operator testers, with a firewall and with a wrong `--advertise`.

**Cause.** Heartbeats and copies both travel on connections that the node itself opens.

**Fix.** Each node asks a voter to call it back. If that fails it asks them all, and counts as silent if three cannot, or all that answer.
It is tested before its first heartbeat counts. The first try asked every two heartbeats, which doubled the calls of an idle crowd.

The call back also used an open connection, so a firewall that stopped only new ones went unnoticed. A caller now tries the port afresh every
15 s, and closes its connection if that fails twice.

**Tests.** `a_peer_that_takes_no_new_connections_is_soon_out_of_reach` in `transport`,
`half_dead::a_node_that_cannot_be_called_is_replaced`, `a_new_node_that_cannot_be_called_gets_no_data`, and the history check's
`close-port`.

**Cost.** About 27 more calls a second in any large cluster. One bare TCP connection every 15 s for each open one.
