"""Products, covariances and the methods that sort, against xarray."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import xarray as xr
from scipy import stats

import halocline
from support import fresh

RNG = np.random.default_rng(3)
COORDS = {"time": xr.date_range("2001-01-01", periods=50), "lat": np.arange(6.0), "lon": range(11)}
FULL = xr.DataArray(RNG.normal(300, 2, (50, 6, 11)), COORDS, attrs={"units": "K"}).astype("float32")
GAPS = FULL.where(RNG.random(FULL.shape) > 0.3).where(FULL.lon != 3)
GAPS[1:, 2, 5] = np.nan
INDICES = xr.DataArray(RNG.normal(size=(4, 50)), {"index": range(4), "time": COORDS["time"]})
WEIGHTS = xr.DataArray(RNG.random(50), {"time": COORDS["time"]})

Stored = list[halocline.Array]

CALLS: dict[str, Callable[[Any, Any, Any], Any]] = {
    "gram": lambda m, full, gaps: m.dot(full, full.rename(time="other")),
    "gaps spread": lambda m, full, gaps: m.dot(
        INDICES, gaps.where(gaps.lat == 2, full), dim="time"
    ),
    "three arrays": lambda m, full, gaps: m.dot(INDICES, WEIGHTS, full),
    "a vector": lambda m, full, gaps: full @ WEIGHTS,
    "a batch": lambda m, full, gaps: full.dot(full.rename(lon="x"), "time"),
    "everything": lambda m, full, gaps: m.dot(full, INDICES, dim=...),
    "integers": lambda m, full, gaps: m.dot(full.astype(int), (9 * INDICES).astype(int)),
    "cov of cells": lambda m, full, gaps: m.cov(gaps, full.shift(time=2), "time"),
    "cov with a series": lambda m, full, gaps: m.cov(gaps, WEIGHTS, "time", ddof=0),
    "corr of all": lambda m, full, gaps: m.corr(gaps, full.shift(time=2), weights=WEIGHTS),
    "cov of a matrix": lambda m, full, gaps: m.cov(gaps, gaps.rename(lon="x"), "time"),
    "corr of a matrix": lambda m, full, gaps: m.corr(gaps, gaps.rename(lon="x"), "time"),
    "weighted matrix": lambda m, full, gaps: m.corr(gaps, INDICES, "time", weights=WEIGHTS),
}


@pytest.fixture(scope="module")
def stored(client: halocline.Client) -> Stored:
    return [client.put(fresh(), it, chunks={"time": 7, "lon": 4}) for it in (FULL, GAPS)]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("name", CALLS)
def test_a_product_is_that_of_xarray(stored: Stored, name: str) -> None:
    found = CALLS[name](halocline, *stored).compute()
    due = CALLS[name](xr, FULL.astype(float), GAPS.astype(float))
    is_dot = not any(it in name for it in ("cov", "corr", "weighted"))
    assert found.dtype == CALLS[name](xr, FULL, GAPS).dtype or not is_dot
    assert "units" not in found.attrs
    xr.testing.assert_allclose(found, due.where(np.isfinite(due)), rtol=1e-6, atol=1e-7)


def test_a_product_of_arrays_that_differ_is_refused(stored: Stored) -> None:
    with pytest.raises(halocline.Invalid, match="coordinates differ"):
        halocline.dot(stored[0][1:], stored[1][:-1].rename(lon="x"), dim="time")
    with pytest.raises(halocline.Invalid, match="neither array has a dimension"):
        stored[0].dot(INDICES, "depth")


@pytest.mark.parametrize("dtype", ["float32", "int16"])
def test_lines_are_sorted_and_ranked(stored: Stored, dtype: str) -> None:
    plan, cells = (
        it.round().astype(dtype) for it in ((stored[1], GAPS), (stored[0], FULL))[dtype == "int16"]
    )
    found = plan.sort("time").compute()
    np.testing.assert_array_equal(found, np.sort(cells.values, 0), strict=True)
    assert (set(found.coords), found.attrs["units"]) == ({"lat", "lon"}, "K")
    due = cells.copy(data=stats.rankdata(cells.astype(float), axis=2, nan_policy="omit"))
    xr.testing.assert_equal(plan.rank("lon").compute(), due)
    xr.testing.assert_equal(plan.rank("lon", pct=True).compute(), due / cells.count("lon"))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    "options",
    [
        {"time": 9, "min_periods": 5},
        {"time": 4, "center": True},
        {"lon": 3, "lat": 2, "center": {"lon": True, "lat": False}, "min_periods": 1},
    ],
)
def test_a_rolling_median_is_that_of_xarray(stored: Stored, options: Any) -> None:
    found = stored[1].rolling(**options).median().compute()
    xr.testing.assert_equal(found, GAPS.rolling(**options).median())
    assert (found.dtype, found.attrs["units"]) == (GAPS.dtype, "K")
