"""What every group of a plan's methods builds on: a further step, and its operands."""

from __future__ import annotations

import math
import sys
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import TYPE_CHECKING, Any, TypeAlias, TypeVar, cast

import numpy as np
from numpy.typing import DTypeLike

from ._graph import Step
from ._lacking import Familiar
from ._session import Session
from .errors import Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan

T = TypeVar("T")
Operand: TypeAlias = "Plan | xr.DataArray | xr.Variable[Any, Any, Any] | np.generic | float"
#: The arguments of steps that take one.
OPERANDS = ("other", "cond", "value", "min", "max", "reset", "fill_value")
COMPARISONS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")
#: The cluster reads any other integer in JSON as a float.
INTEGERS = range(-(2**63), 2**64)


class Builder(Familiar, ABC):
    """The last step of a calculation, on one cluster."""

    def __init__(self, session: Session, step: Step) -> None:
        self._session = session
        self._step = step

    @abstractmethod
    def _plan(self, step: Step) -> Plan: ...

    @property
    def _itself(self) -> Plan:
        """The one class that builds on this is `Plan`."""
        return cast("Plan", self)

    def _then(self, op: str, /, **arguments: object) -> Plan:
        for name in OPERANDS if op != "divide" else ():
            number = arguments.get(name)
            is_huge = isinstance(number, int) and int(number) not in INTEGERS
            if is_huge and (dtype := self._itself.dtype).kind != "f":
                if op not in COMPARISONS:
                    raise Invalid(f"{number} does not fit in {dtype}; write it as a float")
                # It lies beyond every cell, as an infinity does.
                arguments[name] = "inf" if cast(int, number) > 0 else "-inf"
        plan = self._plan(step := self._step.then(op, arguments))
        # The cluster is asked at once, so that a misspelt name fails on the line that has it.
        if op not in ("expand_dims", "concat") and not step.is_latest and step.unknown_dims():
            step.dims.update(plan.dims)
        step.dims.update(step.unknown_dims())
        return plan

    def _operand(self, value: Any) -> object:
        """A step, or else a number that takes its type from the array that it meets."""
        if isinstance(value, Builder):
            if value._session.cluster != self._session.cluster:
                raise Invalid(f"{value._step} and {self._step} are on different clusters")
            return value._step
        if isinstance(value, int | float) and not isinstance(value, np.generic):
            return value if isinstance(value, int) or math.isfinite(value) else str(value)
        return None if value is None else values(value)


def is_array_like(value: object) -> bool:
    """Whether an operator should take this value, or say what is wrong with it."""
    return isinstance(value, int | float | list | tuple) or hasattr(value, "__array__")


def values(given: Any) -> Step:
    """The step that carries a small DataArray, or a NumPy scalar, in the plan."""
    from ._labels import inline, labelled  # noqa: PLC0415 - xarray is slow to import.

    xarray = sys.modules["xarray"]
    if not isinstance(given, xarray.DataArray | xarray.Variable) and np.ndim(given):
        raise Invalid(
            "arrays are matched by dimension name, and these values have none; "
            'use xarray.DataArray(values, dims="depth")'
        )
    array = labelled(given)
    sizes = ", ".join(f"{dim}: {length}" for dim, length in array.sizes.items())
    arguments = inline(array)
    return Step("values", arguments, text=f"<{sizes}>" if sizes else str(array.values))


def names(dims: str | Iterable[str]) -> list[str]:
    """One name or several. A mapping is refused, since its values would be ignored."""
    if isinstance(dims, Mapping) or not isinstance(dims, Iterable):
        raise Invalid(f"give a name or a list of names, not {dims!r:.60}")
    return [dims] if isinstance(dims, str) else list(dims)


def in_cells(what: str, count: T) -> T:
    """A number of cells, which a duration must not be taken for."""
    if isinstance(count, str | timedelta | np.timedelta64):
        raise Invalid(f"{what} is a number of cells, not a duration such as {count!r:.40}")
    return count


def one_name(dims: str | Iterable[str], call: str) -> str:
    given = [] if dims is ... else names(dims)  # type: ignore[comparison-overlap]
    if len(given) != 1:
        raise Invalid(f"{call} runs along one dimension; name it, or call it once for each")
    return given[0]


def type_name(dtype: DTypeLike) -> str:
    try:
        return np.dtype(dtype).name
    except TypeError:
        raise Invalid(f"dtype {dtype!r} is not a type, such as float32 or float64") from None


def narrowed(result: Plan, dtype: np.dtype[Any]) -> Plan:
    """Rounds a float64 result to `dtype`, if that is a float."""
    return result.astype(dtype) if dtype.kind == "f" else result
