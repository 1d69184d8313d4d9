"""The jobs as a scientist would type them in xarray, with a task for each stored chunk."""

from typing import Any

import dask.array
import numpy as np
import xarray as xr
from dask.array.reductions import cumreduction

from .data import DIMS
from .tuned import Job


def graph(job: Job) -> list[Any]:
    """The delayed write of a whole-array job."""
    chunks = dask.array.from_zarr(job.source.open())
    result = _expression(job.name, xr.DataArray(chunks, dims=DIMS))
    cells = result.astype(np.float32).data.rechunk(chunks.chunks)
    target: Any = job.output.open()
    return [dask.array.store(cells, target, lock=False, compute=False)]


def _expression(name: str, sea: xr.DataArray) -> xr.DataArray:
    if name == "cumsum":
        return sea.cumsum("time")
    if name == "ffill":
        return sea.ffill("time")
    if name == "cummax":
        # xarray's own `cumulative("time").max()` builds a window as long as the axis.
        highest = cumreduction(np.fmax.accumulate, np.fmax, np.nan, sea.data, 0, np.float32)
        return sea.copy(data=highest)
    taps = [sea, sea.shift(lat=1), sea.shift(lat=-1), sea.roll(lon=1), sea.roll(lon=-1)]
    return xr.concat(taps, "tap").mean("tap").where(sea.notnull())
