"""Steps that give each cell from the same cell of their inputs."""

from __future__ import annotations

import math
import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import DTypeLike

from ._builder import Builder, Operand, type_name, values
from ._operators import Operators
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

#: The step for each of NumPy's functions of two arrays.
BINARY = {f"bitwise_{op}": op for op in ("and", "or", "xor")} | {
    op: op
    for op in (
        *("add", "subtract", "multiply", "divide", "power", "hypot", "minimum", "maximum"),
        *("equal", "not_equal", "less", "less_equal", "greater", "greater_equal"),
    )
}
UNARY: dict[str, Callable[[Elementwise], Plan]] = {
    "negative": lambda x: -x,
    "positive": lambda x: +x,
    "absolute": abs,
    "fabs": lambda x: apply("copysign", x._itself, 1),
    "deg2rad": lambda x: x * (math.pi / 180),
    "rad2deg": lambda x: x * (180 / math.pi),
    "radians": lambda x: x * (math.pi / 180),
    "degrees": lambda x: x * (180 / math.pi),
    "invert": lambda x: ~x,
    "sqrt": lambda x: x._then("sqrt"),
    "square": lambda x: x**2,
    "isnan": lambda x: x.isnull(),
    "isinf": lambda x: abs(x) == math.inf,
    "isfinite": lambda x: abs(x) < math.inf,
    "logical_not": lambda x: x == 0,
}


class Elementwise(Builder, Operators):
    """Operands broadcast by dimension name, and their coordinates must agree."""

    def where(
        self,
        cond: Operand | Callable[[Any], Operand],
        other: Operand | None = None,
        drop: bool = False,
    ) -> Plan:
        """Keeps the cells where `cond` is true. The rest become `other`, or else missing.

        A comparison with a missing cell is false, so `h.where(h >= 1, 0)` turns land into zeros.
        `drop` leaves out the labels at which `cond` is nowhere true, and so computes it at once.
        """
        cond = cond(self) if callable(cond) else cond
        masked = self._then("where", cond=self._operand(cond), other=self._operand(other))
        if not drop:
            return masked
        from ._lists import dropped  # noqa: PLC0415 - xarray is slow to import.

        return dropped(masked, cond)

    def isin(self, test_elements: Any) -> Plan:
        """Whether each cell equals any of some numbers."""
        numbers = np.ravel(test_elements)
        if numbers.dtype.kind not in "biuf":
            raise Invalid(f"isin takes a list of numbers, not {test_elements!r:.40}")
        # NumPy gives the list a type, so a float32 0.1 is not in [0.1].
        is_float = "f" in (numbers.dtype.kind, self._itself.dtype.kind)
        cells = self.astype(float) if is_float else self
        return cells._then("isin", values=[self._operand(it) for it in numbers.tolist()])

    def round(self, decimals: int = 0) -> Plan:
        """Rounds to some decimal places, and halves to the even neighbour, as NumPy does."""
        plan, scale = self._itself, 10.0 ** abs(decimals)
        if decimals < 0:
            rounded = (apply("rint", plan / scale) * scale).astype(plan.dtype)
        elif plan.dtype.kind == "f":
            rounded = apply("rint", plan * scale) / scale
        else:
            return plan
        # Scaling drops the units of times, and this gives them back.
        return plan._then("where", cond=False, other=rounded._step)

    def __floordiv__(self, other: Operand) -> Plan:
        return apply("floor_divide", self._itself, other)

    def __rfloordiv__(self, other: Operand) -> Plan:
        return apply("floor_divide", other, self._itself)

    def __mod__(self, other: Operand) -> Plan:
        return apply("remainder", self._itself, other)

    def __rmod__(self, other: Operand) -> Plan:
        return apply("remainder", other, self._itself)

    def fillna(self, value: Operand) -> Plan:
        """Replaces missing cells."""
        return self._then("fillna", value=self._operand(value))

    def isnull(self) -> Plan:
        """Whether each cell is missing."""
        return self._then("isnull")

    def notnull(self) -> Plan:
        """Whether each cell has a value."""
        return self._then("notnull")

    def clip(self, min: Operand | None = None, max: Operand | None = None) -> Plan:
        """Moves values into a range. Missing cells stay missing."""
        return self._then("clip", min=self._operand(min), max=self._operand(max))

    def astype(self, dtype: DTypeLike) -> Plan:
        """Converts cells. A float that an integer type cannot hold, such as NaN, fails the job."""
        return self._then("astype", dtype=type_name(dtype))

    def __neg__(self) -> Plan:
        return self._then("negative")

    def __pos__(self) -> Plan:
        return self._itself

    def __abs__(self) -> Plan:
        return self._then("abs")

    def __invert__(self) -> Plan:
        return self._then("invert")

    def __bool__(self) -> bool:
        raise Invalid(
            "a plan is neither true nor false until compute(); for `and`, `or` and `not` use &, | "
            "and ~, and for `0 < x < 1` use (0 < x) & (x < 1)"
        )

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Plan:
        name = ufunc.__name__
        if method != "__call__" or options:
            raise Invalid(f"on a plan, numpy.{name} takes only its operands, and has no methods")
        if name in UNARY:
            return UNARY[name](self)
        if name in ("fmax", "fmin"):
            return binary(f"{name[1:]}imum", *inputs).fillna(inputs[0]).fillna(inputs[1])
        op = BINARY.get(name.replace("logical", "bitwise"))
        if op is None:
            return _by_name(ufunc, inputs)
        return binary(op, *(it != 0 if name.startswith("logical") else it for it in inputs))

    def _binary(self, op: str, other: Operand, reflected: bool = False) -> Plan:
        return self._then(op, other=self._operand(other), reflected=reflected)


def binary(op: str, left: Operand, right: Operand) -> Plan:
    if isinstance(left, Elementwise):
        return left._binary(op, right)
    return _first_plan(op, right)._binary(op, left, reflected=True)


def apply(function: str, *operands: Operand) -> Plan:
    """One of the cluster's table of functions."""
    plan = _first_plan(function, *operands)
    position = next(place for place, it in enumerate(operands) if it is plan)
    others = [plan._operand(it) for place, it in enumerate(operands) if place != position]
    return plan._then("apply", function=function, others=others, position=position or None)


def _by_name(ufunc: np.ufunc, operands: tuple[Operand, ...]) -> Plan:
    """Another package's function may have the same name, as SciPy's `beta` has."""
    name, homes = ufunc.__name__, (np, sys.modules.get("gsw._gsw_ufuncs"))
    if not any(getattr(home, name, None) is ufunc for home in homes):
        raise Invalid(f"{name} does not run on the cluster; use it on compute() or to_xarray()")
    result = apply(name, *operands)
    result._ask()
    return result


def hypot(x: Operand, y: Operand) -> Plan:
    """The length of the vector `(x, y)`, as `numpy.hypot`. One of them must be a plan."""
    return binary("hypot", x, y)


def where(cond: Operand, x: Operand, y: Operand) -> Plan:
    """`x` where `cond` is true and else `y`, as `xarray.where`. One of them must be a plan."""
    plan = _first_plan("where", x, y, cond)
    if plan is x:
        return plan.where(cond, y)
    if _is_weak(x) and not _is_weak(y):
        # Only as an argument does a Python number take the other side's type.
        opposite: Any = cond == 0
        return where(opposite, y, x)
    return plan._plan(values(x)).where(cond, y)


def _is_weak(value: object) -> bool:
    return type(value) in (bool, int, float)


def _first_plan(op: str, *operands: object) -> Elementwise:
    for operand in operands:
        if isinstance(operand, Elementwise):
            return operand
    raise Invalid(f"halocline.{op} needs a plan or a stored array; for other values, use xarray")
