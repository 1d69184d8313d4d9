# Crowds of nodes, readers and versions

The catalog's leader is also a keeper, perhaps with one core, and a job waits for its slowest keeper. So what matters is
the leader's spare CPU. The simulator had said that 1,000 nodes cost little, but it has no TLS, sockets or threads.

Figures come from `python -m crowd`, with real processes on one 32-core machine, and are of one run each. *Quiet* means that
it ran nothing else. *Busy* means that it was also compiling, so trust only the bytes, packets and orders of magnitude.

## Nodes

| The leader's cost | 1,000 before (busy) | 1,000 after (quiet) | 300 after (quiet) |
|---|---|---|---|
| `up`, until all take jobs | 16 s; 8.7 CPU s, 165 MB | 3.9 s; 2.1 CPU s, 41 MB | 1.2 s; 0.57 CPU s, 5.5 MB |
| Idle: share of a core; packets a second | 9.4%; 4,270 | 1.2%; 384 | 1.2%; 385 |
| Idle: another voter; the median node | 0.25%; 0.05% | 0.20%; 0.02% | 0.22%; 0.03% |
| Resident: leader; median node, with 24 MiB of shared program | 83; 39 MiB | 62; 40 MiB | 48; 40 MiB |
| A health check of every node | 107 MB | 2.4 MB | 0.6 MB |
| 20 small jobs and purges in 20 s | 2.6 CPU s | 0.40 CPU s | 0.41 CPU s |
| Leader killed: first answer; all nodes heard | none in 10 s | 1.5 s; 7.7 s | 1.1 s; 1.6 s |

On the quiet machine the old code never finished: it kept 19 cores busy until it was stopped after four minutes. Its output was
lost, so we do not know in which phase. With seven nodes the idle leader takes 0.9% of a core (busy).

| Problem | Chosen | Instead of |
|---|---|---|
| 500 heartbeats a second, each followed by pings | 100 a second, in bunches. The leader sets each node's pause, and keeps voters and coordinators at 0.5 s | A tree of deputies, which would notice a dead keeper sooner. Jobs do not wait for that, so it was not built |
| A slow leader made every node greet five voters, and probe it through each | In a crowd a node asks two, and waits longer before it looks for a detour | |
| P-384 was three fifths of the leader's CPU at the start | P-256 and X25519 | Resuming sessions, which does nothing for first contact |
| Any purge made every node fetch all its holdings | Only the version's keepers hear, and only of that job | Pacing the passes, which only delays deletion |
| Health checks and new clients fetched every node's status | A yes or no, and 32 contacts | |

Putting X25519 first in the list halved the P-384 in the profile, and no more. The server ranks groups for itself, so it
asked again for P-384, which added a round trip. A test now holds the handshake to one try.

One thing still grows with nodes squared: each node gets the whole list of members once, which is most of the 41 MB.

## Whole-array jobs

The `lab` array (3.3 GB, 200,000 chunks), quiet, with one thread a node. All nodes share 32 cores and one disk, so the seconds
say nothing about speed. Samples of 0.6 to 0.7% of each output matched the reference.

| | 100 nodes: seconds, messages, hedges | 300 nodes |
|---|---|---|
| `cumsum`, on new connections | 3.7, 5,699, 0 | 4.4, 14,202, 2,110 |
| `ffill` | 1.7, 5,084, 0 | 3.2, 11,967, 0 |
| `cummax` | 1.0, 4,856, 0 | 1.8, 10,767, 0 |
| `smooth` | 2.1, 6,314, 0 | 4.1, 19,434, 8,774 |
| `cumsum`, two nodes killed and one stopped | 2.8, 5,521, 0; 36 stand-ins | 3.9, 12,270, 0; 37 stand-ins |
| Sockets a node after one job, and after four: median (most) | 133 (239), 222 (298) | 134 (454), 352 (625) |

Scans took six rounds at both sizes, and healthy jobs had no stand-ins.

**With 1,000 processes this failed** at first: pings and hedges fed on the delay that they caused. See [overload](overload.md).

An earlier attempt also lost 222 nodes. Each could start 128 I/O threads, the kernel allowed 32,768 in all, and a node aborted if
a pool was empty when it was refused one. Pools now keep a thread, and no node was seen with more than 24.

## Readers

5,000 clients on 100 nodes read the same MiB at once. None failed, before or after.

| | Before (busy) | After (quiet) |
|---|---|---|
| Sent by each keeper | 623, 877, 619 MB | 641, 652, 631 MB |
| A keeper's peak memory | 806 to 918 MiB | 68 to 72 MiB |
| The largest node 25 s later | 806 MiB | 50 MiB |
| The leader's CPU | 1.3 s | 0.46 s |

A keeper packed tiles faster than it sent them, and a reply's memory was counted only while it was packed. Counting it until
it had left was a mistake too: the simulator found that one paused reader then held the whole budget for ever. A reply now
counts for half a second at most. The figures are from before that limit.

## Versions and clients

Twelve nodes with their folders in memory, busy. 600 clients each run, read and purge a small job every 10 s on average.

| A small job's p50 and p95, in ms | Before | After |
|---|---|---|
| No versions: 1 client; 600 | 8.0, 16.9; 10.3, 24.4 | 5.5, 7.3; 6.9, 18.9 |
| 50,000 versions: 1 client; 600 | 9.8, 27.7; 12.3, 33.5 | 7.2, 16.7; 7.2, 12.1 |

The leader restarts in 1.5 s either way. Memory is the price: with 50,000 versions and 20,000 job records a voter holds 410 to
470 MiB, or 240 after a restart, and another node 110, or 53. Moving the catalog to disk would cure the first, and was not tried.
