# Large runs

**Aim.** The four jobs, the lab day and three faults at once, on 300 and then 1,000 one-core VMs, with 200,000 chunks and 512 MiB a node.
The figures for 300 are in [docs/performance.md](../docs/performance.md). Machines were scarce, so the rehearsals ran on as many as could be had,
and 1,000 were not tried. Seconds, for all three runs:

| Nodes | Floor | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|---|
| 24 | 0.83 | 1.53 1.23 1.35 | 1.15 1.09 1.19 | 1.05 1.04 1.14 | 1.99 1.12 1.46 |
| 253 | 0.91 | 2.54 1.60 1.79 | 1.34 1.80 1.30 | 1.60 1.42 1.23 | 4.32 3.08 2.77 |
| 253, hedging only around a lone silence | 0.91 | 2.33 1.84 1.73 | 1.62 1.56 1.35 | 1.11 1.35 1.25 | 3.90 2.74 2.33 |

| Nodes | Small jobs' p95: alone, beside | Slowest job with three nodes out, and healthy | Repair | Cells compared |
|---|---|---|---|---|
| 24 | 117, 238 ms | 3.87 s, 1.9 | 4.7 GB in 7.1 s | 99 to 100% |
| 253 | 192, 256 ms | 3.63 s, 2.7 to 3.0 | 5.6 GB in 5.5 s | 10 to 56% |

**What size changed.**

- **A first job hedged against itself.** While a node opens 250 connections, many pings are late. The first smoothing on 253 nodes hedged 15,082 of
  its 36,000 calls, and each hedge made another keeper read a brick. A hedge now waits while more than three peers have just fallen silent, which left 588.
  That job still takes about a second longer than the next, and connections close after a minute, so a quiet lab will often pay it.
- **The tail grew, and the middle did not.** The median node took the same time on 300 as on 12, but for smoothing. The slowest took 2.3 to 2.6 times
  that. The floor's slowest node took 2.2 times its median too.
- **Faults cost less.** Three lost nodes are 1% of 300, and their 36 shards are copied once each, whatever the size.
- **The spread check was slower than on 24**, where 25 s covered everything. It was not profiled. A pencil through time touches about 80 shards.

**Wrong guesses.** We expected the coordinator or the leader to be the busiest machine. Those were ordinary keepers, and two of them were among the
busiest under both loads, which suggests slow VMs and not hot data. We also expected [pace](pace.md) to cut the tail, and it did not.

**The floor's meaning changed.** It was the time until the last node had answered. Reaching hundreds of nodes from one would have lengthened that, and flattered
every ratio, so it is now the slowest node's own time.
