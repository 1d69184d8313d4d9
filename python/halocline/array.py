"""Arrays, and lazy plans of work on them."""

from __future__ import annotations

import math
import os
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import _html, _read, _select
from ._export import export_here
from ._files import export
from ._session import Json, Session, request_id, route
from .errors import HaloclineError, Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .job import Job


class Plan:
    """Steps on one version of an array. Nothing runs until `submit`.

    Each method returns a new plan. A plan that only selects can also be read at once.
    """

    def __init__(self, session: Session, source: Json, steps: tuple[Json, ...] = ()) -> None:
        self._session = session
        self._source = source
        self._steps = steps

    @property
    def dims(self) -> tuple[str, ...]:
        """The name of each axis."""
        return tuple(self._schema["dims"])

    @property
    def shape(self) -> tuple[int, ...]:
        """The length of each axis."""
        return tuple(self._schema["shape"])

    @property
    def sizes(self) -> dict[str, int]:
        """The length of each dimension, by name."""
        return dict(zip(self.dims, self.shape, strict=True))

    @property
    def dtype(self) -> np.dtype[Any]:
        """The type of a cell."""
        return np.dtype(str(self._schema["dtype"]))

    @property
    def chunks(self) -> tuple[int, ...]:
        """The chunk length on each axis."""
        return tuple(self._schema["chunks"])

    @property
    def grid_origin(self) -> tuple[int, ...]:
        """Cell `x` of an axis is in chunk `(grid_origin + x) // chunk`."""
        return tuple(self._schema["grid_origin"])

    def isel(self, indexers: Mapping[str, Any] | None = None, /, **more: Any) -> Plan:
        """Selects by index: `time=slice(100, 900)` is half-open, and `depth=0` drops `depth`."""
        return self._select("isel", {**(indexers or {}), **more}, _select.index)

    def sel(
        self,
        indexers: Mapping[str, Any] | None = None,
        /,
        method: Literal["nearest", "pad", "ffill", "backfill", "bfill"] | None = None,
        tolerance: object = None,
        **more: Any,
    ) -> Plan:
        """Selects by label, as xarray does.

        `time=slice("2007", "2009-06")` includes both ends, `time="2007"` takes a whole year, and
        `depth=5.0` drops `depth`.

        Args:
            indexers: For dimensions whose names cannot be keywords.
            method: What a single label takes if it has no exact match.
            tolerance: How far `method` may go: a number, a `timedelta`, or text such as "36h".
            **more: A label, or a slice of labels, for any of the dimensions.
        """
        near = {"method": method, "tolerance": _select.label(tolerance)}
        return self._select("sel", {**(indexers or {}), **more}, _select.label, **near)

    def cumsum(
        self,
        dim: str,
        missing: Literal["skip", "keep", "zero", "propagate"] = "skip",
        dtype: DTypeLike | None = None,
        reverse: bool = False,
    ) -> Plan:
        """The running total along `dim`.

        The default differs from xarray's `cumsum`, which turns land into zeros. Here the output
        is missing until the first value, as in xarray's `cumulative(dim).sum()`.

        Args:
            dim: The dimension to sum along.
            missing: For `N,2,N,3`, "skip" gives `N,2,2,5`; "keep" `N,2,N,5`, as pandas does;
                "zero" `0,2,2,5`, as xarray's `cumsum` does; and "propagate" `N,N,N,N`, as NumPy.
            dtype: float32 or float64, or else the source's type. Floats are added in float64 and
                rounded once. Integers are exact: int64 or uint64, and an overflow fails the job.
            reverse: Sum from the end of the axis to its start.
        """
        try:
            name = None if dtype is None else np.dtype(dtype).name
        except TypeError:
            raise Invalid(f"dtype {dtype!r} is not a type; use float32 or float64") from None
        return self._then("cumsum", [dim], dim=dim, missing=missing, dtype=name, reverse=reverse)

    def cummax(self, dim: str) -> Plan:
        """The greatest value so far along `dim`. Missing cells are skipped."""
        return self._then("cummax", [dim], dim=dim)

    def cummin(self, dim: str) -> Plan:
        """The least value so far along `dim`. Missing cells are skipped."""
        return self._then("cummin", [dim], dim=dim)

    def ffill(self, dim: str, limit: int | None = None) -> Plan:
        """Fills each missing cell with the nearest earlier value, at most `limit` cells away."""
        return self._then("ffill", [dim], dim=dim, limit=limit)

    def bfill(self, dim: str, limit: int | None = None) -> Plan:
        """Fills each missing cell with the nearest later value, at most `limit` cells away."""
        return self._then("bfill", [dim], dim=dim, limit=limit)

    def smooth(
        self,
        dims: Sequence[str],
        passes: int = 1,
        periodic: str | Sequence[str] = (),
        center_weight: float = 1.0,
    ) -> Plan:
        """The 5-point mean over two dimensions. Missing cells stay missing, and weigh nothing.

        Args:
            dims: The two dimensions.
            passes: How many times to apply it.
            periodic: Those of `dims` that wrap round, such as longitude.
            center_weight: The centre's weight. Each neighbour weighs 1.
        """
        dims, periodic = ([d] if isinstance(d, str) else list(d) for d in (dims, periodic))
        arguments = {"passes": passes, "periodic": periodic, "center_weight": center_weight}
        return self._then("smooth", [*dims, *periodic], dims=dims, **arguments)

    def submit(self, output: str, reuse: bool = True) -> Job:
        """Starts a job that commits the result as the next version of `output`.

        Returns once the cluster has recorded the job. With `reuse=False`, it ignores all
        earlier work, for measuring.
        """
        from .job import Job  # noqa: PLC0415 - a job's result is an array, and so imports us.

        request = self._request | {"request_id": request_id(), "output": output, "reuse": reuse}
        return Job(self._session, self._session.call("POST", route("jobs"), request))

    def read(self) -> NDArray[Any]:
        """The cells, as a NumPy array."""
        self._check_readable()
        key = self._key()
        box = tuple(at if isinstance(at, range) else range(at, at + 1) for at in key.values())
        shape = [len(at) for at in key.values() if isinstance(at, range)]
        return _read.read(self._session, self._source, box).reshape(shape)

    def to_xarray(self, chunks: Any = None, decode_times: bool = True) -> xr.DataArray:
        """A lazy DataArray with coordinates and attributes. It reads only what is indexed.

        Args:
            chunks: Makes it a Dask array, as in `xarray.open_dataset`. `{}` takes the chunks that
                are best to read.
            decode_times: If False, times stay numbers.
        """
        self._check_readable()
        array = self._labelled(decode_times)
        if isinstance(chunks, Mapping):
            chunks = array.encoding["preferred_chunks"] | dict(chunks)
        return array if chunks is None else array.chunk(chunks)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self.read(), dtype)

    def __repr__(self) -> str:
        return f"<halocline.Plan {self._title}>"

    def _repr_html_(self) -> str:
        note = "not computed: call submit(NAME)" if self._operations else "stored"
        try:
            return _html.render(self, self._title, note, self._labelled())
        except HaloclineError as cause:
            return _html.failure(self._title, cause)

    @property
    def _title(self) -> str:
        steps = "".join(f".{_describe(step)}" for step in self._steps)
        return f"{self._source['name']}@{self._source['version']}{steps}"

    @property
    def _operations(self) -> list[str]:
        return [step["op"] for step in self._steps if step["op"] not in ("isel", "sel")]

    @property
    def _request(self) -> Json:
        source = self._source
        return {"source": source["name"], "version": source["version"], "steps": self._steps}

    @cached_property
    def _schema(self) -> Json:
        if not self._steps:
            return self._source
        return dict(self._session.call("POST", route("plan"), self._request))

    def _check_readable(self) -> None:
        for op in self._operations:
            raise Invalid(f"{op} has not run; read plan.submit(NAME).result() instead")

    def _labelled(self, decode_times: bool = True) -> xr.DataArray:
        """The source's cells that the output lies over."""
        from ._lazy import data_array  # noqa: PLC0415 - xarray is slow to import.

        return data_array(self._session, self._source, self._key(), decode_times)

    def _key(self) -> _select.Key:
        if (key := _select.by_index(self._source, self._steps)) is not None:
            return key
        axes = zip(self._source["dims"], self._schema["source_box"], strict=True)
        return {dim: range(*ends) if dim in self.dims else ends[0] for dim, ends in axes}

    def _select(
        self, op: str, indexers: Mapping[str, Any], end: Callable[[Any], object], **more: object
    ) -> Plan:
        ranges = {dim: _select.pick(dim, selection, end) for dim, selection in indexers.items()}
        return self._then(op, list(indexers), ranges=ranges, **more)

    def _then(self, op: str, named_dims: Sequence[str], /, **arguments: object) -> Plan:
        dims = self._source["dims"]
        for dim in named_dims:
            if dim not in dims:
                raise Invalid(f"no dimension {dim!r}; the array has {', '.join(dims) or 'none'}")
        return Plan(self._session, self._source, (*self._steps, {"op": op, **arguments}))


class Array(Plan):
    """One version of an array. It never changes, even when its name is written again."""

    @property
    def name(self) -> str:
        """The array's name."""
        return str(self._source["name"])

    @property
    def version(self) -> int:
        """Counted from 1 for each name, and never reused."""
        return int(self._source["version"])

    @property
    def made_by(self) -> dict[str, Any]:
        """How it was made: its `kind`, and for a job's output the source, version and steps."""
        return dict(self._source["made_by"])

    @cached_property
    def attrs(self) -> dict[str, Any]:
        """Its attributes."""
        known = self._source
        return dict((known if "attrs" in known else self._call("GET"))["attrs"])

    def zarr_url(self, expires_in: int | None = None) -> str:
        """A read-only URL of this version for any Zarr client. Whoever has it can read it.

        It lasts `expires_in` seconds: a day unless given, and at most 30 days.
        """
        path = self._call("POST", "url", body={"expires_in_seconds": expires_in})["path"]
        return f"{self._session.url}{path}"

    def export(self, url: str) -> None:
        """Has the nodes write a Zarr v3 store at a `file://` or `s3://` URL, in parallel.

        Nothing there is replaced. If it is interrupted, the same call finishes it.
        """
        export(self._session, self.name, self.version, url)

    def to_zarr(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Writes a Zarr v3 store on this machine. It appears only once it is complete."""
        export_here(self._session, self._source, path, "zarr", overwrite)

    def to_netcdf(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Writes a NetCDF file on this machine. It appears only once it is complete."""
        export_here(self._session, self._source, path, "netcdf", overwrite)

    def verify(self) -> dict[str, int]:
        """Re-reads and checks every copy, and queues what is damaged for repair."""
        target = route("arrays", self.name, "verify", version=self.version)
        return dict(self._session.call("POST", target, seconds=math.inf))

    def __repr__(self) -> str:
        sizes = ", ".join(f"{dim}: {length}" for dim, length in self.sizes.items())
        grid = f"chunks={self.chunks}"
        if any(self.grid_origin):
            grid += f" grid_origin={self.grid_origin}"
        return f"<halocline.Array {self.name}@{self.version} ({sizes}) {self.dtype} {grid}>"

    def _call(self, method: str, *segments: str, body: Json | None = None) -> Any:
        target = route("arrays", self.name, *segments, version=self.version)
        return self._session.call(method, target, body)


def _describe(step: Json) -> str:
    shown = [
        f"{dim}={r.get('start', '')}:{r.get('stop', '')}" if isinstance(r, dict) else f"{dim}={r}"
        for dim, r in step.get("ranges", {}).items()
    ]
    shown += [f"{k}={value!r}" for k, value in step.items() if k not in ("op", "ranges") and value]
    return f"{step['op']}({', '.join(shown)})"
