"""Measures the CPU that each operation takes along each axis of awkward arrays.

    halocline up --nodes 1 --copies 1 --threads 2 --dir lab
    python benchmarks/shapes.py lab --only 'series|plain'

A line gives the nanoseconds of CPU for each cell, in the nodes and in this client, and the seconds
that passed. Some whole lines of each answer are compared with xarray's, which needs SciPy and
Bottleneck.
"""

import argparse
import json
import math
import re
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import bottleneck  # type: ignore[import-untyped]
import numpy as np
import xarray as xr

import halocline


class Case(NamedTuple):
    """An array. A length of 0 is set by `--cells`, and a chunk of 0 is whole."""

    shape: dict[str, int]
    chunks: tuple[int, ...]
    dtype: str = "float32"


GRID = {"time": 0, "lat": 180, "lon": 360}
CASES = {
    "plain": Case(GRID, (32, 0, 0)),
    "series": Case({"time": 0}, (1_000_000,)),
    "series-in-tens": Case({"time": 0}, (10,)),
    "tiny-chunks": Case(GRID, (2, 3, 3)),
    "single-cells": Case(GRID, (1, 1, 1)),
    "one-chunk": Case(GRID, (0, 0, 0)),
    "five": Case({"time": 0, "run": 5, "depth": 12, "lat": 30, "lon": 40}, (8, 1, 4, 0, 0)),
    "primes": Case({"time": 0, "lat": 181, "lon": 359}, (7, 31, 53)),
    "last-1": Case({"time": 0, "site": 1000, "part": 1}, (365, 0, 0)),
    "last-3": Case({"time": 0, "site": 1000, "part": 3}, (365, 0, 0)),
    "pairs": Case({"time": 0, "part": 2}, (100_000, 0)),
    **{dtype: Case(GRID, (32, 0, 0), dtype) for dtype in ("float64", "int8", "bool")},
}

Operation = Callable[[Any, str], Any]
OPERATIONS: dict[str, Operation] = {
    "cumsum": lambda a, d: a.cumsum(d),
    "cumprod": lambda a, d: a.clip(0, 1).cumprod(d),
    "cummax": lambda a, d: a.cummax(d),
    "ffill": lambda a, d: a.ffill(d),
    "bfill-limit": lambda a, d: a.bfill(d, limit=1),
    "interpolate_na": lambda a, d: a.interpolate_na(d, use_coordinate=False),
    "sum": lambda a, d: a.sum(d, min_count=1),
    "max": lambda a, d: a.max(d),
    "std": lambda a, d: a.std(d),
    "anomaly": lambda a, d: a - a.mean(d),
    "coarsen": lambda a, d: a.coarsen({d: 2}, boundary="trim").mean(),
    "integrate": lambda a, d: (a * 1.0).integrate(d),
    "median": lambda a, d: a.median(d),
    "argmax": lambda a, d: a.fillna(0).argmax(d),
    "rolling-3": lambda a, d: a.rolling({d: min(3, a.sizes[d])}, min_periods=1).mean(),
    "rolling-wide": lambda a, d: a.rolling({d: wide(a, d)}, min_periods=1).max(),
    "rolling-var": lambda a, d: a.rolling({d: wide(a, d)}, min_periods=1).var(),
    "shift": lambda a, d: a.shift({d: a.sizes[d] // 3}),
    "diff": lambda a, d: (a * 1.0).diff(d),
    "differentiate": lambda a, d: a.differentiate(d),
    "smooth": lambda a, d: a.smooth([d, beside(a, d)]),
    "stencil": lambda a, d: a.stencil([1, -2, 1], [d], edges="missing"),
    "transpose": lambda a, d: a.transpose(..., d),
    "chunk": lambda a, d: a.chunk({d: -1}),
    "reverse": lambda a, d: a.isel({d: slice(None, None, -1)}),
    "stride": lambda a, d: a.isel({d: slice(None, None, 10)}),
    "take": lambda a, d: a.isel({d: np.random.default_rng(0).permutation(a.sizes[d])[:50_000]}),
    "roll": lambda a, d: a.roll({d: 1}),
    "pad": lambda a, d: a.pad({d: 1}, mode="edge"),
    "interp": lambda a, d: a.interp({d: places(a, d)}),
    "where": lambda a, d: a.where(a > a.isel({d: 0}, drop=True)),
}
#: Stand-ins for the operations that xarray lacks, defines otherwise, or needs too much memory for.
EXPECTED: dict[str, Operation] = {
    "cumsum": lambda a, d: a.cumsum(d).where(a.ffill(d).notnull()),
    "cumprod": lambda a, d: a.clip(0, 1).cumprod(d).where(a.ffill(d).notnull()),
    "rolling-wide": lambda a, d: a.copy(data=moving(bottleneck.move_max, a, d)),
    "rolling-var": lambda a, d: a.copy(data=moving(bottleneck.move_var, a, d)),
    "cummax": lambda a, d: a.copy(data=np.fmax.accumulate(a.values, a.get_axis_num(d))),
    "integrate": lambda a, d: a.integrate(d).where(a.notnull().all(d)),
    "interp": lambda a, d: np.apply_along_axis(
        lambda line: np.interp(places(a, d), a[d], line), a.get_axis_num(d), a.values
    ),
    "stencil": lambda a, d: a.shift({d: 1}) - 2 * a + a.shift({d: -1}),
    "smooth": lambda a, d: (
        xr.concat([a, *(a.shift({e: by}) for e in (d, beside(a, d)) for by in (-1, 1))], "tap")
        .mean("tap")
        .where(a.notnull())
    ),
}


def wide(array: Any, dim: str) -> int:
    return int(min(array.sizes[dim] // 2 + 1, 10_000))


def places(array: Any, dim: str) -> Any:
    return np.arange(min(array.sizes[dim], 50_000)) * 0.9


def moving(function: Callable[..., Any], array: Any, dim: str) -> Any:
    return function(array.values, wide(array, dim), min_count=1, axis=array.get_axis_num(dim))


def beside(array: Any, dim: str) -> str:
    return str(array.dims[array.dims.index(dim) - 1])


def create(case: Case, cells: int) -> tuple[xr.DataArray, list[int]]:
    free = cells // math.prod(filter(None, case.shape.values()))
    shape = [length or free for length in case.shape.values()]
    noise = np.random.default_rng(0).random(shape)
    if case.dtype.startswith("float"):
        noise[noise < 0.05] = np.nan
    values = (noise > 0.5 if case.dtype == "bool" else noise * 20).astype(case.dtype)
    chunks = [min(chunk or n, n) for chunk, n in zip(case.chunks, shape, strict=True)]
    return xr.DataArray(values, dims=list(case.shape)), chunks


def check(values: xr.DataArray, output: halocline.Array, op: str, dim: str) -> None:
    whole = {dim, beside(values, dim)} if op == "smooth" else {dim}
    box = {str(other): slice(-7, None) for other in values.dims if other not in whole}
    part = values.isel(box).astype(float)
    if op in ("integrate", "differentiate", "interp"):
        part = part.assign_coords({dim: np.arange(part.sizes[dim])})
    expected = EXPECTED.get(op, OPERATIONS[op])(part, dim)
    np.testing.assert_allclose(output.isel(box).read(), expected, rtol=1e-5, atol=1e-4)


class Meter:
    """Prints what a block of code cost the local cluster in `folder`, and this process."""

    def __init__(self, folder: Path, label: str, cells: int) -> None:
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        # This is how Linux's `clock_getcpuclockid` numbers a process's clock.
        self.clocks = [~node["pid"] << 3 | 2 for node in nodes]
        self.label, self.cells = label, cells

    def now(self) -> Any:
        nodes = sum(map(time.clock_gettime, self.clocks))
        return np.array([nodes, time.process_time(), time.perf_counter()])

    def __enter__(self) -> None:
        self.start = self.now()

    def __exit__(self, error: object, *_: object) -> None:
        if error is None:
            spent = self.now() - self.start
            nodes, client = spent[:2] * 1e9 / self.cells
            print(f"{self.label:40} {nodes:8.1f} {client:8.1f} {spent[2]:8.3f}", flush=True)


def measure(name: str, options: argparse.Namespace) -> None:
    case = CASES[name]
    jobs = {f"{name} {op} {dim}": (op, dim) for op in OPERATIONS for dim in case.shape}
    jobs = {label: job for label, job in jobs.items() if re.search(options.only, label)}
    if not jobs:
        return
    client = halocline.connect(str(options.cluster))
    values, chunks = create(case, options.cells)
    with Meter(options.cluster, f"{name} put all", values.size):
        source = client.put("shapes", values.values, list(case.shape), chunks)
    with Meter(options.cluster, f"{name} read all", values.size):
        stored = source.read()
    np.testing.assert_array_equal(stored, values)
    for label, (op, dim) in jobs.items():
        try:
            with Meter(options.cluster, label, values.size):
                job = OPERATIONS[op](source, dim).submit("shapes-output", reuse=False)
                output = job.result(timeout=options.patience)
        except TimeoutError:
            job.cancel()
            print(f"{label:40} took over {options.patience} s", flush=True)
        except (halocline.HaloclineError, AttributeError, TypeError) as error:
            print(f"{label:40} failed: {error}", flush=True)
        else:
            try:
                check(values, output, op, dim)
            except (AssertionError, ValueError) as error:
                print(f"{label:40} DIFFERS: {' '.join(str(error).split())[:300]}", flush=True)
            client.delete(output.name, purge=True)
    client.delete(source.name, purge=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster", type=Path, help="a local cluster's folder")
    parser.add_argument("--cells", type=int, default=8_000_000)
    parser.add_argument("--only", default="", help="a pattern, such as 'five .* depth'")
    parser.add_argument("--patience", type=float, default=20, help="seconds for one job")
    options = parser.parse_args()
    warnings.simplefilter("ignore", RuntimeWarning)
    for name in CASES:
        measure(name, options)


if __name__ == "__main__":
    main()
