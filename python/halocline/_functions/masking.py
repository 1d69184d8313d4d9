"""NumPy's `masked`, which a masked array with no cells left reduces to. It is a flag on a number.

It spreads through arithmetic, is false as a condition, and becomes NaN where NumPy converts it to a
float. Any other use fails the line, in `values.definite`.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np

from . import merging, ops, values
from .code import FALSE, Atom
from .numbers import Number
from .values import Maybe, Value


def flag(value: Value) -> Atom:
    """Whether it is `masked`."""
    return value.is_masked if isinstance(value, Maybe) else FALSE


def bare(value: Value) -> Value:
    """What it is where it is not `masked`."""
    if flag(value) == FALSE:
        return value
    return value.value if value.is_none == FALSE else replace(value, is_masked=FALSE)


def spreads_over(operands: Sequence[Value]) -> bool:
    """Whether they are all numbers, and one may be `masked`."""
    are_numbers = all(isinstance(bare(it), Number) for it in operands)
    return are_numbers and any(flag(it) != FALSE for it in operands)


def spread(work: Callable[..., Value], operands: Sequence[Value]) -> Value:
    """A function of numbers, which is `masked` where any of them is."""
    is_masked, numbers = ops.either(*map(flag, operands)), [bare(it) for it in operands]
    result = merging.chosen(is_masked, lambda: None, lambda: work(*numbers))
    if not (isinstance(result, Maybe) and isinstance(result.value, Number)):
        return work(*map(values.definite, operands))
    return Maybe(result.value, FALSE, FALSE, is_masked)


def as_nan(value: Value) -> Value:
    """NaN in place of `masked`."""
    if flag(value) == FALSE:
        return value
    kind = value.value.kind
    nan = values.lifted(kind.dtype.type(np.nan) if kind.is_float else np.nan)
    return merging.chosen(value.is_masked, lambda: nan, lambda: bare(value))
