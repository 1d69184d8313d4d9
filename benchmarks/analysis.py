"""Times functions by name, steps that move cells, and those on whole lines, beside xarray on Dask.

    python benchmarks/analysis.py ./lab --days 3653 --lats 180 --threads 8

Both sides start cold from stored cells, and end with a small result in memory. Dask reads a raw
Zarr store whose chunks already span time, which suits most of these best. Install SciPy, flox and
numbagg for it. Each time is given three times over, and every answer is compared. Dask's store is
in `TMPDIR`, which should be on the cluster's disk.
"""

import argparse
import os
import tempfile
import time
import warnings
from collections.abc import Callable
from functools import cache
from importlib import import_module
from pathlib import Path
from typing import Any

import dask
import gsw
import numpy as np
import xarray as xr

import halocline


def pooled(x: Any) -> Any:
    x = x.isel(lat=slice(32))
    if isinstance(x, halocline.Plan):
        return x.groupby("time.dayofyear").quantile(0.9, window=11)
    windows = x.rolling(time=11, center=True).construct("w").chunk(time=-1, w=-1)
    return windows.groupby("time.dayofyear").quantile(0.9, ["time", "w"])


def histogram(x: Any) -> Any:
    counts = x.groupby_bins(x, np.linspace(12, 18, 25)).count()
    return counts.rename({counts.dims[0]: "bin"})


@cache
def halving(lats: int) -> xr.Dataset:
    """ESMF's weights for a mean over two cells by two."""
    lat, lon = np.divmod(cells := np.arange(2 * lats * lats), 2 * lats)
    lists = {"row": lat // 2 * lats + lon // 2 + 1, "col": cells + 1, "S": 0.25 + 0 * cells}
    return xr.Dataset({name: ("n_s", it) for name, it in lists.items()})


def regridded(x: Any) -> Any:
    """On Dask it is a sparse product for each chunk of whole maps, as in xESMF."""
    lats = x.sizes["lat"]
    file, shape = halving(lats), (lats // 2, lats)
    if isinstance(x, halocline.Plan):
        target = xr.Dataset(coords={dim: x[dim].values[::2] + 0.5 for dim in ("lat", "lon")})
        return halocline.Regridder(x, target, weights=file)(x)
    weights, rows, columns = (file[it].values for it in ("S", "row", "col"))
    matrix = import_module("scipy.sparse").csr_array((weights, (rows - 1, columns - 1)))

    def product(maps: Any) -> Any:
        return (matrix @ maps.reshape(len(maps), -1).T).T.reshape(-1, *shape).astype(maps.dtype)

    cells = x.chunk(time=64, lat=-1, lon=-1).data
    return xr.DataArray(
        cells.map_blocks(product, chunks=(cells.chunks[0], *shape), dtype=x.dtype), dims=x.dims
    )


def evict(array: halocline.Array, folder: str) -> None:
    """Drops both sides' stored cells from the page cache."""
    array._session.call("POST", f"/v1/arrays/{array.name}/evict")
    for path in filter(Path.is_file, Path(folder).rglob("*")):
        with path.open("rb") as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


#: A result that is as large as the source is reduced, so that moving it to the client is not timed.
CASES: dict[str, Callable[[Any], Any]] = {
    "mean": lambda x: x.mean("time"),
    "area": lambda x: x.mean(["lat", "lon"]),
    "monthly": lambda x: x.resample(time="MS").mean().max("time"),
    "climatology": lambda x: x.groupby("time.dayofyear").mean().max("dayofyear"),
    "anomaly": lambda x: (x.groupby("time.month") - x.groupby("time.month").mean()).max("time"),
    "exp": lambda x: np.exp(x / 9).max("time"),
    "log": lambda x: np.log(x).max("time"),
    "sigma0": lambda x: gsw.sigma0(35, x).max("time"),
    "transpose": lambda x: x.transpose("lon", "lat", "time").max("time"),
    "roll": lambda x: x.roll(lon=77).max("time"),
    "mask": lambda x: x.sel(time=x.time.dt.month == 1).max("time"),
    "points": lambda x: x.isel(
        lat=xr.Variable("at", range(20)), lon=xr.Variable("at", range(0, 60, 3))
    ),
    "coarsen": lambda x: x.coarsen(lat=4, lon=4).mean().max("time"),
    "interp": lambda x: x.interp(lat=x.lat.values[::2] + 0.3, lon=x.lon.values[::2] + 0.3).max(
        "time"
    ),
    "quantile": lambda x: x.quantile(0.9, "time"),
    "pooled": pooled,
    "idxmax": lambda x: x.idxmax("lat"),
    "polyfit": lambda x: x.polyfit("time", 1).polyfit_coefficients,
    "regions": lambda x: x.groupby((x.lat // 9 * 99 + x.lon // 30).rename("region")).mean(),
    "histogram": histogram,
    "std": lambda x: x.std("time"),
    "weighted": lambda x: x.weighted(1 + x.lat).std(["lat", "lon"]),
    "cumprod": lambda x: (1 + (x - 15) / 999).cumprod("time").where(x.notnull()).max("time"),
    "ewm": lambda x: x.rolling_exp(time=30).mean().max("time"),
    "regrid": lambda x: regridded(x).max("time"),
}


def sea(days: int, lats: int) -> xr.DataArray:
    cells = np.random.default_rng().normal(15, 1, (days, lats, 2 * lats)).astype("float32")
    cells[:, lats // 2 :, :lats] = np.nan
    axes = {"lat": np.arange(1.0 * lats), "lon": np.arange(2.0 * lats)}
    return xr.DataArray(cells, {"time": xr.date_range("2000", periods=days), **axes})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    for name, default in {"--days": 3653, "--lats": 180, "--threads": 8}.items():
        parser.add_argument(name, type=int, default=default)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    dask.config.set(num_workers=options.threads)
    data = sea(options.days, options.lats)
    with halocline.connect(options.cluster) as client, tempfile.TemporaryDirectory() as folder:
        ours = client.put("analysis", data, overwrite=True)
        data.chunk(lat=32, lon=128).rename("x").to_zarr(
            folder, encoding={"x": {"compressors": None}}
        )
        theirs = xr.open_zarr(folder).x
        print(f"{data.nbytes / 1e6:.0f} MB, in seconds: Halocline | Dask")
        for name in options.cases:
            times = []
            for _ in range(3):
                evict(ours, folder)
                start = time.perf_counter()
                found = CASES[name](ours).submit("analysed", reuse=False).result().compute()
                middle = time.perf_counter()
                due = CASES[name](theirs).compute()
                times.append((middle - start, time.perf_counter() - middle))
                np.testing.assert_allclose(found.transpose(*due.dims), due, rtol=1e-4, atol=1e-22)
            sides = (" ".join(f"{it:6.2f}" for it in side) for side in zip(*times, strict=True))
            print(f"{name:10}", " |".join(sides), flush=True)


if __name__ == "__main__":
    main()
