# Where the time goes

There is one table for each full-size run. [`versus`](../benchmarks/README.md#one-build-against-another) makes them.

## Release 0.5.0 (7232c914)

**A running total at full size takes 7 to 11 times the hardware's limit. The typical machine has finished after a third of that, and then waits for the slowest.**

### The run

300 virtual machines each had two cores, 8 GiB and default settings. The array had the lab's grid: 200,000 chunks, with 20,000 along time. It held 1.23 TB, which is about as much as leaves room for
an output, and a thirtieth of the lab. No more than 500 machines could be had.

```sh
halocline bench --shape time=20000,depth=1,lat=2560,lon=6000 --chunks time=1,lat=1280,lon=1200 --field ocean --keep sea
```

Each machine's cores, disk and link were sampled twice a second, from outside its node.

The machines share their hosts with other tenants, so their speeds differ by a factor of three, and change from job to job. Their links are tunnels that use their own cores, and carried 172 MB/s.
Each row below is one run. Every node compared its part of two cumsums with the reference: 24% of the first row's output, and 9% of the one with two nodes killed. All was exact. The others were not checked.

### The limit

For a cumsum, one stored copy is 2.28 GB of source and 1.05 GB of output on each machine. With all 300 at once, `dd` read and wrote 1.86 GB/s a machine, as a harmonic mean.

| | Counted as | Seconds |
|---|---|---|
| The disks' limit | Read one copy, and write 1.25. `halocline bench` measured 1.0 s for the same | 1.9 |
| **The hardware's limit** | An output must also reach two more nodes, by the links or by being computed there. This is the best mix that we know of: 47% computed once and sent as 8+2, and the rest computed three times into parity | **3.2** |
| Today's design | Read three copies, and write three | 5.4 |

The last two are calculated from the measured rates. Cores would need 1.0 to 2.6 s for three computations, by two timings of the kernels on other machines.

### The table

A stage has no barriers, so its phases overlap. A machine has finished a phase once it has moved 98% of its bytes of that kind. Times are seconds since the submit, as half / 90% / last.

| Job | Took | Disks' limit, by `bench` | Reading | Writing | Substitutes | Why the last were last |
|---|---|---|---|---|---|---|
| cumsum | **22.9** | 1.0 | 7.3 / 11.6 / 22.2 | **7.3 / 11.6 / 22.2** | 26 | Slower machines: their hosts took 40% of their cores' time. They kept all their work |
| cumsum, the first | 35.8 | 1.0 | 15.8 / 29.1 / 35.4 | 12.7 / 18.3 / 35.2 | 258 | More work: three machines each received about 7 GB, where the median one received 0.05 |
| cumsum, two killed at 5 s | 33.4 | 1.0 | 7.5 / 14.6 / 29.1 | 7.4 / 14.8 / 29.7 | 52 | The fault, it seems: the last two were mostly idle, and sending went on to the end |
| ffill | 26.6 | 1.6 | 12.3 / 19.7 / 26.2 | 14.2 / 20.0 / 26.3 | 200 | Slower machines |
| cummax | 20.5 | 0.7 | 5.2 / 9.8 / 19.9 | 5.5 / 14.2 / 20.1 | 13 | One slower machine, and two that mostly waited |
| smooth | 55.8 | 1.6 | 17.6 / 25.3 / 55.1 | 17.8 / 25.7 / 55.1 | 53 | Slower machines, which lost half of their cores' time |
| mean over time | 32.4 | | 10.3 / 16.3 / 31.8 | | 36 | Not traced. There were 941 hedges |
| cumsum with parity, forced | 116.7 | 1.0 | 63 / 91 / 112 | 66 / 92 / 114 | 137 | Slower machines. Each sent 4.8 GB, for which the links need 28 s |

These are the shares of all cores' time, until 90% of the machines had finished writing.

| | Computing | Messages | The node's other threads, mostly for the disk | Tunnels and the kernel | Taken by the host | Idle | The disk was busy |
|---|---|---|---|---|---|---|---|
| cumsum | 34% | 5% | 11% | 3% | 6% | 40% | 41% |
| smooth | 24% | 8% | 10% | 12% | 8% | 37% | 38% |
| cumsum with parity | 7% | 9% | 1% | 18% | 11% | 54% | 6% |

Most of the cumsum's idle time is that of machines which had finished. By `job --explain`, its median node computed for 5.1 s of 7.0, waited 1.0 s for memory or a turn, 0.7 s for reads, and 0.1 s for writes.
**The tree of totals costs nothing here:** that node waited 3 ms for others.

| Single requests | Typical | Slowest 1% |
|---|---|---|
| Small jobs, ten a second, on an idle cluster | 0.56 s | 2.3 s |
| The same beside a cumsum, which then took 35.6 s | 0.74 s | 5.0 s |
| A cumsum of the last year, which is 1.8% of the array | 1.5 s | |
| A cumsum of a region, which is 1% of the array. Its median node took 1.9 s | 8.6 s | |

### Twelve machines with four cores

These had the same kind of disks and links, and 5.8 GB of cells each. Answers were not checked.

| Cumsum | Seconds in each run | The median node's |
|---|---|---|
| Default settings | 41.6, 28.8, 26.8, 45.7, 25.4, 53.5 | 11 to 16 |
| `--sharing never`, a hidden flag | 20.3, 15.5 | 13.5, 6.7 |
| That, and `--memory 8GiB` | 19.7, 18.0 | 6.9, 5.7 |

- **Shared reading about doubles the time here, and saves almost nothing.** With it, nodes read 2.9 copies and used 5 to 7 CPU seconds a GiB. The median node waited about a fifth of its time for memory or a turn.
- **One job's speeds become an archive's layout.** Nodes held from 4.5 to 12 GB of one array, apparently by their pace as it was made. The node with the most was often the slowest later.
- In the two runs with 8 GiB, 26 substitutes left the job at about three times its median node.

### One machine

One node on 32 virtual cores, with one copy on a memory disk, scanned 16.4 GB at 2.4 GB/s with 2 threads, 7.5 with 8, and 12.7 with 32. Its CPU for a GiB doubled on the way. Part of that is the memory disk and shared cores.
Release 0.4.0 took turns with it, and was the same within the noise.

## With the supply, the kernels and the first scheduler

**The question.** On one overloaded machine, [the scheduler](scheduler.md) could not be told from noise. Does it shorten the tail on 300 unlike machines, and what have the supply, the ledger and the kernels done to the median machine?

**The answer.** The supply, the ledger and the kernels took a quarter off the CPU and a sixth off the median machine, and the job takes 5.6 times the limit where 0.5.0 takes 7.2.
The scheduler, which is not in the product yet, took it to 4.0. **The median machine alone still takes 1.9 times the limit,** which leaves a scheduler no room to reach 2 unless each machine has less to do.

The array and the kind of machines were as above, and the client had a machine of its own. The limit of 3.2 s uses the rates that were measured there, and they were not measured again.
Each build had its own cluster on the same machines, except that the product and the scheduler shared one stored source. Only the product's binary was built with link-time optimisation.
Every run was a cold cumsum, and every machine compared a sample with the reference: 0.01% to 0.2% of each output, and all exact. Small jobs and the other operations were not timed.

Times are seconds, as half / 90% / last. Rows are in the order in which they ran. In the first and the last six, the builds took turns.

| Build | Took | Reading | Writing | Substitutes | Hedges | CPU s/GiB | Why the last were last |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 29.2 | 10.6 / 16.9 / 28.7 | 10.5 / 17.6 / 28.8 | 116 | 0 | 3.6 | Slower machines: hosts took 48% and 60% of two's cores |
| Scheduler (40d99a6d) | 21.9 | 7.1 / 9.6 / 19.9 | 6.9 / 9.4 / 21.4 | 84 | 1,897 | 2.5 | More work: one machine received 5.6 GB. The next ended at 13.0 |
| 0.5.0 | 22.9 | 6.9 / 9.9 / 22.1 | 6.9 / 10.2 / 22.2 | 13 | 0 | 3.0 | A slower machine |
| Scheduler | **12.1** | 6.3 / 8.5 / 11.8 | 6.4 / 8.5 / 11.8 | 81 | 3 | 2.4 | More work: two read 9 and 10 GB and lent 0.7, where the median read 7 |
| 0.5.0 | 21.3 | 6.8 / 10.2 / 20.6 | 6.7 / 10.1 / 20.6 | 12 | 0 | 3.0 | Slower machines |
| Scheduler | **12.8** | 6.5 / 9.1 / 12.5 | 6.6 / 9.1 / 12.5 | 90 | 7 | 2.4 | The same machine, with 9.6 GB and a disk that was 81% busy |
| Scheduler, `--relieve-all` | 18.4 | 9.6 / 11.9 / 18.0 | 9.4 / 11.8 / 18.1 | 278 | 46,167 | 3.0 | Slower disks, about 90% busy |
| The same | 16.8 | 9.1 / 11.7 / 16.4 | 9.0 / 11.5 / 16.4 | 261 | 60,018 | 2.9 | A slower machine, and a slower disk |
| The same | 12.2 | 8.6 / 10.3 / 12.0 | 8.6 / 10.3 / 12.0 | 239 | 13,265 | 2.8 | A slower machine |
| The same, two killed at 3 s | 16.0 | 9.1 / 11.4 / 14.4 | 9.0 / 11.4 / 13.9 | 269 | 28,006 | 2.9 | Sending went on to the end |
| The product (2b1218a6) | 18.1 | 6.9 / 13.5 / 17.7 | 6.6 / 12.5 / 17.6 | 39 | 0 | 2.4 | Slower machines, which kept their work |
| 0.5.0 | 19.6 | 7.5 / 11.4 / 19.0 | 7.5 / 11.4 / 19.0 | 0 | 0 | 3.1 | The same |
| The product | 18.1 | 6.3 / 9.2 / 17.7 | 6.2 / 9.6 / 17.7 | 13 | 0 | 2.4 | The same |
| 0.5.0 | 24.4 | 7.1 / 10.9 / 24.1 | 7.1 / 10.9 / 24.0 | 13 | 0 | 3.1 | The same |
| The product | 14.5 | 5.7 / 8.2 / 14.1 | 5.7 / 8.2 / 14.1 | 0 | 0 | 2.3 | The same |
| 0.5.0 | 23.1 | 7.5 / 13.3 / 22.6 | 7.6 / 13.2 / 22.6 | 26 | 0 | 3.2 | The same |

These are the shares of all cores' time until 90% had finished writing, in the second run of each build's three turns.

| | Computing | Messages | Other threads | Tunnels and the kernel | Taken by the host | Idle | The disk was busy |
|---|---|---|---|---|---|---|---|
| 0.5.0, 24.4 s | 35% | 5% | 11% | 3% | 7% | 39% | 43% |
| The product, 18.1 s | 33% | 4% | 8% | 3% | 8% | 44% | 50% |
| Scheduler, 12.1 s | 37% | 6% | 9% | 7% | 6% | 35% | 53% |
| `--relieve-all`, 16.8 s | 30% | 9% | 8% | 14% | 9% | 30% | 45% |

### What follows

1. **Bring the scheduler back with its default,** which relieves only very slow nodes. It ends at 1.9 times the median machine, where the aim is 1.3.
2. **Relieving every late node is worse.** It sent 130 GB, tunnels took 14% of all cores, and the median machine went from 6.5 s to 9. The forecast charges a move's links, and not the cores that they use. Its hedges were not traced.
3. **A borrower needs a bound.** The machine that received 5.6 GB had lost 60% of its cores in the job before.
4. **Shards are dealt unevenly.** In every run the most that a machine wrote was at least a fifth above the median, and with the scheduler such machines were last.
5. **Three readings and three writings are most of the rest.** The median machine moves 10 GB, for which its disk needs 5.4 s, and it takes 6.3. So twice the limit probably needs parity that needs no network, and not only less CPU.
6. Generating the source took 18.0 s with 0.5.0, and 32.5 s with the scheduler's build. That was one run each, and was not traced.

## With the second scheduler

**The question.** The rig has equal hosts, and cannot show a tail among hundreds. Does the scheduler that charges a move's cores end within 1.3 times the median machine, and who is last? Where do a mean, a smoothing and small jobs stand, which have not run at full size since 0.5.0?

**The answer.** A cumsum takes 7.9 s, where 0.5.0 takes 18.2 on the same machines. That is 2.4 times the limit, and 1.3 to 1.4 times the median machine. **A smoothing and a mean are still far off.**

The limit of 3.2 s still uses the rates of the first table. These machines were quicker: 0.5.0 used a third less CPU on them, and a job's own survey found disks of 2,352 MB/s and links of 274. **With those rates the limit is 2.4 s, and the cumsum takes 3.3 limits.**
Only 0.5.0's binary was built with link-time optimisation. In the tables, every machine compared a sample with the reference: 0.03% to 0.18% of each output, and all exact.

### The first sitting

The build was a20048ef's scheduler on the faster kernels of 5e86a2c7. No other build ran beside it.

| Job | Took | Writing | Substitutes | Hedges | CPU s/GiB |
|---|---|---|---|---|---|
| cumsum, the first | 26.3 | 12.9 / 16.8 / 25.3 | 469 | 62,008 | 3.1 |
| cumsum | 16.4 | 6.3 / 8.3 / 14.7 | 229 | 14,416 | 2.2 |
| cumsum | 10.2 | 6.4 / 7.7 / 9.7 | 228 | 1,167 | 2.2 |
| cumsum | 11.5 | 6.9 / 8.4 / 11.1 | 227 | 4,547 | 2.2 |
| cumsum | 14.7 | 6.6 / 8.6 / 13.5 | 223 | 7,181 | 2.2 |
| cummax | 17.4 | 6.5 / 8.2 / 16.4 | 169 | 2,577 | 2.6 |
| smooth | 43.0 | 21.3 / 27.1 / 42.4 | 385 | 149,877 | 5.8 |

The time followed the hedges. Borrowers [asked all three lenders](late-votes.md) if all were slow, tasks changed hands as the estimate of the links sank, and the running maximum's loop had lost its vectors. A mean took 12.8 and 13.4 s.

### The second sitting

The build had the code of d3bcb0aa, which mends those and has twice the shards. These were other machines. Rows are in the order in which they ran.

| Job | Build | Took | Writing | Substitutes | Hedges | CPU s/GiB | Why the last were last |
|---|---|---|---|---|---|---|---|
| cumsum | 0.5.0 | 22.3 | 7.1 / 12.2 / 22.2 | 13 | 0 | 2.5 | A slower machine, and two that waited |
| cumsum | New | **7.4** | 5.6 / 6.4 / 7.2 | 457 | 0 | 1.7 | More work: they had borrowed 0.3 and 0.7 GB |
| cumsum | 0.5.0 | 16.7 | 4.8 / 7.5 / 16.3 | 0 | 0 | 2.0 | Slower machines: hosts took half of their cores |
| cumsum | New | **8.0** | 6.0 / 6.7 / 7.6 | 501 | 1 | 1.8 | Two borrowers, and a slower machine |
| cumsum | 0.5.0 | 16.6 | 5.1 / 7.7 / 16.1 | 0 | 0 | 2.0 | Slower machines |
| cumsum | New | **7.9** | 5.8 / 6.6 / 7.4 | 481 | 34 | 1.7 | Two slower machines, and a borrower |
| cumsum | 0.5.0 | 19.7 | 5.3 / 8.0 / 19.1 | 0 | 0 | 2.1 | Slower machines |
| cumsum | New | **7.9** | 5.6 / 6.7 / 7.6 | 472 | 1 | 1.7 | |
| ffill | 0.5.0 | 23.2 | 7.4 / 16.1 / 21.2 | 68 | 0 | 2.3 | A slower machine, and two that waited |
| cumsum, two killed at 3 s | New | **8.7** | 6.2 / 7.0 / 7.9 | 545 | 1 | 1.8 | A slower machine, and two borrowers |
| smooth | New | 30.3 | 14.6 / 16.8 / 29.8 | 326 | 1,600 | 3.9 | Slower machines, which kept their work |

These are the shares of all cores' time until 90% had finished writing.

| | Computing | Messages | Other threads | Tunnels and the kernel | Taken by the host | Idle | The disk was busy |
|---|---|---|---|---|---|---|---|
| cumsum, 0.5.0, 16.6 s | 29% | 6% | 12% | 4% | 6% | 43% | 42% |
| cumsum, new, 7.9 s | 29% | 10% | 11% | 16% | 10% | 24% | 50% |
| smooth, new | 20% | 11% | 12% | 22% | 10% | 26% | 44% |

The rest are single runs. The disks had no room for a fill's output beside two sources, so 0.5.0's source was purged first, and its smoothing and running maximum did not run.

| | New | 0.5.0 | Method |
|---|---|---|---|
| ffill | 8.5 s | 23.2 s | `halocline bench`, cold, with its twelve boxes checked |
| cummax | 6.0 s | | The same |
| mean over time | 16.2 s | 25.6 s | Not made cold, and not checked |
| cumsum of 1% of the map | 1.9 s | 8.6 s in the first table | The same |
| Small jobs alone: typical; slowest 1% | 0.29; 0.78 s | 0.56; 2.3 s in the first table | 100 jobs |
| The same beside a cumsum, which took 10.1 s | 0.46; 0.88 s | 0.74; 5.0 s in the first table | 107 jobs |

### What follows

1. **Relief now costs the median machine.** It sends 100 GB and moves 7% of the tasks. Messages and tunnels take 26% of the cores where 0.5.0's take 10%, so the median machine ends at 5.8 s against 5.1, with less to compute.
   The tail after 90% is about a second. What is left is cheaper borrowing, and dealing bytes evenly so that less must move: in the first sitting the fullest machine had 1.27 times the median's.
2. **A smoothing's median machine takes 2.5 times a cumsum's,** with a third of the cores on messages and tunnels, and its slow machines are hardly relieved. Its halos, not its cells, are the cost.
3. **A mean is slower than a cumsum,** although it writes nothing, and it was slower here than in the first sitting. That was not traced.

One sitting's first twelve minutes were lost, because the keys' permission to found a cluster had run out after an hour. `versus` also restarts a killed node from its own folder, so the secrets' path must be absolute.

## A smoothing and a mean

**The question.** Both take far longer than a cumsum at full size, and the rig shows neither gap. What do their machines send and wait for? Ninety machines with the same bytes each should be enough to see that.

**The answer.** The build was b37e4320, the map was 1280 x 3600, and each job ran twice. The smoothings and cumsums were sampled and exact. The means were not checked.

| Job | Took | Half / 90% / last | GB on each link | Hedges | Computing | Messages | Other threads | Tunnels and the kernel | Idle |
|---|---|---|---|---|---|---|---|---|---|
| cumsum | 8.4, 8.1 | 6.6 / 7.3 / 7.9 | 0.25 | 0 | 35% | 10% | 10% | 17% | 22% |
| mean | 16.2, 15.6 | 13.4 / 14.5 / 15.3 | 0.95 | 18,323 | 12% | 19% | 4% | 34% | 22% |
| smooth | 22.0, 22.6 | 17.7 / 20.0 / 22.3 | 0.96 | 207 | 25% | 12% | 12% | 25% | 17% |

So the mean was slow on its median machine, and not in its tail. It should send nothing, but a node that was called late gave away all its votes, and their borrowers became late in turn.
A smoothing sent 42 GB of halos, and 31 to 42 GB to substitutes. Its threads that read ahead took a tenth of the cores, much of that for zeroing fresh pages.

## With patches, and few moved votes

**The question.** Do patches cut a smoothing's halos on real machines, and what do they cost a cumsum? Is a mean now quicker than a cumsum?

### The first sitting

**Every job was worse than it should be, because the array was dealt unevenly.** [The sample of the land missed a season](bugs/160-a-sample-missed-the-summer.md), and the fullest of 300 machines held 1.64 times the median's bytes.
The build was 37c50437's engine. These are single runs, of which 0.03% to 0.05% was compared and exact. One more cumsum failed, as that machine's disk was full beside both builds' sources.

| Job | Build | Took | Reading | Substitutes | Hedges | GB sent | Why the last were last |
|---|---|---|---|---|---|---|---|
| mean | 0.5.0 | 25.3 | 8.7 / 11.3 / 23.7 | 0 | 0 | 9 | A slower machine |
| mean | New | 35.4 | 5.2 / 9.8 / 34.9 | 1,167 | 48,346 | 81 | One node lent 4 GB, while the rest were three quarters idle |
| cumsum | 0.5.0 | 24.0 | 6.4 / 8.6 / 23.6 | 0 | 0 | 1 | A slower machine |
| cumsum | New | 14.4 | 8.5 / 10.6 / 13.9 | 1,430 | 75 | 152 | More work: the fullest nodes |
| smooth | New | 27.3 | 17.5 / 21.0 / 26.3 | 1,576 | 572 | 287, of which 63 were halos | The fullest nodes, which read 19 to 30 GB. That was not traced |

### The second sitting

**The question.** With the sample mended, are patches even on real machines, or should columns be scattered again? Have the bounds on borrowing ended the mean's tail?

**The answer.** Patches stay. The fullest machine holds 1.15 times the median's bytes, where scattered columns gave 1.27. **A smoothing takes 17 s where it took 30, and a mean 8 s where it took 16. A cumsum is no faster,** at 7.7 to 10.9 s.

The build was 6ea37451. These were other machines, and 0.5.0 did not run on them, so those comparisons are across sittings. Every run was cold, and 0.02% to 0.11% of each output was compared and exact.
The limits use the first table's rates: 3.2 s for a cumsum, 4.4 for a smoothing and 1.2 for a mean. Rows are in the order in which they ran.

| Job | Took | Limits | Reading, or writing if later | Substitutes | Hedges | GB sent | CPU s/GiB | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| cumsum | 9.2 | 2.9 | 4.7 / 6.7 / 8.9 | 439 | 58 | 19 | 2.0 | Slower disks, 85% busy, which kept their work |
| cumsum | **7.7** | 2.4 | 4.4 / 6.0 / 7.5 | 222 | 0 | 26 | 1.7 | The same |
| smooth | **16.8** | 3.9 | 9.7 / 12.3 / 16.4 | 0 | 385 | 45 | 3.8 | The same three machines, of which none was relieved |
| smooth | 17.4 | 4.0 | 11.4 / 13.3 / 17.0 | 494 | 259 | 124 | 3.8 | Slower machines |
| mean | **7.4** | 6.0 | 4.6 / 6.1 / 7.0, for reading | 0 | 17,572 | 44 | 1.5 | No one node: outputs were written from 6.4 s on |
| mean | 8.6 | 7.0 | 4.6 / 6.5 / 8.4, for reading | 0 | 13,276 | 40 | 1.6 | Slower cores |
| cumsum | 10.9 | 3.4 | 8.0 / 9.3 / 10.4 | 789 | 13 | 102 | 2.2 | Not traced. Relief slowed the median machine, or a slow spell caused the relief |
| cumsum | 8.3 | 2.6 | 4.8 / 6.3 / 7.9 | 135 | 0 | 23 | 1.8 | Not traced |

These are the shares of all cores' time until 90% had finished.

| | Computing | Messages | Other threads | Tunnels and the kernel | Taken by the host | Idle | The disk was busy |
|---|---|---|---|---|---|---|---|
| cumsum, 7.7 s | 36% | 6% | 9% | 7% | 2% | 40% | 57% |
| smooth, 16.8 s | 33% | 9% | 15% | 12% | 6% | 24% | 52% |
| mean, 7.4 s | 23% | 14% | 5% | 17% | 4% | 37% | 33% |

### What follows

1. **The bottleneck is the tail again.** A cumsum's median machine now ends at 4.4 to 4.8 s, where it ended at 5.8, but the job takes 1.7 to 2.0 times that, where it took 1.3 to 1.4.
   The last machines' disks are the limit, and they send or shed almost nothing. The higher bar for relief, which keeps equal nodes from moving work, probably now comes too late for a job of five seconds.
2. **Relief is all or nothing.** Like jobs sent 19 to 102 GB, and one smoothing moved nothing while the next moved 80 GB and ended no sooner. Something between them would end near 6.5 s, which is twice the limit.
3. **A smoothing writes twice a cumsum's bytes,** three times over. Its median machine moves 14 GB, for which its disk needs 7.6 s, so that design cannot reach twice its limit once there is any tail.
4. **A mean still sends 40 GB that it does not need,** for votes that move. It also reads three copies, which alone is three limits.

Generating the source took 21.5 s, where scattered columns took about 17. A job of more than 2^24 bricks was to follow on a second cluster, but the first had used up the keys' permission to found one.

## Twelve machines of eight cores

**The question.** Labs buy a few large servers. With four times the cores for each disk and link, what holds a job up, and what has changed since 0.5.0?

**The answer.** The jobs are 1.6 to 2.8 times as fast, with about half the CPU for a smoothing and a mean. **The cores are two thirds idle, and the disks only 60% busy,** so these nodes mostly wait. For what was not traced.

The source was 20000 x 512 x 960 cells in 200,000 chunks, or 39 GB. The build was 6ea37451, and took turns with 0.5.0. Runs were cold, and 4% to 7% of each output was compared and exact. The third means were cut off.

| Job | 0.5.0's seconds | New | CPU s/GiB, 0.5.0 and new | The new build's half / 90% / last, in its second run |
|---|---|---|---|---|
| cumsum | 19.1, 20.6, 15.0 | 10.4, 11.0, 9.1 | 8.3 to 10.2; 5.4 to 6.8 | 9.5 / 10.5 / 10.9 |
| smooth | 20.0, 21.9, 18.6 | 9.9, 9.7, 9.2 | 10.9 to 12.7; 5.3 to 5.7 | 8.1 / 9.5 / 9.6 |
| mean | 12.9, 12.0 | 4.6, 4.8 | 5.5 to 6.2; 2.8 | 3.1 / 4.4 / 4.6, for reading |

There is almost no tail. A cumsum takes as long as a smoothing, which writes twice as much, and uses three times the CPU for a GiB that it uses on two cores. [Both causes](large-servers.md) were found later.

## When to relieve

**The question.** Slow disks keep their work, and the job takes 1.7 to 2.0 times its median machine. Which of the forecast's bars holds relief back, and does any setting end near twice the limit?
Would a mean be quicker if no vote moved? The rig has neither these machines' costs nor their noise. 120 machines with the same bytes each should show it, with a build that reads the bars from a file at each job.

**The answer.** No setting comes near twice the limit, which is 6.5 s. **Relief is worth about a tenth, because a borrowed shard takes almost as long as the whole job does on the median machine.** The bars were left as they are.

The engine was c0a830c6's, and the map was 1280 x 4800. Settings took turns in three series. Every run was cold, and about 0.03% to 0.15% of each output was compared, if the sample had any cells. All of that was exact.

| Series | A cumsum's setting | Seconds | The median machine | GB sent |
|---|---|---|---|---|
| 1 | No relief | 9.5, 9.0, 7.9, 8.9 | 4.3 to 4.7 | 2 |
| 1 | Twice the tolerance | 8.7, 8.7, 8.0, 7.7 | 4.5 to 4.9 | 5 to 11 |
| 1 | **As it is** | 8.3, 8.1, 8.1, 8.6 | 4.7 to 5.2 | 7 to 14 |
| 1 | Eager: all three of the next | 7.9, 7.6, 7.5, 7.4 | 5.2 to 5.4 | 17 to 19 |
| 2 | Earlier, and on less evidence | 9.7, 8.1, 7.8 | 4.8 to 6.4 | 7 to 17 |
| 2 | Busy links are taken to be quicker | 8.7, 7.4, 8.1 | 5.4 to 6.0 | 15 to 21 |
| 2 | Scatter counts for less | 9.1, 7.6, 9.1 | 4.9 or less | 7 to 9 |
| 2 | More eager still | 8.6, 8.9, 9.1 | 6.2 to 6.8 | 31 to 36 |
| 3 | **As it is,** the first just after a restart | 10.6, 8.6, 7.3, 8.3, 7.3 | 4.7 to 6.6 | 6 to 17 |
| 3 | With a deadline for reports | 7.5, 7.9, 8.0, 8.4, 7.7 | 4.7 to 5.0 | 6 to 11 |
| 3 | That, and eager | 7.6, 7.3, 7.8, 7.8, 7.7 | 4.8 to 5.7 | 7 to 20 |

- **The guess that relief came too late was wrong.** In a logged run the first substitutes were named at 1.4 s. But a shard of 290 MB then took 3.6 to 4.9 s to borrow, where it took under 2 s once the machines were idle.
  So no early move could end before about 6 s. The slowest disks had half the usual speed, and would have had to give up ten shards each, through the links of their few partners.
- Each second that relief takes off the tail adds about half a second to the median machine, and beyond 20 GB it adds more than it takes.
- The eager setting gains about 0.5 s. It lowers just those bars that [keep equal nodes from moving work](scheduler.md#asking-for-evidence), so it was not taken.
- **Reports were up to a second old.** Each node that becomes slow is announced to all, which replaces their open polls. A deadline that a replaced poll keeps (003bf1a6) changed nothing that could be told from the noise, and was taken out.
  It also moved two of the simulator's figures past their limits. Those are chaotic: the mean on unlike nodes takes 8.7 to 9.8 s as the speeds are shuffled or any constant is nudged, and its test's limit is 8.94. Seventeen settings of those constants all had that range.

**A mean is quickest if a few votes move.** These took turns too.

| What may move | Seconds | Reading: the median machine | GB sent |
|---|---|---|---|
| Nothing | 8.6, 6.5, 6.3 | 2.9 to 3.4 | 2 |
| 0.6% of the votes, with twice the tolerance | 6.1, 5.9, 6.0 | 3.4 to 3.7 | 10 to 11 |
| 2%, as before | 6.6, 7.5, 6.6 | 4.3 to 4.6 | 20 to 21 |

The bound is now 0.6%, or two nodes' worth if that is more, and stays 2% for nodes that would double the job. The tolerance is unchanged, so exactly that rule was first timed in the last table.

## The last table

**The question.** How do all five jobs compare with 0.5.0's on the same 300 machines, three times each in turn? Does the bad hour hold at that size? And on the 500 machines that can be had, does a job still scale, and can one of over 2^24 bricks run?

**The answer. A cumsum takes 2.5 times the limit, and not 2. Every job is two to three times as fast as in 0.5.0, where the aim was three.**

The disks cannot hold both builds' sources and an output. So in each of three rounds, each build in turn generated the source with that round's seed, ran the five jobs, and purged it.
Every run was cold. Every machine compared a sample with the reference, which came to 0.02% to 0.26% of each output, and all was exact. The limits use the first table's rates.
The new build was f07c6883 with the bound on moved votes (ccf9c9c8). It also had two trials that were not kept: the deadline for reports, at three holds, and a longer wait before a stripe is dissolved, which no job with copies meets.

| Job | The limit | 0.5.0's seconds | New | The median, in limits | As fast as 0.5.0, by medians |
|---|---|---|---|---|---|
| cumsum | 3.2 | 16.1, 15.7, 22.3 | 7.8, 8.1, 8.4 | **2.5** | 2.0 |
| ffill | 4.5 | 19.4, 19.8, 34.1 | 9.3, 10.0, 10.2 | **2.2** | 2.0 |
| cummax | 1.3 | 16.8, 13.2, 19.7 | 8.5, 7.2, 7.7 | 5.8 | 2.2 |
| smooth | 4.4 | 35.5, 27.4, 55.6 | 17.5, 15.8, 16.9 | 3.9 | 2.1 |
| mean | 1.2 | 24.4, 13.6, 27.2 | 8.2, 8.2, 7.3 | 6.7 | 3.0 |
| Generating the source | | 14.7, 15.5, 17.7 | 20.9, 21.3, 21.1 | | **0.7** |

0.5.0 took 5 limits for a cumsum on these machines, and 7 to 11 on those of the first table. Times below are half / 90% / last. Each cause describes the three last machines of all three rounds.

| Job | Build | Took | Reading | Writing | Substitutes | GB sent | CPU s/GiB | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| cumsum | 0.5.0 | 16.1 | 6.4 / 9.2 / 15.6 | 6.4 / 9.2 / 15.6 | 0 | 2 | 2.8 | The same, and fuller ones |
| cumsum | 0.5.0 | 15.7 | 6.8 / 8.8 / 15.3 | 6.9 / 8.8 / 15.2 | 0 | 3 | 2.8 |  |
| cumsum | 0.5.0 | 22.3 | 7.1 / 9.3 / 21.8 | 7.1 / 9.4 / 21.8 | 0 | 4 | 2.9 |  |
| cumsum | New | 7.8 | 4.7 / 6.0 / 7.3 | 4.8 / 6.0 / 7.4 | 138 | 27 | 1.8 | Slower disks, 74% to 91% busy |
| cumsum | New | 8.1 | 5.2 / 6.3 / 7.7 | 5.2 / 6.4 / 7.7 | 199 | 31 | 1.8 |  |
| cumsum | New | 8.4 | 5.3 / 6.7 / 8.2 | 5.4 / 6.7 / 8.2 | 170 | 39 | 1.8 |  |
| ffill | 0.5.0 | 19.4 | 7.8 / 11.3 / 18.7 | 7.8 / 11.3 / 18.9 | 0 | 11 | 2.8 | The same |
| ffill | 0.5.0 | 19.8 | 9.0 / 12.2 / 19.2 | 9.1 / 12.3 / 19.3 | 0 | 21 | 2.9 |  |
| ffill | 0.5.0 | 34.1 | 9.7 / 12.6 / 33.4 | 9.7 / 12.6 / 33.5 | 0 | 26 | 3.0 |  |
| ffill | New | 9.3 | 6.6 / 8.0 / 8.9 | 6.8 / 8.0 / 8.9 | 207 | 57 | 2.0 | Slower disks, 85% to 98% busy |
| ffill | New | 10.0 | 7.2 / 8.6 / 9.6 | 7.2 / 8.7 / 9.6 | 254 | 60 | 2.1 |  |
| ffill | New | 10.2 | 7.2 / 8.5 / 9.8 | 7.2 / 8.6 / 9.9 | 195 | 51 | 2.0 |  |
| cummax | 0.5.0 | 16.8 | 6.0 / 8.1 / 16.3 | 6.1 / 8.2 / 16.4 | 0 | 5 | 2.4 | Slower machines, whose hosts took their cores |
| cummax | 0.5.0 | 13.2 | 4.9 / 6.7 / 12.8 | 5.0 / 6.8 / 12.9 | 0 | 2 | 2.0 |  |
| cummax | 0.5.0 | 19.7 | 5.1 / 7.2 / 19.0 | 5.2 / 7.3 / 19.2 | 0 | 2 | 2.1 |  |
| cummax | New | 8.5 | 4.4 / 6.2 / 8.1 | 4.9 / 6.2 / 8.1 | 575 | 51 | 1.7 | Slower disks, and lenders |
| cummax | New | 7.2 | 4.4 / 5.7 / 6.9 | 4.5 / 5.7 / 6.9 | 311 | 52 | 1.6 |  |
| cummax | New | 7.7 | 4.1 / 5.6 / 7.3 | 4.3 / 5.5 / 7.4 | 281 | 49 | 1.5 |  |
| smooth | 0.5.0 | 35.5 | 15.6 / 23.6 / 34.8 | 15.6 / 22.9 / 34.9 | 13 | 106 | 5.8 | Slower machines |
| smooth | 0.5.0 | 27.4 | 14.4 / 19.2 / 26.9 | 14.5 / 19.3 / 27.0 | 0 | 99 | 5.1 |  |
| smooth | 0.5.0 | 55.6 | 14.7 / 19.0 / 54.6 | 14.8 / 19.2 / 54.8 | 0 | 99 | 5.3 |  |
| smooth | New | 17.5 | 11.4 / 14.3 / 17.0 | 12.0 / 14.3 / 17.1 | 326 | 113 | 4.0 | Full cores, with lending or borrowing |
| smooth | New | 15.8 | 10.3 / 13.4 / 15.4 | 10.9 / 13.7 / 15.4 | 117 | 79 | 3.8 |  |
| smooth | New | 16.9 | 11.2 / 13.8 / 16.6 | 11.8 / 14.0 / 16.7 | 274 | 114 | 3.9 |  |
| mean | 0.5.0 | 24.4 | 8.3 / 13.5 / 23.6 | 18.4 / 23.7 / 24.4 | 0 | 9 | 2.2 | Waiting: the last were mostly idle |
| mean | 0.5.0 | 13.6 | 6.7 / 8.3 / 13.2 | 10.7 / 13.4 / 13.6 | 0 | 7 | 1.9 |  |
| mean | 0.5.0 | 27.2 | 6.5 / 8.7 / 25.9 | 20.9 / 26.6 / 27.2 | 0 | 7 | 1.9 |  |
| mean | New | 8.2 | 4.5 / 6.5 / 7.8 | 6.9 / 7.8 / 8.2 | 0 | 35 | 1.6 | Waiting for moved votes, with disks a third busy |
| mean | New | 8.2 | 4.3 / 6.2 / 7.8 | 6.6 / 7.6 / 8.2 | 0 | 31 | 1.5 |  |
| mean | New | 7.3 | 4.1 / 5.7 / 7.0 | 6.0 / 6.9 / 7.3 | 0 | 24 | 1.4 |  |

These are the shares of all cores' time until 90% had finished, as means of the three rounds.

| | Computing | Messages | Other threads | Tunnels and the kernel | Taken by the host | Idle | The disk was busy |
|---|---|---|---|---|---|---|---|
| cumsum, 0.5.0 | 36% | 7% | 13% | 7% | 2% | 35% | 51% |
| cumsum, new | 36% | 6% | 9% | 10% | 3% | 34% | 65% |
| ffill, 0.5.0 | 22% | 9% | 12% | 16% | 3% | 37% | 53% |
| ffill, new | 28% | 7% | 10% | 12% | 3% | 40% | 70% |
| cummax, 0.5.0 | 27% | 8% | 17% | 9% | 2% | 36% | 44% |
| cummax, new | 30% | 8% | 13% | 16% | 4% | 30% | 49% |
| smooth, 0.5.0 | 25% | 9% | 14% | 16% | 4% | 32% | 45% |
| smooth, new | 31% | 9% | 12% | 17% | 6% | 25% | 50% |
| mean, 0.5.0 | 9% | 5% | 6% | 7% | 1% | 73% | 16% |
| mean, new | 22% | 12% | 5% | 14% | 3% | 45% | 34% |

Only the new build ran what follows, on the last round's source.

| | Measured | Aim |
|---|---|---|
| A cumsum with no fault | 8.8 s | |
| Two machines killed at 3 s | 12.6 and 10.9 s, or **1.4 and 1.2 times** that. In the second, 2.6 s passed between the last write and the commit, which was not traced | 1.3 |
| A cumsum over its median machine, in the four runs with no fault | 1.55 to 1.65 | 1.3 |
| Small jobs alone, typical and slowest 1% | 0.50 and **6.0 s**. An earlier sitting had 0.29 and 0.78 with scattered columns, and the first table 0.56 and 2.3. [The cause is probably patches](#on-499-machines) | 1.15 s |
| Small jobs beside a cumsum, which took 10.4 s | 0.66 and 2.1 s | 2.5 s |

### What stands between this and the limit

1. **Every byte is read three times and written three times.** That is 5.4 s of a usual disk for a cumsum, or 1.7 limits, and the median machine ends at 4.8 to 5.4 s. The limit assumes that half of the output is computed once and sent as parity.
   [Parity that needs no network](local-parity.md) was modelled, and three votes need three readings on such links in any case. For a cummax and a mean, which write next to nothing, three readings alone are three limits.
2. **The slowest disks have half the usual speed, and relief is bound by the links.** That is the other 3 s. [No setting of the scheduler shortens it](#when-to-relieve) by more than half a second.
   A move would have to start in the middle of a shard, or an archive would have to be dealt by its disks' measured speeds.
3. **A smoothing fills its cores,** of which a quarter or more go on messages and tunnels. It writes twice a cumsum's bytes, and its median machine takes 11 to 12 s.
4. **A mean still moves too many votes.** With the lower bound it sends 24 to 35 GB where it sent 40 to 44, and is no faster than before. The 120 machines' best setting also had twice the tolerance, which the simulator's test of unlike nodes does not allow.
5. **Busy regions now fall on few nodes,** as the next section shows.
6. **Generating an array is a third slower than in 0.5.0.** That began with patches, and was not traced.

### On 499 machines

Another 199 machines joined those, and a new cluster had the same bytes on each: a map of 2560 x 10000, or 2.05 TB. The build was 37609017. The bad hour's idle nodes still ran on 285 of them. About 0.1% of each output was compared, and was exact.

| Job | Took | Limits | Writing | Substitutes | GB sent | Idle, up to the 90% |
|---|---|---|---|---|---|---|
| cumsum | 10.3 | 3.2 | 5.5 / 8.5 / 10.0 | 563 | 52 | 50% |
| cumsum | 10.0 | 3.1 | 5.9 / 7.4 / 9.7 | 542 | 98 | 40% |
| cumsum | 9.6 | 3.0 | 5.0 / 6.5 / 9.1 | 205 | 61 | 41% |
| smooth | 19.2 | 4.4 | 9.8 / 13.4 / 18.9 | 529 | 147 | 36% |

The median machine is as quick as among 300. Only the tail is longer, so each node keeps 81% of its throughput for a cumsum.

**Small jobs are the worst result of the round.** At ten a second, of 0.2 to 2 GB each, the typical one took 1.25 s and the slowest 1% took 7.6 s. A second try gave 0.92 and 5.0 s.
Beside them a whole cumsum had not ended after 49 s, when it was cancelled, and some small jobs had waited for 17 s or more. Their answers were not checked.
Three of the slowest, and one of the typical speed, all lay in the busiest region, and the two slowest read from 10 and 18 nodes of 499. They had thousands of hedges.
[Patches](patches.md) put neighbouring columns on the same nodes, so a popular region overloads those, and a large job gets their last turns. That is inferred: scattered columns did not run on these machines.
Patches were chosen for smoothings and timed with whole scans, but never with small jobs at full size. Smaller patches, several to a node, are the thing to try.

### Forty terabytes on twelve large servers

**This is extrapolated.** Take twelve servers, each with 64 cores and eight drives that together move 24 GB/s, and cells that compress as the `ocean` field does.
For a cumsum with copies, each reads 5.6 TB and writes 2.6 TB, which takes 340 s. At 1.8 CPU s/GiB the cores need 87 s if they scale perfectly, and 250 s at [the 35% that one node kept](large-servers.md) on 32 virtual cores.
So such a job should take six to seven minutes, and be bound by the drives. The 100 s of the aim would need links fast enough for shared reading and parity, and 37 GB/s of them on each server.
