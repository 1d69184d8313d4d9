# Bringing a job with parity to its limit

**Problem.** With [parity](parity.md) a cold job moved only the bytes that it had to, and still took 1.55 limits for a cumsum and 1.41 to 1.47 for an ffill on `even`.
The rig's `--trace` prints each disk's and link's rates twice a second, and every cause below was found in it.

The times are multiples of the limit, with default memory. **They are single runs, mostly of debug builds, at loads of 65 to 140, and were not taken in turn.**
A sample of each output was checked. While compilers shared the rig's cores, the second row's build also took 1.62 for a cumsum on `even`, and 1.76 and 2.41 for an ffill and a smoothing on `fat`.

## Each gain

| With each change added | `even`: cumsum | ffill | smooth | `fat`: cumsum | ffill | smooth |
|---|---|---|---|---|---|---|
| Before | 1.55 1.55 | 1.47 1.41 | | | | |
| One pace for all shards, and each next brick prepared | 1.39 | | 1.56 | | | |
| Holders chosen by annealing | 1.39 | 1.24 | 1.48 | 1.25 | | |
| **No throttle on a keeper's stretches** | 1.30 1.26 | 1.24 | 1.44 | 1.16 | 1.16 | 1.28 |
| The target | 1.3 | 1.25 | 1.45 | 1.2 | 1.2 | 1.3 |

- **The pace** (`source/relay/pace.rs`). Shards differ in size, so the largest ended alone. Each turn at a disk or a link now goes to the shard that is furthest behind.
  The same change prepares each next brick early, and has a holder give out indexes from memory. Those parts were not timed apart.
- **The holders** (`coordinator/holders.rs`). The busiest sent 292 MB where 256 was fair, and now sends about 260. By itself that gained nothing for a cumsum, whose keepers started late.
- **The throttle.** Five nodes in twelve received next to nothing in a job's first second. The catalog's write of the job opens a priority window on its five voters, which then took three stretches at a time.
  Shared reading was never throttled, and now a relay is not. Small jobs are now protected by [narrow windows](link-queues.md).

The busiest holder's share of a fair load, in a model of 12 nodes and 48 shards, over 20 seeds:

| Shards that one try may move | 1 | 2 | 3 | **4** |
|---|---|---|---|---|
| The median | 1.079 | 1.039 | 1.022 | 1.024 |
| The worst | 1.136 | 1.073 | 1.032 | 1.037 |

Four also did best when it had few tries. Planning takes about 10 ms on 12 nodes, and 130 ms on 1,000, where the tries are capped and a ring of replicas is left at 1.09.

**Wrong guesses.** The slow start was blamed on memory, and then on lost handshakes. Eight stretches on their way for each pass, in place of four, gave 1.26 and 1.27, which is no gain.
A cumsum on `even` is now within about a fifth of what its links need, of which the start and the last writes are over half.

Runs of release builds, in turn with 0.3.0, are among [the targets](targets.md#the-main-job).

## Any number of nodes

All of that was tuned on twelve nodes, where six stripes of eight need exactly twelve keepers. Thirteen nodes got seven stripes, so one node kept two, and received twice as much.
Any group with a few more shards did the same, which showed on [100 machines](real-machines.md).

A group now gets as many stripes as its nodes can keep equally, with four to ten members each. Groups have an even number of nodes where they can. Narrower stripes cost disk:
eleven nodes are calculated to take 1.5 copies in place of 1.3, before padding.

| Cumsum on `even`, in turn, with a 32nd checked | Before | After |
|---|---|---|
| 13 nodes | 13.4 13.4 13.1 s | **8.3 8.2 8.3** |
| 16 nodes, which were already even | 8.1 8.2 7.9 | 8.1 7.9 8.4 |

A model of 1,000 nodes showed two rarer causes. A node that held a shard in every stripe could keep none, so its smallest shard now gets copies. And in two groups of 83 no even choice of keepers existed,
so the best of four deals is taken. On 499 machines, 1.5% of a healthy job's shards got copies.

## Scans that cross bricks

The rig's deep array is one brick long. Where an array is longer, one replica read each brick again for its total.

| Cumsum on `even` | Wide: 64 columns of 2 bricks | Sources read | `--preset long` | Sources read |
|---|---|---|---|---|
| A pass for each total | 1.68 | 1.67 | 1.96 2.02 | 1.98 |
| **The holder's output gives the total** (`worker/exchange/held_totals.rs`) | 1.30 | 1.00 | About 2.8, unchecked | |
| The holder loads the brick for its total and its relay (05f79d23, removed) | | | 2.13 | 1.10 |

The wide array is `--shape time=768,depth=4,lat=256,lon=1024 --chunks time=32,depth=4,lat=128,lon=256`.
Waiting for outputs makes a chain along each column, so it is used only with as many columns as shards. With fewer, most links are idle.

Loading left the links idle for the first 1.5 s. One holder then read twice after all, probably because its bricks did not all fit, and ended 3 s after the others.
Even without that it would only have matched [copies](loaded-bricks.md), so a narrow array [keeps copies](parity-choice.md) by default. So do [scans along other axes](pool.md#other-shapes).

## A striped source

The planner could choose a holder that only borrowed the source, and so had nothing to relay. It now takes the node that stores it.

| On `even` | Before | Sources read | After | Sources read | The target |
|---|---|---|---|---|---|
| cumsum | 2.88 | 2.9 | 1.35 | 1.0 | 1.5 |
| smooth | 4.62 | 5.9 | 3.43 3.62 | 4.0 | **3, missed** |

The three voters each had the holder read a brick to cut its rim. A mean had [the same cost](parity-choice.md). [Both now share one reading](pool.md).
The rig's disks have no cache, so real ones may already be spared some of this.

## Two nodes killed

Two nodes died 4 s into a cumsum that takes about 8 s. **The target of 1.6 times that is missed.**

| | Seconds | Outputs written |
|---|---|---|
| Before | 24.6 22.8 | 3.5 3.1 |
| After | 15.5 22.3 | 2.2 3.5 |

Three faults were found. The first and the last made stripes dissolve that had lost only a holder.

- A shard that nobody had voted on could go only to its source's replicas. Those nearly always had a place in the stripe, which then dissolved at the very end. A spare node now takes it.
- Two keepers and an excused holder make a quorum, so a new holder could be asked as late as the keepers' end. It is now asked at once, and so are the copies of a stripe that has dissolved.
- A keeper did not use its own copy of the source when the other two were dead.

The run of 22.3 s wrote copies throughout. It may have lost its coordinator, whose successor plans no stripes, but its logs were not kept.
Starting the copies at once was compared with copying them later only on starved cores, which gave 20.4 s against 18.0 and settles nothing.

Each node keeps one stripe, so a third of the output needs three copies. With even loads that is calculated to take 1.65 times the healthy time, and new keepers would take 1.75. [Later runs](pool.md#two-nodes-killed) found further causes.

## Memory

A holder's window grows past four stretches only while some of `--memory` is unreserved. Rows, their inputs and rebuilding count as reserved, so optional reading gives way to them.
Their budgets still come on top of the others, which already add up to more than the whole.

With 512 MiB, the largest process peaked at about 280 MiB in a cumsum and 430 in a smoothing. At four times the size, before the windows gave way and with only the first change above,
a smoothing took 1.33 limits and **peaked at 613 MiB**. With copies it took 2.03, and 460 MiB. Much of such a peak is [what the allocator keeps](memory.md).
