# Matrix products

**The problem.** A Gram matrix was written as `(x * y).sum(...)`. That spreads both arrays over the product's shape, so two inputs of 47 MB read 15 GB, and the job took 92 times Dask's CPU.
A BLAS would be quick, but its order of additions depends on the processor, and three nodes must agree on every bit.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The kernel | Our own, of about 200 lines. Vectors lie across the result's columns, so a sum never leaves its lane | `matrixmultiply` or `gemm`, which promise no order |
| Rounding | One fused multiply-add for each term. IEEE 754 defines it exactly, and every CPU with AVX2 has it, as ARM does. An older one calls `libm`, slowly | A product and then a sum, at half the speed |
| float32 | Runs of 256 terms in float32, added up in float64 | All in float64, as `sum` does. That halves the speed, so three votes would cost six times a BLAS |
| Long sums | Blocks of 2,048 cells are an axis of the grid, and ordinary reductions add them up in the same stage. So the tree, its witnesses and its memory limits serve unchanged | Whole lines, which do not fit for a map of a million cells. Storing each block's results, which for 14,600 days of such maps is 830 GB |
| The shape of a block | 8 by 256 cells of a map, whatever the layout | Runs in C order, which are thin strips across the stored tiles. Blocks that follow the layout, which would change bits when an array is stored differently |
| Inputs | They are finer than the grid, as those of `coarsen` are. Each has one cell along the other's axes | A kind of whole line, with two axes for each summed dimension |
| A vector, a few pairs, or integers | `multiply` and `sum`, in place | The kernel, most of whose registers would be empty |
| `cov` and `corr` with gaps | Products of the masks and of the distances from each line's mean, in float64 | Anomalies from each pair's own mean, which need the product's whole shape |

A reduction takes a brick's results in portions of 131,072, each in a pass of its own. That would read a product's inputs eight times, so its portion is its whole brick.

## Speed

[The workflows](running-functions.md#whole-jobs) have the first figures. With three votes, a bootstrap takes 2.1 times Dask's CPU, and a Gram matrix took 9 to 12 times.

A profile of the larger Gram matrix put a quarter of its CPU in one kernel, and it read 19.6 GB of an array of 0.24. I had blamed hedges, of which there were 38.
Its bricks were cut along the sum, through stored tiles of 45 rows, by a search that never undid a cut. It now trades cuts afterwards, counts those tiles, and stops at 32 bricks.
These are CPU seconds of nine runs each, in turn, on eight quiet cores.

| Three votes | Before | Now | Dask, in the same runs |
|---|---|---|---|
| 730 by 16,200 | 3.7 to 4.2 | 2.5 to 3.0 | 1.0 to 1.8 |
| 3,650 by 16,200 | 68 to 80 | 30 to 36 | 9.3 to 12.7 |

By medians that is 2.5 and 3.2 times Dask's, against a target of 3. Dask took about twice the CPU that it had in the first sitting, and beside those figures the ratios would be about 6 and 5.
Three votes with a kernel as good as a BLAS would take 3 times, with nothing left for reading.

- Bricks were first cut until each took 8 MiB of an input. A Gram matrix of 47 MB then had 36 bricks of results, and read 3.7 GB. Cut by their work, it has 4, and reads 0.9 GB.
- In a development build, the compiler kept the innermost loop's sums in memory and used half-width vectors. The loop now names its instructions. The plain form was never timed in a release build.
- Unaligned loads by pointer carry checks in a development build, which took most of the kernel's time there. Whole rows are now cast to vectors instead.

## What is open

- A product of an array with itself computes both triangles.
- `corr` takes six products in float64 even if no cell is missing, which a plan cannot know.
- The inputs are tables, so a rerun after an append reuses little.
- The random plans of the simulator do not draw `dot`. The kernel has not run with AVX-512, or on ARM.
