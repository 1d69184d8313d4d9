# Relays

**Problem.** Every request asked the catalog's leader about its token, and every read about its version and its shards. The leader kept a connection to each node,
and sent each its own copy of an array's coordinates. With a reader on each of only 150 nodes it used 45% of a core. Names must stay linearizable, and revocations final, whatever the clocks do.

| Option | Verdict |
|---|---|
| Leases on tokens and versions | Not built. A suspended machine outlives its lease |
| Deputies that follow the log, and ask only for a read index | Not built. Each would hold the whole catalog, which is gigabytes after a year, and a replacement would need a snapshot first |
| **Relays that hold nothing, and send reads in batches** | Chosen. A batch shares one confirmation by the voters, and any node can take over at once. The leader still answers each distinct question |

Nobody appoints a relay. Each node takes the first 24 live members that have no seat, and ranks them by a hash. The leader's greetings, and the tests of whether a node can be called, go through
relays too. Otherwise a new leader would open a connection to everyone.

## Figures

In the simulator, 1,000 nodes start within a second. Each fetches 100 KB of labels, and then checks a token, opens a name and locates a shard ten times. Counts cover 11 s, with heartbeats and Raft.

| At the leader | No relays | 24 relays |
|---|---|---|
| Connections | 1,003 | 32 |
| Calls | 24,517 | 5,677 |
| Sent | 108 MB | 5.3 MB |

Neither had an error or an election, but the simulator charges nothing for CPU or handshakes. A new leader of 200 had 74 connections in its first 30 s.

`python -m crowd BINARY everyone 150`, with optimised builds, three runs each. Other work kept the machine's load between 75 and 440. Each reader pauses for 50 ms between reads.

| | Before (542b0b4) | After (db3eb99) |
|---|---|---|
| The leader's share of a core | 45%, 44%, 43% | 16%, 22%, 21% |
| Its connections, of all kinds | 169, 169, 169 | 192, 48, 49 |
| Reads in 10 s | 24,646, 24,287, 24,746 | 11,954, 20,676, 20,086 |
| Their median wait, ms | 6.0, 6.2, 5.7 | **30.0, 16.5, 18.1** |
| A lone reader's, ms | 3.7, 3.5, 4.2 | 3.6, 4.0, 4.1 |

Of the 49 connections, 33 were the catalog's. The 192 were not told apart. Probably that leader also stored a brick that every node read.
The target of 20% is just missed. The gains of the relays, of the pacing and of the saved second question were not measured apart.

**The price is the wait in a crowd.** Twenty-four relays that each send a batch every round trip could keep the leader as busy as before. So a round lasts 0.5 ms longer for each batch past
the second (`BATCH_GAP`). That caps batches at about 2,000 a second, and does nothing below it. A longer gap should meet the target, with longer waits still.

**One question a read.** The reply to a check of a token says where the log stood. A version that was opened at that same position is still there, so the read asks nothing more.
Locations are fetched in aligned blocks of shards, since a cache that was keyed by the exact list seldom hit.

## A relay that fails

A call that is 0.2 s late has its relay probed, and 0.2 s later two others, and then five more. That fits in the second by which a heartbeat may be late.
Probes are hedged and requests are not, since a commit can be 700 KB. A relay that answers and has no leader is kept, or a lost leader would send every node to the voters.
With two relays dead, paused, walled or cut one way, no read in the simulator took a second, and no other node was shown silent. Nor was one when two of 60 processes were stopped.
The history check passed on 40 processes under kills, pauses and restarts, and so did 120 seeds from 500,000,000, which use two relays.

## Cells and Raft

Pacing cells [had failed](bugs/57-readers-deposed-leaders.md). The catalog's short calls now have their own connection, with a priority and a DSCP class. Seven nodes in network namespaces
had links of 1 Mbit/s and Reno, and 140 readers of cells for 30 s. The newer build was not optimised. Totals of three runs:

| Queue out of a machine; into it | Before: elections, 503s | After |
|---|---|---|
| Linux's `pfifo_fast`, 1 s; plain, 50 ms | 2, 8 | 0, 0 |
| The same; 1 s, with the class served first | 2, 51 | 0, 0 |
| Plain, 1 s; plain, 1 s | 2, 5 | **3, 15** |

Some readers gave up after 40 s in every run. With BBR and 4 Mbit/s, neither build had an election. The simulated links honour the priority, so the last row has no test.

## A submit that never ended

Seed 757 had a voter cut off and a lossy network. We first blamed a lost request for room in the log, which holds a lock. Raft's log showed a snapshot about every second instead: each retry of a
submit logged its 1.5 MB of labels again, and kept the voters too busy to finish the next. The leader now answers for a piece that it has. The seed passes with the same faults, though other changes have shifted its timing.

## Next

- Run on separate machines. Nothing here has.
- Nodes register directly, so a cold start still opens a connection from each, and sends each the list of members. Greetings could name the relays. `settling_time`, 20 s on 1,000 nodes, could then be constant.
- Any write makes the next read of each version ask again. A count of expiries would do in place of the log's position.
- Holdings pass through one by one.
