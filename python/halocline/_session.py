"""Calls to a cluster. The Rust client makes them all, and fails over between the nodes."""

import json
import math
import os
import random
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextvars import copy_context
from functools import lru_cache
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote, urlencode

import numpy as np
from numpy.typing import NDArray

from ._native import library
from ._patience import until
from .errors import Invalid

if TYPE_CHECKING:
    from . import _rust
    from ._graph import Step

T = TypeVar("T")
U = TypeVar("U")
Json = dict[str, Any]

#: How long one call waits for a node that is alive but slow.
CALL_SECONDS = 300.0
#: Parts in flight at once.
PARALLEL_CALLS = 8


def request_id() -> str:
    return uuid.uuid4().hex


def route(*segments: object, **query: object) -> str:
    """A path under /v1, with the query's parameters that are not None."""
    path = "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)
    given = {name: value for name, value in query.items() if value is not None}
    return f"{path}?{urlencode(given)}" if given else path


def in_parallel(
    work: Callable[[T], U], items: Sequence[T], threads: int = PARALLEL_CALLS
) -> list[U]:
    """Maps `work` over `items` on a few threads. The first error stops the rest."""
    if len(items) == 1:
        return [work(items[0])]
    pool = ThreadPoolExecutor(threads, thread_name_prefix="halocline")
    has_ended = threading.Event()
    try:
        with until(has_ended.is_set):
            futures = [pool.submit(copy_context().run, work, item) for item in items]
        for future in wait(futures, return_when=FIRST_EXCEPTION).done:
            future.result()
        return [future.result() for future in futures]
    finally:
        has_ended.set()
        pool.shutdown(cancel_futures=True)


class Session:
    """Connections to one cluster. Safe to share between threads, to fork and to pickle."""

    def __init__(self, urls: Sequence[str], token: str, timeout: float) -> None:
        #: Where a new Rust client starts, in a forked process or after `close`.
        self._urls = list(urls)
        self._token = token
        self._timeout = timeout
        self._client: _rust.Client | None = None
        #: By name, the step that plans on an array's latest version start from.
        self.latest: dict[str, Step] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return _shared, (tuple(sorted(self._connected().urls())), self._token, self._timeout)

    @property
    def cluster(self) -> str:
        """The fingerprint of the cluster's authority, which every token holds."""
        return self._token.split("_")[1]

    @property
    def url(self) -> str:
        """The node that is asked first."""
        return self._connected().url()

    def learn(self) -> None:
        """Checks the token, and learns of other nodes. It fails at once if no node listens."""
        client: _rust.Client = library().Client(self._urls, self._token, self._timeout, False)
        client.learn_nodes()
        self._client, self._urls = client, client.urls()

    def close(self) -> None:
        self._urls, self._client = self._connected().urls(), None

    def call(
        self, method: str, target: str, body: Json | None = None, seconds: float = CALL_SECONDS
    ) -> Any:
        """Sends JSON, and returns JSON."""
        data = None if body is None else _encode(body)
        return json.loads(self._connected().call(method, target, data, seconds))

    def pages(self, *segments: object, **query: object) -> Iterator[Json]:
        """The arrays of a list, fetched a page at a time."""
        page = self.call("GET", route(*segments, **query))
        yield from page["arrays"]
        while page["next"] is not None:
            page = self.call("GET", route(*segments, after=page["next"], **query))
            yield from page["arrays"]

    def read(self, array: Json, box: tuple[range, ...], cells: NDArray[Any]) -> None:
        """Fills contiguous `cells` with a box of one version."""
        ranges = [(axis.start, axis.stop) for axis in box]
        request = {"array": array | {"attrs": None}, "ranges": ranges}
        self._connected().read(_encode(request), _bytes_of(cells))

    def send_part(self, upload: Json, part: Json, packing: str | None, cells: NDArray[Any]) -> str:
        """Compresses and sends one part of an upload, and gives its hash."""
        pairs = [[float(number) for number in packing.split(",")]] if packing else []
        request = {"job": upload["job"]["id"], "tiler": upload["tiler"], "part": part}
        request["packings"] = [pair for pair in pairs if all(map(math.isfinite, pair))]
        return self._connected().send_part(_encode(request), _bytes_of(cells))

    def finish_upload(self, job: int, hashes: Sequence[str]) -> Json:
        """Asks for an upload's commit, and gives the job's record once it has ended."""
        return dict(json.loads(self._connected().finish_upload(job, hashes)))

    def dataset(self, name: str, version: int | None) -> Any:
        """A dataset's variables at one moment, each as its name and its array, and its labels."""
        return json.loads(self._connected().dataset(name, version))

    def write_dataset(self, write: Json, draft: Callable[[], list[Json]]) -> Any:
        """Publishes the arrays that `draft` makes, and gives the same as `dataset`."""
        made = self._connected().write_dataset(_encode(write), lambda: json.dumps(draft()))
        return json.loads(made)

    def export(
        self,
        variables: list[tuple[str, Json, list[Json]]],
        dataset: Json | None,
        path: str,
        form: str,
        overwrite: bool,
    ) -> None:
        """Exports named selections to a path on this machine, or has the nodes export to a URL."""
        bare = [[name, array | {"attrs": None}, steps] for name, array, steps in variables]
        request = {"variables": bare, "dataset": dataset}
        self._connected().export(_encode(request | {"format": form, "overwrite": overwrite}), path)

    def _connected(self) -> "_rust.Client":
        client = self._client
        if client is None or client.pid != os.getpid():
            client = self._client = library().Client(self._urls, self._token, self._timeout, True)
        return client


@lru_cache(maxsize=16)
def _shared(urls: tuple[str, ...], token: str, timeout: float) -> Session:
    """An unpickled session. A Dask worker's tasks share connections, and workers spread out."""
    return Session(random.SystemRandom().sample(urls, len(urls)), token, timeout)


def _encode(body: Json, indent: int | None = None) -> bytes:
    def plain(value: object) -> object:
        if isinstance(value, np.generic) and value.dtype.kind not in "mM":
            return value.item()
        raise TypeError(f"{value!r} is not a number or text")

    try:
        return json.dumps(body, default=plain, allow_nan=False, indent=indent).encode()
    except (TypeError, ValueError) as cause:
        raise Invalid(f"an argument cannot be sent: {cause}") from None


def _bytes_of(cells: NDArray[Any]) -> NDArray[np.uint8]:
    return cells.reshape(-1).view(np.uint8)
