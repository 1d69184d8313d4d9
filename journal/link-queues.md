# Small jobs behind a link's queue

**Problem.** With parity, a whole job keeps every link about 90% busy. On the rig's `even`, ten one-brick jobs a second had a p95 of 54 ms alone and 523 ms beside a cumsum.
The disks were not the cause: the slowest replica's own time stayed at 40 ms. With the same disks and unlimited links, the p95 was 85 ms.
A small job makes about ten round trips in a row, for its token, its plan's witnesses, its two writes to the catalog and its assignment. Each waited behind up to 26 ms of cells at each port.

The figures are milliseconds at p50 and p95, for 80 to 120 jobs of 30 x 30 x 30 cells, all checked. Each is one run, on a machine that was also compiling.

| Option | Beside one whole job | Beside four | The cumsum alone (s) |
|---|---|---|---|
| Before (85edf82c) | 269, 523 | 195, 359 | 7.9 |
| Every route's window limited, probably to 64 KB in effect | 120, 183 | | 8.2, 7.8 |
| Every socket's buffer limited to 20 KB | 73, 104 | | 8.3 |
| To 10 KB | 72, 102 | | 8.3, 7.9 |
| The smallest window that keeps 70% of the peak rate | 207, 502; 262, 506 | 230, 406 | |
| **A window of 0.2 ms at the peak rate** | 66, 110; 69, 104 | 82, 152 | Not narrowed |

The first three trials changed only the kernel's settings. They showed that a near link needs next to no queue to stay full, since a keeper takes from eight holders at once.

**Searching for the window ran away.** It was halved or doubled every 100 ms. A node's rate often falls because its senders are busy. It then widened its windows, which took its senders' links from other nodes, and those widened theirs.
A backlog in the sockets also gave peaks of 52 and 137 MB/s on links of 40. Those runs had a crowded real disk too, but the windows' log shows the runaway by itself.
So the window no longer reacts to a shortfall. Only a rate under 35% of the peak, for a second, ends the narrowing, and then for eight seconds.

| Not built | Why |
|---|---|
| The old throttle of three stretches | That is still about 20 ms of bytes, and it [left links idle](parity-speed.md) |
| Marking more packets as urgent | The catalog's are marked already. Neither the rig nor a plain switch heeds that |
| Pacing the senders | It needs a share of each link for each flow, and Linux still sends 64 KB at a time on a near link |
| Narrow windows at all times | They cost wake-ups, and were not tried on a real network. A job that runs alone is left as it was |
| Each node deciding from its own small jobs | One node with wide windows fills its senders' queues. So the leader tells all, in its replies to heartbeats |

Narrowing starts once a job of under 2 s has run beside a longer one. It takes about a second to begin, and lasts until 30 s after the last such job. It does not apply between nodes that are over 1 ms apart.

## What is left

**The target of 1.5 times is missed.** Alone, those jobs' p95 was 46 ms, so it is 2.3 times beside one job and 3.3 beside four. The two runs of the chosen row kept their files in memory.
The rig's `day` went from 378 ms alone and 930 beside, on a real disk, to 366 and 707 in memory. A small job's carries and halos still share a connection with cells, and a lane of their own is the next thing to try.

**At loads of 130 to 195, these jobs took 4 to 50 s beside whole ones,** in four runs of four, and the leader changed in two. The old build took 0.6 s at a load of 120, and 10 s at 127 on five cores.
So a starved machine does that to both. Whether narrow windows bring it on sooner is not known, since their CPU was not measured.
