"""The connected regions of a mask, and the distances to their edges."""

import math
from typing import Any

import numpy as np

from ..primitives.whole import along, counted
from ..versions import version


def _places(shape: Any) -> Any:
    """Each cell's index along each axis, in C order."""
    return np.unravel_index(counted(math.prod(shape)), shape)


@version("scipy.ndimage.generate_binary_structure")
def _structure(rank: Any, connectivity: Any) -> Any:
    steps: Any = sum([abs(it - 1) for it in _places((3,) * rank)])
    return (steps <= max(connectivity, 1)).reshape((3,) * rank)


def _root(parents: Any, cell: Any) -> Any:
    while parents[cell] != cell:
        parents[cell] = parents[parents[cell]]
        cell = parents[cell]
    return cell


@version("scipy.ndimage.label")
def _label(input: Any, structure: Any = None) -> Any:
    """Each region's root is its first cell. A rim of empty cells spares any test of the edges."""
    is_set = np.asarray(input, bool)
    links = _structure(is_set.ndim, 1) if structure is None else np.asarray(structure, bool)
    if links.shape != (3,) * is_set.ndim or np.any(links.ravel() != links.ravel()[::-1]):
        raise ValueError("the structure must be symmetric, with 3 cells along each axis")
    inside = (slice(1, -1),) * is_set.ndim
    padded = np.zeros([it + 2 for it in is_set.shape], np.int32)
    padded[inside] = is_set
    steps: Any = 0
    for length, place in zip(padded.shape, _places(links.shape), strict=True):
        steps = steps * length + place - 1
    labels, earlier = padded.ravel(), steps[links.ravel() & (steps < 0)]
    parents, count = np.arange(len(labels)), 0
    for cell in range(len(labels)):
        if labels[cell]:
            for step in earlier:
                if labels[cell + step]:
                    own, other = _root(parents, cell), _root(parents, cell + step)
                    parents[max(own, other)] = min(own, other)
    for cell in range(len(labels)):
        if labels[cell]:
            count += int(parents[cell] == cell)
            labels[cell] = count if parents[cell] == cell else labels[parents[cell]]
    return labels.reshape(padded.shape)[inside].copy(), count


def _spread(squares: Any, spacing: Any) -> Any:
    """The lowest of the parabolas that stand on each cell, by Felzenszwalb and Huttenlocher."""

    def height(source: Any, cell: Any) -> Any:
        return squares[source] + ((cell - source) * spacing) ** 2

    sources, starts = np.zeros(len(squares), int), np.zeros(len(squares))
    last = -1
    for cell in range(len(squares)):
        if squares[cell] < np.inf:
            start = -np.inf
            while last >= 0:
                rival = sources[last]
                start = (height(cell, 0) - height(rival, 0)) / (2 * spacing**2 * (cell - rival))
                if start > starts[last]:
                    break
                last -= 1
            last += 1
            sources[last], starts[last] = cell, start
    result = np.empty(len(squares))
    for cell in range(len(squares) - 1, -1, -1):
        while last > 0 and starts[last] > cell:
            last -= 1
        result[cell] = height(sources[max(last, 0)], cell)
    return result


@version("scipy.ndimage.distance_transform_edt")
def _distance_transform_edt(input: Any, sampling: Any = None) -> Any:
    squares = np.where(np.asarray(input, bool), np.inf, 0.0)
    spacings = np.full(squares.ndim, 1 if sampling is None else sampling, float)
    if np.all(squares):
        # With no zero to measure from, SciPy takes the place before the first cell.
        places = enumerate(_places(squares.shape))
        total: Any = sum([((it + (axis == 0)) * spacings[axis]) ** 2 for axis, it in places])
        return np.sqrt(total).reshape(squares.shape)
    for axis, _ in enumerate(squares.shape):
        squares = along(lambda line, by=spacings[axis]: _spread(line, by), squares, axis)
    return np.sqrt(squares)
