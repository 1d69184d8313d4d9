"""Python's operators of two arguments, for plans and for their groups."""

from __future__ import annotations

import sys
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, cast

from ._builder import Operand, is_array_like
from ._conversion import refusal_of, takes_by_position
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan


def _operator(op: str, reflected: bool = False) -> Callable[[Operators, Operand], Plan]:
    def apply(self: Operators, other: Operand) -> Plan:
        if is_array_like(other):
            return self._binary(op, other, reflected)
        if op in ("equal", "not_equal") and other not in (None, ...):
            # Python would go on to compare identities, and `where` would take that for a mask.
            raise Invalid(
                f"cells are numbers, and cannot be compared with {other!r:.40}; use sel, or "
                'compare a part of the dates, as in coordinate("time.month") == 1'
            )
        refused: Plan = NotImplemented
        return refused

    return apply


class Operators(ABC):
    """Each gives a plan. The other side is a number, a small DataArray or a plan."""

    @abstractmethod
    def _binary(self, op: str, other: Operand, reflected: bool = False) -> Plan: ...

    __add__, __radd__ = _operator("add"), _operator("add", True)
    __sub__, __rsub__ = _operator("subtract"), _operator("subtract", True)
    __mul__, __rmul__ = _operator("multiply"), _operator("multiply", True)
    __truediv__, __rtruediv__ = _operator("divide"), _operator("divide", True)
    __pow__, __rpow__ = _operator("power"), _operator("power", True)
    __and__, __rand__ = _operator("and"), _operator("and", True)
    __or__, __ror__ = _operator("or"), _operator("or", True)
    __xor__, __rxor__ = _operator("xor"), _operator("xor", True)
    __lt__, __le__ = _operator("less"), _operator("less_equal")
    __gt__, __ge__ = _operator("greater"), _operator("greater_equal")
    __eq__: Callable[[Any, Any], Plan] = _operator("equal")  # type: ignore[assignment]
    __ne__: Callable[[Any, Any], Plan] = _operator("not_equal")  # type: ignore[assignment]
    __hash__ = object.__hash__

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """Makes `data_array * plan` a plan, and keeps plans out of xarray's functions.

        A DataArray's operators have no protocol for giving way, except to xarray's own containers.
        So to them, and to no other caller, this is one. A DataArray's constructor takes coordinates
        only from its like.
        """
        caller, is_plan = sys._getframe(1), hasattr(type(self), "ndim")
        if takes_by_position(caller) and (not is_plan or cast("Plan", self).ndim):
            raise refusal_of(caller)
        if is_plan and caller.f_code.co_qualname == "DataArray.__init__":
            return sys.modules["xarray"].DataArray
        if caller.f_code.co_qualname == "DataArray._binary_op":
            return sys.modules["xarray.core.groupby"].GroupBy
        return type(self)
