"""Steps that give each cell from the cells around it."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
from numpy.typing import ArrayLike

from ._builder import Builder, Operand, in_cells, names
from ._rolling import Rolling
from ._seams import Seams, in_order, seams_for
from ._strict import flag
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

Edge = Literal["missing", "zero", "nearest", "mirror_about_cell", "mirror_about_edge", "periodic"]
MissingTaps = Literal["propagate", "rescale", "center", "zero"]


class Windows(Builder):
    """Smoothing, moving windows, differences and stencils."""

    def smooth(
        self,
        dims: Sequence[str],
        passes: int = 1,
        periodic: bool | str | Sequence[str] | Mapping[str, bool] = (),
        center_weight: float = 1.0,
        *,
        seams: Seams | None = None,
    ) -> Plan:
        """The 5-point mean over two dimensions. Missing cells stay missing, and weigh nothing.

        Args:
            dims: The two dimensions.
            passes: How many times to apply it.
            periodic: Those of `dims` that wrap round, such as longitude. True means both, and a
                mapping says it of each by name.
            center_weight: The centre's weight. Each neighbour weighs 1.
            seams: How the grid's edges meet.
        """
        both = names(dims)
        wrapping = _chosen("periodic", periodic, both)
        arguments = {"passes": passes, "periodic": wrapping, "center_weight": center_weight}
        return self._then("smooth", dims=both, **arguments, **seams_for(self, seams))

    def rolling(
        self,
        dim: Mapping[str, int] | None = None,
        min_periods: int | None = None,
        center: bool | Mapping[str, bool] = False,
        periodic: bool | str | Sequence[str] | Mapping[str, bool] = False,
        seams: Seams | None = None,
        **window: int,
    ) -> Rolling:
        """A moving window, as in `rolling(time=84).sum()` or `rolling(lat=3, lon=3).mean()`.

        Args:
            dim: For dimensions whose names cannot be keywords.
            min_periods: A result is missing unless it has this many values: all, unless given.
            center: Puts the window around its cell, on all dimensions or by name. Otherwise it
                ends there.
            periodic: The dimensions that wrap round, or True for all, or a mapping by name.
            seams: How the grid's edges meet.
            **window: Each dimension, and the window's width in cells.
        """
        # A dimension may itself be called "dim".
        widths = {**(dim or {} if isinstance(dim, Mapping | None) else {"dim": dim}), **window}
        for width in widths.values():
            in_cells("a window", width)
        if not widths:
            raise Invalid("rolling needs a dimension and a width, as in time=7")
        wrapping = _chosen("periodic", periodic, widths)
        centered = _chosen("center", center, widths)
        axes = {
            name: {"window": n, "center": name in centered, "periodic": name in wrapping}
            for name, n in widths.items()
        }
        return Rolling(self._itself, axes, min_periods, seams)

    def shift(
        self,
        shifts: Mapping[str, int] | None = None,
        /,
        fill_value: Operand | None = None,
        seams: Seams | None = None,
        **more: int,
    ) -> Plan:
        """Moves cells but not labels: `time=1` gives each cell the one before it.

        Cells from beyond the edge are `fill_value`, or else missing, unless `seams` lead on.
        """
        plan, distances = self._itself, {**(shifts or {}), **more}
        if not distances and fill_value is not None:
            raise Invalid("shift needs a dimension and a distance, as in time=1")
        options = {"fill_value": self._operand(fill_value), **seams_for(self, seams)}
        for dim in in_order(list(distances), seams):
            plan = plan._then("shift", dim=dim, by=distances[dim], **options)
        return plan

    def diff(
        self,
        dim: str,
        n: int = 1,
        label: Literal["upper", "lower"] = "upper",
        *,
        seams: Seams | None = None,
    ) -> Plan:
        """Each cell less the one before it, `n` times over. The dimension loses `n` cells.

        If `seams` give the dimension any, it loses none, and a cell with no neighbour is missing.
        """
        return self._then("diff", dim=dim, n=n, label=label, **seams_for(self, seams))

    def differentiate(
        self,
        coord: str,
        edge_order: Literal[1, 2] = 1,
        datetime_unit: str | None = None,
        *,
        seams: Seams | None = None,
    ) -> Plan:
        """The derivative along a coordinate, by central differences, as `numpy.gradient`.

        Args:
            coord: A coordinate with one dimension.
            edge_order: The order of the one-sided differences at the two ends.
            datetime_unit: For times, what the result is per, such as "D" or "s".
            seams: How the grid's edges meet.
        """
        options = {"edge_order": edge_order, "datetime_unit": datetime_unit}
        return self._then("differentiate", coord=coord, **options, **seams_for(self, seams))

    def stencil(
        self,
        weights: ArrayLike,
        dims: str | Sequence[str] | None = None,
        edges: Edge | Mapping[str, Edge] = "missing",
        skipna: bool | None = None,
        *,
        missing: MissingTaps | None = None,
        seams: Seams | None = None,
    ) -> Plan:
        """The weighted sum of the cells around each cell. The weights are not flipped.

        Args:
            weights: An array with odd sides, whose middle lies on the cell.
            dims: The dimension of each of its axes. A DataArray names its own.
            edges: What lies beyond an axis that starts `a b c`, for all dimensions or by name:
                "missing", "zero", "nearest" (`a a | a b c`), "mirror_about_cell" (`c b | a b c`),
                "mirror_about_edge" (`b a | a b c`) or "periodic".
            skipna: True means `missing="rescale"`.
            missing: What a missing neighbour does. With "propagate", the default, it makes the
                result missing. With "rescale" it is left out, and the other weights are scaled back
                to the full sum; they must not have both signs. With "center" it takes the cell's
                own value, and with "zero" it counts as 0. Under these three, a missing cell stays
                missing.
            seams: How the grid's edges meet. `edges` then applies where they are open.
        """
        if skipna is False and missing not in (None, "propagate"):
            raise Invalid(f"skipna=False and missing={missing!r} disagree; give one")
        if isinstance(dims, set | frozenset):
            raise Invalid(
                "a set has no order; give dims as a list, in the order of the weights' axes"
            )
        own = names(getattr(weights, "dims", ()))
        dims = own if dims is None else names(dims)
        if own and own != dims:
            raise Invalid(f"dims {dims} are not the weights', {own}; leave them out")
        try:
            if np.ma.is_masked(weights) or np.iscomplexobj(weights):
                raise TypeError("some are masked or complex")
            if np.asarray(weights).dtype.kind in "mM":
                raise TypeError("they are times")
            kernel = np.asarray(weights, np.float64)
        except (TypeError, ValueError) as cause:
            raise Invalid(f"the weights are not an array of numbers: {cause}") from None
        if len(dims) != kernel.ndim:
            raise Invalid(f"the weights have {kernel.ndim} axes, so dims needs as many names")
        rules = edge_rules(edges, dims)
        cells = {"shape": list(kernel.shape), "weights": kernel.ravel().tolist()}
        gaps = {"skipna": bool(skipna), "missing": missing, **seams_for(self, seams)}
        return self._then("stencil", dims=dims, **cells, edges=[rules[it] for it in dims], **gaps)

    def map_window(
        self,
        func: Callable[..., Any],
        window: Mapping[str, int],
        edges: Edge | Mapping[str, Edge] = "missing",
        kwargs: Mapping[str, Any] | None = None,
        *,
        seams: Seams | None = None,
    ) -> Any:
        """A function of the cells around each cell, as in `halocline.map_window`."""
        from ._functions.neighbours import map_window  # noqa: PLC0415 - it imports plans.

        return map_window(
            func, self._itself, window=window, edges=edges, kwargs=kwargs, seams=seams
        )


def edge_rules(edges: Edge | Mapping[str, Edge], dims: Sequence[str]) -> dict[str, Edge]:
    """The rule for each dimension of a window."""
    if not isinstance(edges, str | Mapping):
        raise Invalid('edges is one rule, or rules by name, as in {"lon": "periodic"}')
    rules: dict[str, Edge] = dict.fromkeys(dims, edges if isinstance(edges, str) else "missing")
    rules |= {} if isinstance(edges, str) else edges
    if others := [dim for dim in rules if dim not in dims]:
        raise Invalid(f"edges names {others[0]!r}, and the window has {', '.join(dims)}")
    return rules


def _chosen(argument: str, given: Any, dims: Iterable[str]) -> list[str]:
    """Those of `dims` that an argument picks: all or none, some names, or a flag for each name."""
    if isinstance(given, Mapping):
        flags = {dim: flag(f"{argument}[{dim!r}]", it) for dim, it in given.items()}
    elif isinstance(given, Iterable):
        flags = dict.fromkeys(names(given), True)
    else:
        flags = dict.fromkeys(dims, given is not None and flag(argument, given))
    if others := [dim for dim in flags if dim not in dims]:
        known = ", ".join(dims)
        raise Invalid(f"{argument} names {others[0]!r}, but the window's dimensions are {known}")
    return [dim for dim, is_chosen in flags.items() if is_chosen]
