# Large runs

**Aim.** The four jobs, the lab day and three faults at once, on 300 and then 1,000 one-core VMs, with 200,000 chunks and 512 MiB a node.
The figures for 300 and 1,000 are in [the measured runs](runs.md). These are the rehearsals, in seconds, for all three runs.
The one on 30 had the same program as the run on 1,000.

| Nodes | Floor | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|---|
| 24 | 0.83 | 1.53 1.23 1.35 | 1.15 1.09 1.19 | 1.05 1.04 1.14 | 1.99 1.12 1.46 |
| 30 | 0.77 | 1.70 1.39 1.31 | 1.17 1.14 1.10 | 1.01 0.96 1.03 | 1.97 1.74 1.82 |
| 253 | 0.91 | 2.54 1.60 1.79 | 1.34 1.80 1.30 | 1.60 1.42 1.23 | 4.32 3.08 2.77 |
| 253, hedging only around a lone silence | 0.91 | 2.33 1.84 1.73 | 1.62 1.56 1.35 | 1.11 1.35 1.25 | 3.90 2.74 2.33 |

| Nodes | Small jobs' p95: alone, beside | Slowest job with three nodes out, and healthy | Repair | Cells compared |
|---|---|---|---|---|
| 24 | 117, 238 ms | 3.87 s, 1.9 | 4.7 GB in 7.1 s | 99 to 100% |
| 30 | 156, 255 ms | 4.60 s, 1.8 to 2.2 | 4.5 GB in 7.5 s | At least 90% |
| 253 | 192, 256 ms | 3.63 s, 2.7 to 3.0 | 5.6 GB in 5.5 s | 10 to 56% |

**What 300 changed.**

- **A first job hedged against itself.** While a node opens 250 connections, many pings are late. The first smoothing on 253 nodes hedged 15,082 of
  its 36,000 calls, and each hedge made another keeper read a brick. A hedge now waits while more than three peers have just fallen silent, which left 588.
  That job still takes about a second longer than the next, and connections close after a minute, so a quiet lab will often pay it.
- **The tail grew, and the middle did not.** The median node took the same time on 300 as on 12, but for smoothing. The slowest took 2.3 to 2.6 times
  that. The floor's slowest node took 2.2 times its median too.
- **Faults cost less.** Three lost nodes are 1% of 300, and their 36 shards are copied once each, whatever the size.
- **The spread check was slower than on 24**, where 25 s covered everything. A pencil through time touches about 80 shards, and each was read by a
  call of its own, which costs the leader two answers. It now reads up to 32 MiB in a call. The gain was not measured apart.

**Wrong guesses.** We expected the coordinator or the leader to be the busiest machine. Those were ordinary keepers, and two of them were among the
busiest under both loads, which suggests slow VMs and not hot data. We also expected [pace](pace.md) to cut the tail, and it did not.

**The floor's meaning changed.** It was the time until the last node had answered. Reaching hundreds of nodes from one would have lengthened that, and flattered
every ratio, so it is now the slowest node's own time.

## A thousand

Forming, the jobs and the lab day worked at the first try. The median node slowed by 30 to 50% against 300, which it had not done before. We did not
trace that. Past 256 machines the tunnels reconnect to any peer that was quiet for half a minute, and during the four jobs the median machine was
19% busy, of which the node had 11. The leader was now the busiest machine, with two other voters next. Each commit puts 4,000 shards through their log.

**The check brought the catalog down.** All 1,000 machines began `bench check` together. The leader's machine went to 100%, of which the node had
13 to 18%, and it was replaced. Our reading of the logs and loads is that every node then connected to the successor, whose heartbeats were late in turn.
There were 60 elections in 174 s, while the median machine was 8% busy. About 1% of the cells were compared, and none differed. When the checkers had
gone, the last leader kept its place through the lab day and the faults.

| Option | Cost | |
|---|---|---|
| Election timeouts that grow with the cluster | Every lost leader is missed for longer | Not built |
| A thread and a port for Raft alone | The delay seemed to be below the process, in the tunnels, where that would not help | Not built |
| **No campaign for two beats after a change of leader** | Only a second loss within that time is slower | Built, in e20edb9 |

A simulated cluster of 400 keeps its new leader through 4 s of silence, and did not before. On real machines [it was not enough](#again-at-a5cf47c).

**The faults did not coincide.** Each was slow to reach its machine, and they ran in turn, so only the first fell within the jobs. Two lost
and one paused together have been measured on 300, and not on 1,000.

## Again, at a5cf47c

The whole run was repeated on 30 (at 65b736e), 300 and 1,000. One VM of each had four cores, and ran the client beside a node with one thread. The figures at fa6cc4f on 300 had been 2.57 1.99 1.66, 1.32 1.39 1.60,
1.25 1.36 1.15 and 3.33 2.43 2.60 s, over a floor of 0.76. So the jobs take the same time as before, and their ratios are better mostly because the floor was slower.

**The faults coincided this time.** Both machines were destroyed by one call, and the third node paused itself when it saw one of them go.

**The check brought the catalog down again.** All 998 machines began within two seconds. New leaders came 5, 26 and 48 s later, so each lasted just the 20 s for which it
is left alone, where there had been an election every 3 s. It did no good: of 994 checkers whose output we have, one finished, having compared 8 million cells, which were exact. The rest got `unavailable`
or were stopped, and none reported a difference. The first leader's machine was 42 to 61% busy, of which the node had 6 to 11.

We had guessed that the elections were the trouble. They are a symptom: a leader that is left alone still cannot reach its voters while a thousand machines call it. Its process is nearly idle, so we still suspect the
tunnels, but have not shown it. What is left to try is to take reads off the leader. A version never changes, so only a purge needs its word, and a lease like [the tokens'](access.md) could cover that.

**Our mistakes.** We ran that check before any smaller one, and there was no time left for another, so this run's answers are unchecked. The client's folder was too large to bring back, which lost the floor and each node's times.

**The large job gave way more.** Beside the lab day it slowed by 142%, against 15% before. Small jobs now have threads of their own, and on 1,000 they are of up to 540 MB. That is a guess; on 300 nothing changed.

## A keeper far behind

A node keeps about 900 totals and carries in memory, and a 40 TB job has 6,000 bricks a node. The model has the same two numbers: six local nodes with
`--memory 16MiB --brick-bytes 256KiB --threads 1`, and a cumsum of 12,800 bricks, 160 along time. The slow node was stopped for 40 ms in every 60. These are counts, from one run each.

| | Totals computed | Totals read from disk | GB read | Calls |
|---|---|---|---|---|
| As usual | 12,720 | 3,737 | 5.23 | 55,264 |
| With a slow node | 12,720 | 10,852 | 5.23 | 64,634 |
| `--no-reuse` | 17,259 | 0 | 5.70 | 56,219 |
| `--no-reuse`, with a slow node | 22,442 | 0 | 6.24 | 62,858 |

Totals are evicted even with no slow node, but nothing cascades. The stored totals cover them, and only `--no-reuse`, which ignores those, reads bricks again.
