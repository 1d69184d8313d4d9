# Repeated stencils

**Problem.** A filter such as that of gcm-filters is 50 or more Laplacians, whose weights vary by cell. Each turn takes the two results before it and adds to a third. A `roll` was a move, so every roll copied the formula below it:
four turns read far more than four times what one did. With `shift`, each stencil had an exchange, and every few of them a stage. A stack has one input, and so could take no weights.

## The options

| Option | Judgement |
|---|---|
| A call that takes the loop's body and a count | Analysts already write the loop. The Chebyshev weights differ in each turn, so the body would need a list as well |
| Stacks with several inputs, each with its halos | A map of weights would be spread along time in every halo. Seven maps of float64 beside a field of float32 are 14 times its size |
| Whole planes, as that library needs | Exactly linear, and seams need nothing. A plane of POP's tenth of a degree, with its weights and states, is calculated at 760 MB |
| Unrolling the grid round a brick | [Folds and faces cannot be unrolled](seams.md) |
| **An operator that gathers real boxes, and computes every layer over all of them** | No halo, boundary or witness. The exchange did not change |

## The design

A *cascade* is a stage with bricks of its own (`planner/stages/cascades`). A brick's *frames* are boxes that do not overlap, and hold every cell that it depends on (`core/cascade.rs`).
Since a cell has one place among them, it is right whenever all that it reads is. The cells near the frames' edges are nonsense, so no layer may be able to fail. That keeps out users' functions, and casts to integers.

The kernel lays the frames end to end. It learns what each distinct shift does by shifting the cells' numbers once, with the ordinary kernel, so it knows nothing of seams. Weights are gathered once for all of a brick's planes.

A chain whose margin would pass a third of a slice is cut where the fewest values are in use. Each of those is a cascade of its own, so that part is computed once for each.

**A short roll is a periodic shift.** An earlier try did only that, and six rolls under a quantile became eight stages. A move now looks through one or two rolls, and takes their cells by its own lists as before. A longer chain is stored once, at its top.

**A wrong guess** was that this would be enough. The first version made one stage of the manual's filter, but 49 of a filter of one day, and refused one on a grid whose repeated columns had been cut off.
`mask * f` lies on the mask's grid and `f + ...` on the field's, and a roll numbers its axis afresh, so the cells went back and forth in each turn. Those grids cannot be ignored, since they fix the order of later sums.
A value now remembers its own grid, and goes there only when a step or the result needs that (`planner/lower/away.rs`).

| 50 turns, on 4 by 300 by 400 | Stages without that | With it |
|---|---|---|
| Weights that are stored, or come with the plan | 1 | 1 |
| A vector's two components | 3 | 1 |
| One day, with the mask first | 49 | 1 |
| After `isel(x=slice(1, -1))` | Past the limit of operations | 1 |

## Speed

`benchmarks/filters.py` gave gcm-filters' answers, to 1 in 100,000, on POP's grid. A development build on a busy machine took 15 to 18 CPU seconds for 25 turns and 32 to 34 for 50, with three votes, on four maps of 1,080 by 1,440.
The library took 9 to 15 for either, in memory and with no vote.

## What is left

- **The kernel waits for memory.** A turn of the filter reads nine rows of a slice and writes five, and each has about 2.5 MB. Taking a band of rows through several turns would keep them in the cache.
- Every layer is computed over all the frames, though the later ones need less. With 50 turns on a tenth of a degree, the frames have 1.74 times the bricks' cells. With 360 turns and their cuts, the work is 5 times the least.
- `map_window` in a loop is linear, but has a stage for each turn, and joins its arrays in each. Fifty turns took 13 times the CPU of the same turns written with `roll`.
- A brick has one key, so a changed cell has all of each brick within reach made again. Random rolls and stencils with parity, and lost shards under a cascade, have no test of their own.
