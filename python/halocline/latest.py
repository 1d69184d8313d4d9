"""Plans on the version of an array that is current whenever they run.

A number in Python does not show where it came from, so whatever is read of today's version might
end up in a plan. Hence there are two rules, for this package's own code as for the user's. What an
append changes cannot be read at all. The rest is noted in `Step.facts` as it is read, and every
run checks it.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np

from . import _blocks, _html
from ._frozen import frozen
from ._graph import Step
from ._session import Json, Session
from ._strict import INSTEAD
from .errors import Invalid
from .plan import DATE_PARTS, Plan

if TYPE_CHECKING:
    import xarray as xr

    from ._types import Variable

#: Some arguments of `expect`, and how each is found in the cluster's account of a plan.
FACTS: dict[str, Callable[[Json], object]] = {
    "dtype": lambda it: it["dtype"],
    "dims": lambda it: it["dims"],
    "coords": lambda it: {coord["name"]: coord["dims"] for coord in it["labels"]["coords"]},
    "attrs": lambda it: {k: v for k, v in it["labels"]["attrs"].items() if k != "history"},
}
#: What to write in place of each thing that cannot be read.
ADVICE = {
    "lengths": (
        "count from the end, as in tail(time=7) or isel(time=-1), divide by count(dim) or by "
        "length(dim), and name the dimensions to squeeze"
    ),
    "times": (
        'use isel(time=-1), tail(time=7), sel(time="2020"), groupby("time.month") or '
        'coordinate("time.year")'
    ),
    "values": "leave them in the plan, as in x / x.max(), or store them with submit(NAME)",
}


def open_latest(session: Session, name: str) -> Latest:
    """Calls for one name share a step, and so all that was read, for as long as that holds."""
    if not (isinstance(name, str) and re.fullmatch(r"[^@]+", name)):
        raise Invalid(f'latest takes a name with no version, such as "sst", not {name!r}')
    plan = Latest(session, session.latest.setdefault(name, Step.latest(name)))
    with suppress(Invalid):
        plan._ask()
        return plan
    plan = Latest(session, Step.latest(name))
    plan._ask()
    session.latest[name] = plan._step
    return plan


class Latest(Plan):
    """A plan that reads whichever version of some array is current when it is submitted or run.

    It has no lengths, times or values. Its `dims`, `dtype`, `attrs` and other coordinates can be
    read, and a run is then refused if they have changed.
    """

    @property
    def dims(self) -> tuple[str, ...]:
        """The name of each axis."""
        return tuple(self._fact("dims"))

    @property
    def dtype(self) -> np.dtype[Any]:
        """The type of a cell."""
        return np.dtype(str(self._fact("dtype")))

    @property
    def attrs(self) -> dict[str, Any]:
        """Its attributes, less `history` and those that describe one version's values."""
        return frozen(self._fact("attrs"), INSTEAD["attrs"])

    @property
    def coords(self) -> Mapping[Any, xr.DataArray]:
        """Its coordinates. Those that are times, or lie along them, cannot be read."""
        return _Coordinates(self)

    def item(self) -> NoReturn:
        """Refused, as are `compute`, `values` and `read`."""
        raise self._unknown("values")

    def __getitem__(self, key: Any) -> Any:
        return self._coord(key) if isinstance(key, str) else super().__getitem__(key)

    def __getattr__(self, name: str) -> Any:
        if not name.startswith("_"):
            today = self._today()
            if name in today.dims or name in today.coords:
                return self[name]
            if name in today.attrs and name in self.attrs:
                return self.attrs[name]
        raise self._lacks(name, "method, coordinate or attribute")

    def __repr__(self) -> str:
        return f"<halocline.Latest {self._step}>"

    def _repr_html_(self) -> str:
        return _html.notice(self._step.text, "not known until it runs: call submit(NAME) or save")

    # All that `Plan` tells of one version comes through these three.

    @property
    def _schema(self) -> NoReturn:
        raise self._unknown("lengths")

    @property
    def _outline(self) -> NoReturn:
        raise self._unknown("times")

    @property
    def _operation(self) -> NoReturn:
        raise self._unknown("values")

    def _unknown(self, what: str) -> Invalid:
        name = self._sources()[0]._step.arguments["source"]
        return Invalid(
            f'a plan on client.latest("{name}") has no {what} until it runs; {ADVICE[what]}. To '
            f'look at the current version, use client["{name}"]'
        )

    def _sources(self) -> list[Latest]:
        opened = (it for it in self._step.walk() if it.op == "open" and it.is_latest)
        return [Latest(self._session, it) for it in opened]

    def _fact(self, kind: str) -> Any:
        """One of `FACTS`. Its sources note theirs too, as it may go into another of their plans."""
        for plan in (*self._sources(), self):
            if kind not in plan._step.facts:
                planned = plan._ask(labels="true" if kind in ("coords", "attrs") else None)
                plan._step.facts.setdefault(kind, FACTS[kind](planned))
        return self._step.facts[kind]

    @property
    def _coord_dims(self) -> dict[str, list[str]]:
        return dict(self._fact("coords"))

    def _coord(self, name: str) -> xr.DataArray:
        """A coordinate with its dimensions' labels, and no other, since those may be times."""
        from ._coordinates import coordinate  # noqa: PLC0415 - xarray is slow to import.

        today = self._today()
        if name not in today.coords:
            if name.rpartition(".")[0] in today.coords:
                raise self._unknown("times")
            raise self._unknown("lengths") if name in today.dims else self._no_coord(name)
        origins = self._origins({name, *map(str, today[name].dims)})
        for source in self._sources():
            source._note_coords(origins)
        # The array may have changed meanwhile. This answer has passed the new checks.
        found = self._today()[name]
        others = [it for it in found.coords if it != name and it not in found.dims]
        return coordinate(found.drop_vars(others), name)

    def _origins(self, names: set[str]) -> set[str]:
        """Every name that these coordinates and dimensions may have in the stored arrays."""
        for step in reversed(list(self._step.walk())):
            if step.op == "rename":
                names = names | {
                    old for old, new in step.arguments["names"].items() if new in names
                }
            by = step.arguments.get("by")
            if step.is_latest and isinstance(by, str) and not names.isdisjoint(by.rsplit(".", 1)):
                raise self._unknown("times")
        return names

    def _note_coords(self, names: set[str]) -> None:
        """Notes a stored array's coordinates of these names, and the dimensions they lie on."""
        planned = self._ask(labels="true", dates="true", hashes="true")
        coords = planned["labels"]["coords"]
        names = names | {dim for it in coords if it["name"] in names for dim in it["dims"]}
        # Times are refused at once. Whatever else grows is refused by the first run after that.
        times = {name for it in coords if _is_time(it) for name in (it["name"], *it["dims"][:1])}
        if not names.isdisjoint({"time", *times}):
            raise self._unknown("times")
        sizes = dict(zip(planned["dims"], planned["shape"], strict=True))
        for kind, found in {"sizes": sizes, "hashes": planned["hashes"]}.items():
            for name in sorted(names & found.keys()):
                self._step.facts.setdefault(kind, {}).setdefault(name, found[name])

    def _today(self) -> xr.DataArray:
        """The outline on the current versions. No run checks it, so no plan may rely on it."""
        from ._labels import outline  # noqa: PLC0415 - xarray is slow to import.

        return outline(self._ask(labels="true", dates="true"))

    def _has_labels(self, dim: str, labels: Variable) -> bool:
        today = self._today()
        return dim in today.coords and today[dim].variable.equals(labels)

    def _date_part(self, group: Any) -> None:
        if any(hasattr(group[dim], "dt") for dim in getattr(group, "indexes", ())):
            raise Invalid('on client.latest, name a part of the dates, such as "time.month"')

    def _group_key(self, group: Any) -> _blocks.Key:
        """A part of the dates has today's groups, and a run that finds others is refused."""
        time, _, part = group.rpartition(".") if isinstance(group, str) else ("", "", "")
        if not time or part not in DATE_PARTS:
            return super()._group_key(group)
        zeros = self.coordinate(f"{time}.month") * 0
        groups = zeros.groupby(group).max()
        today = groups._today()[part]
        numbers = today.copy(data=np.arange(today.size, dtype=float))
        places = zeros.groupby(group) + (groups + numbers)
        return _blocks.Key(places, {"dim": part, "labels": numbers.values.tolist()}, today.values)

    def _with_one_cell(self, dims: list[str]) -> Plan:
        return self._then("expect", sizes=dict.fromkeys(dims, 1))


def _is_time(coord: Json) -> bool:
    """Whether a coordinate holds times, even ones that cannot be read as dates."""
    return "dates" in coord or " since " in str(coord["attrs"].get("units")).lower()


class _Coordinates(Mapping[str, "xr.DataArray"]):
    def __init__(self, plan: Latest) -> None:
        self._plan = plan

    def __getitem__(self, name: str) -> xr.DataArray:
        return self._plan._coord(name)

    def __contains__(self, name: object) -> bool:
        return name in self._plan._coord_dims

    def __iter__(self) -> Iterator[str]:
        return iter(self._plan._coord_dims)

    def __len__(self) -> int:
        return len(self._plan._coord_dims)

    def __repr__(self) -> str:
        return f"Coordinates: {', '.join(self)}"
