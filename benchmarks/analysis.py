"""Times functions by name, steps that move cells, and those on whole lines, beside xarray on Dask.

    python benchmarks/analysis.py ./lab --days 3653 --lats 180 --threads 8

Both sides start from stored cells, and end with a small result in memory. Dask reads a raw
Zarr store whose chunks already span time, which suits most of these best. Install SciPy, flox and
numbagg for it. Each time is given three times over, and every answer is compared.
"""

import argparse
import tempfile
import time
import warnings
from collections.abc import Callable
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


#: A result that is as large as the source is reduced, so that moving it to the client is not timed.
CASES: dict[str, Callable[[Any], Any]] = {
    "exp": lambda x: np.exp(x / 9).max("time"),
    "log": lambda x: np.log(x).max("time"),
    "sigma0": lambda x: gsw.sigma0(35, x).max("time"),
    "transpose": lambda x: x.transpose("lon", "lat", "time").max("time"),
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
