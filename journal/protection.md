# Protecting an output: compute it three times, or send it

**Problem.** An output must survive any two losses from the moment that it is committed. It is as large as its input, and
a probe showed these machines computing at gigabytes a second while their network carried 40 to 160 MB/s.

Commit a7839ef has all three ways, and `halocline bench --check all` passes with each.

- **Three keepers compute.** Each makes its own copy from its own copy of the source.
- **Compute once, send two copies** (`send`). The maker streams its compressed write buffers to the other two as they
  fill, and they write them directly, without decoding or checking them.
- **Compute once, 8+2 parity** (`parity`). Each 2 MiB of the file becomes ten fragments (`reed-solomon-simd`), synced on ten
  nodes. To prove them, a read rebuilds the brick without two of its data fragments.

Neither rival handles faults, and both read a source that has three whole copies, which favours them.

Measured on 12 one-core VMs, which differ in speed, with 6 GiB of float32 in the page cache. Times are the seconds of all
three runs, taken in turn. Shares are of the input, for cumsum. This table and the other trials' were measured on the
engine of 3d05d33, before the trial was rebased.

| | Three compute | Send two copies | 8+2 parity |
|---|---|---|---|
| cumsum | **1.32, 1.31, 1.15** | 6.20, 4.57, 4.55 | 3.80, 3.98, 4.15 |
| smooth | **2.63, 2.58, 2.29** | 7.19, 7.33, 7.09 | 5.12, 5.06, 5.15 |
| cummax, whose output shrinks to 4% | **0.86, 1.22, 0.89** | 1.24, 1.15, 1.05 | 1.30, 0.96, 1.20 |
| cumsum, disks capped at 200 MiB/s | **3.71, 2.07, 2.18** | 4.82, 4.14, 4.63 | 3.69, 3.42, 3.64 |
| smooth, capped | **3.50, 3.56, 3.50** | 6.36, 6.76, 6.79 | 5.43, 5.06, 4.93 |
| An 8 MiB cumsum, median of 25 | **47 ms** | 73 ms | 72 ms |
| Sent between nodes | 0.9% | 48% | 28% |
| Written | 72% | 72% | 30% |

**Choice.** Three keepers compute. It is also the only one of the three in which copies check each other, and in which a
later job can run on any of three nodes without moving its source. The price is disk: 2.4 times what parity takes.

**Wrong guesses.** We expected computing once to win when the output is tiny, and when the kernel is dear. A running
maximum leaves almost nothing to send, and still did not win. Smoothing is the dearest kernel, and computing it once was 2 to 3 times slower.
Capping the disks narrowed parity's gap from 3.0 times to 1.7, and did not close it.

**Where this may not hold.** The VMs' network is a tunnel that uses the node's one core, so a byte sent costs more than on real
hardware. A fast network was not measured, nor a much dearer kernel such as many passes of smoothing. With a fast network
and slow disks, parity's fewer bytes could win.
