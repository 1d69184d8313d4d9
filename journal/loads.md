# Reading once for reductions

## The problem

Three everyday cases left disks idle, or read the same bytes many times.

- An area mean adds a map's bricks in a chain, and each brick was read only once its seed had come.
- Eight different reductions of one source each read it.
- Eight identical jobs raced for each brick, and the scheduler gave substitutes to those that were only waiting.

## Options

| Option | Judgement |
|---|---|
| Smaller portions, so that a chain's links overlap | It [was slower](everyday-jobs.md#the-loser-a-pipelined-chain) |
| Plan reductions that are submitted together as one job | A job has one output, and users' jobs come at different times. Not built |
| Keep stretches in the cache for other jobs | A stretch is named by its tiles' order, which depends on the axis. Not built |
| **Load the brick, and let every pass that waits for it use that** | One mechanism serves chains and company, whatever the axes |
| Keep a loaded brick for jobs that have yet to come | On the rig a node's whole source would fit, which flatters it. On real machines the page cache does that. Not built |

A pass notes its interest in a brick before it waits for anything. The brick is loaded if that pass has a seed to wait for, or if another job or operator wants the same cells.
Otherwise the pass streams its tiles as before. A source that is in the page cache is never loaded.

- **Witnesses must read early too.** An author asked them only once it had its seed, since a stored total's key had the seed's hash. The key is now the sum of the pieces' own keys, which takes no reading.
- **Loads that wait for seeds can fill the room.** The last pieces of a chain are asked for first. So a pass waits for its load only while the node has work, and otherwise reads for itself. Without that rule the simulator's test hangs.
- **A pass that used another job's load looked slow,** since its own job had read nothing there. It now counts those bytes as work done.

Identical jobs are left to [the queue](../docs/queue.md), which knows every running job. The later ones wait for the first, take it as their precedent, and link its bricks. They trust what was written while they waited.

## Figures

These are single runs on the [rig](rig.md)'s `even`, with 12 nodes at 10 MB/s and debug builds. The machine's load was 50 to 100, so the bytes are firmer than the times. Bytes are multiples of the source's.

| Source | Job | Limits | Read | Sent |
|---|---|---|---|---|
| 64 maps of 1280 × 2560 | Area mean | 4.4 → 2.7 | 1.7 → 1.7 | 1.8 → 1.5 |
| | A mean over time, before, for comparison | 2.7 | 1.9 | 1.5 |
| 128 × 50 × 136 × 224 | Area mean | 7.0 → 3.8 | 2.2 → 1.9 | 1.6 → 2.1 |
| | Eight reductions | 32 → 14 | 22 → 9.9 | 16 → 8.6 |
| | Eight identical cumsums | 10.3 → 4.8 | 7.9 → 4.2 | 2.8 → 2.2 |

In the simulator, a mean along a chain of 32 bricks went from 4.5 s to 1.4, and eight reductions from 2.8 readings to 1.2.

## What is left

- **Eight reductions miss their target of 4 limits.** Their totals and results alone sent 2.4 sources, since these bricks are only 128 steps deep. Spares borrowed another 1.9, with about 2,000 hedges a job.
  Each brick was loaded about once, but jobs waited up to 30 s for their keys behind the others' disks and links, and then read alone. The jobs also used 200 CPU seconds, on a machine that had few to spare.
  [A larger source on quiet cores](everyday-jobs.md#what-stands-in-the-way) took 10.5 limits, and showed why.
- **A deep array's seeds are large.** Its bricks are 14 to 20 cells wide, so seeds add 0.56 sources, and cross 16 busy links in turn.
- Identical jobs took 18 s for the first, and 11 s more for the rest. A replica that had lost a shard to a substitute probably made it again.
- A reduction of a scan or a stencil, and a climatology of whole columns, share no loads.
