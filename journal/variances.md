# Variances and weighted means

The Python client built these from simpler steps, in whatever type the cells had. Three answers were wrong. A mean of int16 `3000,3100`
weighted by int16 `31,28` was 825.9, because the products wrapped. The rolling `std` of a constant 101325.1 was 0.0014, because it was a mean
square less a squared mean. And `var` of `1,inf,3` was infinite, because the mean of the squares skipped the NaN of `inf - inf`.

## Rolling variances

| Option | Verdict |
|---|---|
| Subtract one offset for each column first | Not built. A trend or one outlier defeats it, and a cell would depend on cells outside its window. |
| Join means and squared distances, as in Chan's formula | Not built. It divides at each join, and its means are rounded at the size of the offset. |
| **Join sums of distances from one of the window's own values** | Chosen. It only divides at the end, and equal values give exactly 0. |

The last fits the blocks that rolling sums already use, so a wide window costs no more than a narrow one. On nine neighbouring floats at 101325.1,
with gaps and one cell of 1e15, every window is within 1e-13 of the variance in fractions (`test_arithmetic.py`).

Several dimensions cannot be done one after another as sums are: with missing cells, the second would need a variance weighted by the first one's counts.
They have a kernel of their own, which folds each column of the window once and then joins the columns. Its cost grows with the widths.

## Whole variances

Two passes in float64 are enough for cells of up to 32 bits. For float64 the rounding error of the mean is as large as the cells' last digits, so
the squared mean of the distances is taken off again. That is a third reading, and only 64-bit cells pay for it.

## Cost

CPU seconds of all nodes, and the least of three runs, for 400 x 256 x 512 float32 cells from `generate`, on two local nodes with one copy and two
threads each. Both builds were of the development profile, which optimises only the kernels fully. The machine had more threads ready than cores:
the first three rows did not change their work, and show the noise.

| Job | 0.1.0 | Now |
|---|---|---|
| Rolling mean of 84 | 0.74 | 0.76 |
| Rolling sum of 7 | 0.66 | 0.62 |
| 3 x 3 stencil | 0.75 | 0.87 |
| The same with `skipna`, before its kernel was improved | 1.06 | 1.37 |
| Rolling `std` of 84 | 1.62 | 1.25 |
| Rolling `std` of 3 x 3 | 6.24 | 1.76 |
| Rolling `std` of 15 x 15 | 8.52 | 4.96 |
| Rolling mean of 3 x 3 | 3.33 | 3.13 |
| `std` over time | 1.33 | 1.47 |
| The same of float64 | 1.51 | 2.35 |
| Weighted mean over the map | 1.75 | 2.02 |
| `interpolate_na` | 1.32 | 1.31 |

Rolling variances became cheaper, since they were several stencils with float64 halos and are now one. A first kernel for `rescale` kept both sums in
one loop and divided under a condition. It ran at 0.3 GB/s with AVX-512, against 1.5 with two loops and a select, and about 3 for a plain stencil.

## Reuse

Raising the kernels' version would have voided all stored work. Instead the new definitions are new kinds of stencil, at the end of the list that keys hash,
and interpolation has a revision in its outline. On a cluster where 0.1.0 had run all the jobs above, this release reused every chunk of the first three
rows, and of `cumsum` and `smooth`, and none of the other rows.
