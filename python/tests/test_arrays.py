"""Putting, reading, describing and deleting arrays."""

import os
import pickle
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import _lazy, _read
from support import N, assert_same, fresh, run, sea, without_history


@pytest.mark.parametrize(
    "dtype", ["?", "i1", "u1", ">i2", "u2", "i4", ">u4", "i8", "u8", "f4", ">f4", ">f8"]
)
def test_every_type_and_layout_round_trips(client: halocline.Client, dtype: str) -> None:
    values = np.random.default_rng(2).integers(0, 100, (210, 400)).astype(dtype).T[::-2]
    array = client.put(fresh(), values)
    assert (array.dims, array.shape, array.version) == (("dim_0", "dim_1"), (200, 210), 1)
    assert_same(array.read(), values.astype(values.dtype.name))


def test_any_true_byte_is_one(client: halocline.Client) -> None:
    array = client.put(fresh(), np.array([0, 1, 2, 255], np.uint8).view(bool), ["t"])
    assert array.read().view(np.uint8).tolist() == [0, 1, 1, 1]


@pytest.mark.parametrize(("dtype", "stored"), [("f4", "f4"), ("i2", "f4"), ("i4", "f8")])
def test_masked_cells_are_missing(client: halocline.Client, dtype: str, stored: str) -> None:
    values = np.ma.masked_equal(np.array([1, -99, 3], dtype), -99)
    assert_same(client.put(fresh(), values).read(), np.array([1, N, 3], stored))


def test_a_large_read_comes_in_parts_though_a_replica_is_dead(own_cluster: Cluster) -> None:
    values = np.arange(150 * 2 * 190 * 300, dtype=np.int32).reshape(150, 2, 190, 300)
    client = halocline.connect(own_cluster.dir)
    whole = client.put("whole", values, ["t", "z", "y", "x"], (7, 2, 190, 110))
    array = run(whole.isel(t=slice(3, None), z=1))
    for node in own_cluster.file["nodes"][:2]:
        assert_same(whole.read(), values)
        part = array.isel(t=slice(2, 140), x=slice(-250, -1))
        assert_same(part.read(), values[5:143, 1, :, -250:-1])
        os.kill(node["pid"], signal.SIGKILL)
    assert_same(array.read(), values[3:, 1])


def test_a_lazy_file_keeps_its_labels(client: halocline.Client, tmp_path: Path) -> None:
    data = sea().assign_coords(
        area=(("lon", "lat"), np.arange(2400.0).reshape(60, 40)),
        station=("lon", [f"Ålesund {i}" for i in range(60)]),
        lead=("time", np.arange(90) * np.timedelta64(6, "h")),
        depth=((), 0.5, {"units": "m"}),
    )
    data.attrs |= {"title": 'a "quoted" <b>title</b>', "count": np.int16(3)}
    data.rename("sst").to_netcdf(tmp_path / "sst.nc")
    for chunks in (None, {"time": 13}):
        with xr.open_dataarray(tmp_path / "sst.nc", chunks=chunks) as lazy:
            array = client.put(fresh(), lazy)
        xr.testing.assert_identical(array.to_xarray(), data.rename(array.name))
    assert array.chunks == (13, 40, 60)


def test_packed_values_are_decoded_once(client: halocline.Client) -> None:
    attrs = {"scale_factor": 0.5, "add_offset": 10.0, "_FillValue": -1, "units": "K"}
    array = client.put(fresh(), xr.DataArray(np.array([2, -1, 6], np.int16), attrs=attrs))
    assert_same(array.read(), np.array([11, N, 13]))
    assert array.attrs == {"units": "K"}


def test_other_calendars(client: halocline.Client) -> None:
    times = xr.date_range("1999-01-25", periods=70, calendar="360_day", use_cftime=True)
    data = xr.DataArray(np.arange(70), {"time": times})
    array = client.put(fresh(), data)
    xr.testing.assert_equal(array.to_xarray(), data)
    for days in (slice("1999-02", "1999-02"), slice(times[3], times[35])):
        assert_same(array.sel(time=days).read(), data.sel(time=days).values)


def test_times_that_cannot_be_decoded_stay_numbers(client: halocline.Client) -> None:
    time = ("time", [0.5, 1.5], {"units": "months since the flood"})
    data = xr.DataArray([1, 2], {"time": time}, name=fresh())
    xr.testing.assert_identical(client.put(str(data.name), data).to_xarray(), data)


def test_an_output_drops_ranges_that_are_no_longer_true(client: halocline.Client) -> None:
    attrs = {"units": "K", "valid_range": [0, 3], "actual_range": [1, 2]}
    x = ("x", [5, 6, 7], {"actual_range": [5, 7]})
    array = client.put(fresh(), xr.DataArray([1, 2, 2], {"x": x}, attrs=attrs))
    assert array.attrs == {"units": "K", "actual_range": [1, 2]}
    total = run(array.cumsum("x"))
    assert (set(total.attrs), total.to_xarray().x.attrs) == ({"units", "history"}, x[2])
    part = run(total.isel(x=slice(1, None))).to_xarray()
    assert (without_history(part).attrs, part.x.attrs) == ({"units": "K"}, {})


@pytest.mark.parametrize(
    "key",
    [
        {"time": 3, "lat": -1, "lon": 0},
        {"time": slice(None, None, 40), "lon": slice(50, 5, -3)},
        {"time": [80, 2, 2, -1], "lat": [0, 1, 1, 3]},
        {"lat": slice(5, 5)},
        {"lat": xr.DataArray([1, 30], dims="p"), "lon": xr.DataArray([59, 4], dims="p")},
    ],
)
def test_xarray_reads_only_what_is_indexed(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch, key: dict[str, Any]
) -> None:
    data, array = sea(), client.put(fresh(), sea())
    cells_read = []

    def counted(*arguments: Any) -> Any:
        cells = _read.read(*arguments)
        cells_read.append(cells.size)
        return cells

    monkeypatch.setattr(_lazy, "read", counted)
    monkeypatch.setattr(_lazy, "WASTE_BYTES", 10_000)
    lazy = pickle.loads(pickle.dumps(array.to_xarray())).isel(key)
    assert not cells_read
    xr.testing.assert_equal(lazy.load(), data.isel(key))
    assert sum(cells_read) < data.size / 10


def test_an_array_is_pinned_to_its_version(client: halocline.Client) -> None:
    name = "sea ice #1? 100% é"
    first, second = client.put(name, [1, 2]), client.put(name, [3.0], overwrite=True)
    assert (first.read().tolist(), client[name].read().tolist()) == ([1, 2], [3.0])
    assert client[f"{name}@1"].shape == (2,)
    assert {array.version for array in client.versions(name)} == {1, 2}
    assert repr(second) == f"<halocline.Array {name}@2 (dim_0: 1) float64 chunks=(1,)>"
    assert name in list(client)

    client.delete(name)
    assert name not in client
    assert np.asarray(second).tolist() == [3.0]
    assert client.put(name, [5]).version == 3
    client.delete(name, purge=True)
    with pytest.raises(halocline.Gone):
        first.read()


def test_generate(client: halocline.Client) -> None:
    shape = {"time": 40, "depth": 2, "lat": 18, "lon": 36}
    first, again, other = (client.generate(fresh(), shape, seed=seed) for seed in (1, 1, 2))
    data = first.to_xarray()
    assert (data.time.values[-1], data.lat.values[0]) == (np.datetime64("2000-02-09"), -85)
    assert 0.2 < data.isnull().mean() < 0.5
    assert_same(again.read(), data.values)
    assert not other.to_xarray().equals(data)
    found = first.verify()
    assert (found["copies_good"], found["bricks_lost"]) == (3 * found["bricks"], 0)


def test_threads_share_a_client(client: halocline.Client) -> None:
    def total(step: int) -> int:
        array = client.put(fresh(), np.full(100, step), ["t"], [9])
        return int(run(array.cumsum("t")).read()[-1])

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(total, range(24))) == [100 * step for step in range(24)]
