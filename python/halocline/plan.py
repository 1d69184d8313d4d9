"""Lazy plans: what they will give, and running them."""

from __future__ import annotations

import math
import os
import re
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property
from typing import TYPE_CHECKING, Any, Concatenate, Literal, ParamSpec, TypeVar, overload

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import _blocks, _graph, _html, _read, _select
from ._builder import Operand
from ._conversion import NumpyFunctions, check_not_for_xarray, check_small
from ._elementwise import Elementwise
from ._explain import Explanation
from ._export import export_here
from ._frozen import frozen
from ._graph import Step
from ._indexing import Indexing, by_name
from ._integrals import Integrals
from ._lines import Lines
from ._moving import Moving
from ._naming import Naming
from ._patience import briefly
from ._products import Products
from ._reductions import Dims, GroupBy, Reductions, listed
from ._saving import check_versions, replace_file
from ._scans import Scans
from ._session import Json, _encode, request_id, route
from ._space import Ttl, trusting, ttl_text
from ._strict import INSTEAD
from ._weighted import Weighted
from ._windows import Windows
from .errors import HaloclineError, Invalid, NotFound

if TYPE_CHECKING:
    import xarray as xr

    from ._types import Variable
    from .job import Job

P = ParamSpec("P")
T = TypeVar("T")
#: The parts of a date that the cluster groups by. xarray finds the others, which go with the plan.
DATE_PARTS = ("year", "season", "quarter", "month", "dayofyear", "day", "hour")
OTHER_PARTS = ("dayofweek", "weekday", "days_in_month", "minute", "second")


class Plan(
    Indexing, Moving, Lines, Products, Naming, Elementwise, Scans, Windows, Integrals, Reductions
):
    """A calculation on stored arrays. Nothing runs until `submit` or `compute`.

    Each method and operator returns a new plan. A plan that only selects can also be read at once.

    >>> months = sst.groupby("time.month")
    >>> anomaly = months - months.mean()
    >>> anomaly.isel(time=-1).compute()
    """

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
        return frozen(dict(zip(self.dims, self.shape, strict=True)))

    @property
    def ndim(self) -> int:
        """The number of dimensions."""
        return len(self.dims)

    @property
    def size(self) -> int:
        """The number of cells."""
        return math.prod(self.shape)

    @property
    def nbytes(self) -> int:
        """The size of the cells, before compression."""
        return self.size * self.dtype.itemsize

    @cached_property
    def attrs(self) -> dict[str, Any]:
        """Its attributes. To change them, use `assign_attrs`."""
        return frozen(self._outline.attrs, INSTEAD["attrs"])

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

    @property
    def coords(self) -> Mapping[Any, xr.DataArray]:
        """Its coordinates. `plan["lat"]`, `plan.lat` and `plan["time.month"]` give one."""
        from ._coordinates import Coordinates  # noqa: PLC0415 - xarray is slow to import.

        return Coordinates(self._outline.copy(deep=False))

    def coordinate(self, name: str) -> Plan:
        """A coordinate of one dimension, or a part of its dates such as "time.month", as a plan.

        It is read when the plan runs, so it follows an array that grows. Dates are nanoseconds
        from 1970, and a dimension with no coordinate gives its indices.
        """
        return self._then("coordinate", name=name)

    def length(self, dim: str) -> Plan:
        """The length that a dimension has when the plan runs."""
        return self._then("size", dim=dim)

    @overload
    def groupby(self, group: str | xr.DataArray) -> GroupBy: ...

    @overload
    def groupby(self, group: Plan | list[Any]) -> _blocks.Parts: ...

    def groupby(self, group: str | xr.DataArray | Plan | list[Any]) -> GroupBy | _blocks.Parts:
        """Groups cells by a part of their date, such as "time.month", or by any labels.

        Labels are a coordinate's name, a DataArray or a small plan, or a list of these. Unless they
        are whole numbers along one dimension, they give only the reductions of `Parts`.
        """
        if isinstance(group, str):
            if "." in group and group.rpartition(".")[2] not in OTHER_PARTS:
                return GroupBy(self, group)
            group = self[group]
        if not isinstance(group, Plan | list):
            if (by := self._date_part(group)) and group.name in DATE_PARTS:
                return GroupBy(self, by)
            name = str(getattr(group, "name", None) or "group")
            is_line = hasattr(group, "coords") and np.ndim(group) == 1
            if (
                is_line
                and np.asarray(group).dtype.kind == "i"
                and name not in (*self.dims, "season")
            ):
                return GroupBy(self.assign_coords({name: group}), name)
        groups = group if isinstance(group, list) else [group]
        return _blocks.grouped(self, [self._group_key(it) for it in groups])

    def groupby_bins(
        self,
        group: str | xr.DataArray | Plan,
        bins: Any,
        right: bool = True,
        labels: Any = None,
        *,
        include_lowest: bool = False,
    ) -> _blocks.Parts:
        """Groups cells by the edges that another array's values lie between.

        A bin's label is its middle, unless `labels` are given.
        """
        closed = "left" if not right else "right_and_lowest" if include_lowest else "right"
        return _blocks.grouped(self, [_blocks.by_edges(self, group, bins, closed, "_bins", labels)])

    def coarsen(
        self,
        dim: Mapping[str, int] | None = None,
        boundary: Literal["exact", "trim", "pad"] = "exact",
        **more: int,
    ) -> _blocks.Parts:
        """Groups cells in blocks, as in `coarsen(lat=4, lon=4).mean()`."""
        return _blocks.coarsened(self, {**(dim or {}), **more}, boundary)

    def resample(self, indexer: Mapping[str, str] | None = None, **more: str) -> GroupBy:
        """Groups cells by period, as in `resample(time="MS").mean()`.

        A period is as in pandas: `YS`, `QS-DEC`, `3MS`, `YE`, `QE`, `ME`, `7D`, `6h` and the like.
        As in xarray, a reduction gives a missing value for each period that has no cells.
        """
        periods = {**(indexer or {}), **more}
        if len(periods) != 1 or not re.fullmatch(r"\d*([A-Z].*|h)", str(*periods.values())):
            raise Invalid('resample takes one time coordinate and a period, as in time="MS"')
        ((coord, period),) = periods.items()
        return GroupBy(self, f"{coord}.{period}")

    def weighted(self, weights: Operand) -> Weighted:
        """Gives each cell a weight, as in `weighted(area).mean(["lat", "lon"])`."""
        return Weighted(self, weights)

    def pipe(
        self, function: Callable[Concatenate[Plan, P], T], /, *args: P.args, **named: P.kwargs
    ) -> T:
        """Calls `function(plan, ...)`."""
        return function(self, *args, **named)

    def submit(
        self,
        output: str,
        reuse: bool = True,
        *,
        ttl: Ttl | None = None,
        trust_checks_within: Ttl | None = None,
        overwrite: bool = False,
        protect: Literal["auto", "parity", "copies"] = "auto",
    ) -> Job:
        """Starts a job that commits the result as the next version of `output`.

        Returns once the cluster has recorded the job. With `reuse=False`, it ignores all
        earlier work, for measuring. With a `ttl` such as `"7d"`, the result is removed that long
        after its commit. Without `overwrite`, it refuses to replace an imported or uploaded array,
        even one that it reads. With `trust_checks_within="7d"`, it shares earlier tiles unread if
        they were written or checked so lately. `protect` says whether the result survives the loss
        of two nodes by `"copies"` or by `"parity"`. With `"auto"`, the cluster chooses.

        >>> heat = sst.cumsum("time").submit("heat", ttl="7d").result()
        """
        if not isinstance(output, str):
            raise Invalid(f"submit needs a name, not {output!r:.40}; or use compute()")
        return self._submit(
            output=output,
            reuse=reuse,
            ttl=ttl_text(ttl),
            overwrite=bool(overwrite),
            protect=protect,
            **trusting(trust_checks_within),
        )

    def compute(self) -> xr.DataArray:
        """Runs the plan, and returns a small result in memory. Nothing stays on the cluster.

        >>> series = sst.mean(["lat", "lon"]).compute()
        """
        with ExitStack() as stack:
            return self._computed(stack)

    load = compute

    @property
    def values(self) -> NDArray[Any]:
        """The cells, as a read-only NumPy array. A plan that does more than select is computed."""
        cells = self.compute().values if self._operation else np.asarray(self)
        # In xarray, writing to these changes the array. Here that would be lost without a word.
        cells.flags.writeable = False
        return cells

    @property
    def plot(self) -> Any:
        """xarray's `plot`, of what `compute` gives."""
        return self.compute().plot

    def item(self) -> Any:
        """Computes a plan of one cell, and gives a Python number."""
        if self.size != 1:
            raise Invalid(f"only one cell makes a number, and this plan has {self.size:,}")
        return self.values.item()

    def explain(self) -> Explanation:
        """The stages that a job would have, and the bytes that each would read, write and send."""
        return Explanation(self._ask()["stages"])

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the plan as JSON, for `halocline run`.

        Each array in it must come from `client.latest`, or be opened by number.
        """
        check_versions(self._step)
        self._ask()
        replace_file(path, _encode(_graph.request(self._step), indent=1) + b"\n")

    def read(self) -> NDArray[Any]:
        """The cells, as a NumPy array."""
        self._check_readable()
        key = self._key()
        box = tuple(at if isinstance(at, range) else range(at, at + 1) for at in key.values())
        shape = [len(at) for at in key.values() if isinstance(at, range)]
        return _read.read(self._session, self._source, box).reshape(shape)

    def to_xarray(self, chunks: Any = None, decode_times: bool = True) -> xr.DataArray:
        """A lazy DataArray with coordinates and attributes. It reads only what is indexed.

        >>> last_day = sst.to_xarray().isel(time=-1).load()

        Args:
            chunks: Makes it a Dask array, as in `xarray.open_dataset`. `{}` takes the chunks that
                are best to read.
            decode_times: If False, times stay numbers.
        """
        array = self._labelled(decode_times)
        if isinstance(chunks, Mapping):
            chunks = array.encoding["preferred_chunks"] | dict(chunks)
        return array if chunks is None else array.chunk(chunks)

    def to_zarr(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Writes a Zarr v3 store on this machine. It appears only once it is complete."""
        self._export(path, "zarr", overwrite)

    def to_netcdf(self, path: str | os.PathLike[str], overwrite: bool = False) -> None:
        """Writes a NetCDF file on this machine. It appears only once it is complete."""
        self._export(path, "netcdf", overwrite)

    def __getstate__(self) -> dict[str, Any]:
        # Pickling would thaw `attrs`, which would then take changes that no job sees.
        return {name: it for name, it in vars(self).items() if name != "attrs"}

    def __float__(self) -> float:
        return float(self.item())

    def __format__(self, spec: str) -> str:
        return format(self.item(), spec) if spec else str(self)

    def __int__(self) -> int:
        return int(self.item())

    def __len__(self) -> int:
        if not self.dims:
            raise TypeError("a plan with no dimensions has no len()")
        return self.shape[0]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if op := self._operation:
            raise Invalid(
                f"NumPy or xarray asked for cells, and {op} has not run; use compute() first, "
                "or for xarray.where use halocline.where"
            )
        if self.ndim:
            check_not_for_xarray()
        check_small(self.nbytes)
        return np.asarray(self.read(), dtype)

    __array_function__ = NumpyFunctions()

    def __dask_tokenize__(self) -> object:
        # Dask takes the cells later, on a worker, where nothing shows that xarray asked for them.
        if self.ndim:
            check_not_for_xarray()
        return self._session.cluster, _graph.request(self._step)

    def __getitem__(self, key: Any) -> Any:
        """A coordinate by name, or else `isel` with the dimensions in order."""
        if not isinstance(key, str):
            return self.isel(by_name(self.dims, key))
        self._coord(key)
        return self.coords[key]

    def __setitem__(self, key: object, value: object) -> None:
        self._refuse_change("coords" if isinstance(key, str) else "values")

    def __getattr__(self, name: str) -> Any:
        if not name.startswith("_"):
            if name in self.dims or name in self._outline.coords:
                return self[name]
            if name in self.attrs:
                return self.attrs[name]
        raise self._lacks(name, "method, coordinate or attribute")

    #: Otherwise Python would iterate with `__getitem__`.
    __iter__ = None

    def __repr__(self) -> str:
        with suppress(HaloclineError), briefly():
            sizes = ", ".join(f"{dim}: {length}" for dim, length in self.sizes.items())
            return f"<halocline.Plan {self._step} ({sizes}) {self.dtype}>"
        return f"<halocline.Plan {self._step}>"

    def _repr_html_(self) -> str:
        note = "not computed: call submit(NAME) or compute()" if self._operation else "stored"
        try:
            return _html.render(self, self._step.text, note, self._outline)
        except HaloclineError as cause:
            return _html.notice(self._step.text, str(cause))

    @property
    def _source(self) -> Json:
        return self._step.source().stored

    @property
    def _operation(self) -> str | None:
        """The last step that does more than select, if any."""
        ops = (step.op for step in reversed(self._step.chain()))
        return next((op for op in ops if op not in ("open", "isel", "sel")), None)

    @cached_property
    def _schema(self) -> Json:
        return self._step.stored or self._ask()

    @cached_property
    def _outline(self) -> xr.DataArray:
        """The output's coordinates and attributes, around cells that are not its own."""
        from ._labels import outline  # noqa: PLC0415 - xarray is slow to import.

        if not self._operation:
            return self._labelled()
        return outline(self._ask(labels="true", dates="true"))

    def _coord(self, name: str) -> xr.DataArray:
        """A coordinate for the client's own use."""
        try:
            return self._outline[name]
        except KeyError:
            raise self._no_coord(name) from None

    @property
    def _coord_dims(self) -> dict[str, list[str]]:
        """The dimensions of each coordinate."""
        return {str(name): list(map(str, it.dims)) for name, it in self._outline.coords.items()}

    def _dims_of(self, coord: str) -> list[str]:
        if coord not in self._coord_dims:
            raise self._no_coord(coord)
        return self._coord_dims[coord]

    def _no_coord(self, name: str) -> NotFound:
        known = ", ".join(self._coord_dims) or "none"
        return NotFound(f"no coordinate {name!r}; the array has {known}")

    def _has_labels(self, dim: str, labels: Variable) -> bool:
        return dim in self._outline.coords and self._outline[dim].variable.equals(labels)

    def _ask(self, **query: object) -> Json:
        return dict(self._session.call("POST", route("plan", **query), _graph.request(self._step)))

    def _submit(self, **options: object) -> Job:
        from .job import Job  # noqa: PLC0415 - a job's result is an array, and so imports us.

        request = _graph.request(self._step) | {"request_id": request_id(), **options}
        return Job(self._session, self._session.call("POST", route("jobs"), request))

    def _computed(self, stack: ExitStack) -> xr.DataArray:
        """Its result, which is purged when the stack closes."""
        if not self._operation:
            check_small(self.nbytes)
            return self.to_xarray().load()
        result = stack.enter_context(self._readable())._labelled().load()
        result.name, result.encoding = self._source["name"], {}
        return result

    @contextmanager
    def _readable(self) -> Iterator[Plan]:
        """Itself if it only selects. Otherwise its result, which is purged afterwards."""
        if not self._operation:
            yield self
            return
        job = self._submit()
        try:
            yield job.result()
        finally:
            with suppress(HaloclineError), briefly():
                job._discard()

    def _export(self, path: str | os.PathLike[str], form: str, overwrite: bool) -> None:
        with self._readable() as stored:
            export_here(self._session, {self._source["name"]: stored}, None, path, form, overwrite)

    def _check_readable(self) -> None:
        if op := self._operation:
            raise Invalid(f"{op} has not run; use compute(), or read submit(NAME).result()")

    def _labelled(self, decode_times: bool = True) -> xr.DataArray:
        from ._lazy import data_array  # noqa: PLC0415 - xarray is slow to import.

        self._check_readable()
        return data_array(self._session, self._source, self._key(), decode_times)

    def _key(self) -> _select.Key:
        """What a plan that only selects takes from its source."""
        steps = [{"op": step.op, **step.arguments} for step in self._step.chain()[1:]]
        if (key := _select.by_index(self._source, steps)) is not None:
            return key
        axes = zip(self._source["dims"], self._schema["source_box"], strict=True)
        return {dim: range(*ends) if dim in self.dims else ends[0] for dim, ends in axes}

    def _group_key(self, group: Any) -> _blocks.Key:
        return _blocks.by_labels(self, group)

    def _today(self) -> xr.DataArray:
        """The outline on the versions that it would read now."""
        return self._outline

    def _date_part(self, group: Any) -> str | None:
        """The text, such as "time.month", that gives the same labels as a DataArray."""
        with suppress(AttributeError, NotFound, TypeError, ValueError):
            (dim,) = group.dims
            if self._coord(by := f"{dim}.{group.name}").variable.equals(group.variable):
                return by
        return None

    @property
    def _dtype(self) -> np.dtype[Any]:
        return self.dtype

    def _reduce(self, op: str, dim: Dims, **arguments: object) -> Plan:
        return self._then(op, dims=listed(dim), **arguments)

    def _mapped(self, function: Callable[[Plan], Plan]) -> Plan:
        return function(self)

    def _plan(self, step: Step) -> Plan:
        from .latest import Latest  # noqa: PLC0415 - it is a plan, and so imports us.

        return (Latest if step.is_latest else Plan)(self._session, step)
