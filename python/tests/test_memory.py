"""Long jobs stay within a node's `--memory`."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import started
from support import location
from test_bounds import peak_mib
from test_http import Http


def test_a_long_grouped_reduction_stays_within_the_memory_limit(tmp_path: Path) -> None:
    flags = ["--threads", 2, "--memory", "512MiB", "--brick-bytes", "256KiB"]
    with started(tmp_path / "cluster", *flags) as cluster:
        shape = {"time": 60_000, "lat": 32, "lon": 32}
        source = halocline.connect(cluster.dir).generate("a", shape, (1, 32, 32))
        spread = source.groupby("time.dayofyear").std().submit("b").result(timeout=600)
        # An idle process takes up to 100 MiB.
        assert peak_mib(cluster) <= 512 + 100
        expected = source.to_xarray().astype(float).groupby("time.dayofyear").std()
        np.testing.assert_allclose(spread.to_xarray(), expected, rtol=1e-5)


def test_a_smoothing_and_a_scan_with_parity_stay_within_the_memory_limit(tmp_path: Path) -> None:
    flags = ["--threads", 2, "--memory", "64MiB", "--brick-bytes", "16MiB"]
    with started(tmp_path / "cluster", *flags, nodes=6) as cluster:
        shape = {"time": 256, "depth": 24, "lat": 120, "lon": 200}
        source = halocline.connect(cluster.dir).generate("a", shape, (8, 24, 120, 200))
        for name, plan in [("b", source.smooth(("lat", "lon"))), ("c", source.cumsum("time"))]:
            assert plan.submit(name, protect="parity").result(timeout=600).protection == "parity"
            assert peak_mib(cluster) <= 64 + 100


def test_parity_that_does_not_fit_in_memory_gives_way_to_copies(tmp_path: Path) -> None:
    flags = ["--threads", 2, "--memory", "64MiB", "--brick-bytes", "64MiB"]
    with started(tmp_path / "cluster", *flags, nodes=6) as cluster:
        shape = {"time": 1024, "lat": 256, "lon": 512}
        source = halocline.connect(cluster.dir).generate("a", shape, (8, 256, 512))
        highest = source.cummax("time").submit("b", protect="parity").result(timeout=600)
        assert highest.protection == "copies"
        assert peak_mib(cluster) <= 64 + 100
        expected = np.fmax.accumulate(source.isel(lat=100).read())
        np.testing.assert_array_equal(highest.isel(lat=100).read(), expected)


def test_fifty_passes_of_a_smoothing_stay_within_the_memory_limit(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 2, "--memory", "256MiB", nodes=6) as cluster:
        shape = {"time": 4, "lat": 1800, "lon": 3600}
        source = halocline.connect(cluster.dir).generate("a", shape, (1, 1800, 3600))
        source.smooth(("lat", "lon"), passes=50).submit("b", protect="parity").result(timeout=600)
        assert peak_mib(cluster) <= 256 + 100


def test_a_reduction_over_many_bricks_stays_within_the_memory_limit(tmp_path: Path) -> None:
    flags = ["--threads", 1, "--memory", "128MiB", "--brick-bytes", 2048]
    with started(tmp_path / "cluster", *flags) as cluster:
        source = halocline.connect(cluster.dir).generate("a", {"time": 96_000, "x": 32}, (16, 32))
        highest = source.max("time").submit("b").result(timeout=600)
        assert peak_mib(cluster) <= 128 + 100
        np.testing.assert_array_equal(highest.read(), np.fmax.reduce(source.read()))


@pytest.mark.parametrize("is_scan", [False, True])
def test_a_total_along_an_outer_product_stays_within_the_memory_limit(
    tmp_path: Path, is_scan: bool
) -> None:
    with started(tmp_path / "cluster", "--threads", 1, "--memory", "64MiB") as cluster:
        client = halocline.connect(cluster.dir)
        cells = np.random.default_rng(0).integers(0, 10, (128, 64, 64), "u1")
        factors = np.arange(4096).astype("u1") % 10
        a = client.put("a", cells, dims=["time", "y", "x"], chunks=[8, 16, 16])
        product = a * client.put("k", factors, dims=["k"], chunks=[16])
        plan = product.cumsum("k").isel(k=-1) if is_scan else product.sum("k")
        total = plan.submit("b").result(timeout=600)
        assert peak_mib(cluster) <= 64 + 100
        np.testing.assert_array_equal(total.read(), cells * np.uint64(factors.sum()))


def test_a_reduction_over_one_long_chunk_stays_within_the_memory_limit(tmp_path: Path) -> None:
    flags = ["--threads", 1, "--memory", "64MiB", "--brick-bytes", 2048]
    with started(tmp_path / "cluster", *flags) as cluster:
        shape = {"time": 192_000, "x": 32}
        source = halocline.connect(cluster.dir).generate("a", shape, (192_000, 32))
        highest = source.max("time").submit("b").result(timeout=600)
        assert peak_mib(cluster) <= 64 + 100
        np.testing.assert_array_equal(highest.read(), np.fmax.reduce(source.read()))


def test_many_large_plans_at_once_stay_within_the_memory_limit(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 1, "--memory", "512MiB") as cluster:
        halocline.connect(cluster.dir).generate("a", {"time": 10, "lat": 10, "lon": 10})
        http = Http(cluster.file["url"], cluster.file["token"])
        pad = {"op": "pad", "dim": "lon", "before": 2_000_000, "after": 0, "mode": "wrap"}
        with ThreadPoolExecutor(32) as pool:
            plans = [{"source": "a", "steps": [pad]}] * 32
            list(pool.map(lambda plan: http.ok("POST", "/v1/plan", plan), plans))
        assert peak_mib(cluster) <= 512 + 100


def test_the_fixed_variables_of_a_dataset_are_compared_in_slabs(tmp_path: Path) -> None:
    (folder := tmp_path / "files").mkdir()
    (tmp_path / "locations.toml").write_text(location(folder))
    for day, rows in enumerate([100, 300]):
        depth, tide = np.ones((4000, 4000)), np.ones((1100, 1000), "i1")
        tide[-1, -1] = day
        data = {"depth": (("y", "x"), depth), "tide": (("j", "i"), tide), "sst": ("time", [1.0])}
        packed = {"depth": {"zlib": True, "complevel": 1, "chunksizes": (rows, 4000)}}
        xr.Dataset(data, {"time": [day]}).to_netcdf(folder / f"{day}.nc", encoding=packed)
    with started(tmp_path / "cluster", "--locations", tmp_path / "locations.toml") as cluster:
        session, idle = halocline.connect(cluster.dir)._session, peak_mib(cluster)
        request = {"sources": [f"file://{folder}/*.nc"], "concat_dim": "time"}
        assert session.call("POST", "/v1/contents", request, 300)["left_out"] == ["tide"]
        assert peak_mib(cluster) - idle < depth.nbytes >> 20
