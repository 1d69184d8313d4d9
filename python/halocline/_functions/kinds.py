"""The types of numbers, and which type a calculation has under NumPy 2's rules or numba's."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache, reduce
from typing import Any

import numpy as np

from . import emit
from .code import Type

DTYPES = ("bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32")
DTYPES += ("float32", "float64")  # type: ignore[assignment]


@dataclass(frozen=True, order=True)
class Kind:
    name: str
    #: Python's own numbers take the precision of the NumPy numbers that they meet.
    is_python: bool = False

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self.name)

    @property
    def is_float(self) -> bool:
        return self.name.startswith("float")

    @property
    def is_bool(self) -> bool:
        return self.name == "bool"

    @property
    def rank(self) -> int:
        return 0 if self.is_bool else 2 if self.is_float else 1

    @property
    def type(self) -> Type:
        """What holds it in a program."""
        if self.is_float:
            return "float32" if self.name == "float32" else "float64"
        return "bool" if self.is_bool else "int64"

    @property
    def numpy(self) -> Kind:
        return Kind(self.name)


BOOL, INT64, FLOAT32, FLOAT64 = Kind("bool"), Kind("int64"), Kind("float32"), Kind("float64")
PYTHON_BOOL, PYTHON_INT = Kind("bool", True), Kind("int64", True)
PYTHON_FLOAT = Kind("float64", True)
#: What unsigned integers add up to. An `int64` holds it, so a line fails if one reaches 2⁶³.
UINT64 = Kind("uint64")


def of_dtype(dtype: Any) -> Kind:
    is_numba = type(dtype).__module__.startswith("numba.")
    try:
        name = str(dtype).replace("boolean", "bool") if is_numba else np.dtype(dtype).name
    except TypeError:
        name = repr(dtype)[:40]
    if name not in DTYPES:
        emit.refuse(f"the cluster has no numbers of type {name}", f"Use one of {', '.join(DTYPES)}")
    return Kind(name)


def holder(kinds: Iterable[Kind]) -> Type:
    """What holds a number that has any one of these kinds."""
    types = {it.type for it in kinds}
    if len(types) == 1:
        return types.pop()
    return "int64" if types == {"bool", "int64"} else "float64"


@cache
def promoted(a: Kind, b: Kind) -> Kind:
    if a.is_python == b.is_python:
        return Kind(np.promote_types(a.name, b.name).name, a.is_python)
    python, numpy = (a, b) if a.is_python else (b, a)
    return numpy if python.rank <= numpy.rank else python.numpy


def widest(kinds: Iterable[Kind]) -> Kind:
    """The type of an array of numbers of all these kinds."""
    listed = [it.numpy for it in kinds]
    return reduce(promoted, listed) if listed else FLOAT64


def floating(kind: Kind) -> Kind:
    """The type of a function such as NumPy's `sqrt`. Where NumPy has float16, this has float32."""
    return promoted(kind.numpy, FLOAT32)


def common(kinds: Iterable[Kind], is_ufunc: bool) -> Kind:
    """The kind in which numbers are combined, by one of NumPy's functions or by an operator."""
    if not emit.rules().is_numba:
        kind = reduce(promoted, kinds)
        return kind.numpy if is_ufunc else kind
    listed = list(kinds)
    floats = [it for it in listed if it.is_float]
    if is_ufunc:
        return widest(floats or listed)
    kind = widest(INT64 if it == UINT64 else it for it in listed)
    return INT64 if kind.rank == 1 else kind
