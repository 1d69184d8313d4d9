"""Making arrays, changing their shapes, sorting them, and working along their axes."""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from .. import (
    arrays,
    calls,
    decorated,
    emit,
    indexing,
    kinds,
    masking,
    members,
    ops,
    sequences,
    shapes,
    values,
)
from ..arrays import Array, Formula, Outer, Shape, View
from ..code import FALSE, ONE, TRUE, ZERO, Constant, Variable
from ..kinds import DTYPES, FLOAT64, INT64, UINT64, Kind
from ..numbers import Number
from ..values import Record, Value
from ..versions import Primitive, named, primitive, version


def _shape(given: Value) -> Shape:
    items = [given] if isinstance(given, Number | Outer) else sequences.unpacked(given)
    return tuple(it if isinstance(it, Outer) else values.number(it).as_index() for it in items)


def _kind(dtype: Value) -> Kind:
    known = values.fixed(dtype, "a dtype")
    return UINT64 if known is np.uint64 or known is UINT64.dtype else kinds.of_dtype(known)


def _is_complex(dtype: Value) -> bool:
    return dtype is complex or "complex" in str(dtype)


def _check_order(order: Value) -> None:
    if order not in (None, "C", "K"):
        emit.refuse("the cluster's arrays are in C order", "Leave out `order`")


@primitive("numpy.zeros", "numpy.empty")
def _zeros(shape: Value, dtype: Value = None, order: Value = None) -> Value:
    if _is_complex(dtype):
        parts = {name: _zeros(shape) for name in ("real", "imag")}
        return Record(values.lifted(0j).cls, parts)
    lengths, kind = _shape(shape), FLOAT64 if dtype is None else _kind(dtype)
    for it in map(arrays.extent, lengths):
        emit.fail_if(ops.less(it, 0), ValueError, "an array cannot have length ", it)
    if len(lengths) > 1:
        # A product that wrapped round would let indices stray.
        size = ops.multiply(*(ops.cast("float64", arrays.extent(it)) for it in lengths))
        emit.fail_if(ops.less(2.0**53, size), MemoryError, "an array is too large")
    return arrays.allocated(kind, lengths) if lengths else Number.constant(kind.dtype.type(0))


@primitive("numpy.asarray", "numpy.asanyarray")
def _asarray(a: Value, dtype: Value = None, order: Value = None) -> Value:
    if isinstance(a, Record) and "imag" in a.fields and (dtype is None or _is_complex(dtype)):
        return a
    if isinstance(a, Record) and "counts" in a.fields:
        return a if dtype is None else calls.call(members.attribute(a, "astype"), [dtype])
    if dtype is not None and _kind(dtype).is_float:
        known = sequences.listed(a) if isinstance(a, tuple | values.List) else None
        cells = (members.nan_for_none(masking.as_nan(it)) for it in known or ())
        a = members.nan_for_none(a) if known is None else tuple(cells)
    found = sequences.numeric(a)
    return decorated.converted(found, found.kind.numpy if dtype is None else _kind(dtype))


@primitive("numpy.array", "ndarray.astype", "numpy.astype")
def _array(a: Value, dtype: Value = None, *, copy: Value = True, order: Value = None) -> Value:
    found = _asarray(a, dtype)
    is_shared = isinstance(found, View) and found is (a.value if isinstance(a, values.Maybe) else a)
    if is_shared and (copy is True or values.fixed(copy, "copy")):
        return arrays.copied(found)
    return found


@primitive("numpy.copy", "ndarray.copy", "copy.copy", "copy.deepcopy")
def _copy(a: Value, order: Value = None) -> Value:
    a = values.definite(a)
    if not isinstance(a, Array | Number):
        values.unusable(a, "an array to copy")
    return arrays.copied(a) if isinstance(a, View) else a


def _cast(kind: Kind, value: Value) -> Value:
    if isinstance(value, str):
        return values.lifted(kind.dtype.type(value))
    found = sequences.numeric(value)
    if isinstance(found, Number) and found.kind.is_python:
        return Number.of(found.stored_as(kind), kind)
    return decorated.converted(found, kind)


for _name in (*DTYPES, UINT64.name):
    version(f"numpy.{np.dtype(_name).type.__name__}")(Primitive(partial(_cast, Kind(_name))))


@primitive("numpy.result_type")
def _result_type(*given: Value) -> Any:
    found = [it.kind if isinstance(it, Array | Number) else _kind(it) for it in given]
    return kinds.common(found, is_ufunc=True).dtype


@primitive()
def floating(*given: Value) -> Any:
    """The type of a mean of these: theirs if it is a float, and otherwise float64."""
    kind = kinds.common((sequences.numeric(it).kind for it in given), is_ufunc=True)
    return (kind if kind.is_float else FLOAT64).dtype.type


@primitive("numpy.ravel", "ndarray.ravel")
def _ravel(a: Value, order: Value = None) -> Array:
    _check_order(order if order != "K" else "F")
    array = _contiguous(a)
    return shapes.reshaped(array, (arrays.count(array.shape, "runs along"),))


@primitive("numpy.ascontiguousarray")
def _contiguous(a: Value, dtype: Value = None) -> Value:
    array = sequences.array(a if dtype is None else _asarray(a, dtype))
    return shapes.contiguous(array) if isinstance(array, View) else array


@primitive()
def diagonal(matrix: Array) -> View:
    view = arrays.stored(matrix)
    length = ops.binary("minimum", *(arrays.inner(it, "runs along") for it in view.shape))
    return replace(view, shape=(length,), strides=(ops.add(*view.strides),))


@primitive("ndarray.reshape")
def _reshape(a: Value, *shape: Value, order: Value = None) -> Value:
    _check_order(order)
    array, wanted = sequences.array(a), list(_shape(shape[0] if len(shape) == 1 else shape))
    size, free = ops.multiply(*map(arrays.extent, array.shape)), Constant("int64", -1)
    dims = arrays.outer_dims(array.shape)
    if free in wanted and (
        unnamed := [it for it in dims if it not in arrays.outer_dims(tuple(wanted))]
    ):
        wanted[wanted.index(free)] = Outer(tuple(unnamed))
    if _lead(array.shape) != _lead(tuple(wanted)):
        next(it for it in (*array.shape, *wanted) if isinstance(it, Outer)).refuse("reshapes")
    if free in wanted:
        place = wanted.index(free)
        rest = ops.multiply(*(arrays.extent(it) for k, it in enumerate(wanted) if k != place))
        wanted[place] = ops.binary("floor_divide", size, rest)
    lengths = [arrays.extent(it) for it in wanted]
    is_wrong = ops.either(
        ops.differ(ops.multiply(*lengths), size), *(ops.less(it, 0) for it in lengths)
    )
    if dims and is_wrong != FALSE:
        with emit.when(is_wrong):
            emit.stop("reshape would mix the cells of several lines")
    emit.fail_if(is_wrong, ValueError, "an array of ", size, " cells does not have this shape")
    return shapes.reshaped(array, tuple(wanted)) if wanted else array.at([ZERO] * array.ndim)


def _lead(shape: Shape) -> list[object]:
    """What a reshaping must keep, so that each line keeps its cells."""
    lead: list[object] = []
    while any(isinstance(it, Outer) for it in shape):
        first, shape = shape[0], shape[1:]
        if isinstance(first, Outer):
            lead += [(dim, first.is_picked) for dim in first.dims]
        elif first != ONE:
            lead.append(first)
    return lead


@primitive("numpy.ndindex")
def _ndindex(*shape: Value) -> Value:
    lengths = shape[0] if len(shape) == 1 and isinstance(shape[0], tuple) else shape
    if lengths and all(isinstance(it, Outer) and it.is_picked == TRUE for it in lengths):
        return values.OuterRange(tuple(map(arrays.OuterIndex, lengths)), gives_tuples=True)
    return calls.call(named("numpy.ndindex(lengths)"), [lengths]) if lengths else ((),)


@primitive("ndarray.transpose")
def _transpose(a: Value, *axes: Value) -> Value:
    array = sequences.numeric(a)
    order = values.fixed(
        axes[0] if len(axes) == 1 and not isinstance(axes[0], Number) else axes, "axes"
    )
    if not isinstance(array, Array):
        return array
    order = [shapes.axis_of(it, array.ndim) for it in order or range(array.ndim)[::-1]]
    if sorted(order) != list(range(array.ndim)):
        emit.fail(ValueError, "the axes do not match the array")
    return shapes.arranged(array, order)


@primitive("numpy.moveaxis")
def _moveaxis(a: Value, source: Value, destination: Value) -> Array:
    ends = [values.fixed(values.number(it), "an axis") for it in (source, destination)]
    return shapes.moved(sequences.array(a), *ends)


@primitive("numpy.expand_dims")
def _expand_dims(a: Value, axis: Value) -> Array:
    if not isinstance(array := sequences.numeric(a), Array):
        return sequences.array(array)
    axes: list[int | None] = [*range(array.ndim)]
    axes.insert(shapes.axis_of(values.fixed(values.number(axis), "an axis"), array.ndim + 1), None)
    return shapes.arranged(array, axes)


@primitive("numpy.squeeze", "ndarray.squeeze")
def _squeeze(a: Value, axis: Value = None) -> Value:
    """With no axis it drops those known to have length 1, and fails if another has."""
    if not isinstance(array := sequences.numeric(a), Array):
        return array
    known = None if axis is None else np.ravel(values.fixed(axis, "an axis")).tolist()
    dropped = [k for k, it in enumerate(array.shape) if it == ONE]
    dropped = dropped if known is None else [shapes.axis_of(it, array.ndim) for it in known]
    for place, length in enumerate(array.shape):
        if place in dropped:
            is_wrong = ops.differ(arrays.inner(length, "squeezes"), 1)
            emit.fail_if(is_wrong, ValueError, "an axis that is squeezed is longer than 1")
        elif known is None and isinstance(length, Variable):
            with emit.when(ops.equal(length, 1)):
                emit.statement("raise", "squeeze meets a length of 1 that varies; give its axis")
    kept = [it for it in range(array.ndim) if it not in dropped]
    return shapes.arranged(array, kept) if kept else array.at([ZERO] * array.ndim)


@primitive("numpy.broadcast_to")
def _broadcast_to(array: Value, shape: Value) -> Value:
    found, wanted = sequences.numeric(array), _shape(shape)
    if len(arrays.shape_of(found)) > len(wanted):
        emit.fail(ValueError, "an array is broadcast to fewer dimensions")
    arrays.check_fits(arrays.shape_of(found), wanted)
    if not wanted:
        return found
    if isinstance(found, View):
        steps = [
            ops.choose(ops.equal(arrays.extent(length), 1), ZERO, stride)
            for length, stride in zip(found.shape, found.strides, strict=True)
        ]
        return replace(found, shape=wanted, strides=(*[ZERO] * len(wanted), *steps)[-len(wanted) :])
    return Formula(wanted, lambda at: arrays.cell(found, at, wanted), [found], found.kind.numpy)


@primitive("numpy.broadcast_arrays")
def _broadcast_arrays(*given: Value) -> Value:
    found = [sequences.numeric(it) for it in given]
    shape = arrays.broadcast(*map(arrays.shape_of, found))
    wanted = tuple(it if isinstance(it, Outer) else Number.of(it, INT64) for it in shape)
    return tuple(_broadcast_to(it, wanted) for it in found)


@primitive("numpy.lib.stride_tricks.sliding_window_view")
def _sliding(x: Value, window_shape: Value, axis: Value = None) -> View:
    view = arrays.stored(sequences.array(x))
    windows = [arrays.extent(it) for it in _shape(window_shape)]
    axes = range(view.ndim) if axis is None else np.ravel(values.fixed(axis, "an axis")).tolist()
    if len(axes) != len(windows):
        emit.fail(ValueError, "each axis needs one length of window")
    shape, strides = list(view.shape), list(view.strides)
    for given, window in zip(axes, windows, strict=True):
        place = shapes.axis_of(given, view.ndim)
        spare = ops.subtract(arrays.inner(shape[place], "slides along"), window)
        emit.fail_if(
            ops.either(ops.less(spare, 0), ops.less(window, 0)),
            ValueError,
            "the window does not fit",
        )
        shape[place] = ops.add(spare, 1)
        shape, strides = [*shape, window], [*strides, strides[place]]
    return replace(view, shape=tuple(shape), strides=tuple(strides))


@primitive("numpy.nonzero", "ndarray.nonzero")
def _nonzero(a: Value) -> Value:
    return indexing.nonzero(sequences.array(a))


@primitive()
def counted(length: Value) -> Array:
    """0, 1, 2 and so on."""
    count = ops.binary("maximum", values.number(length).as_index(), 0)
    return Formula((count,), lambda at: Number.of(at[0], INT64), [], INT64)


def _copy_of(line: Array) -> View:
    line.size("sorts along")
    return arrays.copied(line)


@primitive()
def ascending(line: Array) -> View:
    """A sorted copy, with NaNs last."""
    copy = _copy_of(line)
    emit.change("sort", copy.buffer)
    return copy


@primitive()
def ordering(line: Array) -> View:
    """The positions that would sort a line. Equal values keep their order."""
    order = emit.scratch("int64")
    emit.change("argsort", order, _copy_of(line).buffer)
    return View.whole(INT64, line.shape, order)


@primitive()
def ranked(line: Array, rank: Value) -> tuple[Number, ...]:
    """The value that sorting would put at a place, and the next. It is faster than sorting."""
    found = [Variable(line.kind.type), Variable(line.kind.type)]
    emit.statement("select", _copy_of(line).buffer, values.number(rank).as_index(), sets=found)
    return tuple(Number.of(it, line.kind) for it in found)


def _lines(function: Value, given: Value, axis: Value) -> tuple[Value, list[int], int]:
    """What a function gives on each line, with the axes that it ran along, out of how many."""
    found = [sequences.array(it) for it in (given if isinstance(given, tuple) else [given])]
    ndim, known = max(it.ndim for it in found), values.fixed(axis, "an axis")
    axes = sorted(
        shapes.axis_of(it, ndim) for it in (range(ndim) if known is None else np.ravel(known))
    )
    order = [it for it in range(ndim) if it not in axes] + axes
    lines = [
        it if it.ndim == 1 and len(axes) == 1 else shapes.arranged(_widened(it, ndim), order)
        for it in found
    ]
    lines = [shapes.merged(it, len(axes), "runs along") for it in lines]
    result = shapes.over_lines(lambda *own: calls.call(function, own), lines, [1] * len(lines))
    return result, [int(it) for it in axes], ndim


def _widened(array: Array, ndim: int) -> Array:
    return shapes.arranged(array, [*[None] * (ndim - array.ndim), *range(array.ndim)])


@primitive()
def along(function: Value, given: Value, axis: Value) -> Value:
    """As `np.apply_along_axis`, on an array or a tuple of them. With no axis, on all cells."""
    result, axes, ndim = _lines(function, given, axis)
    if len(axes) == ndim:
        return result

    def placed(it: Array) -> Array:
        others, own = list(range(ndim - len(axes))), range(ndim - len(axes), it.ndim)
        return shapes.arranged(it, [*others[: axes[0]], *own, *others[axes[0] :]])

    return values.each_leaf(result, placed)


@primitive()
def reduced(function: Value, given: Value, axis: Value, keepdims: Value = None) -> Value:
    """The same, with the axes of each line's result first, as quantiles have them."""
    result, axes, ndim = _lines(function, given, axis)
    is_kept = values.fixed(keepdims, "keepdims")
    if len(axes) == ndim and not is_kept:
        return result

    def placed(it: Array | Number) -> Array:
        count = len(arrays.shape_of(it))
        others: list[int | None] = [*range(ndim - len(axes))]
        own = range(len(others), count)
        for place in axes if is_kept else ():
            others.insert(place, None)
        return shapes.arranged(sequences.array(it), [*own, *others])

    return values.each_leaf(result, placed)


@primitive()
def arranged(array: Array, axes: Value) -> Array:
    """With its axes in this order, and one of length 1 for each `None`."""
    return shapes.arranged(array, values.known(axes))


@primitive()
def einsum_axes(subscripts: Value, *ndims: Value) -> Value:
    """How to arrange each operand so that they broadcast, and how many last axes are summed."""
    given, arrow, kept = values.fixed(subscripts, "the subscripts").replace(" ", "").partition("->")
    pairs = list(zip(given.split(","), values.known(ndims), strict=False))
    spare = "0123456789"[: max((n - len(it) + 3 for it, n in pairs if "..." in it), default=0)]
    names = [it.replace("...", spare[len(spare) - (n - len(it) + 3) :]) for it, n in pairs]
    if any(
        len(set(it)) != len(it) or len(it) != n for it, (_, n) in zip(names, pairs, strict=True)
    ):
        emit.refuse("each axis needs one subscript of its own", "Use np.diag for a diagonal")
    once = "".join(sorted(it for it in given if it.isalpha() and given.count(it) == 1))
    kept = kept.replace("...", spare) if arrow else spare + once
    order = list(dict.fromkeys(kept + "".join(names)))
    axes = tuple(tuple(own.index(it) if it in own else None for it in order) for own in names)
    return values.lifted((axes, len(order) - len(kept)))
