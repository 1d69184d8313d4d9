"""Reductions by blocks of cells, and by the labels or bins that other arrays give each cell."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._builder import Builder, Operand, values
from ._lacking import Familiar
from ._reductions import Dims, listed
from ._session import Json
from .errors import Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan

#: The attributes that say what a key's numbers mean, and so what its groups' labels do.
SCALE = ("units", "calendar", "dtype", "positive", "span_units")


class Parts(Familiar):
    """A plan's cells by block, label or bin. Missing cells are left out.

    Labels and bins lose the dimensions that their keys have, unless others are given.
    """

    def __init__(self, subject: Plan, reduce: Callable[..., Plan]) -> None:
        self._subject = subject
        self._reduce = reduce

    def sum(self, dim: Dims = None, min_count: int | None = 1) -> Plan:
        """The total. It is missing with fewer than `min_count` values."""
        return self._reduce(dim, fold="sum", min_count=min_count or 0)

    def mean(self, dim: Dims = None) -> Plan:
        """The mean of the values."""
        return self._reduce(dim, fold="mean")

    def min(self, dim: Dims = None) -> Plan:
        """The least value."""
        return self._reduce(dim, fold="min")

    def max(self, dim: Dims = None) -> Plan:
        """The greatest value."""
        return self._reduce(dim, fold="max")

    def count(self, dim: Dims = None) -> Plan:
        """How many cells have a value."""
        return self._reduce(dim, fold="count")

    def __repr__(self) -> str:
        return f"<halocline.Parts of {self._subject._step}>"


def coarsened(plan: Plan, windows: Json, boundary: str) -> Parts:
    if boundary not in ("exact", "trim", "pad"):
        raise Invalid(f'boundary is "exact", "trim" or "pad", not {boundary!r:.40}')

    def reduce(dim: Dims, **fold: object) -> Plan:
        if dim is not None:
            raise Invalid("coarsen reduces its own blocks, and takes no other dimension")
        ends = {"trim": boundary == "trim", "pad": boundary == "pad"}
        return plan._then("coarsen", windows=windows, **ends, **fold)

    return Parts(plan, reduce)


@dataclass(frozen=True)
class Key:
    """An array that sorts cells into bins."""

    of: Any
    #: The rest of its JSON.
    rule: Json
    #: The coordinate of its bins, if the cluster's numbers only stand for that.
    labels: NDArray[Any] | None = None
    attrs: Json | None = None

    @property
    def coord(self) -> object:
        """Its labels, as `assign_coords` takes them."""
        return (self.rule["dim"], self.labels, self.attrs) if self.attrs else self.labels


def _name(key: Any, is_whole: bool = False) -> str:
    """What xarray would call a key: its coordinate, its part of a date, or its variable."""
    if not isinstance(key, Builder):
        return str(key.name or "group")
    coords = [it.arguments["name"] for it in key._step.chain() if it.op == "coordinate"]
    name = str(coords[-1] if coords else key._step.source().arguments["source"])
    return name if is_whole else name.rpartition(".")[2]


def _apart(key: Key, keys: Sequence[Key]) -> Key:
    """Keeps its dataset's name, if another key is the same variable of another."""
    if sum(it.rule["dim"] == key.rule["dim"] for it in keys) == 1:
        return key
    start = _name(key.of, is_whole=True).removesuffix(_name(key.of))
    return replace(key, rule=key.rule | {"dim": start + key.rule["dim"]})


def by_labels(plan: Plan, group: Any) -> Key:
    """A bin for each value that a coordinate, a DataArray or a small plan has."""
    group = plan[group] if isinstance(group, str) else group
    if not hasattr(group, "compute"):
        raise Invalid(f"groupby takes a name, a DataArray or a plan, not {group!r:.40}")
    name = _name(group)
    cells: xr.DataArray = group.compute()
    is_known = cells.notnull().values
    labels, codes = np.unique(cells.values[is_known], return_inverse=True)
    numbers = np.arange(len(labels))
    if not isinstance(group, Builder):
        places = np.full(cells.shape, -1, np.min_scalar_type(-len(labels) - 1))
        places[is_known] = codes
        group = type(cells)(places, cells.coords, cells.dims)
    elif len(np.unique(numbers := labels.astype(float))) < len(labels):
        raise Invalid("the labels are too large for float64 to tell apart")
    attrs = {k: it for k, it in cells.attrs.items() if k in SCALE and labels.dtype.kind in "iuf"}
    return Key(group, {"dim": name, "labels": numbers.tolist()}, labels, attrs)


def by_edges(
    plan: Plan, group: Any, bins: Any, closed: str, suffix: str, labels: Any = None
) -> Key:
    """A bin between each edge and the next."""
    group = plan[group] if isinstance(group, str) else group
    if np.ndim(bins) != 1 or np.asarray(bins).dtype.kind not in "iuf":
        raise Invalid("give the bins' edges as numbers, as in numpy.linspace(0, 30, 61)")
    # Edges in a DataArray name their dimension.
    dim = str(getattr(bins, "dims", [_name(group) + suffix])[0])
    edges = [plan._operand(edge) for edge in np.asarray(bins, float).tolist()]
    return Key(group, {"dim": dim, "edges": edges, "closed": closed}, labels)


def grouped(plan: Plan, keys: Sequence[Key]) -> Parts:
    """`binned`, for xarray's groups. Unlike a histogram, those never repeat a cell."""
    own, parts = {str(it) for key in keys for it in key.of.dims}, binned(plan, keys)
    if lacking := sorted(own - set(plan.dims)):
        raise Invalid(f"the groups lie along {lacking[0]!r}, which is not among {plan.dims}")

    def reduce(dim: Dims, **fold: object) -> Plan:
        if (dims := listed(dim)) and own.isdisjoint(dims):
            raise Invalid(f"a reduction by groups must include one of {sorted(own)}")
        return parts._reduce(dim, **fold)

    return Parts(plan, reduce)


def binned(plan: Plan, given: Sequence[Key]) -> Parts:
    keys = [_apart(key, given) for key in given]

    def reduce(dim: Dims, **fold: object) -> Plan:
        own = dict.fromkeys(str(it) for key in keys for it in key.of.dims)
        # A key such as `x.lat > 0` has the name of a dimension that is about to go.
        names = {f"{key.rule['dim']}_": key.rule["dim"] for key in keys if key.rule["dim"] in own}
        written = [{"of": plan._operand(key.of), **key.rule} for key in keys]
        written = [it | {"dim": f"{it['dim']}_"} if it["dim"] in own else it for it in written]
        dims = listed(list(own) if dim is None else dim)
        # Each label is some cell's, so no result is missing, and integers can stay integers.
        is_full = len(keys) == 1 and "labels" in keys[0].rule and own.keys() <= set(dims or own)
        is_whole = fold["fold"] in ("sum", "min", "max") and fold.get("min_count", 0) in (0, 1)
        if is_full and is_whole and plan.dtype.kind != "f":
            fold = {"fold": fold["fold"], "exact": True}
        result = plan._then("bins", keys=written, dims=dims, **fold)
        labels = {it.rule["dim"]: it.coord for it in keys if it.labels is not None}
        return (result.rename(names) if names else result).assign_coords(labels)

    return Parts(plan, reduce)


def histogram(
    *arrays: Operand, bins: Any, dim: Dims = None, weights: Operand | None = None
) -> Plan:
    """Counts cells, or adds their weights, by the bins that the arrays' values fall in.

    As in xhistogram, `bins` has the edges for each array, and all dimensions go unless some are
    given. A bin has its lower edge, and the last has both.

    >>> plan = halocline.histogram(sst, bins=np.arange(5), dim=["time"])
    """
    plan = next((it._itself for it in (*arrays, weights) if isinstance(it, Builder)), None)
    edges = [bins] if len(arrays) == 1 and np.ndim(bins) < 2 else bins
    if plan is None or not isinstance(edges, Sequence) or len(edges) != len(arrays):
        raise Invalid("halocline.histogram needs a plan, and a list of edges for each array")
    pairs = zip(arrays, edges, strict=True)
    keys = [by_edges(plan, array, own, "left_and_highest", "_bin") for array, own in pairs]
    if weights is None:
        return binned(plan, keys).count(dim or ...).drop_attrs()
    cells = weights._itself if isinstance(weights, Builder) else plan._plan(values(weights))
    return binned(cells, keys).sum(dim or ..., min_count=0)
