"""Work that is small beside its array: crowds of readers, jobs on one region or day, and nights."""

import asyncio
import random
import ssl
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

import numpy as np
from crowd.lab import until

from . import usage
from .answers import cumsum, mean, read, smooth
from .cluster import PORT, Cluster
from .jobs import Json

if TYPE_CHECKING:
    import halocline

MAP = ("lat", "lon")
#: Small jobs arrive at random, so many a second and for so long.
RATE, SECONDS = 8, 15
NIGHTS = 3


@dataclass
class Trial:
    """One kind of traffic on one source."""

    cluster: Cluster
    source: Json
    draw: random.Random
    #: Slows the disks and links.
    conditions: Callable[[], AbstractContextManager[None]]
    #: That of `--job-flags`, for the nightly outputs.
    protect: Any
    figures: dict[str, float] = field(default_factory=dict)

    @contextmanager
    def timing(self, name: str = "") -> Iterator[None]:
        """Notes what its body costs, from a cold start with no shard on the move."""
        until(lambda: self.cluster.run("status")["settled"])
        for array in self.cluster.run("ls"):
            self.cluster.call("POST", f"arrays/{array['name']}/evict")
        before = usage.so_far(self.cluster)
        with self.conditions():
            start = time.monotonic()
            yield
            self.figures.setdefault(f"{name}seconds", time.monotonic() - start)
            used = usage.so_far(self.cluster) - before
        self.figures |= {f"{name}mb_{it}": used[it] / 1e6 for it in ("read", "sent", "written")}
        self.figures[f"{name}cpu_s"] = used["cpu_ms"] / 1000

    def connect(self, token: str | None = None) -> "halocline.Client":
        import halocline  # noqa: PLC0415 - the rig's other jobs do without it.

        return halocline.connect(",".join(self.cluster.urls), token=token or self.cluster.token)

    def patch(self, **sides: int) -> dict[str, range]:
        """The latest times of the surface, somewhere between the poles. Other axes are whole."""
        box = {k: range(n) for k, n in zip(self.source["dims"], self.source["shape"], strict=True)}
        for dim, side in sides.items():
            spare = len(box[dim]) - side
            at = {"time": spare, "depth": 0, "lat": spare // 2}.get(
                dim, self.draw.randint(0, spare)
            )
            box[dim] = range(at, at + side)
        return box


def _readers(trial: Trial, count: int, box: dict[str, range]) -> None:
    """So many connections, spread over the nodes, ask for one box at the same moment."""
    cluster, source = trial.cluster, trial.source
    due = read(cluster, source, box).tobytes()
    ranges = ",".join(f"{it.start}:{it.stop}" for it in box.values())
    route = f"/v1/arrays/{source['name']}/cells?version={source['version']}&box={ranges}"
    request = f"GET {route} HTTP/1.1\r\nHost: rig\r\nAuthorization: Bearer {cluster.token}\r\n\r\n"
    trust = ssl.create_default_context(cadata=cluster.run("ca")["pem"])

    async def ask(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(request.encode())
        head = await reader.readuntil(b"\r\n\r\n")
        if head.split()[1] != b"200" or await reader.readexactly(len(due)) != due:
            raise SystemExit(f"a reader got other cells: {head!r}")

    async def crowd() -> None:
        hosts, connections = [str(node.link.host) for node in cluster.nodes], []
        for number in range(count):
            host = hosts[number % len(hosts)]
            connections.append(await asyncio.open_connection(host, PORT, ssl=trust))
        with trial.timing():
            await asyncio.gather(*(ask(*it) for it in connections))
        for _, writer in connections:
            writer.transport.abort()

    asyncio.run(crowd())


def _patch_readers(trial: Trial) -> None:
    _readers(trial, 3000, trial.patch(time=1, depth=1, lat=32, lon=32))


def _map_readers(trial: Trial) -> None:
    _readers(trial, 300, trial.patch(time=1, depth=1))


def _hot_region(trial: Trial) -> None:
    """Many users' running totals of one region, from different days and at different depths."""
    admin, draw, region = trial.connect(), trial.draw, trial.patch(lat=32, lon=40)
    tokens = [admin.create_token(f"user{number}") for number in range(20)]
    arrays = [trial.connect(token)[trial.source["name"]] for token in tokens]
    (times, depths, *_), due, at = trial.source["shape"], [], 0.0
    while (at := at + draw.expovariate(RATE)) < SECONDS:
        depth, first = draw.randrange(min(4, depths)), times - draw.randrange(32, 80)
        days = {"time": range(first, times), "depth": range(depth, min(depth + 2, depths))}
        due.append((at, draw.choice(arrays), region | days))

    def run(number: int) -> float:
        at, array, box = due[number]
        time.sleep(max(0, start + at - time.monotonic()))
        plan = array.isel({dim: slice(it.start, it.stop) for dim, it in box.items()}).cumsum("time")
        plan.submit(f"small{number}", reuse=False).result()
        return 1000 * (time.monotonic() - start - at)

    trial.figures["p50_ms"] = 0  # The first figure is the one that is summarised.
    with trial.timing(), ThreadPoolExecutor(len(due)) as pool:
        start = time.monotonic()
        ranks = statistics.quantiles(pool.map(run, range(len(due))), n=20)
    trial.figures |= {"p50_ms": ranks[9], "p95_ms": ranks[18]}
    for number, (_, _, box) in enumerate(due):
        cells = read(trial.cluster, trial.source, box)
        _compare(admin[f"small{number}"].read(), cumsum(cells, axis=0))


def _one_day(trial: Trial) -> None:
    client, day = trial.connect(), trial.draw.randrange(trial.source["shape"][0])
    plan = client[trial.source["name"]].isel(time=slice(day, day + 1))
    with trial.timing():
        output = plan.smooth(MAP, periodic=("lon",)).submit("output", reuse=False).result()
    _compare(output.read(), smooth(plan.read()))


NIGHTLY: dict[str, Callable[[Any], Any]] = {
    "cumsum": lambda sea: sea.cumsum("time"),
    "smooth": lambda sea: sea.smooth(MAP, periodic=("lon",)),
    "monthly": lambda sea: sea.resample(time="MS").mean(),
    "baseline": lambda sea: sea - sea.isel(time=slice(0, 730)).mean("time"),
}


def _nights(trial: Trial) -> None:
    """Appends days and reruns jobs, trusting recent checks. The figures are the last night's."""
    client, name = trial.connect(), trial.source["name"]
    trust: Json = {"trust_checks_within": "7d"}
    for output, plan in NIGHTLY.items():
        plan(client[name]).submit(output, protect=trial.protect).result()
    last = client[name].isel(time=slice(-1, None)).to_xarray().load()
    for night in range(1, NIGHTS + 1):
        trial.figures.clear()
        day = last.copy(data=last.data + night)
        day = day.assign_coords(time=day.time + np.timedelta64(night, "D"))
        with trial.timing("append_"):
            sea = client.put(name, day, append_dim="time", **trust)
        for output, plan in NIGHTLY.items():
            with trial.timing(f"{output}_"):
                plan(sea).submit(output, protect=trial.protect, **trust).result()
    box = {dim: slice(it.start, it.stop) for dim, it in trial.patch(lat=4, lon=32).items()}
    del box["time"]
    cells, found = sea.isel(box).to_xarray().load(), {it: client[it].isel(box) for it in NIGHTLY}
    _compare(found["cumsum"].read(), cumsum(cells.data, axis=0))
    _compare(found["monthly"].read(), cells.astype(float).resample(time="MS").mean().data)
    _compare(found["baseline"].read(), cells.data - mean(cells.data[:730]))
    _compare(client["smooth"][-40:].read(), smooth(sea[-40:].read()))


def _compare(found: Any, due: Any) -> None:
    tolerance = 1e-5 * np.nanmax(np.abs(due), initial=1)
    np.testing.assert_allclose(found, due, rtol=0, atol=tolerance)


TRAFFIC: dict[str, Callable[[Trial], None]] = {
    "patch-readers": _patch_readers,
    "map-readers": _map_readers,
    "hot-region": _hot_region,
    "one-day": _one_day,
    "nights": _nights,
}
