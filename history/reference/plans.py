"""A whole request, run one step at a time with every result kept."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from history.log import Json
from history.reference import dates, elementwise, reductions, scans, windows
from history.reference.array import Array, Cells, Refused, relabel, require, select
from history.reference.elementwise import Operand

Opener = Callable[[Json], Array]
"""Finds the array that an `open` step names."""


class Plan:
    def __init__(self, source: Array, opener: Opener | None = None) -> None:
        self._source, self._opener = source, opener
        self.results: list[Array] = []

    @property
    def last(self) -> Array:
        return self.results[-1] if self.results else self._source

    def add(self, step: Json) -> Array:
        try:
            with np.errstate(all="ignore"):
                result = self._evaluate(step)
        except (TypeError, OverflowError) as error:  # NumPy has no such function for these types.
            raise Refused(str(error)) from error
        cells = np.asarray(result.cells)
        if cells.dtype.kind == "f":
            cells = np.where(np.isnan(cells), cells.dtype.type("nan"), cells)
        self.results.append(replace(result, cells=cells))
        return self.last

    def _evaluate(self, step: Json) -> Array:
        op, array = step["op"], self.last
        if op == "open":
            assert self._opener
            return self._opener(step)
        if op == "recall":
            return self.results[int(step["step"])]
        if op == "values":
            cells = np.array(step["data"], step["dtype"]).reshape(step["shape"])
            return Array(cells, step["dims"], [], [])
        if op in ("isel", "sel"):
            return select(array, step)
        if op in ("rename", "drop_vars"):
            return relabel(array, step)
        if op == "diff":
            return windows.diff(array, step)
        if op in reductions.FOLDS:
            return reductions.reduce(array, step)
        frame, cells, operands = self._line_up(step)
        if op in scans.SCANS:
            require(cells.shape == array.cells.shape, "a reset has a dimension too many")
            cells = scans.scan(array, step, np.asarray(operands.get("reset", False)))
        elif op in ("rolling", "rolling_var", "rolling_std", "stencil", "differentiate"):
            cells = windows.window(array, step)
        elif op in ("smooth", "shift"):
            cells = getattr(windows, op)(array, step)
        else:
            cells = _cell_by_cell(step, cells, operands)
        return replace(frame, cells=cells)

    def _line_up(self, step: Json) -> tuple[Array, Cells, dict[str, Operand]]:
        """The array whose grid the result has, and the input and operands spread over it."""
        fields = ("cond", "other", "value", "min", "max", "reset")
        given: dict[str, Any] = {name: step[name] for name in fields if step.get(name) is not None}
        arrays = {name: self.results[x["step"]] for name, x in given.items() if isinstance(x, dict)}
        if step["op"] != "cumsum" and step["op"] != "shift" and step.get("by"):
            arrays = {name: _look_up(x, self.last, step["by"]) for name, x in arrays.items()}
        every = [self.last, *arrays.values()]
        dims = {dim for array in every for dim in array.dims}
        frames = [it for it in every if it.is_stored and len(it.dims) == len(dims)]
        pairs = [pair for array in every for pair in array.coords.items()]
        # Equal dates in two units may keep either's numbers, so those of a period win.
        coords = dict(sorted(pairs, key=lambda pair: pair[1].dtype.kind == "M"))
        require(all(dates.same(coords[dim], labels) for dim, labels in pairs), "the labels differ")
        scalars = frozenset(name for array in every for name in array.scalars)
        frame = frames[0] if frames else _joint_frame(every)
        parts = dict(pair for array in every for pair in array.parts.items())
        frame = replace(frame, coords=coords, scalars=scalars, parts=parts)
        given |= {name: _spread(array, frame) for name, array in arrays.items()}
        return frame, _spread(self.last, frame), given


def _cell_by_cell(step: Json, cells: Cells, operands: dict[str, Operand]) -> Any:
    op: str = step["op"]
    if op in elementwise.UNARY:
        return elementwise.unary(op, cells)
    if op == "astype":
        return elementwise.astype(cells, step["dtype"])
    if op == "where":
        return elementwise.where(cells, operands["cond"], operands.get("other"))
    for name, other in operands.items():
        function = {"min": "maximum", "max": "minimum"}.get(name, op)
        pair = (other, cells) if step.get("reflected") else (cells, other)
        cells = elementwise.binary(function, *pair)
    return cells


def _joint_frame(arrays: list[Array]) -> Array:
    """Every dimension as it first appears, with the grid of the first stored array that has it."""
    stored = [array for array in arrays if array.is_stored]
    dims = list(dict.fromkeys(dim for array in arrays for dim in array.dims))
    shape, chunks, origin = [], [], []
    for dim in dims:
        owner = next(array for array in stored + arrays if dim in array.dims)
        axis = owner.axis(dim)
        shape.append(owner.cells.shape[axis])
        chunks.append(owner.chunks[axis] if owner.chunks else shape[-1])
        origin.append(owner.origin[axis] if owner.chunks else 0)
    if not stored:
        return Array(np.zeros(shape, bool), dims, [], [])
    cut = stored[0].cut & set(stored[0].dims)
    return Array(np.zeros(shape, bool), dims, chunks, origin, cut=cut)


def _spread(array: Array, frame: Array) -> Cells:
    lengths = dict(zip(frame.dims, frame.cells.shape, strict=True))
    require(array.cells.shape == tuple(lengths[dim] for dim in array.dims), "the lengths differ")
    cells = array.cells.transpose(np.argsort([frame.axis(dim) for dim in array.dims]).tolist())
    cells = cells.reshape([lengths[dim] if dim in array.dims else 1 for dim in frame.dims])
    return np.broadcast_to(cells, frame.cells.shape)


def _look_up(table: Array, array: Array, by: str) -> Array:
    name, labels = array.groups(by)
    known = table.coords.get(name, np.zeros(0))
    require(name == "t" or "t" not in table.dims, "the table has dates as well as groups")
    require(np.isin(labels, known).all(), "a group has no entry")
    cells = table.cells.take(np.searchsorted(known, labels), table.axis(name))
    coords = {dim: values for dim, values in table.coords.items() if dim != name}
    dims = ["t" if dim == name else dim for dim in table.dims]
    parts = {} if name == "t" else {name: labels}
    return Array(cells, dims, [], [], coords, scalars=table.scalars, parts=parts)


def apply(array: Array, step: Json) -> Array:
    return Plan(array).add(step)


def run(source: Array, steps: list[Json], opener: Opener | None = None) -> Plan:
    plan = Plan(source, opener)
    for step in steps:
        plan.add(step)
    require(plan.last.is_stored, "the output rests on values alone")
    return plan
