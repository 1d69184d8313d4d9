# Separate machines

**Questions that one machine cannot answer.**

1. Does cold throughput a node hold from 12 machines to 1,000, with the answers checked? One machine cannot run 1,000 nodes with real bytes.
2. Can 1,000 nodes all begin to read in the same second, with no error or election? Twice before, that brought the catalog down.
3. Is parity truly synced at the commit? Only a real power cut drops what was not.
4. What makes the slowest of many unlike machines so much later than the median one? The rig's nodes are all alike. A hundred machines show this tail.

The smallest clusters that answer them are 12 machines for the third, and 1,000 for the others, after a rehearsal on 100.

The third is answered. The first two are answered [for 499 machines](#from-12-machines-to-499), since no more than 500 could be had, and one of those never started.

## Method

Each node had a one-core VM, whose disk was capped at 20 MiB/s each way, and its link at 40 MB/s. Traffic went through tunnels that use the same core, and the VMs' processors
differed by up to a factor of two. The source was the `ocean` field with 50 depths, at 250 MiB a node, and `halocline bench` made each run cold.

## Power cuts

On 12 machines (b3b8ae44), a client ran a cumsum with parity about once a second. All twelve lost power, and with it every unsynced write. Two were then destroyed, and ten restarted.
Eleven jobs had been confirmed, the last about a second before the cut, and a twelfth was committed too. Every cell of all twelve outputs was exact. This was one cut.

Two more trials used twelve machines at ff5b5b9e.

- The history check recorded 110 s of load from a thirteenth machine, with parity, shared reading and rims forced. Two nodes lost power, then all twelve did, two were cut off, and all twelve lost power again.
  It passed, with 1,285 commits, 652 jobs with parity and 4,930 reads checked.
- With default settings, all twelve lost power within about a second of the commit of a 3.1 GB smoothing with parity, and two were then destroyed. Every cell of that output, and of three earlier ones, was exact.
  A job that had just begun went on and committed. It was not compared.

## Throughput

| Seconds | cumsum | ffill | cummax | smooth | Substitutes a job |
|---|---|---|---|---|---|
| 12 machines, parity forced (b3b8ae44); other chunks, unchecked | 9.15 | 9.62 | | | |
| 12 others, the automatic rule (a2ef87fa) | 14.0 12.6 12.5 | 14.7 14.5 14.5 | 10.4 10.3 11.2 | 24.0 21.3 22.5 | 11 to 20, in eleven of twelve |
| 100, with those twelve among them (a2ef87fa) | 18.5 | 21.4 | 12.4 | 22.9 | 11 to 76 |

The first row took 1.47 and 1.28 limits. Throughput a node on 100 was 68%, 68%, 84% and 98% of the second row's, but that row is itself a slow one.
Between 12% and 23% of each output on 100 was compared with the reference, and 16% to 33% on the second twelve. All was exact.

The rehearsals found three faults that the rig had hidden.

1. **A second reading.** The `wide` preset has two bricks along time. With parity its scans read 1.4 to 1.6 sources, and took 2.0 to 2.2 limits. [Holders now find their totals as they go](parity.md).
2. **Replacing a node that is only somewhat slow.** One VM needed about twice the CPU time of the others, yet read its disk at the full rate. It was judged slow, and substitutes took all its work.
   On 100, the median node ended a cumsum after 11 s, and the slowest after 17.5. See [slow nodes](slow-nodes.md).
3. **The rule for parity gave up.** In two of three jobs on 100, one of its three rate tests gave no answer, so the output got copies. It now makes up to seven, and needs two. It has answered in every job on VMs since.

## From 12 machines to 499

These runs kept 256 times and grew the map, so every node had the same work. Each row is one run on fresh VMs, but the first, which is eight.

| Seconds | cumsum | ffill | cummax | smooth | Substitutes |
|---|---|---|---|---|---|
| 12 machines (85edf82c): the median | 9.6 | 9.8 | 8.2 | 11.5 | In 4 jobs of 32 |
| The best and the worst | 9.2, 13.9 | 9.6, 12.1 | 8.1, 8.4 | 10.9, 19.8 | |
| 100 (85edf82c) | 25.7 | 16.9 | 9.2 | 26.0 | 112, 70, 0, 116 |
| 100, with the first two mends below | 16.8 | 16.1 | 9.6 | 19.2 | None |
| **499, with all three** | 15.3 | 14.6 | 12.7 | 19.7 | 17, 0, 0, 143 |
| Its median node | 8.7 | 8.9 | 8.0 | 11.7 | |

Throughput a node on 499 was **63%, 67%, 64% and 58%** of that on 12, against a target of 80%. The median node is about as quick as on 12, so what is left is the tail.
The smoothing's verdicts named nodes at 30% to 60% of the usual pace. The ffill had no verdict, and its tail is not explained.
The later builds have other changes in them too. Every node checked its own part, which covered 26%, 27%, 46% and 52% of the outputs on 499, and 18% or more elsewhere. All was exact.

Each node's CPU, disk and link were sampled every second or two, which showed three faults.

1. **Cores that kept up were called slow.** They did a third of the median node's work while busy, but the median node's were mostly idle, and their disks ran at nearly the full rate.
   A core's pace is now taken against the rate that keeps a usual disk busy. Comparing plain throughput would not do, since a stripe's nodes wait for each other.
2. **The coordinator's work grew as the square of the nodes.** On 100 it used 24% of its core while the cluster stood idle, and now 5% to 6%. It had rebuilt all members' racks
   for each finished stripe, at each tick and each report. It also recounted shards that had no news.
3. **Six of the 100 kept two stripes,** and so received twice as much as the others. See [even keepers](parity-speed.md#any-number-of-nodes).

One more is open. In the cumsum of 25.7 s, the last seven seconds went on waiting for one lender, which sent only 1 MB/s. Links are not judged.

On 499, all nodes began to read within 0.13 s, with no error and no election. The leader had 46 connections for the catalog, and its process used 19% of a core, against 9% on the median node.
In a heavier check the next leader used 25%, against 15%. **The leader did change once with no fault,** as the cummax began.
The leader and one more machine were then destroyed during a cumsum, which committed after 25 s. The 28% of it that was compared was exact.

## The tail, on 100

With even keepers (b2ca3127), two runs of each job on 100 fresh VMs took 11.1 and 11.5 s for a cumsum, 21.6 and 10.5 for an ffill, and 16.6 and 13.6 for a smoothing. Their answers were not checked.

**The late nodes are out of CPU.** The median node's one core was 70% to 80% busy in a scan, and 85% to 99% in a smoothing, counting its tunnels. The late ones' were at 100%, of which their hosts took 20% to 25%.
They fall behind in their writes, which they finish two to four seconds after the rest. That is too little to be worth a substitute, so only less CPU a byte, or a second core, would shorten it.

Two of the six runs had other causes, which are mended.

- The slow ffill [got copies by mistake](parity-choice.md#the-rule).
- In the second cumsum, one node was silent for about a second, and its stripe dissolved. Among hundreds of nodes and in a job of minutes, such a pause is to be expected, and the wait for it was a fixed 0.8 s and a millisecond for each node.
  In the simulator, a pause of 3 s made a job of 144 s take **192 s,** with 20 substitutes. A stage now waits for a tenth of the time that it has run, up to 4 s, and that job takes **144 s,** with none.
  A job of under eight seconds is unchanged, and so is the finding of a killed process, which refuses its calls.

With those mends and [the new verdicts on links](sick-stripes.md), fresh VMs ran each job three times. The 12 had ff5b5b9e, and the 100 also had the second mend to the choice of parity.

| Seconds | cumsum | ffill | cummax | smooth |
|---|---|---|---|---|
| 12 machines | 9.5 8.7 8.4 | 9.6 9.4 9.4 | 8.3 8.2 8.3 | 11.0 19.9 11.3 |
| 100 | 12.0 10.2 10.3 | 9.9 9.8 10.1 | 9.9 9.5 10.9 | 15.5 13.1 12.6 |
| Throughput a node, by the medians | 84% | 95% | 84% | 86% |

Each job's last output was compared, a sixteenth of it on 12 and 46% to 98% on 100, and was exact. On 100, all nine jobs that should get parity did. One cummax named 12 substitutes for a slow node,
no link was blamed, and the leader never changed. A cluster of 1,000 was asked for again, and could not be had.

## The catalog, on 100

All 100 nodes began to read within 0.6 s of each other, and went on for 15 s. There was no error and no election. The leader's process used 20% of its core and had 106 sockets,
counting its own share of the reading.

The leader and one more machine were destroyed nine seconds into two whole cumsums, one with parity and one with copies. They committed after 24 and 31 s, and 1% of each was compared and was exact.

## Repair

A node's groups are all repaired at once, but it had only twelve, however large the cluster. Two ways to widen that were weighed.

| Option | |
|---|---|
| Cut a lost group's shards among many new members | Not built. Each repair would leave many new groups, and so many more sets of three nodes whose loss is fatal |
| **More rounds of groups, for large arrays on large clusters** | Built. The number stays bounded, and [the manual](../docs/nodes.md#how-wide-a-repair-is) gives the chances |

With three copies and `--brick-bytes 4MiB`, a killed node's 428 MB were repaired in 1.5 s on 100 machines, in 24 groups. Another kill there was over 15.7 s after the node fell silent,
and one on 12 machines after 17.8 s, for 403 MB. Both include the same wait for `--dead-after`, so repair on 12 took about 3.5 s. These are single runs.

That is **2.3 times as fast, against a target of five.** It is the ratio of the writers, 24 to 11. Five times would take 55 groups for each node, and 2.3 times as many fatal sets again.
