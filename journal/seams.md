# Folds and joined faces

**Problem.** Only a whole axis could wrap round. NEMO's repeated columns needed a selection by a list, which moves every cell, and a fold or a cubed sphere needed a `concat` of reversed rows for each step.

## Where the description lives

| Option | Judgement |
|---|---|
| An attribute of the array, which steps pass on | `u * u` is no vector, and `t.diff("x")` lies at another point. Passing it on would be a silent guess |
| A step that wraps another | Every match on steps would have to look inside it |
| **An object that each step takes** | It is written once, as an xgcm `Grid` is. An array's point must be said at each step that crosses a fold |

A selection on a periodic axis was refused, since it may be a region or may cut off repeated columns. The description's `sizes` settle that: a region has another length.

## How a window crosses

| Option | Judgement |
|---|---|
| The planner pads a strip along the seam, in a stage of its own | A stage for each step, and up to 48 strips for 13 faces |
| Unroll the grid once for a wide halo, as for a periodic axis | Ghost cells would add their taps in mirrored order, so 3 passes would differ from 3 jobs in the last bit, and by how passes are grouped. Three faces at a corner cannot be unrolled at all |
| **A window is a list of real boxes, and each pass pads each box from the others** | The exchange, the keys and the schedule already take a window's `parts`, and did not change. Tiles that cross no seam take the plain kernel |

The list is made by widening the boxes one pass at a time. The boxes of `k` passes are not the image of a box widened by `k`: beyond a fold about a T point, the second pass reads the twin of the last row, which the first skipped.
Boxes are joined only if they entered by the same edge. A hull of a brick and its mirrored strip would need the inside of other bricks, which no boundary has.

A vector on rotated faces is two shifts and a choice by a small table, so no stencil has two inputs. Other stencils of such a vector are refused.

## A wrong guess

I took xgcm's rules to go by index alone. The comparison with xgcm 0.10.2 failed on a cube: it places staggered points by their position, so a reversed seam skips a row or lacks one, and a mirrored seam is off by one.
The random tests could not have found that, since the reference shared my reading. The faces' dimensions now carry their positions. LLC grids have no reversed seam, but would have had the second fault, in a vorticity.

The fold's sums were checked on a real ORCA2 field of 148 by 180: its last row equals itself under `Y = 294` and `X = 180`, and under no other nearby pair.

## A roll as a halo

Lowering each short `roll` to a periodic shift was part of the commit that added seams (`git log -S as_shift` finds it), and was taken out again. A sum of six rolls under a quantile had been three stages, since gathers fuse. As stencils they were stored one by one, in eight.
[Repeated stencils](cascades.md) has the second try, in which a move looks through a roll.

## Speed

`benchmarks/filters.py` ran a release build on eight quiet cores, with 400 MB and three votes. These are medians of nine runs' CPU, over the same step with periodic edges on the same array. The aim is 1.1.

| | A fold | Six rotated faces of 509 by 509 |
|---|---|---|
| One pass of `smooth` | 1.0 | 1.1 |
| A Laplacian by `stencil` | 1.0 | 1.1 |
| Ten passes | 1.0 | **1.7** |

## What is left

- Ten passes across faces miss the aim, and have not been profiled. Every sheet there meets a seam, and so is padded and computed one pass at a time.
- A stencil with seams joins no stack, so a chain that is too short for a cascade has an exchange for each.
- A fold's pivot is a T or an F point in the north. Oceananigans' U pivot, and xgcm's positions `outer` and `inner`, are not offered.
