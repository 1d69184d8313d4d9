# Reductions, and sums with resets

## The problem

A mean by day of year has 366 sums in each column, and a lane of 1,024 days has about three members of each. So its
total is not a thin face: in float64 it is 0.71 of the float32 input, and it crosses the network. Each group must
also add in the order of the scan's tree, though nearly all of its leaves are empty.

Speeds are GB/s of float32 input on one core of an AMD EPYC, for tiles of 16 x 1 x 32 x 128, from
`cargo run --release -p halocline-kernels --example kernels` at e9595d7. The machine was busy, so each is the best of
six runs on different cores. glibc was told to keep freed memory, as the node's allocator does. Lanes have 1,024 steps.

| Reduction | Baseline | AVX2 | AVX-512 |
|---|---|---|---|
| sum, chunks of 32 | 12.6 | 24.0 | 45.2 |
| sum, chunks of 1 | 9.2 | 19.0 | 28.5 |
| mean, chunks of 1 | 6.8 | 15.1 | 22.3 |
| mean, last axis | 3.7 | 10.7 | 13.0 |
| mean, one dimension | 1.6 | 2.2 | 2.3 |
| mean, 12 groups, chunks of 1 | 7.0 | 13.9 | 20.7 |
| sum, 366 groups | 5.4 | 9.9 | 12.4 |
| mean, 366 groups | 2.6 | 4.8 | 6.3 |
| the same: joining two totals | 2.1 | 5.4 | 7.0 |
| the same: concluding | 4.7 | 10.4 | 14.6 |
| mean, 366 groups, last axis | 1.8 | 3.8 | 3.6 |

## A schedule, not a stack for every group

The scan's binary counter has a slot for each level, and folds at every chunk's end. For 366 groups and 4,096 columns
that would be 13 planes of 12 MB, nearly all holding nothing, so it was not built.

The groups are known before any cell is read. Two members meet at the level of the highest bit in which their chunk
numbers differ, so each addition's place in the order is known too. A lane turns each tile into a list of two kinds of
step, "add these rows to that plane" and "fold this plane into that one", and runs the list over each strip with the
scan's rules. Three members need one spare plane or none. A plain reduction is one group, and with chunks of 1 it is
faster than the scan's totals (28.5 against 20.2), since a cell that completes a pair needs no slot of its own.

## The bytes of a total

Encoded bytes of a mean's total by day, over the input's raw bytes, for four lanes of generated cells with 5% to 76%
missing. The input itself encodes to 0.395. The last column has a further 5% of cells missing at random.

| Form | As generated | With more gaps |
|---|---|---|
| Sums, and a byte for each count (9a27022) | 0.343 | 0.360 |
| Counts as bit planes | 0.260 | 0.271 |
| And NaN for a sum of no values (chosen) | 0.235 | 0.235 |
| Sums alone, as `sum` sends them | 0.217 | 0.217 |

- The codec reads a total as float64 cells, and cannot shrink eight counts in a word. Three members need two bits.
- Counts are left out for a group whose only gaps are whole columns, which the sums show.
- A scan writes "no value" as -0.0. The codec takes that for a blank only if it is an eighth of a sample, so a lane with
  a little land paid for wide blocks along every coast. In a total, -0.0 and NaN change places.

## Resets

An integer total is twice the sum, with the flag in its lowest bit, so it is as wide as a plain one. A float64 has no
bit to spare, so its total is a pair. These figures are GB/s of output, with AVX-512.

| Sum | Plain | With resets |
|---|---|---|
| bool to int64 | 73.9 | 49.3 |
| float32, chunks of 32 | 19.7 | 10.8 |
| float32, chunks of 1 | 9.7 | 4.3 |

The last was 2.2 at first, because the loops that fold the stack ran without vectors. Both rows lie in one allocation,
so the compiler checked every pair of accesses for overlap at run time, a pair's two fields included. Three guesses
changed nothing: leaving the inlining to LLVM, cutting off the last column, and hiding the slot's number. Hiding the
row's address works.

The plain scans are as they were: with AVX-512, their 26 figures are 0.94 to 1.09 of those at e5c6f98.

## Several dimensions

A float mean over `lat` and `lon` needs sums and counts along `lon`. They were two stages, and each read the source. A mean's total has
both, so a mean with no groups now has two more results, in the next two cells of its axis, and the next stage gathers them. That needed
no new kind of node. An axis with groups, or with fewer than three cells, is still read twice.

| Seconds on 12 one-core VMs | Two readings | One |
|---|---|---|
| 2557 x 700 x 860 | 1.39 1.07 1.05 | 0.89 0.89 0.90 |
| 7305 x 360 x 600 | 1.10 1.34 1.33 | 0.71 0.67 0.66 |

The bytes read halve, which should matter most for a source that is not cached. The bytes sent rise by 10 to 20%.

## Many periods

A fault run failed because a job had made 1,233 of 6,246 bricks after three minutes. A node was miscalculating at the time, so that was the first suspect, but the job was as slow on a healthy cluster.
It reduced by periods of six hours, so its result was as long as its source. Each brick of the result had a tree over the whole column, in which all but one or two leaves
gave an empty total, and two witnesses checked each of those. The work grew as the square of the column's length. A daily mean of an hourly archive has the same shape.

A portion's tree now leaves out the subtrees that have no member of its groups. The bits are the same, since joining an empty total copies the other.
Cutting the column to the span of the groups would have been simpler, but does nothing for days of the year, which come round again.

These are single runs of that job's steps, on seven debug nodes with bricks of 1 KiB, on a busy machine.

| Source | Before, cancelled after 40 s | Now |
|---|---|---|
| 24 steps, 73 days apart | 336 of 1,920 bricks, in the second of three stages | 4.8 s |
| 6,717 steps, six hours apart | 224 of 1,920 bricks, in the first | 6.9 s |

The fault run is unchanged. It draws its sources from whatever has been committed, so it meets such a job only now and then.

## What is left

- A mean by day runs at half a sum's speed. Slicing the counts in loops of fixed length did not change that.
- By day along the last axis, each block of rows touches 128 planes, a few cache lines of each.
- Flags in a plane of their own might bring float sums with resets near the plain ones, but every strip would need two
  kinds of slot.
