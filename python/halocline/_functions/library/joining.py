"""Joining arrays, and moving their cells along an axis."""

from typing import Any

import numpy as np

from ..primitives.python import is_listed, refuse
from ..primitives.whole import along, counted
from ..versions import version


@version("numpy.concatenate")
def _concatenate(arrays: Any, axis: Any = 0, *, dtype: Any = None) -> Any:
    if not is_listed(arrays):
        return _end_to_end(arrays, dtype) if axis in (0, -1, None) else refuse("that axis")
    if axis is None:
        return np.concatenate([np.ravel(it) for it in arrays], dtype=dtype)
    if min([np.ndim(it) for it in arrays]) == 0:
        raise ValueError("numbers cannot be concatenated")
    parts = [np.moveaxis(it, axis, -1) for it in arrays]
    shape = (*parts[0].shape[:-1], sum([it.shape[-1] for it in parts]))
    result = np.zeros(shape, np.result_type(*parts) if dtype is None else dtype)
    start = 0
    for part in parts:
        if part.shape[:-1] != shape[:-1]:
            raise ValueError("arrays that are joined differ in their other lengths")
        result[..., start : start + part.shape[-1]] = part
        start += part.shape[-1]
    return np.moveaxis(result, -1, axis)


def _end_to_end(lines: Any, dtype: Any) -> Any:
    if len(lines) == 0:
        raise ValueError("there are no arrays to join")
    if np.ndim(lines[0]) != 1:
        refuse("a varying number of arrays, unless they have one dimension")
    return np.array([it for line in lines for it in line], dtype)


@version("numpy.array_split")
def _array_split(ary: Any, indices_or_sections: Any) -> Any:
    line, given = np.asarray(ary), indices_or_sections
    if np.ndim(given):
        ends = np.r_[0, np.asarray(given, int), len(line)]
    else:
        places = counted(int(given) + 1)
        ends = places * (len(line) // int(given)) + np.minimum(places, len(line) % int(given))
    return [line[ends[place] : ends[place + 1]] for place in range(len(ends) - 1)]


@version("numpy.split")
def _split(ary: Any, indices_or_sections: Any) -> Any:
    if np.ndim(indices_or_sections) == 0 and len(ary) % indices_or_sections:
        raise ValueError("the array cannot be split evenly")
    return _array_split(ary, indices_or_sections)


@version("numpy.trim_zeros")
def _trim_zeros(filt: Any, trim: Any = "fb") -> Any:
    line, places = np.asarray(filt), np.flatnonzero(filt)
    if len(places) == 0:
        return line[:0]
    return line[places[0] if "f" in trim else 0 : places[-1] + 1 if "b" in trim else len(line)]


@version("numpy.stack")
def _stack(arrays: Any, axis: Any = 0) -> Any:
    if not is_listed(arrays):
        return np.moveaxis(np.array(arrays), 0, axis)
    return np.concatenate([np.expand_dims(it, axis) for it in arrays], axis)


@version("numpy.hstack")
def _hstack(tup: Any) -> Any:
    if not is_listed(tup):
        return _end_to_end([np.atleast_1d(it) for it in tup], None)
    parts = [np.atleast_1d(it) for it in tup]
    return np.concatenate(parts, min(parts[0].ndim - 1, 1))


@version("numpy.r_[]")
def _in_a_row(*parts: Any) -> Any:
    type = np.result_type(*[it if np.ndim(it) == 0 else np.asarray(it) for it in parts])
    return np.concatenate([np.atleast_1d(it) for it in parts], dtype=type)


def _rows(items: Any) -> Any:
    rows = np.array(items)
    return rows[:, None] if rows.ndim == 1 else rows if rows.ndim == 2 else refuse("these arrays")


@version("numpy.vstack")
def _vstack(tup: Any) -> Any:
    if not is_listed(tup):
        return _rows(tup)
    return np.concatenate([np.atleast_2d(it) for it in tup])


@version("numpy.column_stack")
def _column_stack(tup: Any) -> Any:
    if not is_listed(tup):
        return _rows(tup).T
    return np.concatenate([it if np.ndim(it) == 2 else np.atleast_2d(it).T for it in tup], 1)


@version("numpy.append")
def _append(arr: Any, values: Any, axis: Any = None) -> Any:
    return np.concatenate((arr, values), axis)


@version("numpy.insert")
def _insert(arr: Any, obj: Any, values: Any, axis: Any = None) -> Any:
    if np.ndim(obj) or (np.ndim(values) and np.ndim(arr) > 1):
        refuse("several places, or an array of values in several dimensions")

    def insert(line: Any) -> Any:
        if not -len(line) <= obj <= len(line):
            raise IndexError("the place to insert at is outside the array")
        return np.concatenate((line[:obj], np.ravel(values), line[obj:]), dtype=line.dtype)

    return along(insert, np.asarray(arr), axis)


@version("numpy.delete")
def _delete(arr: Any, obj: Any, axis: Any = None) -> Any:
    def delete(line: Any) -> Any:
        is_kept = np.ones(len(line), bool)
        is_kept[obj] = False
        return line[is_kept]

    return along(delete, np.asarray(arr), axis)


@version("numpy.flip")
def _flip(m: Any, axis: Any = None) -> Any:
    if axis is None:
        return np.asarray(m)[(slice(None, None, -1),) * np.ndim(m)]
    return np.moveaxis(np.moveaxis(m, axis, -1)[..., ::-1], -1, axis)


@version("numpy.flipud")
def _flipud(m: Any) -> Any:
    return np.flip(m, 0)


@version("numpy.fliplr")
def _fliplr(m: Any) -> Any:
    return np.flip(m, 1)


@version("numpy.take", "ndarray.take")
def _take(a: Any, indices: Any, axis: Any = None) -> Any:
    return along(lambda line: line[np.asarray(indices) * 1], np.asarray(a), axis)


@version("numpy.take_along_axis")
def _take_along_axis(arr: Any, indices: Any, axis: Any = -1) -> Any:
    return along(lambda line, places: line[places], (arr, indices), axis)


@version("numpy.compress")
def _compress(condition: Any, a: Any, axis: Any = None) -> Any:
    return np.take(a, np.flatnonzero(condition), axis)


@version("numpy.roll")
def _roll(a: Any, shift: Any, axis: Any = None) -> Any:
    if np.ndim(shift) or np.ndim(0 if axis is None else axis):
        refuse("several axes")
    rolled = along(lambda line: line[(counted(len(line)) - shift) % len(line)], np.asarray(a), axis)
    return rolled.reshape(np.shape(a)) if axis is None else rolled


@version("numpy.repeat", "ndarray.repeat")
def _repeat(a: Any, repeats: Any, axis: Any = None) -> Any:
    def repeat(line: Any) -> Any:
        counts = np.broadcast_to(repeats, len(line))
        if (counts < 0).any():
            raise ValueError("a count of repeats is negative")
        result, start = np.zeros(counts.sum(), line.dtype), 0
        for place in range(len(line)):
            result[start : start + counts[place]] = line[place]
            start += int(counts[place])
        return result

    return along(repeat, np.asarray(a), axis)


@version("numpy.tile")
def _tile(A: Any, reps: Any) -> Any:
    counts = (reps,) if np.ndim(reps) == 0 else tuple(reps)
    result = np.atleast_1d(A)
    result = result[(None,) * (len(counts) - result.ndim) + (...,)]
    for place, count in enumerate(counts):
        axis = place - len(counts)
        result = np.take(result, counted(result.shape[axis] * count) % result.shape[axis], axis)
    return result


def beyond(places: Any, length: Any, mode: Any) -> Any:
    """The places inside a line that stand for these, by one of `np.pad`'s modes."""
    if mode == "edge":
        return np.clip(places, 0, length - 1)
    if mode == "wrap":
        return places % length
    if mode == "reflect":
        return length - 1 - np.abs(places % max(2 * length - 2, 1) - (length - 1))
    if mode == "symmetric":
        turned = places % (2 * length)
        return np.minimum(turned, 2 * length - 1 - turned)
    return refuse(f"the mode {mode}")


@version("numpy.pad")
def pad(array: Any, pad_width: Any, mode: Any = "constant", *, constant_values: Any = 0) -> Any:
    result = np.asarray(array)
    widths = np.broadcast_to(pad_width, (result.ndim, 2))
    fills = np.broadcast_to(constant_values, (result.ndim, 2))
    for axis, _ in enumerate(result.shape):
        result = _padded(result, axis, widths[axis], mode, fills[axis])
    return result


def _padded(array: Any, axis: Any, widths: Any, mode: Any, fills: Any) -> Any:
    before, after = widths
    if before < 0 or after < 0:
        raise ValueError("a width of padding is negative")

    def padded(line: Any) -> Any:
        if mode != "constant":
            return line[beyond(counted(before + len(line) + after) - before, len(line), mode)]
        ends = np.full(before, fills[0], line.dtype), np.full(after, fills[1], line.dtype)
        return np.concatenate((ends[0], line, ends[1]))

    return along(padded, array, axis)


@version("numpy.apply_along_axis")
def _apply_along_axis(func1d: Any, axis: Any, arr: Any, *args: Any, **kwargs: Any) -> Any:
    return along(lambda line: np.array(func1d(line, *args, **kwargs)), np.asarray(arr), axis)
