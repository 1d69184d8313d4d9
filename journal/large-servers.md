# Nodes with many cores

**Problem.** On [twelve machines of eight cores](where-the-time-goes.md#twelve-machines-of-eight-cores), a cold cumsum took 5.4 to 6.8 CPU seconds a GiB, where machines of two cores took 1.7. Its cores were two thirds idle.

## The cause

Three rules went the other way on those machines, and each added to the next.

- **Local carries want 15 columns on a node of eight cores,** and each node had ten. So the scan used the tree and [its queue](loaded-bricks.md).
- **The queue's head grew with `--memory`.** It was 85 bricks of a node's 200, where two cores have 21. All of those were pinned as the job began, before the disks had proved fast.
- **The source fitted in half the memory,** so it went through the page cache. A pin is then a second copy of the same bytes, in fresh pages, and six threads made all of them.

One node with `--copies 1 --threads 8 --memory 8GiB` shows it, on an `ocean` of 8192 x 256 x 480 cells, which has the same bricks and ten columns.
Each change was a switch in one build, and the machine's load was about 100. These are CPU milliseconds a GiB for one vote, in two rounds.

| | All | The threads that read ahead |
|---|---|---|
| As it was | 1,830 2,620 | 891 1,229 |
| **No pin behind the page cache** | 1,090 1,010 | 59 48 |
| No queue at all | 1,030 1,310 | 43 51 |
| Local carries | 1,760 750 | 51 40 |
| Direct reads | 1,710 970 | 629 144 |
| Direct reads, and **a head of 20 bricks** | 1,280 1,090 | 232 48 |
| Direct reads, and local carries | 920 750 | 152 59 |

Three votes' pins are thus 2.7 to 3.6 s a GiB. The runs differ so much because a fresh page costs several times more if the host of the virtual machine has taken it back.

## What changed

A brick that a node reads alone, and through the page cache, is loaded there and not pinned. The queue's head has at most 1 GiB of cells, or two bricks for each core. Nodes of up to 2 GiB keep the head that they had.

In turn on that node, the cumsum took 3.97, 3.59 and 2.05 s before, and 1.98, 1.72 and 1.64 after. Its CPU went from 2,140, 1,100 and 1,190 to 820, 800 and 770. A quarter of one output was compared, and was exact.
A job's `bytes_read` now counts a third of such bricks twice, since it includes what the cache answers. The rig has no page cache, so it pays for those.
