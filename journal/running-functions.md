# Running functions

Users' functions must run on nodes that vote on every result. A function that could make two sound nodes differ would get one drained, and one that could hang or exhaust a node
would harm every user. So a function becomes a [program](../docs/operations/programs.md), which nodes verify and interpret for up to 256 lines at once.
[Translating functions](translating-functions.md) has the client's half.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Scratch | No declared capacity. A batch that needs too much starts again in fewer lanes, so only a lone line can pass the limit, and no count by lane is needed | A fixed capacity, for which the translator would have to bound every mask's length |
| Which failure is reported | The lowest line's. A failure stops its lane and all higher ones, and the instruction is tried again | The first to happen, which depends on the number of lanes |
| Values that lanes share | Each register has one word, and a mask of the lanes that share it. A counter inside a branch stays one word | One flag a register, as in the prototype, where any write in a branch makes a whole row |
| float32 | Held as float64, and rounded by each operation | A second kind of row, with twice the kernels |
| Pausing | Flat instructions, with the waiting lanes in flag registers | Walking the tree, which cannot stop half way |
| Long results | The inputs' tiles span the lines, and the results are cut into many tiles | Tiles that span the results too, which hold four lines of 40 years |
| Inputs with different core dimensions | Each ends at the grid's last axis, with lengths of its own | Broadcasting them against each other, which multiplies their cells |
| Labels in errors | The formula carries them, as two values if they are evenly spaced, and up to 256 KiB otherwise | Having the coordinator look them up, which fails for labels that a step has made |
| A slow function's work | Each pause counts as a mebibyte of the cores' output, so that the stage does not seem hung and the node does not seem slow | A new counter in every report |
| Windows | A kind of stencil, on the frame that weights use | Shifts and a function of cells, with one exchange for each neighbour |
| `recur` | A scan whose whole axis is one leaf of the tree, so the states travel as the seeds that already link a chunk's pieces. Stored totals and checkpoints then resume it, and the balance checks it | A program of whole lines, as at first. That moved every cell twice, ran two lines at once on 745,000 hours, and started from the beginning after an append |
| `recur` in a formula | An action of its own, and the only exchange of its stage. The shortcuts for scans (local carries, rims, the queue) do not match it, which is the safe default | A kind of scan, which each of those would have had to exclude |
| Several outputs of whole lines | One stage holds them side by side, and is the same whichever a plan takes. Other jobs link it by its key, or wait for the job that is making it. A dataset's jobs and its commit are unchanged | A job with several results, which needs a second rule for commits. Asking the client which outputs are wanted, which misses two separate calls of `submit` |
| Several outputs of cells | Each runs the program | The same stage, which would move the cells, store every output twice, and lose the reuse after an append |
| A slow function on a small array | After 250 ms on a node its turns are at best medium, and after 4 s large | A cost from the program, which cannot know how often a loop turns |

## Speed

`benchmarks/interpreter.py` gave these CPU nanoseconds a cell, on a Zen 4 core with AVX-512. The machine had a load of 100 on 32 cores, so they are rough.
They include transposing lines into lanes. **The target, a geometric mean of 1.5, was missed.**

| Function | numba | Interpreter | Ratio |
|---|---|---|---|
| Dew point | 8.4 | 19.6 | 2.3 |
| Wet bulb | 70.6 | 67.0 | 0.95 |
| Heat index | 3.6 | 14.3 | 4.0 |
| Soil water, 365 days | 8.4 | 10.1 | 1.2 |
| Heat waves, 14,600 days | 1.6 | 7.3 | 4.6 |
| Mixed layer, 50 levels | 0.43 | 2.2 | 5.1 |
| Sen's slope, 40 years; 240 months | 245; 1,359 | 191; 2,197 | 0.78; 1.6 |
| Mann-Kendall, 240 months | 218 | 229 | 1.05 |
| Correlation, 240 months | 6.2 | 9.1 | 1.5 |
| Insertion sort, 40 years | 14.6 | 35.2 | 2.4 |
| Geometric mean | | | 1.90 |

I had guessed that the loops might not be vectorised. The profile showed that they are, and the programs showed the rest. Three changes followed.
Their gains have not been measured one at a time.

- The translator copies variables wherever paths meet. Six of the fourteen assignments in the heat waves' loop only copy another variable. `tidy/variables.rs` merges variables.
- Dispatch stood out in that loop's profile too. `tidy` joins a comparison to its branch, and drops empty arms.
- `libm`'s `exp` and `log` take one cell at a time. `kernels/map/wide.rs` does the same operations in vectors, with the same bits. Plans' own `exp` and `log` of float64 use it too.

With all three, one run of a release build on a quiet EPYC with AVX2 gave **a geometric mean of 1.58**. The worst were the heat index (5.8), the mixed layer (5.0), the heat waves (3.7) and the insertion sort (2.5).
The others were from 0.55 to 1.49. The processor differs from the table's, so the two means do not show the changes' gain.

Four more changes together gained about 2%, which is within the noise, and were dropped: masks in words of 64 bits, rows that are not 4 KiB apart, prefetching inputs, and indexing without a copy of the row.
The profile is flat, with each operation loading and storing whole rows. Next would be instructions of two operations, such as a product and a sum, and loads that do not copy a row.

## Whole jobs

`benchmarks/workflows.py` ran a release build on eight quiet cores of that machine, with both sides' data in memory. Each figure is the range of three runs, and every answer matched Dask's.
Dask had eight threads, raw Zarr and chunks that suit the case. Halocline's times include translating the function and compressing the result.

| Case | Dask: seconds; CPU | One copy: seconds; CPU | Three votes: CPU, beside Dask's in that run |
|---|---|---|---|
| Gram matrix, 730 by 16,200 | 0.14 to 0.15; 0.31 to 0.36 | 0.23 to 0.24; 0.57 to 0.58 | 3.6 to 3.8, beside 0.40 to 0.45 |
| Gram matrix, 3,650 by 16,200 | 1.39 to 1.40; 5.6 to 5.9 | 1.71 to 1.95; 11.8 to 13.9 | 67 to 74, beside 5.5 to 7.9 |
| Bootstrap, 1,000 draws | 0.36 to 0.39; 0.59 to 0.66 | 0.13 to 0.16; 0.42 to 0.53 | 1.16 to 1.19, beside 0.56 to 0.57 |
| Drought index by `recur`, against numba | 0.27 to 0.31; 0.86 to 0.93 | 0.25 to 0.29; 1.7 to 2.0 | 3.6 to 3.7, beside 0.87 to 0.88 |
| A parcel's two energies, against numba | 0.55 to 0.57; 3.5 | 0.27 to 0.28; 1.5 to 1.7 | Not run |
| Longest dry spell, against plain Python | 7.7 to 8.1; 8.1 to 8.6 | 0.10 to 0.11; 0.50 to 0.52 | Not run |

- **The bootstrap meets its target** of three times Dask's CPU, at 2.1. **The Gram matrix misses it,** at 9 to 12, from 92. One copy takes about twice Dask's CPU, and three votes take six times one copy's, where three were expected.
  [Matrix products](matrix-products.md#speed) has the cause, and later figures.
- **Twice as fast as Dask with numba** holds for the parcel, and not for the drought index, which is about level. Plain Python is 75 times slower.
- The five other cases (a precipitation index, a return level, a Butterworth filter, Spearman's correlation and a zonal spectrum) ran and matched Dask, but have no figures from a release build.
  With the drought index and the parcel, they are simple forms of seven workflows that used to leave the cluster.

## A second look

- **States are handed on by a node that has whole columns,** as carries are. With one copy, the drought index went from 1.7 to 2.1 CPU seconds to 1.1 to 1.3, beside Dask's 1.0. It still takes 0.23 to 0.27 s, beside 0.30 to 0.35, and so misses twice as fast.
  The likely limit is its six columns, each of which is a chain, on eight cores. With three votes on five nodes that array has too few columns to be dealt whole, and gained nothing.
- **One stage for several outputs of cells loses.** I stored two outputs as a dataset, once as they are, and once as lines of one cell, which share a stage. A cheap function took 2.0 CPU seconds, and 6.4 when shared. Newton's method took 4.7, and 6.8.
  Those are two runs each of a development build. One reading needs a job with several results.
- **The interpreter is still 1.57 to 1.60 times numba,** in three quiet runs. Taking the checks of bounds out of its arithmetic gained at most a fifth on the heat index and nothing clear elsewhere, and was dropped.
- **Jobs whose functions have loops queue apart,** since no count of bytes or instructions bounds them. Any other function counts as a byte for each nanosecond.

## Tests

The reference has a scalar interpreter that walks the JSON. 2,500 random programs agreed with it in bits, or in the line and place of the first failure, at three widths and four numbers of lanes.
They found no fault in the interpreter. No fault has been planted to see what they would miss, and nothing has run on ARM. The fuzz target has run only on its seeded series.

One mistake reached the main branch. A formula's labels were a whole `Coord`, whose attributes are JSON text, and the test of frozen messages cannot make samples of that.
I had not run the engine's tests after changing a type that messages hold.

## What is open

- A function of cells or windows, and a step with states, run once for each output.
- Unless nodes have whole columns along time, a step with states runs four times, since one replica first makes each brick's last states.
- A pause is work but not progress, so an attempt ends if no brick is finished for an hour. Only the rule by which a slow function loses its class is tested, and not its effect on other jobs or on how slow its node seems.
- A small array's function still has the small jobs' threads for its first 250 ms on each node.
- An endless loop in a line of 14,600 cells has about 240 million turns, which may take minutes.
- A program with scratch reserves at least 40 MiB, however little it uses. So the planner stores the result of one before it runs another, since two in a pass were refused on small nodes.
- Whole lines are transposed by their gather, and back by the interpreter. A grid with the lines' axes first would need neither.
