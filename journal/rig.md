# A rig on one machine

## The problem

Work on the data path is about the bytes that cross disks and links. On one machine the nodes share a disk, loopback is free, and the page cache
hides a second reading, so a smoothing that reads its source eight times looks no worse than a scan. Many machines show the truth, but are too dear to use for each change.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to slow a disk | A preloaded library makes each read and write wait its turn at one rate | A cgroup's `io.max` caps reads and writes apart, needs root, and lets the page cache through. FUSE would add a process and a copy to every read. Neither was built |
| What if a node goes round that library | The run fails when the kernel has counted more, for reads and writes apart | With one sum, cached reads that only the library counts could hide other bytes that only the kernel does |
| How two builds take turns | Each run has a new cluster and source | Two standing clusters need half as much disk again, and a run that kills nodes could not be repeated |
| Small jobs | `halocline bench day`, under the rig's limits | A load of its own would repeat that schedule and its checks. The price is that each build brings its own client |
| Cleaning up | A namespace of processes, which the kernel empties | A list of children is lost if the rig is killed |

It replaces `benchmarks/cpu.py`, though it neither pins the node to a core nor separates the kernel's time. `versus.py` stays, for many machines.

## What it showed of 0.3.0

These are seconds at 985bb77, on `even`, while other work held the machine's load at 30 to 100 on 32 cores. A job's three runs differed by 2% to 13%.

| Job | Seconds | Limit | Times the limit | Sources read | Sources sent | Outputs written |
|---|---|---|---|---|---|---|
| `cumsum` | 19.9 20.1 19.4 | 6.28 | **3.2** | 3.1 | 0.06 | 3.4 |
| `ffill` | 21.6 21.3 21.7 | 7.20 | **3.0** | 3.1 | 0.05 | 3.1 |
| `cummax` | 11.9 12.5 12.6 | 3.62 | **3.5** | 3.1 | 0.07 | 3.9 |
| `smooth` | 39.7 42.5 37.8 | 7.00 | **5.7** | 8.1 | 0.66 | 3.0 |
| A mean over time | 20.0 20.7 20.5 | 3.21 | **6.4** | 5.9 | 0.20 | 26.6 |
| `cumsum` along longitude | 31.9 33.6 30.9 | 6.46 | **4.9** | 5.0 | 0.63 | 3.5 |
| `ffill`, `smooth` and `cumsum` as one job | 34.2 33.9 32.8 | 6.49 | **5.2** | 6.8 | 0.61 | 3.3 |

A mean writes next to nothing, yet takes as long as a cumsum, because it reads the source six times. A stalled disk adds about 10 s to a job,
but one at a tenth of its rate makes it four times as long.
