"""Steps that select from an array, in each of the ways that xarray spells it."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from . import _select
from ._builder import Builder, names
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

Indexers = Mapping[str, Any] | None


class Indexing(Builder):
    """A box can be read at once. A stride, a list or a mask moves cells, and so takes a job."""

    def isel(self, indexers: Indexers = None, drop: bool = False, **more: Any) -> Plan:
        """Selects by index: `time=slice(100, 900)` is half-open, and `depth=0` drops `depth`."""
        return self._select("isel", {**(indexers or {}), **more}, _select.index, drop)

    def sel(
        self,
        indexers: Indexers = None,
        method: Literal["nearest", "pad", "ffill", "backfill", "bfill"] | None = None,
        tolerance: object = None,
        drop: bool = False,
        **more: Any,
    ) -> Plan:
        """Selects by label, as xarray does.

        `time=slice("2007", "2009-06")` includes both ends, `time="2007"` takes a whole year, and
        `depth=5.0` drops `depth`.

        Args:
            indexers: For dimensions whose names cannot be keywords.
            method: What a single label takes if it has no exact match.
            tolerance: How far `method` may go: a number, a `timedelta`, or text such as "36h".
            drop: Leaves no scalar coordinate where a dimension goes.
            **more: A label, a slice or a list of labels, or a mask, for any of the dimensions.
        """
        near = {"method": method, "tolerance": tolerance}
        return self._select("sel", {**(indexers or {}), **more}, _select.label, drop, **near)

    @property
    def loc(self) -> Locator:
        """`loc["2007", -30:30]` is `sel` with the dimensions in order."""
        return Locator(self._itself)

    def head(self, indexers: Indexers = None, **more: int) -> Plan:
        """The first cells of some dimensions, as in `time=3`, or else five of each."""
        return self.isel({dim: slice(n) for dim, n in self._counts(indexers, more).items()})

    def tail(self, indexers: Indexers = None, **more: int) -> Plan:
        """The last cells of some dimensions, as in `time=3`, or else five of each."""
        counts = self._counts(indexers, more).items()
        return self.isel({dim: slice(-n, None if n else 0) for dim, n in counts})

    def thin(self, indexers: Indexers = None, **more: int) -> Plan:
        """Every nth cell of some dimensions, as in `time=7`."""
        return self.isel(
            {dim: slice(None, None, n) for dim, n in {**(indexers or {}), **more}.items()}
        )

    def squeeze(self, dim: str | Iterable[str] | None = None, drop: bool = False) -> Plan:
        """Drops these dimensions, or else all that have one cell."""
        plan = self._itself
        dims = [it for it, n in plan.sizes.items() if n == 1] if dim is None else names(dim)
        return self._with_one_cell(dims).isel(dict.fromkeys(dims, 0), drop=drop)

    def _with_one_cell(self, dims: list[str]) -> Plan:
        """The same plan, which is refused if any of these dimensions is longer."""
        sizes = self._itself.sizes
        if longer := [it for it in dims if sizes.get(it, 1) > 1]:
            raise Invalid(f"cannot squeeze {longer[0]!r}, which has {sizes[longer[0]]} cells")
        return self._itself

    def _counts(self, indexers: Indexers, more: Mapping[str, int]) -> dict[str, int]:
        counts = {**(indexers or {}), **more} or dict.fromkeys(self._itself.dims, 5)
        if any(_select.index(n) < 0 for n in counts.values()):
            raise Invalid(f"head and tail take numbers of cells, not {counts}")
        return counts

    def _select(
        self,
        op: str,
        indexers: Mapping[str, Any],
        end: Callable[[Any], object],
        drop: bool,
        **more: object,
    ) -> Plan:
        lists = {dim: it for dim, it in indexers.items() if np.ndim(it)}
        ranges = {
            dim: _select.pick(dim, it, end) for dim, it in indexers.items() if dim not in lists
        }
        is_for_lists = lists and all(isinstance(it, dict) for it in ranges.values())
        near = {} if is_for_lists else dict(more)
        if near:
            near["tolerance"] = _select.label(near["tolerance"])
        selected = self._then(op, ranges=ranges, **near)
        for dim, selection in indexers.items():
            if (step := _select.stride(selection)) != 1:
                selected = selected._then("stride", dim=dim, by=step)
        if lists:
            from ._lists import take  # noqa: PLC0415 - xarray is slow to import.

            selected = take(selected, lists, more or None)
        if not drop:
            return selected
        before, after = self._itself._coord_dims, selected._coord_dims
        return selected.drop_vars(
            [name for name, it in after.items() if before.get(name) and not it]
        )


class Locator:
    """What `Plan.loc` gives."""

    def __init__(self, subject: Plan) -> None:
        self._subject = subject

    def __getitem__(self, key: Any) -> Plan:
        return self._subject.sel(by_name(self._subject.dims, key))


def by_name(dims: tuple[str, ...], key: Any) -> Mapping[str, Any]:
    """What was typed between square brackets, by dimension."""
    if isinstance(key, Mapping):
        return key
    items = list(key) if isinstance(key, tuple) else [key]
    if gaps := [place for place, item in enumerate(items) if item is ...]:
        items[gaps[0] : gaps[0] + 1] = [slice(None)] * (len(dims) + 1 - len(items))
    if len(items) > len(dims):
        raise Invalid(f"{len(items)} indices are too many for ({', '.join(dims)})")
    given = zip(dims, items, strict=False)
    return {dim: it for dim, it in given if not (isinstance(it, slice) and it == slice(None))}
