"""Times every operation, type and axis on shapes that nobody tuned for, and every way in and out.

    halocline up --nodes 5 --dir lab
    HALOCLINE_CLUSTER=lab python benchmarks/survey.py --mib 1024 --scratch /var/tmp

Each line is the median of its runs, with reuse off, and a sample of each answer is compared with
NumPy. Jobs are compared with the fastest job, and transfers with the fastest transfer.
"""

import argparse
import json
import math
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import numpy as np
import xarray as xr
from numpy.typing import NDArray

import halocline

Cells = NDArray[Any]
Step = tuple[str, dict[str, Any]]


def scan(op: str, dim: str = "time", **arguments: Any) -> Step:
    return op, {"dim": dim, **arguments}


def smooth(*dims: str, passes: int = 1) -> Step:
    return "smooth", {"dims": dims or ("lat", "lon"), "passes": passes}


USUAL = [scan("cumsum"), scan("cummax"), smooth()]
EVERY_AXIS = [*USUAL, scan("cumsum", "lat"), scan("cumsum", "lon")]
EVERY_MODE = [
    *EVERY_AXIS,
    *(scan(op) for op in ("cummin", "ffill", "bfill")),
    *(scan("cumsum", missing=mode) for mode in ("keep", "zero", "propagate")),
    scan("cumsum", reverse=True),
    scan("cumsum", dtype="float64"),
    scan("ffill", limit=3),
    scan("ffill", "lon"),
    smooth("time", "lon"),
    smooth(passes=16),
]


@dataclass
class Case:
    """An array, and the jobs on it. A length of 0 is set by `--mib`, and a chunk of 0 is whole."""

    name: str
    shape: dict[str, int]
    chunks: tuple[int, ...]
    steps: list[Step] = field(default_factory=USUAL.copy)
    dtype: str = "float32"


GRID = {"time": 0, "lat": 512, "lon": 1024}
INTEGERS = ["bool", "int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64"]
CASES = [
    Case("plain", GRID, (32, 256, 512), EVERY_MODE),
    Case("one step a chunk", GRID, (1, 0, 0), EVERY_AXIS),
    Case("200 MB chunks", GRID, (96, 0, 0), EVERY_AXIS),
    Case("all of time a chunk", {"time": 8760, "lat": 0, "lon": 360}, (0, 4, 4), EVERY_AXIS),
    Case("time last", {"lat": 0, "lon": 360, "time": 3650}, (30, 30, 365), EVERY_AXIS),
    Case("721 x 1441", {"time": 0, "lat": 721, "lon": 1441}, (24, 0, 0), EVERY_AXIS),
    Case("odd chunks", {"time": 0, "lat": 721, "lon": 1441}, (7, 103, 131)),
    Case("coarse grid", {"time": 0, "lat": 73, "lon": 144}, (365, 0, 0)),
    Case(
        "50 levels",
        {"time": 0, "depth": 50, "lat": 180, "lon": 360},
        (1, 1, 0, 0),
        [*USUAL, scan("cumsum", "depth"), smooth("depth", "lat")],
    ),
    Case("stations", {"time": 0, "station": 1000}, (8760, 100), USUAL[:2]),
    Case("one map", {"lat": 0, "lon": 21600}, (1000, 1000), EVERY_AXIS[2:]),
    Case("one series", {"time": 0}, (1_000_000,), [*USUAL[:2], scan("ffill")]),
    *(Case(dtype, GRID, (32, 256, 512), dtype=dtype) for dtype in ["float64", *INTEGERS]),
]


def scanned(values: Cells, op: str, axis: int, arguments: dict[str, Any]) -> Cells:
    """What NumPy makes of a scan."""
    order = slice(None, None, -1 if op == "bfill" or arguments.get("reverse") else 1)
    line = np.moveaxis(values, axis, -1)[..., order].astype(float)
    gaps, steps = np.isnan(line), np.arange(line.shape[-1])
    last = np.maximum.accumulate(np.where(gaps, -1, steps), -1)
    if op == "cumsum":
        hidden = {"skip": last < 0, "keep": gaps, "zero": False, "propagate": gaps.cumsum(-1) > 0}
        is_hidden = np.asarray(hidden[arguments.get("missing", "skip")])
        line = np.where(is_hidden, np.nan, np.nancumsum(line, -1))
    elif op.endswith("fill"):
        is_near = steps - last <= arguments.get("limit", math.inf)
        line = np.where(is_near, np.take_along_axis(line, last.clip(0), -1), np.nan)
    else:
        line = (np.fmax if op == "cummax" else np.fmin).accumulate(line, -1)
    return np.moveaxis(line[..., order], -1, axis)


def smoothed(values: Cells, axes: list[int], passes: int) -> Cells:
    """What NumPy makes of a smoothing."""
    values = values.astype(float)
    for _ in range(passes):
        framed = np.pad(values, 1, constant_values=np.nan)
        taps = [framed, *(np.roll(framed, by, axis) for axis in axes for by in (-1, 1))]
        mean = np.nansum(taps, 0) / np.isfinite(np.stack(taps)).sum(0).clip(1)
        values = np.where(np.isnan(values), np.nan, mean[(slice(1, -1),) * values.ndim])
    return values


def check(source: halocline.Array, output: halocline.Array, step: Step) -> None:
    """Compares a few whole lines along a scan, or a whole plane of a smoothing, up to a limit."""
    op, arguments = step
    along = arguments["dims"] if op == "smooth" else [arguments["dim"]]
    most, passes = round(2e6 ** (1 / len(along))), arguments.get("passes", 0)
    box = {
        dim: slice(0, most) if dim in along else slice(length // 3, length // 3 + 2)
        for dim, length in source.sizes.items()
    }
    values, axes = source.isel(box).read(), [source.dims.index(dim) for dim in along]
    expected = smoothed(values, axes, passes) if passes else scanned(values, op, axes[0], arguments)
    sure = tuple(slice(most - passes) for _ in box)
    np.testing.assert_allclose(output.isel(box).read()[sure], expected[sure], rtol=1e-5)


class Survey:
    """A cluster, and the speeds measured on it so far."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.client = halocline.connect()
        self.speeds: dict[str, dict[str, float]] = {"jobs": {}, "transfers": {}}

    def command(self, *arguments: object) -> None:
        binary = os.environ.get("HALOCLINE_BIN", "halocline")
        subprocess.run([binary, *map(str, arguments)], check=True, capture_output=True)

    def wants(self, label: str) -> bool:
        return bool(re.search(self.options.only, label))

    def time(
        self, label: str, work: Callable[[], Any], verify: Callable[[Any], None], size: int = 0
    ) -> float:
        """The median seconds of `work`. `verify` checks and removes what it made."""
        seconds = []
        for _ in range(self.options.repeats):
            start = time.perf_counter()
            made = work()
            seconds.append(time.perf_counter() - start)
            verify(made)
        median = statistics.median(seconds)
        speed = f"{size / median / 1e6:7.0f} MB/s" if size else ""
        print(f"{label:64} {median * 1e3:7.0f} ms {speed}", flush=True)
        return median

    def purge(self, name: str) -> None:
        """Removes an array, and lets the nodes delete it before the next timing."""
        self.client.delete(name, purge=True)
        time.sleep(self.options.pause)

    def create(self, case: Case, mib: int) -> halocline.Array:
        cell = np.dtype(case.dtype).itemsize
        free = max(1, (mib << 20) // cell // math.prod(filter(None, case.shape.values())))
        shape = {dim: length or free for dim, length in case.shape.items()}
        chunks = [min(c or n, n) for c, n in zip(case.chunks, shape.values(), strict=True)]
        source = self.client.generate("survey", shape, chunks)
        if case.dtype == "float32":
            return source
        sea = source.isel(time=slice(64)).read()
        self.client.delete("survey", purge=True)
        anomaly = np.nan_to_num(sea - 270, nan=0).clip(0)
        cells = {1: anomaly > 15 if case.dtype == "bool" else anomaly}.get(cell, anomaly * 100)
        cells = sea * (1 + 1e-9 * np.random.rand(*sea.shape)) if case.dtype == "float64" else cells
        values = np.resize(cells.astype(case.dtype), tuple(shape.values()))
        return self.client.put("survey", values, list(shape), chunks)

    def jobs(self, case: Case) -> None:
        labels = {f"{case.name}: {describe(step)}": step for step in case.steps}
        labels = {label: step for label, step in labels.items() if self.wants(label)}
        if not labels:
            return
        # A sum or a mean of integers has 8 bytes a cell, however small the input's are.
        source = self.create(case, self.options.mib * min(np.dtype(case.dtype).itemsize, 4) // 4)
        size = math.prod(source.shape) * source.dtype.itemsize

        def verify(step: Step, output: halocline.Array) -> None:
            check(source, output, step)
            self.purge(output.name)

        for label, step in labels.items():
            plan = getattr(source, step[0])(**step[1])
            seconds = self.time(label, partial(compute, plan), partial(verify, step), size)
            self.speeds["jobs"][label] = size / seconds
        self.purge("survey")

    def transfers(self, case: Case, mib: int, scratch: Path) -> None:
        name = f"{case.name}, {mib} MiB"
        if not self.wants(f"{name}: transfers"):
            return
        source = self.create(case, mib)
        values = source.read()
        for label, work, verify in self.routes(source, values, scratch):
            is_whole = "point" not in label
            seconds = self.time(f"{name}: {label}", work, verify, values.nbytes * is_whole)
            if is_whole and mib > 2:
                self.speeds["transfers"][f"{name}: {label}"] = values.nbytes / seconds
        self.purge("survey")

    def routes(
        self, source: halocline.Array, values: Cells, scratch: Path
    ) -> Iterator[tuple[str, Callable[[], Any], Callable[[Any], None]]]:
        """Each way in and out, with the check of what it gives."""
        at = {dim: slice(n // 3, n // 3 + 1) for dim, n in source.sizes.items() if dim != "time"}
        point = tuple(at.get(dim, slice(None)) for dim in source.dims)
        store, url = scratch / "survey.zarr", source.zarr_url()

        def same(cells: Cells) -> None:
            np.testing.assert_array_equal(cells[point], values[point])

        def stored(_: object) -> None:
            np.testing.assert_array_equal(self.client["copy"].isel(at).read(), values[point])
            self.purge("copy")

        def summed(output: halocline.Array) -> None:
            expected = scanned(values[point], "cumsum", source.dims.index("time"), {})
            np.testing.assert_allclose(output.read(), expected, rtol=1e-5)
            self.purge(output.name)

        def exported(_: object) -> None:
            same(xr.open_zarr(store, chunks=None)["survey"].values)

        yield "read()", source.read, same
        history = partial(np.testing.assert_array_equal, desired=values[point])
        yield "read() one point", source.isel(at).read, history
        yield "cumsum of one point", partial(compute, source.isel(at).cumsum("time")), summed
        yield "Zarr URL", partial(fetch_zarr, url, "survey"), same
        yield "put()", partial(self.client.put, "copy", values, source.dims, source.chunks), stored
        yield "export", partial(self.command, "export", "survey", store, "--overwrite"), exported
        yield "import Zarr", partial(self.command, "import", store, "copy"), stored
        shutil.rmtree(store)
        packed = {"zlib": True, "complevel": 1, "chunksizes": source.chunks}
        for label, encoding in {"NetCDF": {}, "NetCDF, deflated": packed}.items():
            path = scratch / "survey.nc"
            xr.Dataset({"sst": (source.dims, values)}).to_netcdf(path, encoding={"sst": encoding})
            yield f"import {label}", partial(self.command, "import", path, "copy"), stored

    def report(self) -> None:
        for group, speeds in self.speeds.items():
            print(f"\n| {group} | MB/s | x best |\n|---|---|---|")
            for label, speed in speeds.items():
                print(f"| {label} | {speed / 1e6:.0f} | {max(speeds.values()) / speed:.1f} |")


def compute(plan: halocline.Plan) -> halocline.Array:
    return plan.submit("survey-output", reuse=False).result()


def fetch_zarr(url: str, name: str) -> Cells:
    """Reads a Zarr URL with plain HTTP, a few chunks at a time."""
    with urlopen(f"{url}/{name}/zarr.json") as reply:
        metadata = json.load(reply)
    shape, chunk = metadata["shape"], metadata["chunk_grid"]["configuration"]["chunk_shape"]
    cells = np.empty(shape, metadata["data_type"])

    def fetch(index: tuple[int, ...]) -> None:
        part = cells[tuple(slice(i * c, (i + 1) * c) for i, c in zip(index, chunk, strict=True))]
        with urlopen(f"{url}/{name}/c/{'/'.join(map(str, index))}") as reply:
            whole = np.frombuffer(reply.read(), cells.dtype).reshape(chunk)
        part[...] = whole[tuple(map(slice, part.shape))]

    counts = (math.ceil(n / c) for n, c in zip(shape, chunk, strict=True))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fetch, np.ndindex(*counts)))
    return cells


def describe(step: Step) -> str:
    words = (",".join(v) if isinstance(v, tuple) else f"{k}={v}" for k, v in step[1].items())
    return re.sub(r"dim=| passes=1$", "", " ".join([step[0], *words]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--mib", type=int, default=1024, help="the size of a float32 source")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pause", type=float, default=0.2, help="seconds after each deletion")
    parser.add_argument("--only", default="", help="a pattern, such as 'smooth' or 'transfers'")
    parser.add_argument("--scratch", help="where files are written")
    survey = Survey(parser.parse_args())
    for case in CASES:
        survey.jobs(case)
    with tempfile.TemporaryDirectory(dir=survey.options.scratch) as scratch:
        survey.transfers(CASES[0], 2, Path(scratch))
        for case in CASES[:6]:
            survey.transfers(case, survey.options.mib // 2, Path(scratch))
    survey.report()


if __name__ == "__main__":
    main()
