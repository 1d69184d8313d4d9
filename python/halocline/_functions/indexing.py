"""Subscripts of arrays: integers, slices, masks and arrays of indices."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any

from . import arrays, emit, ops, sequences, values
from .arrays import Array, Formula, Index, Length, Outer, OuterIndex, Shape, View
from .code import ONE, ZERO, Atom, Constant, Variable
from .kinds import INT64
from .numbers import Number


def get(array: Array, key: Any, name: str) -> Array | Number:
    keys = _keys(key)
    if len(keys) == array.ndim and all(isinstance(it, Number) for it in keys):
        return array.at([_place(it, n, name) for it, n in zip(keys, array.shape, strict=True)])
    if (mask := _whole_mask(array, keys)) is not None:
        return _masked(array, mask)
    view, picks = _viewed(arrays.stored(array), keys, name)
    if picks:
        return Formula(
            picks.shape, lambda at: view.at(picks.index(at)), [view, *picks.by.values()], view.kind
        )
    return view if view.ndim else view.at([])


def put(view: View, key: Any, value: Array | Number, name: str) -> None:
    keys = _keys(key)
    if (mask := _whole_mask(view, keys)) is not None and isinstance(value, Number):
        atom = value.stored_as(view.kind)
        mask = arrays.copied(mask) if view.buffer in mask.sources() else mask
        with arrays.every(view.shape) as index, emit.when(mask.at(index).atom):
            view.put(index, atom)
        return
    if mask is not None and _are_lines(mask.shape):
        picked = _masked(view, mask)
        assert isinstance(picked, Array)
        assert isinstance(value, Array)
        arrays.check_fits(value.shape, picked.shape)
        with arrays.every(picked.shape) as index:
            view.put(
                [ZERO] * view.ndim,
                arrays.cell(value, index, picked.shape).converted(view.kind).atom,
            )
        return
    view, picks = _viewed(view, keys, name)
    if not picks:
        arrays.fill(view, value)
        return
    for outer in (it for it in picks.own if isinstance(it, Outer)):
        outer.refuse("changes one array at indices from all of")
    if isinstance(value, Array):
        arrays.check_fits(value.shape, picks.shape)
        value = arrays.copied(value) if view.buffer in value.sources() else value
    picks.by = {
        k: arrays.copied(it) if view.buffer in it.sources() else it for k, it in picks.by.items()
    }
    with arrays.every(picks.shape) as index:
        cell = arrays.cell(value, index, picks.shape)
        atom = (
            cell.converted(view.kind).atom
            if isinstance(value, Array)
            else cell.stored_as(view.kind)
        )
        view.put(picks.index(index), atom)


def bounds(key: slice, length: Atom) -> tuple[Atom, Atom, Atom]:
    """The first index that a slice takes, its step, and how many it takes."""
    start, stop, step = (
        None if it is None else values.number(it).as_index()
        for it in (key.start, key.stop, key.step)
    )
    step = step or ONE
    emit.fail_if(ops.equal(step, 0), ValueError, "a slice's step is zero")
    is_back = ops.less(step, 0)
    least = ops.choose(is_back, -1, 0)
    most = ops.add(length, least)

    def clamped(end: Atom) -> Atom:
        from_end = ops.binary("maximum", ops.add(end, length), least)
        return ops.choose(ops.less(end, 0), from_end, ops.binary("minimum", end, most))

    if start in (None, ZERO) and stop is None and step == ONE:
        return ZERO, ONE, length
    first = ops.choose(is_back, most, least) if start is None else clamped(start)
    first = ZERO if (start, step) == (ZERO, ONE) else first
    end = ops.choose(is_back, least, most) if stop is None else clamped(stop)
    if start is None and stop is None and step == Constant("int64", -1):
        return first, step, length
    if (start, stop, step) == (ONE, None, ONE):
        # The same operations as for `[:-1]`, so that the two are known to be equally long.
        return ONE, ONE, ops.binary("maximum", ops.add(-1, length), 0)
    return first, step, end if (first, step) == (ZERO, ONE) else sequences.count(first, end, step)


def _keys(key: Any) -> list[Any]:
    given = [
        values.definite(it) if it is not None else it
        for it in (key if isinstance(key, tuple) else [key])
    ]
    for it in given:
        if isinstance(it, Number) and any(kind.is_bool for kind in it.flags):
            emit.refuse("a truth value cannot be an index", "Use int(), or an if")
    return [
        sequences.numeric(it, INT64) if isinstance(it, values.List | tuple | values.Range) else it
        for it in given
    ]


def _place(key: Number, length: Length, name: str) -> Atom:
    return ops.index(key.as_index(), arrays.inner(length, "takes one index of"), name)


def _is_mask(key: object) -> bool:
    return isinstance(key, Array) and key.kind.is_bool


def _are_lines(shape: Shape) -> bool:
    return any(isinstance(it, Outer) for it in shape) and all(
        arrays.extent(it) == ONE for it in shape
    )


def _check_mask(mask: Array, shape: Shape) -> None:
    for own, wanted in zip(mask.shape, shape, strict=True):
        if isinstance(own, Outer) or isinstance(wanted, Outer):
            arrays.check_fits((own,), (wanted,))
            arrays.check_fits((wanted,), (own,))
        else:
            is_wrong = ops.differ(own, wanted)
            emit.fail_if(is_wrong, IndexError, "a mask of ", own, " cells is used on ", wanted)


def _whole_mask(array: Array, keys: list[Any]) -> Array | None:
    if len(keys) != 1 or not _is_mask(keys[0]) or keys[0].ndim != array.ndim:
        return None
    mask: Array = keys[0]
    _check_mask(mask, array.shape)
    return mask


def _masked(array: Array, mask: Array) -> Array:
    if _are_lines(mask.shape):
        first = [ZERO] * array.ndim
        outers = [it for it in mask.shape if isinstance(it, Outer)]
        is_picked = ops.both(mask.at(first).atom, *(it.is_picked for it in outers))
        name = (f"the picked cells of {Outer(arrays.outer_dims(mask.shape)).name}",)
        return Formula((Outer(name, is_picked),), lambda _: array.at(first), [array], array.kind)
    size = array.size("picks cells by a mask along")
    result = arrays.allocated(array.kind, (size,))
    with _picking(mask) as (index, place, counted):
        result.put([place], array.at(index).atom)
    if isinstance(mask, View):
        # Arrays that one mask has picked are then known to be equally long.
        counted = emit.remembered((mask, mask.buffer.version), lambda: counted, may_change=True)
    return replace(result, shape=(counted,))


@contextmanager
def _picking(mask: Array) -> Iterator[tuple[Index, Atom, Atom]]:
    """Loops over the true cells. Gives the index, the count so far, and what will be the total."""
    counted = emit.assign(Variable("int64"), ZERO)
    with arrays.every(mask.shape) as index, emit.when(mask.at(index).truth):
        place = emit.assign(Variable("int64"), counted)
        yield index, place, counted
        emit.assign(counted, ops.add(place, 1))


def nonzero(mask: Array) -> tuple[View, ...]:
    size = mask.size("picks cells by a mask along")
    found = [arrays.allocated(INT64, (size,)) for _ in mask.shape]
    with _picking(mask) as (index, place, counted):
        for indices, i in zip(found, index, strict=True):
            indices.put([place], i)
    return tuple(replace(it, shape=(counted,)) for it in found)


@dataclass
class _Picks:
    """Arrays of indices, by the axes of a view that they index."""

    view: View
    by: dict[int, Array]
    #: Where the dimensions of those arrays come in the result.
    start: int
    name: str

    def __post_init__(self) -> None:
        self.own = arrays.broadcast(*(it.shape for it in self.by.values()))
        rest = [it for axis, it in enumerate(self.view.shape) if axis not in self.by]
        self.shape: Shape = (*rest[: self.start], *self.own, *rest[self.start :])

    def index(self, at: Index) -> list[Atom]:
        stop = self.start + len(self.own)
        own, rest = at[self.start : stop], iter([*at[: self.start], *at[stop:]])
        return [
            _place(arrays.cell(self.by[axis], own, self.own), length, self.name)
            if axis in self.by
            else next(rest)
            for axis, length in enumerate(self.view.shape)
        ]


def _viewed(view: View, keys: list[Any], name: str) -> tuple[View, _Picks | None]:
    """The view that integers and slices give, and the arrays of indices that then apply to it."""
    used = sum(it.ndim if _is_mask(it) else it is not None and it is not ... for it in keys)
    if used > view.ndim:
        emit.fail(IndexError, f"{name} has {view.ndim} dimensions, and {used} indices")
    keys = keys if any(it is ... for it in keys) else [*keys, ...]
    axes = list(zip(view.shape, view.strides, strict=True))
    offset, kept, by = view.offset, list[tuple[Length, Atom]](), dict[int, Array]()
    advanced: list[tuple[int, int]] = []
    for position, key in enumerate(keys):
        if isinstance(key, Number | Array | OuterIndex):
            advanced.append((position, len(kept)))
        if key is None:
            kept.append((ONE, ZERO))
        elif key is ...:
            kept += [axes.pop(0) for _ in range(view.ndim - used)]
            used = view.ndim
        elif isinstance(key, Number):
            length, stride = axes.pop(0)
            offset = ops.add(offset, ops.multiply(_place(key, length, name), stride))
        elif isinstance(key, OuterIndex):
            if axes.pop(0)[0] != key.outer:
                key.outer.refuse("indexes another dimension by")
        elif isinstance(key, slice):
            length, stride = axes.pop(0)
            if key != slice(None):
                first, step, length = bounds(key, arrays.inner(length, "takes a slice of"))
                offset, stride = (
                    ops.add(offset, ops.multiply(first, stride)),
                    ops.multiply(stride, step),
                )
            kept.append((length, stride))
        elif isinstance(key, Array) and not key.kind.is_float:
            if _is_mask(key):
                _check_mask(key, tuple(length for length, _ in axes[: key.ndim]))
            for indices in nonzero(key) if _is_mask(key) else [key]:
                by[len(kept)] = indices
                kept.append(axes.pop(0))
        else:
            emit.refuse(
                f"{values.described(key)} cannot be an index", "Use integers, slices or a mask"
            )
    shape, strides = tuple(it for it, _ in kept), tuple(it for _, it in kept)
    result = replace(view, shape=shape, offset=offset, strides=strides)
    if not by:
        return result, None
    are_together = advanced[-1][0] - advanced[0][0] == len(advanced) - 1
    return result, _Picks(result, by, advanced[0][1] if are_together else 0, name)
