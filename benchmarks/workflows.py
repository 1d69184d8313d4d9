"""Times workflows that need users' functions or matrix products, beside xarray on Dask.

    python benchmarks/workflows.py ./lab --threads 4 [--cases gram drought]

The cluster must be on this machine. Both sides go from stored cells to stored cells, from a warm
cache. Dask reads and writes raw Zarr, in chunks that suit each case, and runs loops with numba
unless the case's name says otherwise. A line gives each side's seconds and CPU seconds, three times
over, after a run that is not timed. Every answer is compared.
"""

import argparse
import json
import math
import tempfile
import time
import warnings
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import dask
import numba
import numpy as np
import xarray as xr
from scipy import signal, special, stats

import halocline

TIME = {"input_core_dims": [["time"]]}
ALONG_TIME = {**TIME, "output_core_dims": [["time"]]}
BAND = signal.butter(4, 0.05)
DRAWS = np.random.default_rng(0).multinomial(100, [0.01] * 100, 1000).astype("float32") / 100


def apply(function: Any, *arrays: Any, **options: Any) -> Any:
    if isinstance(arrays[0], halocline.Plan):
        return halocline.apply_ufunc(function, *arrays, **options)
    return xr.apply_ufunc(function, *arrays, dask="parallelized", **options)


def dot(a: Any, b: Any, dims: list[str]) -> Any:
    if isinstance(b, halocline.Plan):
        return halocline.dot(a, b, dim=dims)
    return xr.dot(a, b, dim=dims, optimize=True)


@cache
def compiled(function: Any, types: str, dims: str) -> Any:
    return numba.guvectorize([types], dims)(function)


def dryness(index: float, rain: float) -> float:
    """After Keetch and Byram."""
    index = max(index - 3.94 * max(rain - 2.0, 0.0), 0.0)
    return index + (203.2 - index) * (0.02 if rain < 1.0 else 0.005)


def drought_of_line(rain: Any, out: Any) -> None:
    index = 0.0
    for day in range(len(rain)):
        index = max(index - 3.94 * max(rain[day] - 2.0, 0.0), 0.0)
        out[day] = index = index + (203.2 - index) * (0.02 if rain[day] < 1.0 else 0.005)


def drought(x: Any) -> Any:
    if isinstance(x, halocline.Plan):
        return halocline.recur(dryness, x, dim="time", init=0.0)
    return apply(compiled(drought_of_line, "f4[:], f4[:]", "(n)->(n)"), x, **ALONG_TIME)


def longest_spell(rain: Any) -> int:
    days = most = 0
    for value in rain:
        days = days + 1 if value < 1.0 else 0
        most = max(most, days)
    return most


def parcel(t: Any, cape: Any, cin: Any) -> None:
    """Lifts a moist parcel through a column, with Newton's method at each level."""
    own, cape[0], cin[0] = 300.0 + t[0], 0.0, 0.0
    for k in range(1, len(t)):
        goal = own + 2.5e3 * 3.8e-3 * math.exp(17.6 * (own - 273) / (own - 30)) - 3.0
        for _ in range(3):
            vapour = 2.5e3 * 3.8e-3 * math.exp(17.6 * (own - 273) / (own - 30))
            own -= (own + vapour - goal) / (1 + vapour * 4277 / (own - 30) ** 2)
        lift = 9.8 * 300 * (own / (300.0 - 1.5 * k + t[k]) - 1)
        cape[0], cin[0] = cape[0] + max(lift, 0.0), cin[0] + min(lift, 0.0)


def cape(x: Any) -> Any:
    function = compiled(parcel, "f4[:], f8[:], f8[:]", "(n)->(),()")
    energy, barrier = apply(function, x, input_core_dims=[["level"]], output_core_dims=[[], []])
    return energy + 2 * barrier


def precipitation_index(x: Any) -> Any:
    mean = x.mean(axis=-1, keepdims=True)
    gap = np.log(mean) - np.log(x).mean(axis=-1, keepdims=True)
    shape = (1 + np.sqrt(1 + 4 * gap / 3)) / (4 * gap)
    return special.ndtri(special.gammainc(shape, x * shape / mean))


def return_level(x: Any) -> Any:
    """A hundred years' level of a GEV, by L-moments."""
    n, rising = x.shape[-1], np.sort(x, axis=-1)
    j = np.arange(n)
    b0, b1 = rising.mean(axis=-1), (rising * j / (n - 1)).mean(axis=-1)
    b2 = (rising * j * (j - 1) / (n - 1) / (n - 2)).mean(axis=-1)
    c = (2 * b1 - b0) / (3 * b2 - b0) - np.log(2) / np.log(3)
    k = 7.859 * c + 2.9554 * c * c
    scale = (2 * b1 - b0) * k / (special.gamma(1 + k) * (1 - 2.0**-k))
    return b0 + scale / k * (special.gamma(1 + k) - (-np.log(0.99)) ** k)


def spearman(x: Any) -> Any:
    pair = [x.isel(time=slice(k, None, 2)).drop_vars("time") for k in (0, 1)]
    if isinstance(x, halocline.Plan):
        function = lambda a, b: stats.spearmanr(a, b).statistic  # noqa: E731
        return apply(function, *pair, input_core_dims=[["time"]] * 2, vectorize=True)
    return xr.corr(pair[0].rank("time"), pair[1].rank("time"), "time")


def spectrum(x: Any) -> Any:
    sizes = {"output_sizes": {"wave": x.sizes["lon"] // 2 + 1}}
    options = {"input_core_dims": [["lon"]], "output_core_dims": [["wave"]]}
    power = lambda it: abs(np.fft.rfft(it)) ** 2  # noqa: E731
    return apply(power, x, **options, dask_gufunc_kwargs=sizes, output_dtypes=["f4"]).mean("time")


DAYS = {"time": 3650, "lat": 90, "lon": 180}
LINES = {"lat": 15, "lon": 90}
#: Each case's input, Dask's chunks of it, and the calculation.
CASES: dict[str, tuple[dict[str, int], dict[str, int], Callable[[Any], Any]]] = {
    "drought": (DAYS, LINES, drought),
    "python-loop": (DAYS, LINES, lambda x: apply(longest_spell, x, **TIME, vectorize=True)),
    "cape": ({"time": 60, "level": 40, "lat": 90, "lon": 180}, {"time": 4}, cape),
    "spi": (DAYS | {"time": 480}, LINES, lambda x: apply(precipitation_index, x, **ALONG_TIME)),
    "gev": (
        {"time": 60, "lat": 720, "lon": 1440},
        {"lat": 45},
        lambda x: apply(return_level, x, **TIME),
    ),
    "butterworth": (
        DAYS,
        LINES,
        lambda x: apply(
            lambda it: signal.filtfilt(*BAND, it), x, **ALONG_TIME, output_dtypes=["f8"]
        ),
    ),
    "spearman": (DAYS, LINES, spearman),
    "spectrum": ({"time": 800, "lat": 180, "lon": 360}, {"time": 50}, spectrum),
    "gram": (
        DAYS | {"time": 730},
        {"lat": 15},
        lambda x: dot(x, x.rename(time="t") + 1, ["lat", "lon"]),
    ),
    "large-gram": (DAYS, {"lat": 15}, lambda x: dot(x, x.rename(time="t") + 1, ["lat", "lon"])),
    "bootstrap": (
        {"time": 100, "lat": 180, "lon": 220},
        {"lat": 20},
        lambda x: dot(xr.DataArray(DRAWS, dims=["draw", "time"]), x, ["time"]),
    ),
}


def clocks_of(cluster: Path) -> list[int]:
    """The CPU clocks of this process and of the nodes."""
    nodes = json.loads((cluster / "cluster.json").read_text())["nodes"]
    # This is how Linux's `clock_getcpuclockid` numbers a process's clock.
    return [time.CLOCK_PROCESS_CPUTIME_ID, *(~node["pid"] << 3 | 2 for node in nodes)]


def timed(work: Callable[[], object], clocks: list[int]) -> tuple[float, float]:
    """Its seconds, and the CPU seconds of this process and of the nodes."""
    start, used = time.perf_counter(), sum(map(time.clock_gettime, clocks))
    work()
    return time.perf_counter() - start, sum(map(time.clock_gettime, clocks)) - used


def compare(name: str, client: halocline.Client, folder: str, clocks: list[int]) -> None:
    sizes, chunks, case = CASES[name]
    cells = np.random.default_rng().gamma(2, 1, list(sizes.values())).astype("float32")
    data = xr.DataArray(cells, {"time": np.arange(sizes["time"])}, list(sizes))
    ours, raw = client.put("workflow", data, overwrite=True), {"x": {"compressors": None}}
    data.chunk(chunks).rename("x").to_zarr(f"{folder}/in", mode="w", encoding=raw)
    theirs = xr.open_zarr(f"{folder}/in").x
    runs = [
        lambda: case(ours).submit("worked", reuse=False).result(),
        lambda: (
            case(theirs)
            .drop_encoding()
            .rename("x")
            .to_zarr(f"{folder}/out", mode="w", encoding=raw)
        ),
    ]
    times = np.array([[timed(it, clocks) for it in runs] for _ in range(4)])[1:]
    due = xr.open_zarr(f"{folder}/out").x
    found = client["worked"].to_xarray().transpose(*due.dims)
    np.testing.assert_allclose(found, due, 1e-3, 1e-4 * abs(due).max().values)
    listed = (
        " ".join(f"{it:6.2f}" for it in times[:, side, kind]) for kind in (0, 1) for side in (0, 1)
    )
    print(f"{name:12}", " |".join(listed), flush=True)
    for array in ("workflow", "worked"):
        client.delete(array, purge=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    dask.config.set(num_workers=options.threads)
    clocks = clocks_of(options.cluster)
    print("Seconds: Halocline | Dask | and then CPU seconds: Halocline | Dask")
    with halocline.connect(options.cluster) as client, tempfile.TemporaryDirectory() as folder:
        for name in options.cases:
            compare(name, client, folder, clocks)


if __name__ == "__main__":
    main()
