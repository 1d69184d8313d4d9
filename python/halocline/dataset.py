"""Several variables that belong together."""

from __future__ import annotations

import json
import os
import sys
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, suppress
from typing import TYPE_CHECKING, Any

from . import _graph
from ._conversion import refusal_of, takes_by_position
from ._export import export_here
from ._frozen import frozen
from ._indexing import Indexers
from ._native import library
from ._records import is_mapping, named_mappings, write_dataset
from ._session import Json, Session, request_id, route
from ._space import Ttl, ttl_text
from ._strict import Strict
from .array import Array
from .errors import Invalid, NotFound
from .job import Job
from .plan import Plan

if TYPE_CHECKING:
    import xarray as xr


class Dataset(Strict, Mapping[str, Plan]):
    """Plans or stored arrays by name, and global attributes. `Client.dataset` opens a stored one.

    >>> both = halocline.Dataset({"mean": sst.mean("time"), "spread": sst.std("time")})
    >>> both.to_netcdf("sst.nc")
    """

    def __init__(self, variables: Mapping[str, Plan], attrs: Mapping[str, Any] | None = None):
        from ._labels import plain  # noqa: PLC0415 - xarray is slow to import.

        self._variables = dict(variables)
        if not variables or not all(isinstance(it, Plan) for it in variables.values()):
            raise Invalid("halocline.Dataset takes plans or stored arrays, by name")
        if len({it._session.cluster for it in variables.values()}) > 1:
            raise Invalid("the variables are on different clusters")
        self._session = next(iter(variables.values()))._session
        #: The global attributes, and the scalar variables as coordinates.
        self._labels: Json = {"attrs": plain(attrs or {}), "coords": []}
        if isinstance(variables, Dataset):
            self._labels["coords"] = variables._labels["coords"]

    @classmethod
    def _stored(
        cls,
        session: Session,
        arrays: list[tuple[str, Json]],
        labels: Json,
        is_numbered: bool = False,
    ) -> Dataset:
        found = cls({name: Array(session, stored, is_numbered) for name, stored in arrays})
        found._labels = labels
        return found

    @property
    def attrs(self) -> dict[str, Any]:
        """The global attributes."""
        return frozen(self._labels["attrs"], "give them to halocline.Dataset(dataset, attrs)")

    def isel(self, indexers: Indexers = None, /, drop: bool = False, **more: Any) -> Dataset:
        """`Plan.isel`, in the variables that have those dimensions."""
        selected = self._select({**(indexers or {}), **more}, lambda x, own: x.isel(own, drop))
        return self._without_loose_bounds(selected) if drop else selected

    def sel(
        self,
        indexers: Indexers = None,
        /,
        method: Any = None,
        tolerance: object = None,
        drop: bool = False,
        **more: Any,
    ) -> Dataset:
        """`Plan.sel`, in the variables that have those dimensions."""

        def select(plan: Plan, own: Json) -> Plan:
            is_near = any(not isinstance(it, slice) for it in own.values())
            return plan.sel(own, method, tolerance, drop) if is_near else plan.sel(own, drop=drop)

        selected = self._select({**(indexers or {}), **more}, select)
        return self._without_loose_bounds(selected) if drop else selected

    def assign(self, variables: Mapping[str, Plan] | None = None, /, **more: Plan) -> Dataset:
        """Adds or replaces variables."""
        return self._with({**self, **(variables or {}), **more})

    def map(self, function: Callable[..., Plan], /, *arguments: Any, **named: Any) -> Dataset:
        """Calls a function on each variable. Bounds stay as they are if their labels do, or go.

        Scalar variables are left out with a warning, except for grid mappings.
        """
        bounds = self._bounds()
        results = {
            k: function(it, *arguments, **named) for k, it in self.items() if k not in bounds
        }
        mapped = self._with(results)
        scalars = self._labels["coords"]
        if lost := ", ".join(it["name"] for it in scalars if not is_mapping(it["attrs"])):
            warnings.warn(f"map leaves out the scalar variables {lost}", stacklevel=2)
        mapped._labels = self._labels | {
            "coords": [it for it in scalars if is_mapping(it["attrs"])]
        }
        left = mapped._bounds()
        same = (k for k, it in bounds.items() if k in left and it.equals(left[k]))
        return mapped.assign({name: self[name] for name in same if name in self})

    def to_xarray(self, chunks: Any = None, decode_times: bool = True) -> xr.Dataset:
        """A lazy Dataset, if the variables only select. See `Plan.to_xarray`."""
        own = dict.fromkeys(self, chunks)
        if isinstance(chunks, Mapping):
            self._check_dims(chunks)
            own = {k: {d: chunks[d] for d in it.dims if d in chunks} for k, it in self.items()}
        arrays = {name: it.to_xarray(own[name], decode_times) for name, it in self.items()}
        return self._merged(arrays, decode_times)

    def compute(self) -> xr.Dataset:
        """Runs each variable's plan, and returns the results in memory. See `Plan.compute`."""
        # Each job is kept until the last has ended, so that they share their common stages.
        with ExitStack() as stack:
            return self._merged({name: it._computed(stack) for name, it in self.items()}, True)

    load = compute

    def to_zarr(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Writes one Zarr v3 store on this machine. It appears only once it is complete."""
        self._export(path, "zarr", overwrite)

    def to_netcdf(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Writes one NetCDF file on this machine. It appears only once it is complete."""
        self._export(path, "netcdf", overwrite)

    def store(self, name: str, *, ttl: Ttl | None = None, overwrite: bool = False) -> Dataset:
        """Runs a job for each variable, and then makes them all current at once."""
        session = self._session

        def draft(batch: str) -> list[Json]:
            terms = {"batch": batch, "ttl": ttl_text(ttl), "overwrite": bool(overwrite)}
            jobs = []
            for own, request in zip(self, _pinned(session, self.values()), strict=True):
                order: Json = {"request_id": request_id(), "output": f"{name}.{own}"} | terms
                order["chosen"] = _chosen(self[own])
                jobs.append(Job(session, session.call("POST", route("jobs"), request | order)))
            return [job.result()._source for job in jobs]

        options = {"ttl": ttl, "overwrite": overwrite}
        stored = write_dataset(session, name, list(self), self._true_labels(), options, draft)
        return self._stored(session, *stored)

    def __getitem__(self, key: Any) -> Any:
        """A variable or a coordinate, or with a list of names, a Dataset of those variables."""
        if isinstance(key, list):
            # Coordinates and scalars come with the variables, so they may be named too.
            given = {it["name"] for it in self._labels["coords"]}
            named = {name: self[name] for name in key if name in self or name not in given}
            return self._with({name: it for name, it in named.items() if name in self})
        if key in self._variables:
            return self._variables[key]
        for plan in self._variables.values():
            if key in plan._coord_dims:
                return plan[key]
        if any(it["name"] == key for it in self._labels["coords"]):
            raise NotFound(f"{key!r} is a scalar, and has no plan; read it from to_xarray()")
        raise NotFound(f"no variable {key!r}; the dataset has {', '.join(self)}")

    def __getattr__(self, name: str) -> Any:
        if not name.startswith("_"):
            with suppress(NotFound):
                return self[name]
        raise AttributeError(
            f"this Dataset has no method or variable {name!r}; for a step on each variable, use "
            'map, as in map(lambda x: x.mean("time"))'
        )

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """Keeps it out of xarray's functions, which would take it for a dict of bare cells."""
        if takes_by_position(caller := sys._getframe(1)):
            raise refusal_of(caller)
        return type(self)

    def __contains__(self, name: object) -> bool:
        return name in self._variables

    def __iter__(self) -> Iterator[str]:
        return iter(self._variables)

    def __len__(self) -> int:
        return len(self._variables)

    def __repr__(self) -> str:
        lines = "".join(f"\n  {name}: {plan!r}" for name, plan in self.items())
        return f"<halocline.Dataset{lines}>"

    def _with(self, variables: Mapping[str, Plan]) -> Dataset:
        other = Dataset(variables)
        scalars = [it for it in self._labels["coords"] if it["name"] not in variables]
        other._labels = self._labels | {"coords": scalars}
        return other

    def _true_labels(self) -> Json:
        """Its labels, less any grid mapping whose variables have all left its grid."""
        scalars = self._labels["coords"]
        mappings = {it["name"] for it in scalars if is_mapping(it["attrs"])}
        stayed = {k: it for k, it in self.items() if not (mappings and _has_own_grid(it))}
        if len(stayed) == len(self):
            return self._labels
        maps = (it._today() for k, it in stayed.items() if k not in self._bounds())
        for array in maps:
            mappings -= set(named_mappings(array.attrs) or (mappings if array.ndim > 1 else ()))
        return self._labels | {"coords": [it for it in scalars if it["name"] not in mappings]}

    def _check_dims(self, named: Iterable[str]) -> None:
        dims = dict.fromkeys(dim for plan in self.values() for dim in plan.dims)
        if unknown := [dim for dim in named if dim not in dims]:
            raise Invalid(f"no dimension {unknown[0]!r}; the dataset has {', '.join(dims)}")

    def _without_loose_bounds(self, selected: Dataset) -> Dataset:
        """A selection, less the bounds whose coordinate it has dropped."""
        loose = self._bounds().keys() - selected._bounds().keys()
        return selected._with({k: it for k, it in selected.items() if k not in loose} or selected)

    def _select(self, indexers: Json, select: Callable[[Plan, Json], Plan]) -> Dataset:
        self._check_dims(indexers)

        def selected(plan: Plan) -> Plan:
            own = {dim: it for dim, it in indexers.items() if dim in plan.dims}
            return select(plan, own) if own else plan

        return self._with({name: selected(plan) for name, plan in self.items()})

    def _bounds(self) -> dict[str, Any]:
        """Each coordinate that has bounds, by their name."""
        coords = (it.variable for plan in self.values() for it in plan._today().coords.values())
        return {
            it.attrs[k]: it for it in coords for k in ("bounds", "climatology") if k in it.attrs
        }

    def _merged(self, arrays: Mapping[str, xr.DataArray], decode_times: bool) -> xr.Dataset:
        import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

        from ._dated_cells import decoded  # noqa: PLC0415
        from ._labels import decode_coord  # noqa: PLC0415

        plan = next(iter(self.values()))
        wide = {k for it in arrays.values() for k in (*it.dims, *it.coords) if it[k].ndim}
        parts = []
        for name, array in arrays.items():
            if name in wide:
                raise Invalid(f"the variable {name!r} has the name of a coordinate or a dimension")
            cells = decoded(plan, name, array.variable) if decode_times else array.variable
            scalars = [k for k, it in array.coords.items() if k in wide and not it.ndim]
            parts.append(xr.Dataset({name: cells}, array.drop_vars(scalars).coords))
        own = {it["name"]: decode_coord(it, {}, False) for it in self._true_labels()["coords"]}
        own = {name: decoded(plan, name, it) if decode_times else it for name, it in own.items()}
        _check_units(parts)
        try:
            merged = xr.merge([*parts, own], compat="equals", join="exact")
        except ValueError as cause:
            raise Invalid(f"the variables' labels differ: {cause}") from None
        merged.attrs = dict(self._labels["attrs"])
        return merged

    def _export(self, path: str | os.PathLike[str], form: str, overwrite: bool) -> None:
        with ExitStack() as stack:
            plans = {name: stack.enter_context(it._readable()) for name, it in self.items()}
            export_here(self._session, plans, self._true_labels(), path, form, overwrite)


def _has_own_grid(plan: Plan) -> bool:
    """Whether it has a grid mapping among its coordinates, or has been regridded and names none."""
    array = plan._today()
    if any(not it.ndim and is_mapping(it.attrs) for it in array.coords.values()):
        return True
    return not named_mappings(array.attrs) and any(it.op == "regrid" for it in plan._step.walk())


def _check_units(parts: Iterable[xr.Dataset]) -> None:
    """Refuses coordinates that xarray would merge by their numbers alone."""
    seen: dict[object, Json] = {}
    for name, coord in (it for part in parts for it in part.coords.items()):
        own = {
            k: str(coord.attrs[k]) for k in ("units", "calendar", "positive") if k in coord.attrs
        }
        try:
            library().check_scale(json.dumps([own, seen.get(name, own)]).encode())
        except Invalid as cause:
            first, other = (it.get("units") for it in (seen[name], own))
            why = f"{name} is in {first!r} and in {other!r}"
            why = why if first and other and first != other else f"for {name}, one's {cause}"
            raise Invalid(f"the variables' labels differ: {why}") from None
        seen[name] = own | seen.get(name, {})


def _chosen(plan: Plan) -> list[str]:
    """The arrays that a plan reads only in versions whose numbers its user gave."""
    opened = [(it.arguments["source"], it) for it in plan._step.walk() if it.op == "open"]
    return sorted(
        {name for name, _ in opened} - {name for name, it in opened if not it.is_numbered}
    )


def _pinned(session: Session, plans: Iterable[Plan]) -> list[Json]:
    """The plans' requests, in which every `latest` is the version of one moment."""
    requests = [_graph.request(plan._step) for plan in plans]
    steps = (it for request in requests for it in request["steps"] if it["op"] == "open")
    loose = [it for it in (*requests, *steps) if it["version"] is None]

    def current() -> dict[str, int]:
        names = {it["source"] for it in loose}
        return {name: session.call("GET", route("arrays", name))["version"] for name in names}

    # Numbers are never reused, so two equal looks show versions that were all current between them.
    versions = current()
    while len(versions) > 1 and (again := current()) != versions:
        versions = again
    for step in loose:
        step["version"] = versions[step["source"]]
    return requests
