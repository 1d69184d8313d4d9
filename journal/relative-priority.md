# Priority by what is left, and short pieces at the disk

**Problem.** Only a job under 16 MiB a node had priority, and a lab's small jobs are 40 to 400 MB a node. Even tiny jobs took three times as long beside a whole one on disks of 25 MB/s, since two writes of 2 MiB
that have been started hold such a disk for 170 ms.

## Medium jobs

A stage is *medium* on a node if another there has eight times its bytes left. It gets sixteen shares of the cores, its own threads at the disk, for which large work pauses, and no throttle on its copies.

| Option | Why not, or why |
|---|---|
| Treating it as small | Its reads and writes would start without limit, and tiny jobs would wait behind them |
| Ordering every task by its job's bytes left | Like jobs would no longer share by user, nor read one source in step |
| **A third class, relative to the node's other work** | Built. It is fixed when the stage starts, so a far larger job that comes later shares evenly |

A cumsum of 32 MiB on five nodes with emulated disks of 25 MB/s took 0.61 to 0.91 s alone. Beside one of 448 MiB it took 1.28, 1.26 and 1.37 s before, and 0.73, 0.66 and 0.76 s after.

## Pieces

For 3 s after a small or medium job, large tasks at a slow disk run one at a time, or four on 32 cores. Each moves pieces of 2 to 6 ms and gives way between them. Smaller writes [lost before](disk-sharing.md)
because they were always on and never paused. The cut is made above the disk's meter, so that a pause does not make a node seem slow.

12 nodes with such disks, ten jobs of 30 x 30 x 30 cells a second, 100 jobs a run, all checked. Milliseconds at p50 and p95:

| | The machine's load | Alone | Beside one whole job | Beside four |
|---|---|---|---|---|
| Before (542b0b4) | 65 | 37, 56 | 125, 197 | 109, 163 |
| Writes in pieces | about 110 | 86, 300; 43, 60 | 93, 138 | 81, 147 |
| Reads too, with the new schedule of reads | 145 to 155 | | 53, 155; 43, 97 | 56, 142 |
| The same | 200 to 265 | 42, 62; 44, 62 | 102, 979 | 108, 535 |

One more run, at loads of 240 to 440, took seconds even alone. The median is now near that of a job alone, but p95 is 1.6 to 2.5 times it at best, against a target of 1.5. How much of that is the crowded machine is unknown.
Other changes made the whole job quicker meanwhile, from 4.4 to 3.2 s, so the pieces' cost to it was not measured, nor was any fast disk.

## Next steps

- Trace the tail on a quiet machine. A stream's reads ahead, a preload, and reads on the computing threads are not cut.
- Let a run change its class as others come and go.
- Order a link's bulk messages by class. Only copies give way now.
