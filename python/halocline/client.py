"""Finding a cluster, and working with its arrays and jobs."""

import json
import os
import random
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, overload

import numpy as np

from ._access import AccessCalls
from ._append import Key, Region, aligned, edit, key_labels, placing
from ._builder import names
from ._datasets import import_dataset, put_dataset
from ._files import start_import
from ._imported import imported
from ._records import is_record
from ._session import Json, Session, request_id, route
from ._space import Space, Ttl, trusting, ttl_text
from ._upload import Chunks, Source, chunk_lengths, note_outcome, upload
from .array import Array
from .dataset import Dataset
from .errors import Gone, HaloclineError, Invalid, NotFound, Unauthenticated
from .job import Job
from .latest import Latest, open_latest
from .plan import Plan

if TYPE_CHECKING:
    import xarray as xr


def connect(
    cluster: str | os.PathLike[str] | None = None, token: str | None = None, timeout: float = 30.0
) -> "Client":
    """Connects to a cluster, and learns of other nodes.

    >>> client = halocline.connect("./lab")
    >>> sst = client["sst"]

    Args:
        cluster: A folder made by `halocline up`, or nodes' URLs with commas between. Else
            `HALOCLINE_CLUSTER`.
        token: Else `HALOCLINE_TOKEN`, or else the folder's, which is the administrator's.
        timeout: For how many seconds a call that has failed keeps trying other nodes.
    """
    place = os.fspath(cluster or os.environ.get("HALOCLINE_CLUSTER", ""))
    if not place:
        raise Invalid("no cluster; give its folder or a node's URL, or set HALOCLINE_CLUSTER")
    if "://" in place:
        urls, found = [url.strip().rstrip("/") for url in place.split(",") if url.strip()], ""
    else:
        urls, found = _read_cluster_file(Path(place).expanduser() / "cluster.json")
    token = (token or os.environ.get("HALOCLINE_TOKEN") or found).strip()
    if not token:
        raise Unauthenticated("a URL needs a token; give token=, or set HALOCLINE_TOKEN")
    if not (token.isascii() and token.isprintable()):
        raise Unauthenticated("the token has characters that no token has; copy it again")
    session = Session(urls, token, timeout)
    session.learn()
    return Client(session)


def _read_cluster_file(path: Path) -> tuple[list[str], str]:
    try:
        cluster = json.loads(path.read_bytes())
        urls = [node["url"] for node in cluster["nodes"]]
        # Whichever node takes a job coordinates it, so spread the clients.
        return random.SystemRandom().sample(urls, len(urls)), cluster["token"]
    except (OSError, ValueError, KeyError, TypeError) as cause:
        raise Invalid(
            f"cannot read {path} ({cause}); start a cluster there with `halocline up`, or give a "
            "URL such as https://host:7400"
        ) from None


def _split(name: str) -> tuple[str, int | None]:
    """The two parts of `NAME@VERSION`."""
    if not (isinstance(name, str) and re.fullmatch(r"[^@]+(@[0-9]{1,19})?", name)):
        raise Invalid(f'give an array\'s name, such as "sst" or "sst@3", not {name!r}')
    name, _, number = name.partition("@")
    return name, int(number) if number else None


class Client(AccessCalls, Space):
    """A connection to a cluster, made by `connect`. Safe to share between threads."""

    def __init__(self, session: Session) -> None:
        self._session = session
        #: What the request of each upload and import has besides its options.
        self._further: Json = {}

    def open(self, name: str, version: int | None = None) -> Array:
        """A version of an array, or else the current one. `name` may also be `NAME@VERSION`."""
        array = self._open(name, version)
        if is_record(array._source):
            raise Invalid(
                f'{array.name} is a dataset; use client.dataset("{array.name}"), or for one '
                f'variable client["{array.name}.VARIABLE"]'
            )
        return array

    def dataset(self, name: str) -> Dataset:
        """A dataset as it is at one moment, or with `NAME@VERSION` as that write published it."""
        name, number = _split(name)
        arrays, labels = self._session.dataset(name, number)
        return Dataset._stored(self._session, arrays, labels, is_numbered=number is not None)

    def _open(self, name: str, version: int | None) -> Array:
        name, number = _split(name)
        if number is not None and version not in (None, number):
            raise Invalid(f"{name}@{number} and version={version} disagree; give one")
        version = version if number is None else number
        stored = self._session.call("GET", route("arrays", name, version=version))
        return Array(self._session, stored, is_numbered=version is not None)

    def _drafting(self, batch: str, **more: Any) -> "Client":
        """A client whose uploads and imports are parts of the write of a dataset."""
        other = Client(self._session)
        other._further = {"batch": batch, **more}
        return other

    def latest(self, name: str) -> Latest:
        """The version of an array that is current whenever a plan runs. Use it for `save`.

        >>> client.latest("sst").tail(time=7).mean("time").save("week.json")
        """
        return open_latest(self._session, name)

    def __getitem__(self, name: str) -> Array:
        return self.open(name)

    def __iter__(self) -> Iterator[str]:
        return (array["name"] for array in self._session.pages("arrays"))

    def __contains__(self, name: str) -> bool:
        try:
            self._open(name, None)
        except (NotFound, Gone):
            return False
        return True

    @overload
    def put(self, name: str, values: "xr.Dataset", *arguments: Any, **options: Any) -> Dataset: ...

    @overload
    def put(
        self,
        name: str,
        values: Any,
        dims: Sequence[str] | None = None,
        chunks: Chunks = None,
        *,
        append_dim: str | None = None,
        region: Region = None,
        ttl: Ttl | None = None,
        valid_range: bool | None = None,
        assume_same: bool = False,
        key: Key = None,
        overwrite: bool = False,
        trust_checks_within: Ttl | None = None,
    ) -> Array: ...

    def put(
        self,
        name: str,
        values: Any,
        dims: Sequence[str] | None = None,
        chunks: Chunks = None,
        *,
        append_dim: str | None = None,
        region: Region = None,
        ttl: Ttl | None = None,
        valid_range: bool | None = None,
        assume_same: bool = False,
        key: Key = None,
        overwrite: bool = False,
        trust_checks_within: Ttl | None = None,
    ) -> Array | Dataset:
        """Stores `values` as the next version of `name`.

        After an error nothing is stored, unless the error says that the job may have committed.

        >>> ones = client.put("ones", np.ones((3, 2)), dims=["time", "lat"])
        >>> ones = client.put("ones", np.ones((1, 2)), append_dim="time")

        Args:
            name: The array's name.
            values: A NumPy array, whose masked cells become NaN, or a DataArray, whose
                coordinates and attributes are kept. A lazy one is read a part at a time, and so
                is an `Array`, which may be another cluster's. An xarray Dataset is stored
                whole, each variable as `NAME.VARIABLE`, and gives a `Dataset`.
            dims: Needed for NumPy, unless `dim_0`, `dim_1`, ... will do.
            chunks: A length for each dimension, in order or by name. Else Dask's, or a default.
            append_dim: Adds the values after the array's end on this dimension.
            region: Replaces a box of the array: `"auto"` finds it by the values' coordinates,
                and `{"time": slice(10, 11)}` gives indices.
            ttl: Removes the array this long after its commit: `"7d"`, a period, or seconds.
            valid_range: Whether a DataArray's cells outside its `valid_range`, `valid_min` or
                `valid_max` become NaN. It must be given if there are any.
            assume_same: Writes to an array although its name, units or level differ from the
                values', or they lack its units or a coordinate. Nothing is converted.
            key: The coordinates in which no two steps may all agree, such as
                `["time", "station"]`, or `"none"`. The array remembers them. Else its only time.
            overwrite: Needed to replace an array that was imported or uploaded.
            trust_checks_within: Lets an append or a region write share tiles unread if they were
                written or checked so lately, as in `"7d"`.
        """
        if isinstance(dims, set | frozenset) or isinstance(chunks, set | frozenset):
            raise Invalid("a set has no order; give dims and chunks in the order of the axes")
        dims = None if dims is None else names(dims)
        values = values.to_xarray() if isinstance(values, Dataset) else values
        if (xarray := imported("xarray")) and isinstance(values, xarray.Dataset):
            options: Json = {"dims": dims, "chunks": chunks, "append_dim": append_dim, "ttl": ttl}
            options |= {"region": region, "valid_range": valid_range, "assume_same": assume_same}
            options |= {"key": key, "overwrite": overwrite}
            options |= {"trust_checks_within": trust_checks_within}
            return put_dataset(self, name, values, options)
        base = None if append_dim is None and region is None else self.open(name)
        if isinstance(values, str | os.PathLike):
            raise Invalid("put takes cells; for a file, use xarray or `halocline import`")
        # A stored array's name is not that of its variable.
        values = values._labelled().rename(None) if isinstance(values, Plan) else values
        xarray = imported("xarray")
        if xarray and isinstance(values, xarray.DataArray | xarray.Variable):
            from ._labels import labelled, source_of  # noqa: PLC0415 - xarray is slow to import.

            values = labelled(values)
            source = source_of(values if base is None else aligned(values, base.dims), valid_range)
            if dims is not None and list(dims) != source.dims:
                raise Invalid(f"dims {dims} are not the DataArray's, {source.dims}; leave them out")
        else:
            source = Source.of(values, dims if base is None else dims or base.dims)
        source.ttl = ttl_text(ttl)
        source.placing = {"overwrite": bool(overwrite), "key": key_labels(key)}
        source.placing |= trusting(trust_checks_within) | self._further
        if base is None:
            source.chunks = source.chunks if chunks is None else chunks
            return self._store(upload, name, source)
        if chunks is not None and chunk_lengths(chunks, base.dims, base.shape) != list(base.chunks):
            raise Invalid(f"{name} keeps its chunks, {base.chunks}; leave chunks out")
        source.placing |= placing(append_dim, region, dict(zip(base.dims, base.shape, strict=True)))
        source.placing["assume_same"], source.onto = bool(assume_same), base.dtype
        return self._store(edit, name, source)

    def _store(
        self, write: Callable[[Session, str, Source], Json], name: str, source: Source
    ) -> Array:
        try:
            return Job(self._session, write(self._session, name, source)).result()
        except HaloclineError:
            raise
        except BaseException as interrupt:
            if "batch" not in self._further:
                note_outcome(self._session, source, interrupt)
            raise

    def import_files(
        self,
        name: str,
        sources: str | Sequence[str],
        variable: str | None = None,
        concat_dim: str | None = None,
        chunks: Mapping[str, int] | None = None,
        *,
        append_dim: str | None = None,
        region: Region = None,
        ttl: Ttl | None = None,
        valid_range: bool = True,
        assume_same: bool = False,
        key: Key = None,
        overwrite: bool = False,
        trust_checks_within: Ttl | None = None,
        allow_unwritten: bool = False,
        unverified: bool = False,
    ) -> Job:
        """Has the nodes read NetCDF files or Zarr stores. Returns once every header is checked.

        Args:
            name: The array's name.
            sources: `file://` or `s3://` URLs, or patterns such as `"s3://sea/oisst/*.nc"`, in
                locations that the operator has allowed.
            variable: Needed if the files have several.
            concat_dim: The dimension along which files are joined. Else the one that is time.
            chunks: Lengths by dimension. Else the files'.
            append_dim: As for `put`.
            region: As for `put`.
            ttl: As for `put`.
            valid_range: Whether cells outside their file's valid range become NaN.
            assume_same: As for `put`, and among the files too.
            key: As for `put`.
            overwrite: As for `put`.
            trust_checks_within: As for `put`.
            allow_unwritten: Takes files whose last steps were never written.
            unverified: Restores an export that has no hashes.
        """
        sizes = {} if region is None else self.open(name).sizes
        options: dict[str, Any] = {
            "variable": variable,
            "concat_dim": concat_dim,
            "chunks": dict(chunks or {}),
        }
        options |= placing(append_dim, region, sizes) | {"ttl": ttl_text(ttl)}
        options |= {"no_valid_range": not valid_range, "assume_same": bool(assume_same)}
        options |= {"allow_unwritten": bool(allow_unwritten), "unverified": bool(unverified)}
        options |= trusting(trust_checks_within) | self._further
        options |= {"overwrite": bool(overwrite), "key": key_labels(key)}
        start = partial(start_import, self._session, name, sources, options)
        is_edit = append_dim is not None or region is not None
        return Job(self._session, start(request_id()), start if is_edit else None)

    def import_dataset(
        self,
        name: str,
        sources: str | Sequence[str],
        variables: str | Sequence[str] = (),
        **options: Any,
    ) -> Dataset:
        """Has the nodes read every variable of some files, or those that are named, and waits.

        Each becomes the array `NAME.VARIABLE`. The options are those of `import_files`.
        """
        return import_dataset(self, name, sources, names(variables), options)

    def generate(
        self,
        name: str,
        shape: Mapping[str, int],
        chunks: Chunks = None,
        seed: int = 0,
        *,
        ttl: Ttl | None = None,
        overwrite: bool = False,
    ) -> Array:
        """Makes seeded, noisy float32 sea temperatures with land and gaps, on the nodes.

        `shape` is like `{"time": 640, "lat": 512, "lon": 1024}`. Without `overwrite`, it refuses
        to replace an imported or uploaded array.

        >>> test = client.generate("test", {"time": 64, "lat": 32, "lon": 64})
        """
        dims, lengths = list(shape), list(shape.values())
        request = {"request_id": request_id(), "output": name, "dims": dims, "shape": lengths}
        grid = {"chunks": chunk_lengths(chunks, dims, lengths), "seed": seed}
        options = {"ttl": ttl_text(ttl), "overwrite": bool(overwrite)}
        record = self._session.call("POST", route("generate"), request | grid | options)
        return Job(self._session, record).result()

    def delete(self, name: str, purge: bool | np.bool_ = False) -> None:
        """Removes a name. Its versions stay readable for the retention period, unless `purge`."""
        if not isinstance(purge, bool | np.bool_):
            # Other calls take a version in this place.
            raise Invalid(f"purge is True or False, not {purge!r:.40}; prune drops old versions")
        target = route("arrays", name, request_id=request_id(), purge=json.dumps(bool(purge)))
        self._session.call("DELETE", target)

    def restore(
        self,
        name: str,
        version: int | None = None,
        *,
        ttl: Ttl | None = None,
        overwrite: bool = False,
    ) -> Array:
        """Makes `version`, or the newest that is not current, current again under a new number.

        A job's output replaces imported or uploaded cells only with `overwrite`.
        """
        target = route("arrays", name, "restore")
        made = self._change(target, version=version, ttl=ttl_text(ttl), overwrite=overwrite)
        return Array(self._session, made)

    def protect(self, name: str, protection: Literal["copies", "parity"]) -> Job:
        """Starts a job that stores a computed array again in that way, as its next version."""
        if protection not in ("copies", "parity"):
            raise Invalid(f'protection is "copies" or "parity", not {protection!r:.40}')
        return self.open(name).submit(name, protect=protection)

    def versions(self, name: str) -> list[Array]:
        """The versions of an array that can still be read."""
        found = self._session.pages("arrays", name, "versions")
        return [Array(self._session, version, is_numbered=True) for version in found]

    def verify(self, name: str) -> dict[str, int]:
        """See `Array.verify`."""
        return self.open(name).verify()

    def job(self, job_id: int) -> Job:
        """The job with this id."""
        return Job(self._session, self._session.call("GET", route("jobs", job_id)))

    def jobs(self, limit: int = 100) -> list[Job]:
        """Recent jobs, newest first."""
        found = self._session.call("GET", route("jobs", limit=limit))
        return [Job(self._session, record) for record in found]

    def cancel(self, job_id: int) -> bool:
        """See `Job.cancel`."""
        return self.job(job_id).cancel()

    def resubmit(self, job_id: int) -> Job:
        """See `Job.resubmit`."""
        return self.job(job_id).resubmit()

    def status(self) -> dict[str, Any]:
        """The `nodes`, whether the cluster is `ready`, and the `losses_tolerable`."""
        return dict(self._session.call("GET", route("status")))

    def close(self) -> None:
        """Closes idle connections. The client and its arrays reconnect if they are used again."""
        self._session.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<halocline.Client {self._session.url}>"

    # Last, because from here on `list` in an annotation would mean this method.
    def list(self) -> list[Array]:
        """The current version of every array."""
        return [Array(self._session, found) for found in self._session.pages("arrays")]
