# Clients took all of a voter's files

**How it showed.** Four voters that could open 1,024 files were each given 1,200 idle clients. Adding a node and running one small job then took a minute,
which is how long a node keeps an idle client.

**Cause.** The limits of 8,192 served and 8,192 new connections took no notice of the process's limit. With no files left, a node accepts nothing and opens no brick.
Peers share the port with clients, so they waited in the same queue.

**Fix.** Served clients get half of the files, and new connections a quarter, with whatever the served ones leave of their half (`transport/src/listener.rs`).
The node therefore always accepts, and a peer leaves the count as soon as its handshake ends.

A fixed third for each kind was considered. It would need 15,000 files for 5,000 readers who all connect before any asks, where sharing needs 6,700.
A second port for peers would change every firewall's rules.

**Test.** `test_crowds.py`.

**Still open.** The last quarter must hold the node's peers and bricks, so a voter of a few hundred nodes needs more than 1,024 files in any case.

**Cost.** With fewer than 16,384 files, clients begin to wait sooner.
