"""Steps that carry something along a whole dimension."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Literal

from numpy.typing import DTypeLike

from ._builder import Builder, Operand, in_cells, one_name, type_name
from ._rolling import Cumulative, RollingExp
from ._select import label
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

Missing = Literal["skip", "keep", "zero", "propagate"]
#: For each way to give an exponential window: the widths that it takes, and the `alpha` of one.
DECAYS: dict[str, tuple[Callable[[float], bool], str, Callable[[float], float]]] = {
    "span": (lambda n: n >= 1, "at least 1", lambda n: 2 / (n + 1)),
    "com": (lambda n: n >= 0, "at least 0", lambda n: 1 / (n + 1)),
    "halflife": (lambda n: n > 0, "above 0", lambda n: -math.expm1(-math.log(2) / n)),
    "alpha": (lambda n: 0 < n <= 1, "above 0, and at most 1", float),
}


class Scans(Builder):
    """Running totals, products and extremes, and fills."""

    def cumsum(
        self,
        dim: str | Iterable[str] | None = None,
        missing: Missing | None = None,
        dtype: DTypeLike | None = None,
        reverse: bool = False,
        reset: Operand | None = None,
        *,
        skipna: bool | None = None,
    ) -> Plan:
        """The running total along `dim`.

        The default differs from xarray's `cumsum`, which turns land into zeros. Here the output
        is missing until the first value, as in xarray's `cumulative(dim).sum()`.

        Args:
            dim: The dimension to sum along. It is needed if there are several.
            missing: For `N,2,N,3`, "skip", the default, gives `N,2,2,5`; "keep" `N,2,N,5`, as
                pandas does; "zero" `0,2,2,5`, as xarray's `cumsum` does; and "propagate"
                `N,N,N,N`, as NumPy does.
            dtype: float32 or float64, or else the source's type. Floats are added in float64 and
                rounded once. Integers are exact: int64 or uint64, and an overflow fails the job.
            reverse: Sum from the end of the axis to its start.
            reset: Where this is true, a new sum starts, which includes that cell.
            skipna: False is xarray's way to ask for "propagate".
        """
        dim = one_name(self._itself.dims if dim is None else dim, "cumsum")
        return self._cumsum(dim, missing, dtype, reverse, skipna, reset=self._operand(reset))

    def cumprod(
        self, dim: str | Iterable[str] | None = None, *, skipna: bool | None = None
    ) -> Plan:
        """The running product along `dim`. It is missing until the first value, where xarray has 1.

        Integers give float64. With `skipna=False`, all after a missing cell is missing.
        """
        dim = one_name(self._itself.dims if dim is None else dim, "cumprod")
        return self._then("cumprod", dim=dim, skipna=skipna is not False)

    def rolling_exp(
        self,
        window: Mapping[str, float] | None = None,
        window_type: Literal["span", "com", "halflife", "alpha"] = "span",
        *,
        min_weight: float = 0.0,
        **more: float,
    ) -> RollingExp:
        """An exponential window, as in `rolling_exp(time=30).mean()`.

        Args:
            window: For a dimension whose name cannot be a keyword.
            window_type: What the number means, as in pandas' `ewm`.
            min_weight: A result is missing unless its values have this share of a full window's
                weight.
            **more: One dimension, and its number.
        """
        widths = {**(window or {}), **more}
        dim = one_name(list(widths), "rolling_exp")
        if window_type not in DECAYS:
            raise Invalid(f"window_type is one of {', '.join(DECAYS)}, not {window_type!r:.40}")
        (is_sound, rule, alpha), width = DECAYS[window_type], widths[dim]
        if not is_sound(in_cells("a window", width)):
            raise Invalid(f"a window's {window_type} must be {rule}, not {width}")
        return RollingExp(self._itself, dim, alpha(float(width)), min_weight)

    def cumulative(self, dim: str | Iterable[str]) -> Cumulative:
        """All cells so far along `dim`, as in `cumulative("time").mean()`."""
        return Cumulative(self._itself, one_name(dim, "cumulative"))

    def cummax(self, dim: str) -> Plan:
        """The greatest value so far along `dim`. Missing cells are skipped."""
        return self._then("cummax", dim=dim)

    def cummin(self, dim: str) -> Plan:
        """The least value so far along `dim`. Missing cells are skipped."""
        return self._then("cummin", dim=dim)

    def cumidxmax(self, dim: str) -> Plan:
        """The label at which `cummax` was set, as a float. A time is a number with CF units."""
        return self._then("cumidxmax", dim=dim)

    def cumidxmin(self, dim: str) -> Plan:
        """The label at which `cummin` was set."""
        return self._then("cumidxmin", dim=dim)

    def ffill(self, dim: str, limit: int | None = None) -> Plan:
        """Fills each missing cell with the nearest earlier value, at most `limit` cells away."""
        return self._then("ffill", dim=dim, limit=in_cells("limit", limit))

    def bfill(self, dim: str, limit: int | None = None) -> Plan:
        """Fills each missing cell with the nearest later value, at most `limit` cells away."""
        return self._then("bfill", dim=dim, limit=in_cells("limit", limit))

    def interpolate_na(
        self,
        dim: str,
        method: Literal["linear"] = "linear",
        limit: int | None = None,
        use_coordinate: bool = True,
        max_gap: object = None,
    ) -> Plan:
        """Fills gaps with the line between the values on either side. The ends stay missing.

        Args:
            dim: The dimension to fill along.
            method: Only "linear".
            limit: Fills at most this many cells at the start of a gap.
            use_coordinate: If False, cells count as evenly spaced.
            max_gap: Leaves a gap whose two values are further apart than this: a number, or for
                times a `timedelta` or text such as "5D".
        """
        if method != "linear":
            raise Invalid(f"interpolate_na is linear, and has no method {method!r}")
        spacing = {"use_coordinate": use_coordinate, "max_gap": label(max_gap)}
        return self._then("interpolate_na", dim=dim, limit=limit, **spacing)

    def _cumsum(
        self,
        dim: str,
        missing: Missing | None,
        dtype: DTypeLike | None,
        reverse: bool,
        skipna: bool | None,
        **restart: object,
    ) -> Plan:
        if missing is None:
            missing = "propagate" if skipna is False else "skip"
        elif skipna is not None and skipna == (missing == "propagate"):
            raise Invalid(f"skipna={skipna} and missing={missing!r} disagree; give one")
        name = None if dtype is None else type_name(dtype)
        given = {how: it for how, it in restart.items() if it is not None}
        return self._then("cumsum", dim=dim, missing=missing, dtype=name, reverse=reverse, **given)
