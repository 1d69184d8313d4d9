"""Moving windows, and those that have grown since the start."""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import TYPE_CHECKING

from ._builder import narrowed
from ._lacking import Familiar
from ._seams import Seams, in_order, seams_for, without_sign
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan


class Rolling(Familiar):
    """A moving window. Missing cells in it are skipped. Integers give float64."""

    def __init__(
        self,
        subject: Plan,
        axes: Mapping[str, Mapping[str, int]],
        min_periods: int | None,
        seams: Seams | None,
    ) -> None:
        """`axes` has the `rolling` step's `window`, `center` and `periodic` for each dimension."""
        self._subject = subject
        self._axes = axes
        self._min_periods = min_periods
        self._seams = seams

    def sum(self) -> Plan:
        """The total of each window."""
        return self._fold("sum")

    def mean(self) -> Plan:
        """The mean of each window."""
        return self._fold("mean")

    def min(self) -> Plan:
        """The least value in each window."""
        return self._fold("min")

    def max(self) -> Plan:
        """The greatest value in each window."""
        return self._fold("max")

    def count(self) -> Plan:
        """How many values each window has. It is missing if that is below `min_periods`."""
        return self._fold("count")

    def median(self) -> Plan:
        """The middle value of each window, which has at most 1,024 cells."""
        from ._functions.ordering import rolling_median  # noqa: PLC0415 - it imports plans.

        result = rolling_median(self._subject, self._axes, self._least(), self._seams)
        return result._then("keep_attrs", of=self._subject._step)

    def var(self, ddof: int = 0) -> Plan:
        """The squared distances from each window's mean, over its count less `ddof`."""
        return self._variance("rolling_var", ddof)

    def std(self, ddof: int = 0) -> Plan:
        """The square root of `var`."""
        return self._variance("rolling_std", ddof)

    def __repr__(self) -> str:
        widths = ", ".join(f"{dim}={axis['window']}" for dim, axis in self._axes.items())
        return f"<halocline.Rolling {widths}>"

    def _variance(self, op: str, ddof: int) -> Plan:
        windows = [{"dim": dim, **axis} for dim, axis in self._axes.items()]
        return self._subject._then(
            op,
            windows=windows,
            min_periods=self._min_periods,
            ddof=ddof,
            **seams_for(self._subject, self._seams),
        )

    def _fold(self, fold: str) -> Plan:
        if len(self._axes) == 1:
            return self._along(
                self._subject, next(iter(self._axes)), fold, self._seams, self._min_periods
            )
        least, is_sum = self._least(), fold in ("sum", "mean")
        result = self._subject.astype(float) if is_sum else self._subject
        count = self._subject.notnull()
        for done, dim in enumerate(in_order(list(self._axes), self._seams)):
            if is_sum and done:
                # The next sum would leave out the NaN of inf + -inf. It makes the count -inf.
                count = count.where(result.notnull() | (count <= 0), -math.inf)
            count = self._along(count, dim, "sum", without_sign(self._seams))
            result = (
                count
                if fold == "count"
                else self._along(result, dim, "sum" if is_sum else fold, self._seams)
            )
        result = _mean(self._subject, result, count) if fold == "mean" else result
        return narrowed(result.where(count >= least), self._subject.dtype)

    def _least(self) -> int:
        cells = math.prod(axis["window"] for axis in self._axes.values())
        least = cells if self._min_periods is None else self._min_periods
        if not 1 <= least <= cells:
            raise Invalid(f"min_periods must be from 1 to the window's {cells} cells, not {least}")
        return least

    def _along(
        self, plan: Plan, dim: str, fold: str, seams: Seams | None, min_periods: int | None = 1
    ) -> Plan:
        return plan._then(
            "rolling",
            dim=dim,
            **self._axes[dim],
            min_periods=min_periods,
            fold=fold,
            **seams_for(plan, seams),
        )


class Cumulative(Familiar):
    """All cells so far along a dimension. A result is missing until the first value."""

    def __init__(self, subject: Plan, dim: str) -> None:
        self._subject = subject
        self._dim = dim

    def sum(self) -> Plan:
        """As `Plan.cumsum`."""
        return self._subject.cumsum(self._dim)

    def prod(self) -> Plan:
        """As `Plan.cumprod`."""
        return self._subject.cumprod(self._dim)

    def min(self) -> Plan:
        """As `Plan.cummin`."""
        return self._subject.cummin(self._dim)

    def max(self) -> Plan:
        """As `Plan.cummax`."""
        return self._subject.cummax(self._dim)

    def mean(self) -> Plan:
        """The mean of the values so far."""
        subject = self._subject
        total, count = (it.cumsum(self._dim) for it in (subject.astype(float), subject.notnull()))
        return narrowed(_mean(subject, total, count), subject.dtype)

    def __repr__(self) -> str:
        return f"<halocline.Cumulative {self._dim}>"


class RollingExp(Familiar):
    """All cells so far along a dimension, with weights that shrink by `1 - alpha` at each step.

    A missing cell weighs nothing, and ages those before it. Integers give float64.
    """

    def __init__(self, subject: Plan, dim: str, alpha: float, min_weight: float) -> None:
        self._subject = subject
        self._window = {"dim": dim, "alpha": alpha, "min_weight": min_weight}

    def mean(self) -> Plan:
        """The weighted mean, as pandas' `ewm(...).mean()`."""
        return self._subject._then("rolling_exp", **self._window, fold="mean")

    def sum(self) -> Plan:
        """The weighted total, in which the latest cell weighs 1."""
        return self._subject._then("rolling_exp", **self._window, fold="sum")

    def __repr__(self) -> str:
        return f"<halocline.RollingExp {self._window['dim']}, alpha={self._window['alpha']:g}>"


def _mean(subject: Plan, total: Plan, count: Plan) -> Plan:
    """A total of dates has lost their units. The mean has those that adding a number would keep."""
    return (subject + 0.0)._then("where", cond=False, other=(total / count)._step)
