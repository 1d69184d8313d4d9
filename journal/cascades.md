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

A long chain is cut where the fewest values are in use. Each of those is a cascade of its own, so that part is computed once for each.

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

`benchmarks/filters.py` ran a release build on eight quiet cores with AVX2, on eight maps of 1,080 by 1,440 on POP's grid. Each figure is the range of nine runs, and every answer was the library's to 1 in 100,000.
Halocline had five nodes and three votes, and stored its result. The library worked in memory.

| Turns | Seconds | The library's | CPU seconds, of three voters | The library's |
|---|---|---|---|---|
| 25 | 2.6 to 3.7 | 2.7 to 4.9 | 20 to 27 | 19 to 36 |
| 50 | 6.9 to 8.5 | 5.2 to 6.8 | 51 to 65 | 37 to 48 |
| 100 | 25 to 32 | 10 to 15 | 189 to 236 | 74 to 110 |

**That was not linear.** A brick could hold 48 MiB, so wide margins outgrew it. I had also priced a layer at 0.3 ns, where it takes about 1, so bricks stayed thick to save fetching.
In 080aeaed one could hold 128 MiB. With one copy and a development build on a busy machine, 25, 50 and 100 turns then took 9.7, 20.9 and 46.8 CPU seconds, where they had taken 9.6, 21.3 and 81.3. Those are single runs.
That was taken back. A node with less memory than a brick refuses it, and a tester found that even 48 MiB, with its arriving tiles, did not fit a node of 64. A brick now holds 36 MiB.

## Nearer to linear

The cause was the margin. At 100 turns the bricks were 128 by 256 cells, and their frames over four times that.

**Cutting the filter into short stages does not help.** It has three values in use at any cut, so the part below is computed three times. Two halves of 50 turns would cost four times what one does, which is what 100 cost already. These changes did help:

- **A round computes only the lines that later ones need,** which on average is half of the margin on one axis. On the last axis the runs would be a few hundred cells, and so too short to pay for their calls.
- **A brick of one slice gives its inputs' rows to its layers.** The filter reads seven maps only to make two. Shifts are also learnt before the rows have memory. Such a brick can be about twice as wide.
- **The search for bricks tries the plane's axes in every order.** The greedy one halved the wrong axis first, and ended at 128 by 512 where 256 by 512 fitted. That was 2.6 times the least work, against 2.1.
- **A chain is cut where a model says that it costs least** (`cascades/lengths.rs`), and no longer at a third of a slice. One that keeps a single value is cut sooner, and the filter later, with its longest part last.

These are CPU seconds on the same eight maps, with one copy and development builds. They are single runs on a busy machine, and the old build ran twice. The bits were the same.

| Turns | 25 | 50 | 100 | 150 | 200 |
|---|---|---|---|---|---|
| The filter, before | 12.1, 10.2 | 32.6, 32.1 | 157, 147 | 467 | |
| The filter, now | 10.9 | 25.0 | 62.6 | 151 | |
| A diffusion with one value, before | 5.3, 3.7 | | 35.3, 24.9 | | 74.3, 44.5 |
| The same, now | 4.5 | | 20.2 | | 36.7 |

The diffusion is now linear. A turn of the filter costs 1.4 times as much at 100 turns as at 25, where it cost 3.4 times, and at 150 it costs 2.3 times.
The planner's own count of cells agrees: a like filter computes each 1.2, 1.5, 2.1 and 2.6 times. Random chains, with folds, faces and three axes, had the bits of the old build in all 138 that ran.

`smooth` with 50 passes is no cascade, and gains nothing. Its cost is [its kernel's](wide-halos.md#what-it-gains).

## What is left

- **The kernel waits for memory.** A turn of the filter reads nine rows of a slice and writes five, and each has about 2.5 MB. Taking a band of rows through several turns would keep them in the cache.
- **A stage has one output.** With several, a cut would cost no second computing, and any filter would be linear.
- **The planner takes a brick's frames for one box.** Across a fold or faces they can be larger, and tiles that two frames share are held meanwhile. Of 60 random chains on large grids, two needed 68 and 74 MiB, and were refused with `--memory 64MiB`. Of 91 that both builds ran, it refused three, and the old build five.
- `map_window` in a loop is linear, but has a stage for each turn, and joins its arrays in each. Fifty turns took 13 times the CPU of the same turns written with `roll`.
- A brick has one key, so a changed cell has all of each brick within reach made again. Random rolls and stencils with parity, and lost shards under a cascade, have no test of their own.
