"""Each operation against NumPy and xarray."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from support import assert_same, fresh, run, sea, smoothed, without_history

SEA = sea()
DIMS = ["time", "lat", "lon"]


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), SEA, chunks=(7, 16, 25))


SUMS: dict[str, Callable[[xr.DataArray, str], xr.DataArray]] = {
    "skip": lambda data, dim: data.cumulative(dim).sum(),
    "keep": lambda data, dim: data.cumsum(dim).where(data.notnull()),
    "zero": lambda data, dim: data.cumsum(dim),
    "propagate": lambda data, dim: data.cumsum(dim, skipna=False),
}


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("missing", SUMS)
@pytest.mark.parametrize("dim", DIMS)
def test_cumsum(sst: halocline.Array, dim: str, missing: Any, reverse: bool) -> None:
    order = {dim: slice(None, None, -1 if reverse else 1)}
    expected = SUMS[missing](SEA.isel(order), dim).isel(order).values
    assert_same(run(sst.cumsum(dim, missing, reverse=reverse)).read(), expected)


@pytest.mark.parametrize("dim", DIMS)
def test_cummax_and_cummin(sst: halocline.Array, dim: str) -> None:
    assert_same(run(sst.cummax(dim)).read(), np.fmax.accumulate(SEA.values, DIMS.index(dim)))
    assert_same(run(sst.cummin(dim)).read(), np.fmin.accumulate(SEA.values, DIMS.index(dim)))


@pytest.mark.parametrize("limit", [None, 1, 3])
@pytest.mark.parametrize("dim", DIMS)
def test_fills(sst: halocline.Array, dim: str, limit: int | None) -> None:
    assert_same(run(sst.ffill(dim, limit)).read(), SEA.ffill(dim, limit).values)
    assert_same(run(sst.bfill(dim, limit)).read(), SEA.bfill(dim, limit).values)


@pytest.mark.parametrize("periodic", [(), ("lon",), ("lat", "lon")])
def test_smooth(sst: halocline.Array, periodic: tuple[str, ...]) -> None:
    expected = SEA.values
    for _ in range(3):
        expected = smoothed(expected, ("lat" in periodic, "lon" in periodic), center_weight=2.5)
    plan = sst.smooth(("lon", "lat"), passes=3, periodic=periodic, center_weight=2.5)
    assert_same(run(plan).read(), expected)


@pytest.mark.parametrize("dtype", ["bool", "int8", "uint16", "int32", "uint64"])
def test_integers_are_exact(client: halocline.Client, dtype: str) -> None:
    values = np.random.default_rng(1).integers(-100 * (dtype[0] == "i"), 100, (300, 250))
    values = (values % 2 if dtype == "bool" else values).astype(dtype)
    array = client.put(fresh(), values, ("time", "x"), (11, 64))
    assert_same(run(array.cumsum("time")).read(), values.cumsum(0))
    assert_same(run(array.cummax("x")).read(), np.maximum.accumulate(values, 1))
    assert_same(run(array.ffill("time")).read(), values)
    assert_same(run(array.smooth(("time", "x"))).read(), smoothed(values))


def test_a_chain_on_a_selection_keeps_its_grid_and_labels(sst: halocline.Array) -> None:
    plan = sst.isel(time=slice(10, -5)).ffill("time", 7).cumsum("time", "zero", np.float64)
    plan = plan.sel(lat=slice(30, -30))
    expected = SEA.isel(time=slice(10, -5)).ffill("time", 7).astype(float)
    expected = expected.cumsum("time", keep_attrs=True)
    expected = expected.sel(lat=slice(30, -30)).assign_coords(time=SEA.time[10:-5])
    heat = run(plan)
    for described in (plan, heat):
        assert (described.shape, described.dtype) == (expected.shape, expected.dtype)
        assert (described.chunks, described.grid_origin) == ((7, 16, 25), (10, 12, 0))
    xr.testing.assert_identical(without_history(heat.to_xarray()), expected.rename(heat.name))
    assert heat.made_by["source"] == sst.name

    later = run(heat.sel(time=slice("2007-01", "2007-01")).cummax("lon"))
    january = expected.sel(time="2007-01")
    xr.testing.assert_equal(later.to_xarray(), january.cumulative("lon").max())


@pytest.mark.parametrize(
    "labels",
    [
        {"time": slice("2007", None)},
        {"time": slice("2006-12-30", "2007-01"), "lon": slice(12, 100.5)},
        {"time": slice(np.datetime64("2006-12-03T12"), np.datetime64("2007-01"))},
        {"time": slice(None, SEA.indexes["time"][4]), "lat": slice(np.float32(10), None)},
    ],
)
def test_sel_is_xarrays(sst: halocline.Array, labels: dict[str, slice]) -> None:
    xr.testing.assert_equal(sst.sel(labels).to_xarray(), SEA.sel(labels))


def test_stats_show_traffic_and_reuse(client: halocline.Client) -> None:
    source = client.generate(fresh(), {"time": 400, "lat": 32, "lon": 32}, {"time": 10}, seed=11)
    jobs = []
    for reuse in (True, True, False):
        jobs.append(source.cumsum("time").submit(fresh(), reuse=reuse))
        assert_same(jobs[-1].result().read(), jobs[0].result().read())
    assert [job.stats["chunks_reused"] for job in jobs] == [0, 40, 0]
    stats = jobs[0].stats
    assert stats["chunks_total"] == stats["chunks_computed"] == 40
    assert min(stats["bytes_read"], stats["bytes_written"], stats["carry_bytes_sent"]) > 0
    assert stats["bytes_sent"] >= stats["carry_bytes_sent"]
    assert "total" in stats["seconds"]
