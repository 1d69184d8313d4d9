"""`resample` gives every period from the first to the last, as xarray does, even the empty ones."""

from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from support import N, assert_same, fresh, run, sea

FOLDS = ["sum", "mean", "min", "max", "count", "std", "var", "any", "all"]
PERIODS = ["13h", "D", "10D", "MS", "2MS", "ME", "QS-DEC", "QE", "YS", "YS-JUL", "YE"]


def gapped(calendar: str = "standard") -> xr.DataArray:
    """Three runs of days, with months and then years between them."""
    days = xr.date_range("2006-12-20T15", periods=1500, calendar=calendar, use_cftime=True)
    times = days[np.r_[0:14, 130:137, 1400:1409]]
    return sea(30, 4, 6).assign_coords(time=times).astype(float)


def test_a_window_over_periods_spans_the_gap(client: halocline.Client) -> None:
    days = pd.to_datetime([f"2020-06-{day}" for day in (13, 14, 17, 18)])
    array = client.put(fresh(), xr.DataArray([1.0, 2, 4, 8], {"time": days}))
    sums = array.resample(time="1D").mean().rolling(time=2).sum().compute()
    assert_same(sums.values, np.array([N, 3, N, N, N, 12]))
    assert list(sums.time.dt.day) == list(range(13, 19))


@pytest.mark.parametrize("calendar", ["noleap", "360_day"])
@pytest.mark.parametrize("period", PERIODS)
def test_every_frequency_has_its_empty_periods(
    client: halocline.Client, period: str, calendar: str
) -> None:
    data = gapped(calendar)
    means = client.put(fresh(), data, chunks=(4, 2, 3)).resample(time=period).mean()
    xr.testing.assert_allclose(means.compute(), data.resample(time=period).mean())


@pytest.mark.parametrize("dtype", ["float32", "int16", "int64"])
@pytest.mark.parametrize("fold", FOLDS)
def test_every_reduction_leaves_an_empty_period_missing(
    client: halocline.Client, fold: str, dtype: str
) -> None:
    data = gapped("noleap").fillna(0).astype(dtype)
    array = client.put(fresh(), data)
    for dims in "time", ["time", "lon"]:
        ours, theirs = (getattr(it.resample(time="MS"), fold)(dims) for it in (array, data))
        assert ours.dtype == theirs.dtype
        xr.testing.assert_allclose(ours.compute(), theirs, rtol=1e-5)


def test_a_result_may_be_far_longer_than_its_source(client: halocline.Client) -> None:
    data = sea(4, 60, 70).assign_coords(time=pd.date_range("2020-01-01", periods=4, freq="5D"))
    array = client.put(fresh(), data, chunks=(1, 60, 70))
    expected = data.resample(time="h").max()
    hourly = run(array.resample(time="h").max())
    xr.testing.assert_equal(hourly.to_xarray(), expected)

    def later(it: Any) -> Any:
        return (it.ffill("time") - it.mean("time")).isel(time=slice(300, None))

    for source in hourly, array.resample(time="h").max():
        xr.testing.assert_allclose(later(source).compute(), later(expected), atol=1e-4)


def test_groups_meet_their_own_totals_across_a_gap(client: halocline.Client) -> None:
    data = gapped("noleap")
    months = client.put(fresh(), data).resample(time="MS")
    expected = data.resample(time="MS").map(lambda month: month - month.mean("time"))
    np.testing.assert_allclose((months - months.mean()).values, expected.values)


def test_a_result_that_its_layout_cannot_hold_gets_another(client: halocline.Client) -> None:
    data = gapped("noleap").rename(time="day").transpose("lat", "lon", "day")
    got = client.put(fresh(), data).resample(day="D").max().values
    np.testing.assert_array_equal(got, data.resample(day="D").max().transpose(*data.dims))


def test_a_constant_may_lie_beyond_all_of_its_source(client: halocline.Client) -> None:
    days = pd.to_datetime(["2000-01-01", "2020-01-01"])
    array = client.put(
        fresh(), xr.DataArray(np.ones((2, 4, 4)), {"time": days}, ["time", "y", "x"])
    )
    # Bools are never missing, so this reads no cell.
    plan = (array.resample(time="D").mean() > 0).notnull().isel(time=slice(-2, None))
    result = plan.submit(fresh()).result(timeout=60)
    assert_same(result.to_xarray().values, np.ones((2, 4, 4), bool))
