# Slow nodes

**Problem.** On 12 one-core VMs the median node finished a cumsum in 0.65 s, level with the floor, and the job took 1.3 to 1.5 s.
Sampling each node's CPU time showed why: one node needed twice the others' time for the same bytes, in all 22 jobs over seven minutes.
Every keeper computes its own copy, so nothing can take work from it once the array is placed.

| Option | Result |
|---|---|
| Weigh nodes by a probe of the codec when they start | No use. 40 ms samples on one VM jumped between 4 and 8 GB/s, and ranked one of the fastest nodes in jobs among the slowest. |
| Have idle nodes copy the slow node's last shards | Not built. A shard takes about as long to send as the slow node has left, and it breaks the 2% limit on traffic. |
| [A fourth copy](fourth-copy.md) | 2 to 15% on an earlier set of VMs, for a third more disk |
| **Measure pace in real jobs, and weigh new arrays by it** | Below |

A commit carries each node's bytes over its time, against the median node's, and the catalog keeps a moving average. A new array is dealt
evenly. Then each node under 90% hands places to its next 11 neighbours on the ring, while that lets both finish sooner. Other groups are
untouched, so noise changes nothing and a node's groups stay few.

Measured on 12 VMs with 6 GiB of `wide`. A busy loop halved two nodes' share of their core, to stand for older machines. One array was made first, then
eight jobs ran, which put the two at 63% and 71%, and then a second was made. Seconds, with the two arrays taken in turn:

| | Dealt evenly | By pace |
|---|---|---|
| cumsum | 1.88 1.67 1.61 2.00 | 1.19 0.94 1.21 1.55 |
| ffill | 1.12 1.35 1.40 1.49 | 1.06 1.07 0.94 1.25 |
| cummax | 1.14 0.98 1.40 1.07 | 0.89 0.74 0.79 0.85 |
| smooth | 2.18 2.23 2.04 2.38 | 1.94 1.76 1.70 1.61 |

On 253 VMs with no busy loop, after twelve jobs had put the slowest at 70%, it gained nothing. Cumsum took 2.77, 1.74 and 1.70 s dealt evenly,
and 1.86, 2.03 and 2.15 by pace. Smoothing took 4.10, 2.87 and 2.79, against 2.57, 2.78 and 3.16. The first even runs also opened connections.

**Choice.** By pace: 20 to 30% where some nodes are always slow. Stored arrays are never moved for it, since a VM's luck changes faster than
terabytes can follow.

**Wrong guess.** We took the slow VM for a slow machine. Twenty minutes later it was ordinary, all twelve were between 92% and 109%, and both
arrays were dealt evenly. Yet some node still took 1.5 to 2 times the median in most jobs, a different one each time. Only a spare copy can help with that.

## Removed in 0.6.0

**Problem.** On twelve machines of four cores, nodes held 4.5 to 12 GB of one array, by their pace while it was made. The node with the most was often the slowest in later jobs.
The wrong guess above had been the warning: a rented machine's speed changes within minutes, and an archive stays for years. The simulator shows it too. One job with a disk at a fifth of its rate left that node with almost none of the next array, although the disk had recovered.

| Option | Judgement |
|---|---|
| Average the pace over more jobs | It would still weigh a lasting thing by a passing one, and would keep the trials, which exist only to let a node back |
| Equal shares | The fastest for jobs, but the smallest disk fills first |
| Shares in proportion to the disks | One node with four times the disk would have four times the work, and every job would wait for it |
| **In proportion, up to the median node's disks** | Equal nodes get equal shares, and small ones fill no sooner than the median one |

A node registers the size of its disks, and the catalog's moves use the same shares. The code that handed a slow node's places to its neighbours now does so for a small one.
The measure of pace, its moving average and the trials are gone. So is the 20 to 30% that the table above gained where some nodes are always slow: moving work within a job must win that back.
