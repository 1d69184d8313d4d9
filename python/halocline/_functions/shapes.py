"""The same cells in another shape, and running a function over the lines of arrays."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

from . import arrays, emit, ops, values
from .arrays import Array, Formula, Index, Outer, Shape, View
from .code import FALSE, ONE, TRUE, ZERO, Atom, Constant, Variable
from .numbers import Number


def axis_of(axis: int, ndim: int) -> int:
    if not -ndim <= axis < ndim:
        emit.fail(ValueError, f"axis {axis} is outside an array of {ndim} dimensions")
    return axis % ndim


def arranged(array: Array, axes: Sequence[int | None]) -> Array:
    """With its axes in this order. `None` adds one of length 1, and any left out have length 1."""
    if list(axes) == list(range(array.ndim)):
        return array
    shape = tuple(ONE if it is None else array.shape[it] for it in axes)
    if isinstance(array, View):
        strides = tuple(ZERO if it is None else array.strides[it] for it in axes)
        return replace(array, shape=shape, strides=strides)

    def cell(index: Index) -> Number:
        return array.at([index[axes.index(it)] if it in axes else ZERO for it in range(array.ndim)])

    return Formula(shape, cell, [array], array.kind)


def moved(array: Array, source: int, destination: int) -> Array:
    axes = list(range(array.ndim))
    axes.insert(axis_of(destination, array.ndim), axes.pop(axis_of(source, array.ndim)))
    return arranged(array, axes)


def reshaped(array: Array, shape: Shape) -> Array:
    """The caller has checked that the sizes agree."""
    if shape == array.shape:
        return array
    view = arrays.stored(array)
    if view.ndim == 1:
        strides = tuple(ops.multiply(it, view.strides[0]) for it in arrays.c_strides(shape))
        return replace(view, shape=shape, strides=strides)
    return replace(contiguous(view), shape=shape, strides=arrays.c_strides(shape))


def contiguous(view: View) -> View:
    """With its cells in C order, and no gaps between them."""
    if view.strides == arrays.c_strides(view.shape):
        return view
    # Whether NumPy would copy depends on lengths, so neither array may be changed unseen.
    copy = arrays.copied(view)
    emit.make_twins(copy.buffer, view.buffer)
    return copy


def merged(array: Array, count: int, what: str) -> Array:
    """With its last axes made into one."""
    kept = array.ndim - count
    length = ops.multiply(*(arrays.inner(it, what) for it in array.shape[kept:]))
    return reshaped(array, (*array.shape[:kept], length))


def part(array: Array, index: Index) -> Array | Number:
    """What is left once the first axes have these indices, which are known to be inside."""
    count = len(index)
    if count == array.ndim:
        return array.at(index)
    if isinstance(array, View):
        offset = array.place([*index, *[ZERO] * (array.ndim - count)])
        shape, strides = array.shape[count:], array.strides[count:]
        return replace(array, shape=shape, offset=offset, strides=strides)
    return Formula(array.shape[count:], lambda rest: array.at([*index, *rest]), [array], array.kind)


def over_lines(work: Callable[..., Any], operands: Sequence[Any], cores: Sequence[int]) -> Any:
    """Calls a function on the last `cores` axes of each operand, and stacks what it gives."""
    leads = [
        it.shape[: it.ndim - core] if isinstance(it, Array) else ()
        for it, core in zip(operands, cores, strict=True)
    ]
    shape = arrays.broadcast(*leads)

    def result_at(index: Index) -> Any:
        given = (
            part(it, arrays.narrowed(index, shape, lead)) if lead else it
            for it, lead in zip(operands, leads, strict=True)
        )
        return work(*given)

    if not shape:
        return result_at([])
    if arrays.is_one_cell(shape):
        return values.each_leaf(result_at([ZERO] * len(shape)), lambda it: _lifted(it, shape))
    is_made = emit.assign(Variable("bool"), FALSE)
    before, stacks = emit.gap(), []
    with arrays.every(shape) as index:
        result = result_at(index)
        stacks.append(
            values.each_leaf(result, lambda it: _stack(it, shape, index, is_made, before))
        )
        emit.assign(is_made, TRUE)
    if not stacks:
        raise emit.Ended
    return values.each_leaf(stacks[0], lambda it: View.whole(it.kind, it.shape, it.buffer))


def _lifted(result: Array | Number, lead: Shape) -> Array:
    def cell(index: Index) -> Number:
        return result.at(index[len(lead) :]) if isinstance(result, Array) else result

    return Formula((*lead, *arrays.shape_of(result)), cell, [result], result.kind.numpy)


def _stack(result: Array | Number, lead: Shape, index: Index, is_made: Atom, before: Any) -> View:
    """Puts one line's result in an array, which is made when the first shows its shape."""
    buffer, found = emit.scratch(result.kind.type), arrays.shape_of(result)
    own = tuple(it if isinstance(it, Constant | Outer) else Variable("int64") for it in found)
    pairs = [
        (a, arrays.extent(b)) for a, b in zip(own, found, strict=True) if isinstance(a, Variable)
    ]
    with emit.inside(emit.Scope(before)):
        emit.change("allocate", buffer, ZERO)
        for variable, _ in pairs:
            emit.assign(variable, ZERO)
    with emit.when(ops.invert(is_made)):
        arrays.allocated(result.kind, (*lead, *found), buffer)
        for variable, length in pairs:
            emit.assign(variable, length)
    for variable, length in pairs:
        emit.fail_if(ops.differ(variable, length), ValueError, "lines give unequal lengths")
    stack = View.whole(result.kind.numpy, (*lead, *found), buffer)
    with arrays.every(found) as rest:
        stack.put([*index, *rest], arrays.cell(result, rest, found).converted(stack.kind).atom)
    return replace(stack, shape=(*lead, *own))
