# Giving orders to a thousand nodes

**Problem.** The coordinator sent every node its own order, and each order carried the whole placement. At 1,000 nodes that is about 58 KB a
node and 58 MB a job, from one core that also has its own bricks to make, over a network that carries 40 to 160 MB/s. It also needed
1,000 handshakes, from a different node for each job. This came from arithmetic, before any large run.

| Option | Why not |
|---|---|
| Send each node only the routes that it needs | The coordinator would walk every brick's tree, hedges included, and still open 1,000 connections |
| Cache the placement by hash | The first job on an array, and each after a repair, still pays in full |
| Ask for routes when they are needed | A round trip in front of every carry, to one hot node |
| **Squads** | Chosen. Only this one was built |

The coordinator keeps at most 32 lines. Each goes to the first node of a squad, which passes the orders on and answers when all its nodes
have. Neither sends more than 32 placements, or 1.9 MB. With 32 nodes or fewer every squad is one node, so a small job's path is as it was,
and there is one code path. Squads are runs of nodes in order of id, so a relay's connections are open from the last job.

Three details matter:

- A node that has finished must answer a later order at once. Otherwise its idle wait holds back its squad's receipts.
- A node that seems down leaves its squad and is asked directly, since it may be cut off from the relay alone.
- An answer may be overtaken by a direct order, so each carries a serial, and only the last counts.

The simulator gives a cluster one or two lines in half of its seeds, so that relays meet every fault there.

**Stand-ins** were chosen at a tick every 100 ms. They are now also chosen as each report comes, for that node's shards alone.
