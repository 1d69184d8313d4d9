# The tree of totals

**Problem.** A brick's carry depends on every brick before it. Passing it along makes a chain as long as the time axis,
and sending all totals to one owner makes that node hot. The bracketing of sums is fixed by the semantics, as a binary tree
over chunks. What is open is which nodes evaluate the part of it above the bricks.

Commit a7839ef has each option, and `halocline bench --check all` passes with each. Measured on 12 one-core VMs, which
differ in speed, with a 6 GiB cumsum whose 98,304 chunks are all in one column. A carry is 16 KiB. Bricks of 4 MiB give the
column the length that it would have in an array of 96 GiB. Seconds, for all three runs, taken in turn.

| Who evaluates | 96 bricks of 64 MiB | 1,536 bricks of 4 MiB | Messages, for 1,536 |
|---|---|---|---|
| A chain: each total is made once its carry has come (`serial`) | 1.77, 1.82, 1.72 | 6.83, 6.91, 7.21 | 6,315 |
| A chain, with totals made ahead (`chain`) | 1.15, 1.20, 1.32 | 4.57, 3.62, 3.96 | 6,216 |
| One owner a column (`levels32`) | 1.13, 1.24, 1.40 | 3.00, 2.73, 2.66 | 6,414 |
| **An owner for each block of three levels** | 1.20, 1.40, 1.25 | **2.52, 2.20, 1.96** | 6,908 |
| An owner for each node of the tree (`levels1`) | 1.11, 1.18, 1.13 | 2.78, 2.29, 2.52 | 9,316 |

With disks capped at 200 MiB/s and 96 bricks, the medians were 1.22 s for blocks, 1.22 s for one owner and 1.93 s for the
first chain. This output compresses too well for the cap to matter.

**Choice.** Blocks of three levels. A short column cannot tell the trees apart, and the pure binary tree may be a little
ahead there. In the long one, blocks beat one owner by a fifth for 8% more messages, and the binary tree by an eighth. A
chain also brackets sums differently, so it could not keep the promised bits on all data.

**Wrong guess.** The starting design had one owner a column, on the argument that a brick leaves few totals. That holds at
96 bricks, and no longer at 1,536.

## Whole or sliced carries

A large face can be cut into slices, each with its own owners (`slices8`).

| cumsum | Whole | Eight slices | Whole, one owner |
|---|---|---|---|
| Bricks of whole planes: one column, 8 MiB faces, 1.5 GiB | 4.29, 4.96, 4.09 | **2.65, 2.21, 2.17** | 5.35, 5.87, 5.18 |
| The usual bricks, along longitude: 12 columns, 1 MiB faces, 6 GiB | 2.86, 2.37, 2.37 | 2.35, 2.10, 2.71 | |

Slicing halves the time when there is one column of huge faces. But the [layout](brick-shape.md) cuts planes into many
columns, which already have different owners. There slicing gained nothing, and sent four times the messages. Carries stay whole.
