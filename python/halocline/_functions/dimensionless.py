"""Arrays of no dimensions. A number stands for each, so `+=` cannot change it under other names."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from . import emit
from .frames import Frame
from .numbers import Number
from .values import List, Maybe, Method, Record, Value
from .versions import Primitive

MAKERS = (np.array, np.copy, np.zeros, np.empty, np.ones, np.full)
MAKERS_OF_LIKE = (np.zeros_like, np.empty_like, np.ones_like, np.full_like)
SHARERS = (np.asarray, np.asanyarray)


def marked(function: Value, given: Sequence[Value], result: Value) -> Value:
    """The result of a call, which notes whether NumPy would give an array."""
    if not isinstance(result, Number):
        return result
    if any(function is it for it in SHARERS):
        earlier = given[0].array if given and isinstance(given[0], Number) else 0
        return replace(result, array=earlier or emit.writer().tick())
    if any(function is it for it in (*MAKERS, *MAKERS_OF_LIKE)):
        return replace(result, array=emit.writer().tick())
    if isinstance(function, Method) and isinstance(function.function, Primitive) and result.array:
        # A method, such as `copy`, gives another array.
        return replace(result, array=emit.writer().tick())
    return result


def changed(frame: Frame, name: str, old: Value, new: Value) -> Value:
    """What a name holds after an operator in place. No other may stand for the same array."""
    if not (isinstance(old, Number) and old.array and isinstance(new, Number)):
        return new
    others = tuple(it for own, it in frame.names.items() if own != name)
    if old.array < frame.born or _holds(others, old.array):
        emit.refuse(
            "an array of no dimensions is changed, and has another name",
            "Use a number, or an array of length 1",
        )
    return replace(new, array=old.array)


def _holds(value: Value, array: int) -> bool:
    match value:
        case Number():
            return value.array == array
        case Maybe(inner) | List(items=inner) | Record(fields=inner):
            return _holds(inner, array)
        case dict():
            return _holds(list(value.values()), array)
    return isinstance(value, tuple | list) and any(_holds(it, array) for it in value)
