"""Long axes, and many points, groups, arrays and steps, at the sizes that analysts have."""

import functools
import operator
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import started
from support import fresh


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[halocline.Client]:
    """Its bricks have their usual size."""
    with started(tmp_path_factory.mktemp("sizes")) as cluster, halocline.connect(cluster.dir) as it:
        yield it


def noise(*shape: int, seed: int = 5) -> Any:
    random = np.random.default_rng(seed)
    return np.where(random.random(shape) < 0.05, np.nan, random.random(shape))


@pytest.fixture(scope="module")
def hours(client: halocline.Client) -> tuple[xr.DataArray, halocline.Array]:
    """As many as ERA5 has, but for a few that are left out."""
    times = pd.date_range("1940", "2025-12-31T23:00", freq="h").delete([7, 5000, 700_000])
    local = xr.DataArray(noise(len(times), 2), {"time": times}, ["time", "site"])
    return local, client.put(fresh(), local)


def joined(x: Any) -> Any:
    parts = [x.isel(time=slice(start, start + 200_000)) for start in range(0, 800_000, 200_000)]
    return (xr if isinstance(x, xr.DataArray) else halocline).concat(parts, "time")


def detrended(x: Any) -> Any:
    polyval = (xr if isinstance(x, xr.DataArray) else halocline).polyval
    return x - polyval(x["time"], x.polyfit("time", 1).polyfit_coefficients)


def by_day_and_hour(x: Any) -> Any:
    key = x["time"].dt.dayofyear * 24 + x["time"].dt.hour
    return x.assign_coords(key=key).groupby("key").mean()


def hour_of_greatest(x: Any) -> Any:
    """The cluster gives a time in its coordinate's units."""
    found = x.idxmax("time")
    return (found - x.time[0]) / np.timedelta64(1, "h") if isinstance(x, xr.DataArray) else found


ALONG_HOURS: dict[str, Callable[[Any], Any]] = {
    "interpolate_na": lambda x: x.interpolate_na("time", max_gap="3h"),
    "any gap": lambda x: x.interpolate_na("time"),
    "differentiate": lambda x: x.differentiate("time", datetime_unit="h"),
    "cumulative_integrate": lambda x: x.fillna(0).cumulative_integrate("time", "h"),
    "detrend": detrended,
    "idxmax": hour_of_greatest,
    "concat": joined,
    "day and hour": by_day_and_hour,
}


@pytest.mark.parametrize("name", ALONG_HOURS)
def test_an_hourly_axis_since_1940(hours: tuple[xr.DataArray, halocline.Array], name: str) -> None:
    local, stored = hours
    found, due = ALONG_HOURS[name](stored).compute(), ALONG_HOURS[name](local)
    xr.testing.assert_allclose(found.variable, due.transpose(*found.dims).variable, 1e-7, 1e-9)


@pytest.mark.parametrize("method", [None, "nearest"])
def test_many_dates_are_selected_from_an_hourly_axis(
    hours: tuple[xr.DataArray, halocline.Array], method: Any
) -> None:
    """A search of the whole axis for each would take a quarter of an hour."""
    dates = np.random.default_rng(0).choice(hours[0].time.values, 300_000)
    due, found = (array.sel(time=np.sort(dates), method=method) for array in hours)
    xr.testing.assert_equal(found.compute(), due)


def test_a_long_track_is_one_job(client: halocline.Client) -> None:
    axes = {"time": np.arange(40.0), "lat": np.linspace(-60, 60, 90), "lon": np.arange(180.0)}
    local = xr.DataArray(noise(40, 90, 180), axes)
    random, stored = np.random.default_rng(1), client.put(fresh(), local)
    track = {
        dim: xr.DataArray(random.uniform(it[0] - 1, it[-1], 200_000), dims="point")
        for dim, it in axes.items()
    }
    result = stored.interp(track).submit(fresh()).result()
    np.testing.assert_allclose(result.read(), local.interp(track), atol=1e-12)
    # Its version is kept for good, and so does not keep the points in its description.
    assert "interp(" in result.attrs["history"]
    places = {dim: (abs(it) % 40).astype(int) for dim, it in track.items()}
    np.testing.assert_array_equal(stored.isel(places).compute(), local.isel(places))


def test_means_over_47_000_regions(client: halocline.Client) -> None:
    local = xr.DataArray(noise(3, 470, 600), dims=["time", "y", "x"])
    numbers = np.arange(470 * 600).reshape(470, 600) // 6
    regions = xr.DataArray(numbers, dims=["y", "x"], name="region")
    found = client.put(fresh(), local).groupby(regions).mean().compute()
    due = xr.DataArray(local.values.reshape(3, -1, 6)).mean(axis=2)
    np.testing.assert_allclose(found.transpose("time", "region"), due)


def test_a_histogram_of_200_by_200_bins(client: halocline.Client) -> None:
    local = [xr.DataArray(noise(500, 600, seed=seed), dims=["y", "x"]) for seed in (1, 2)]
    edges = [np.linspace(0, 1, 201)] * 2
    found = halocline.histogram(*(client.put(fresh(), it) for it in local), bins=edges)
    due = np.histogram2d(local[0].values.ravel(), local[1].values.ravel(), edges)[0]
    np.testing.assert_array_equal(found.compute(), due)


def test_a_mean_of_30_arrays(client: halocline.Client) -> None:
    local = [xr.DataArray(noise(20, 30, seed=seed), dims=["time", "x"]) for seed in range(30)]
    stored = [client.put(fresh(), it) for it in local]
    total = functools.reduce(operator.add, stored)
    np.testing.assert_array_equal(
        (total / 30).compute(), functools.reduce(operator.add, local) / 30
    )
    mean = halocline.concat(stored, "model").mean("model")
    np.testing.assert_allclose(mean.compute(), xr.concat(local, "model").mean("model"))


def polynomial(a: Any, b: Any) -> Any:
    """Of 1,500 steps, with terms that many others use, and cells of several types."""
    powers, total = [a, a * a, a * b, b * b], a
    for n in range(375):
        term = powers[n % 4] * (1 + n / 400) * powers[n % 3]
        total = (total + term if n % 50 else total.where(term > 0.01, term)) * 0.5
    return total.astype("float32")


def test_a_formula_of_1500_steps_is_one_stage(client: halocline.Client) -> None:
    local = [xr.DataArray(noise(70, 999, seed=seed), dims=["time", "x"]) for seed in (1, 2)]
    plan = polynomial(*(client.put(fresh(), it) for it in local))
    np.testing.assert_array_equal(plan.compute(), polynomial(*local))
    assert len(plan.explain().stages) == 1
    with pytest.raises(halocline.JobFailed, match="does not fit int8"):
        plan.astype("int8").compute()


def test_a_curvilinear_grid_of_a_tenth_of_a_degree(client: halocline.Client) -> None:
    y, x = np.ogrid[-80:90:1800j, 0:360:3600j]
    coords = {"lat": (("y", "x"), y + np.sin(x)), "lon": (("y", "x"), x + np.cos(y))}
    days = xr.DataArray(np.ones((2, 1800, 3600), "i1"), coords, ["time", "y", "x"])
    days = days.assign_coords(time=[0, 1])
    client.put(name := fresh(), days[:1])
    stored = client.put(name, days[1:], append_dim="time")
    box = {"y": slice(900, 903), "x": slice(5, 9)}
    xr.testing.assert_equal(stored.isel(box).sum("time").compute(), days.isel(box).sum("time"))


@pytest.mark.parametrize(("dtype", "q", "method"), [("f4", 0.5, "linear"), ("f8", 0.3, "higher")])
def test_a_quantile_of_more_cells_than_a_line_may_have(
    client: halocline.Client, dtype: str, q: float, method: Any
) -> None:
    cells = (noise(3600, 4700) - 0.4).astype(dtype)
    cells[:9, 0] = [np.inf, -np.inf, 0.0, -0.0, 1e-42, -1e38, 1e38, 0.1, 0.1]
    found = client.put(fresh(), xr.DataArray(cells, dims=["y", "x"])).quantile(q, method=method)
    assert found.compute() == np.nanquantile(cells.astype(float), q, method=method)


@pytest.mark.parametrize("is_by_period", [False, True])
def test_quantiles_of_groups_with_more_cells_than_a_line_may_have(
    client: halocline.Client, is_by_period: bool
) -> None:
    """Three of the five days are in January, and none is in February."""
    days = np.array(
        ["2001-01-01", "2001-01-09", "2001-01-31", "2001-03-01", "2001-04-01"], "M8[ns]"
    )
    cells = (noise(5, 2400, 2400) - 0.4).astype("f4")
    cells[0, :9, 0] = [np.inf, -np.inf, 0.0, -0.0, 1e-42, -1e38, 1e38, 0.1, 0.1]
    cells[4] = np.nan
    source = xr.DataArray(cells, {"time": days}, ["time", "y", "x"])

    def quantiles(array: Any) -> Any:
        groups = array.resample(time="MS") if is_by_period else array.groupby("time.month")
        return groups.quantile([0.3], ["time", "y", "x"])

    with warnings.catch_warnings(action="ignore"):  # April has no values.
        expected = quantiles(source.astype(float)).transpose("quantile", ...)
    xr.testing.assert_equal(quantiles(client.put(fresh(), source)).compute(), expected)
