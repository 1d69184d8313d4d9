"""Plans whose bricks or lines have to be cut smaller still run, and give the right cells."""

from collections.abc import Iterator
from pathlib import Path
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
    """That of a cluster whose bricks have the usual size."""
    with started(tmp_path_factory.mktemp("cluster"), "--threads", 2) as cluster:
        yield halocline.connect(cluster.dir)


def digits(*shape: int) -> np.ndarray:
    return np.random.default_rng(0).integers(0, 16, shape, dtype="i1")


def test_a_histogram_takes_a_series_of_any_length(client: halocline.Client) -> None:
    cells, edges = digits(17_000_001), np.arange(17)
    stored = client.put(fresh(), cells, dims=["obs"]).isel(obs=slice(7, None))
    got = halocline.histogram(stored, bins=edges, weights=stored).values
    np.testing.assert_array_equal(got, np.bincount(cells[7:]) * edges[:-1])


@pytest.mark.parametrize(("keys", "bins"), [(2, 100), (7, 2)])
def test_a_histogram_takes_rows_in_runs(client: halocline.Client, keys: int, bins: int) -> None:
    cells, edges = digits(16_001, 96), np.linspace(0, 16, bins + 1)
    rolled = [np.roll(cells, nth, axis=0) for nth in range(keys)]
    arrays = [client.put(fresh(), it, dims=["profile", "level"]) for it in rolled]
    points = [it.ravel() for it in rolled]
    got = halocline.histogram(*arrays, bins=[edges] * keys).values
    np.testing.assert_array_equal(got, np.histogramdd(points, [edges] * keys)[0])


def test_integers_are_added_in_the_most_bins(client: halocline.Client) -> None:
    cells = np.arange(100_000) % 32_768
    stored = client.put(fresh(), cells, dims=["obs"])
    got = halocline.histogram(stored, bins=np.arange(32_769), weights=stored + 2**41).values
    np.testing.assert_array_equal(got, np.bincount(cells, cells + 2**41))


def test_each_group_of_a_large_quantile_has_a_line_of_its_own(client: halocline.Client) -> None:
    times = pd.date_range("2000-01-01", periods=800).delete(range(50, 100))
    cells = np.random.default_rng(0).random((750, 150, 160), "f4")
    local = xr.DataArray(cells, {"time": times}, ["time", "lat", "lon"])
    stored = client.put(fresh(), local)
    both: list[Any] = [it.isel(time=slice(3, None)) for it in (stored, local)]
    got, expected = [it.resample(time="MS").median(...).values for it in both]
    assert np.isnan(expected).sum() == 1
    np.testing.assert_allclose(got, expected, rtol=1e-6)
    both = [(it * it.isel(lat=0, lon=0, drop=True)).roll(time=5) for it in both]
    got, expected = [it.groupby("time.month").quantile([0.1, 0.9], ...) for it in both]
    np.testing.assert_allclose(got.values, expected.transpose(*got.dims), rtol=1e-6)


@pytest.mark.parametrize(
    ("shape", "window"),
    [((3653, 30, 40), 1), ((3653, 10, 12), 11), ((1461, 150, 200), 1)],
    ids=["narrow", "window", "wide"],
)
def test_a_quantile_by_many_groups_reads_its_source_only_a_few_times(
    client: halocline.Client, shape: tuple[int, int, int], window: int
) -> None:
    cells = np.random.default_rng(0).integers(0, 2**16, shape).astype("f8")
    times = pd.date_range("2000-01-01", periods=shape[0])
    stored = client.put(fresh(), xr.DataArray(cells, {"time": times}, ["time", "lat", "lon"]))
    plan = stored.groupby("time.dayofyear").quantile(0.47, ..., window=window)
    jobs = [it.submit(fresh()) for it in (plan, stored.mean("time"))]
    got, _ = [job.result(timeout=600).read() for job in jobs]
    assert jobs[0].stats["bytes_read"] <= 8 * jobs[1].stats["bytes_read"]
    for day in range(366):
        places = np.flatnonzero(times.day_of_year == day + 1)[:, None] + np.arange(window)
        places -= window // 2
        pool = cells[places[(places >= 0) & (places < shape[0])]]
        assert got[day] == pytest.approx(np.quantile(pool, 0.47), rel=1e-12)


@pytest.mark.parametrize("dims", ["yx", "zyx"])
def test_pools_that_need_little_of_large_tiles_take_a_copy(
    client: halocline.Client, dims: str
) -> None:
    cells = np.random.default_rng(0).random((2200, 2, 60, 70))
    local = xr.DataArray(cells, {"time": pd.date_range("2000", periods=2200)}, ["time", *"zyx"])
    both: list[Any] = [client.put(fresh(), local), local]
    both = [sum((it.roll(x=by) for by in range(1, 6)), it).isel(time=slice(9, None)) for it in both]
    got, expected = [it.groupby("time.dayofyear").median(["time", *dims]) for it in both]
    assert len(got.explain().stages) == 3
    np.testing.assert_allclose(got.values, expected.transpose(*got.dims), rtol=1e-12)


def test_a_large_quantile_by_groups_takes_eight_dimensions(client: halocline.Client) -> None:
    cells = np.random.default_rng(0).random((400, 2, 2, 2, 2, 2, 20, 20), "f4")
    local = xr.DataArray(cells, {"time": pd.date_range("2000", periods=400)}, ["time", *"abcdeyx"])
    both: list[Any] = [client.put(fresh(), local), local]
    got, expected = [it.groupby("time.month").median(...).values for it in both]
    np.testing.assert_allclose(got, expected, rtol=1e-6)


def test_a_running_integral_takes_the_longest_axis(client: halocline.Client) -> None:
    ones = client.put(fresh(), np.ones(500_000), dims=["time"], chunks=[1000])
    assert ones.cumulative_integrate("time").compute()[-1] == 499_999


def test_many_smoothings_can_be_written_with_roll(client: halocline.Client) -> None:
    local = xr.DataArray(digits(18, 36).astype(float), dims=["lat", "lon"])
    both: list[Any] = [client.put(fresh(), local), local]
    for _ in range(6):
        both = [
            (x + x.roll(lon=1) + x.roll(lon=-1) + x.roll(lat=1) + x.roll(lat=-1)) / 5 for x in both
        ]
    np.testing.assert_array_equal(both[0].values, both[1].values)


def test_narrowing_long_lines_reads_what_explain_says(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 2) as cluster:
        sizes = {"time": 17_000, "lat": 64, "lon": 144}
        plan = halocline.connect(cluster.dir).generate("a", sizes, {"time": 1}).idxmax("time")
        stages, job = plan.explain().stages, plan.submit("b")
        job.result(timeout=600)
        assert len(stages) == 3
        assert job.stats["bytes_read"] <= 3 * sum(stage["bytes_read"] for stage in stages)
