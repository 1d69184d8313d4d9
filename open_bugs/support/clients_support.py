"""What the clients' scripts share: a verdict made of several checks, and small inputs."""

import warnings

import netCDF4
import numpy as np
import xarray as xr

import halocline

warnings.simplefilter("ignore")


class Verdict:
    def __init__(self):
        self.is_bug = False

    def note(self, name, is_right, detail):
        print(f"{'ok   ' if is_right else 'WRONG'} {name}: {detail}")
        self.is_bug |= not is_right

    def check(self, name, call, may_refuse=False):
        """`call` gives whether its result is right, and that result in words."""
        try:
            self.note(name, *call())
        except Exception as error:
            is_refusal = isinstance(error, halocline.HaloclineError)
            self.note(
                name, may_refuse and is_refusal, f"raised {type(error).__name__}: {error!s:.200}"
            )


def same(got, due):
    got, due = np.asarray(got), np.asarray(due)
    is_right = got.shape == due.shape and bool(np.allclose(got, due, atol=1e-5, equal_nan=True))
    return is_right, f"got {got.ravel()[:6]}, expected {due.ravel()[:6]}"


def sea(days=24, calendar="standard", freq="D"):
    """Temperatures on longitudes from 0 to 360, with one cell of land at lat[0], lon[0]."""
    time = xr.date_range(
        "2000-01-01", periods=days, freq=freq, calendar=calendar, use_cftime=calendar != "standard"
    )
    cells = np.random.default_rng(0).normal(15, 5, (days, 4, 12))
    cells[:, 0, 0] = np.nan
    lat = ("lat", [-30.0, -10, 10, 30], {"units": "degrees_north"})
    lon = ("lon", np.arange(12) * 30.0, {"units": "degrees_east"})
    return xr.DataArray(
        cells, {"time": time, "lat": lat, "lon": lon}, ("time", "lat", "lon"), name="sst"
    )


def with_bounds(path, times, bounds, **clock):
    """A CF file with `sst`, `time` and float64 `time_bnds`. `clock` has the attributes of time."""
    with netCDF4.Dataset(path, "w") as file:
        for dim, length in {"time": len(times), "nv": 2, "lat": 3}.items():
            file.createDimension(dim, length)
        time = file.createVariable("time", "f8", ("time",))
        time[:] = times
        time.setncatts(clock | {"bounds": "time_bnds"})
        file.createVariable("time_bnds", "f8", ("time", "nv"))[:] = bounds
        file.createVariable("sst", "f4", ("time", "lat"))[:] = np.arange(len(times))[
            :, None
        ] + np.ones(3)
    return path
