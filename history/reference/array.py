"""A whole array with its labels, and selections from it."""

from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from history.log import Json
from history.reference import dates

Cells = NDArray[Any]


class Refused(Exception):
    """The request is wrong, whatever the cells hold."""


class Overflow(Exception):
    """An integer running total does not fit, so the job must fail."""


class Unfit(Exception):
    """A cast or an integer total does not fit, so the job must fail unless it drops that cell."""


class Unspecified(Unfit):
    """The result depends on the numbers behind a period's dates, which the docs leave open."""


def numbers(labels: Cells) -> Cells:
    if labels.dtype.kind == "M":
        raise Unspecified
    return labels


def require(holds: object, rule: str) -> None:
    if not holds:
        raise Refused(rule)


@dataclass(frozen=True)
class Array:
    cells: Cells
    dims: list[str]
    chunks: list[int]
    """Empty for an array that came with a plan, and so has no grid."""
    origin: list[int]
    coords: dict[str, Cells] = field(default_factory=dict)
    """Labels by dimension. Those of `t` are days since `EPOCH`, or for periods `datetime64`."""
    cut: frozenset[str] = frozenset()
    """The dimensions that selections in the request have cut."""
    scalars: frozenset[str] = frozenset()
    """The labelled dimensions that one index has dropped, so that one label may be left."""
    parts: dict[str, Cells] = field(default_factory=dict)
    """The coordinates along `t`, such as `month`, that looking a table up by them has added."""

    @property
    def times(self) -> Cells | None:
        return self.coords.get("t")

    @property
    def is_stored(self) -> bool:
        return len(self.chunks) == len(self.dims)

    def axis(self, dim: str) -> int:
        require(dim in self.dims, f"there is no {dim}")
        return self.dims.index(dim)

    def positions(self, dim: str, use_coordinate: bool = True) -> Cells:
        require(dim != "season", "text gives no positions")
        indices = np.arange(self.cells.shape[self.axis(dim)])
        labels = self.coords.get(dim, indices) if use_coordinate else indices
        return numbers(labels).astype("float64")

    def groups(self, by: str) -> tuple[str, Cells]:
        """The dimension of the groups, such as `month`, and the label of each date's group."""
        dim, part = by.split(".")
        require(dim == "t" and dim in self.coords and part not in self.dims, f"there is no {by}")
        if part in dates.PERIODS:
            return dim, dates.period(self.coords[dim], part)
        return part, dates.part(self.coords[dim], part)


def relabel(array: Array, step: Json) -> Array:
    names = step["names"]
    if step["op"] == "drop_vars":
        require(set(names) <= array.scalars.union(array.coords), "a coordinate is missing")
        coords = {name: labels for name, labels in array.coords.items() if name not in names}
        return replace(array, coords=coords, scalars=array.scalars.difference(names))
    require(set(names) <= set(array.dims), "a dimension is missing")
    return replace(
        array,
        dims=[names.get(dim, dim) for dim in array.dims],
        coords={names.get(dim, dim): labels for dim, labels in array.coords.items()},
        cut=frozenset(names.get(dim, dim) for dim in array.cut),
    )


def select(array: Array, step: Json) -> Array:
    require(set(step["ranges"]) <= set(array.dims), "a dimension is missing")
    box: dict[str, slice | int] = {}
    dims, chunks, origin, cut = [], [], [], set(array.cut)
    for axis, (dim, length) in enumerate(zip(array.dims, array.cells.shape, strict=True)):
        bounds = box[dim] = step["ranges"].get(dim, {})
        if isinstance(bounds, int):
            require(-length <= bounds < length, "the index is outside")
            continue
        start, stop = bounds.get("start"), bounds.get("stop")
        if bounds and step["op"] == "sel":
            require(dim in array.coords, "there are no labels")
            labels = numbers(array.coords[dim])
            start, stop = dates.days(start), dates.days(stop)
            start, stop = int(np.sum(labels < start)), int(np.sum(labels <= stop))
        start, stop, _ = slice(start, stop).indices(length)
        require(start < stop, "the selection is empty")
        box[dim] = slice(start, stop)
        dims.append(dim)
        chunks.append(array.chunks[axis])
        origin.append(array.origin[axis] + start)
        cut |= {dim} if stop - start < length else set()
    coords = {dim: labels[box[dim]] for dim, labels in array.coords.items() if dim in dims}
    cells = np.asarray(array.cells[tuple(box.values())])
    scalars = array.scalars.union(array.coords.keys() - coords.keys())
    parts = {name: labels[box["t"]] for name, labels in array.parts.items() if "t" in dims}
    return Array(cells, dims, chunks, origin, coords, frozenset(cut), scalars, parts)
