# Sick machines beside stripes

**Problem.** With parity, a [slow node](slow-nodes.md) dissolved a stripe in every job, and went on with work that others had done. Two deaths doubled a job's time. A slow link was not judged at all.

The figures are seconds for a cumsum on the rig's `even`, with at least a 64th of each output checked. *Before* is a release build of b2ca3127, and *after* a debug build, taken in turn unless a row says otherwise.
The machine's disk was crowded, so **the nodes' files were in memory,** still paced at 40 MB/s. Runs that shared their cores with compilers are given apart.

| | Before | After | Times the healthy job |
|---|---|---|---|
| No fault, and no substitute or hedge | 8.0 8.0 8.3 | 7.8 7.9 7.8 | |
| Two nodes killed after 4 s | 17.6 16.7 16.1 | 12.6 13.9 13.5 | 1.6 to 1.8 |
| The next job, at once, beside a disk at a quarter | 14.2 14.5 13.9 | 11.5 11.1 11.4 | 1.4 to 1.5 |
| The next job, 12 s later, beside a disk at a tenth | Not run | 10.0 9.6 9.3 | 1.2 to 1.3 |
| The next job, at once, beside slow cores | 14.2 13.2 13.2 | **22.7** 10.4 11.2 | 1.3 to 2.9 |
| A link of 1 MB/s, one pair beside compilers | 407 | 11.0 | 1.4 |

A job that follows at once also reads and writes a fifth of a source more, probably because the last one's substitutes are handing their shards back.
The run of 22.7 s made copies and hardly shared its reading. Why is not known. The changes below were timed apart only where that is said.

**The job that first meets a slow disk has no clean figure.** Beside compilers, with a disk at a tenth, it took 12.0 15.4 14.6 before and 19.1 14.0 20.7 after, and then 20.1 20.7 22.4 and 16.3 27.5 26.0.
The debug build needs a third more CPU, which was probably the limit there. As the load fell, it took 15.3 14.0 11.9 before and 11.6 11.9 11.4 after, and read 1.19 sources in place of 1.38.

## Stopping the loser

A stop is a task with a number of its own, so a late or repeated assignment cannot undo it or stop a later task. The coordinator forgets the stopped task, so it excuses no vote, and may ask that node again.
A replica that is merely catching up goes on, since its copy saves a move. A stage ends with its last receipt, so a worker also stops an earlier stage's tasks when it is given a later one.

A race usually ends with the job, so most of the saving is in the keepers of a dissolved stripe. They stop as soon as enough writers are at work, and their holders are told not to wait for them.

## Two nodes killed

| With each change added | Rig | Sources read | Simulator, where a healthy job takes 7.3 |
|---|---|---|---|
| A dissolved stripe's copies start at once, while no more than two nodes are down. Its keepers stop, and the catalog's voters keep their speed | 15.5 15.5 | 1.76 | 12.1 |
| **The copies go to the least burdened disks** | 12.6 13.9 13.5 | 1.44 | 11.4 |

The source's replicas used to come first, and they are the dead nodes' few neighbours. One disk moved 615 MB while another moved 357. Two borrowers also share one reading, which two replicas at different places do not.
The price is more shards to hand back after the commit.

- **A second coordinator** reads the first one's stripes from the job's own precedent. In the simulator, losing the coordinator took 16.9 s before this and the second row, and 11.3 after. Two of the rig's three runs lost theirs.
- **The catalog's five voters** did large work in short pieces for 3 s after any write. On a crowded real disk, the trace showed them at a half to a tenth of their rate. They now do so only while small jobs are about. Small jobs were not timed again.

## Leaving a slow node out

The catalog already had each node's pace, so planning costs one more read. A node that has no work cannot show its recovery.

| Option | Judgement. Only the last was built |
|---|---|
| Forget after a time | A stripe dissolves again each time |
| Test its disk as each job starts | It says nothing of cores |
| Leave it a shard with copies | The job waits for that, or pays for a substitute |
| **Make it a fourth voter on three shards** | It costs the others nothing, and the usual gauges judge it |

Eleven nodes need narrower stripes, so the rig writes 1.8 outputs in place of 1.46. In the simulator, whose shards are all equal, leaving the node out takes 9.7 s, and **dissolving its stripe now takes only 8.8.**

A node with starved cores shows as silent or stalled, which recorded no pace. It now gets the lowest if it goes on answering for 3 s. In two runs of three it then passed its trial, since three shards are little work.
Any doubt now fails a trial. That would have caught one of the two, and was not run on the rig.

## Links

A call's time includes its server's disk. So each node meters, for each peer, the bytes of bulk replies and the time for which one has begun to arrive and not ended.
Comparing nodes' totals would blame all those that wait for the slow one, so each crawling flow is blamed on one end only. A slow sender is only gone round, which in the simulator costs nothing. A slow receiver falls behind, and is replaced.

**The first bar was too low.** With a quarter of the usual rate for 0.6 s, a rig whose cores were starved by compilers blamed at least five links, named 102 substitutes, and took 68 s where the old build took 27.
Those paces were 0.06 to 0.15, and a real slow link's is 0.02 to 0.03. The bar is now a sixteenth for 1.2 s, and a stage blames no more nodes than may be sick. One of about ten later runs beside compilers still had such a verdict.

A trial uses no link, so a slow link records no pace, and each job finds it again.

## What to do next

1. Give the odd group three half stripes, in place of making all of its stripes narrow.
2. Have a trial load the node's link and cores as a real place would.
3. Hold back the handing back of shards to a node that is still slow.
