"""Cells are decoded once and keep their masks, however they reach the client."""

import threading
import time
from pathlib import Path
from typing import Any

import dask
import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr

import halocline
from halocline._backend import Backend
from support import N, assert_same, fresh, run


class Fragile:
    """A source that notices being read by two threads at once."""

    def __init__(self, cells: Any) -> None:
        self.cells, self.shape, self.dtype, self.ndim = cells, cells.shape, cells.dtype, cells.ndim
        self.lock, self.reads = threading.Lock(), 0

    def __getitem__(self, key: Any) -> Any:
        assert self.lock.acquire(blocking=False), "two threads read it at once"
        time.sleep(0.02)
        self.reads += 1
        self.lock.release()
        return self.cells[key]


@pytest.mark.parametrize("way", ["itself", "dask", "inlined", "synchronous"])
def test_a_source_not_known_to_be_safe_has_one_reader(client: halocline.Client, way: str) -> None:
    cells = np.random.default_rng(0).random((16, 64, 64))
    source: Any = Fragile(cells)
    lazy = dask.array.from_array(source, (4, 32, 32), inline_array=way != "dask")
    with dask.config.set(scheduler="synchronous" if way == "synchronous" else None):
        stored = client.put(fresh(), source if way == "itself" else lazy, chunks=[4, 32, 32])
    assert source.reads > 2
    assert_same(stored.read(), cells)


def test_a_fill_that_xarray_has_applied_is_not_applied_again(
    client: halocline.Client, tmp_path: Path
) -> None:
    kelvin = xr.DataArray(np.array([272, N, 274], "float32"), dims="x", name="t")
    kelvin.to_netcdf(tmp_path / "t.nc", encoding={"t": {"_FillValue": -1}})
    celsius = xr.load_dataarray(tmp_path / "t.nc")
    celsius -= 273
    assert_same(client.put(fresh(), celsius).read(), np.array([-1, N, 1], "float32"))


def test_masks_are_kept_at_any_depth(client: halocline.Client) -> None:
    row = np.ma.masked_values([10.0, -999], -999)
    lazy = dask.array.from_array(row, chunks=1)
    stored = client.put(fresh(), [[row, (10, np.ma.masked)], (lazy, row)])
    assert_same(stored.read(), np.tile([10, N], (2, 2, 1)))


def test_names_of_dimensions_are_never_dropped(client: halocline.Client) -> None:
    square = xr.DataArray([[1.0, 2], [3, 4]], dims=["y", "x"])
    name = client.put(fresh(), square * 0).name
    assert_same(client.put(name, square.T.variable, region={"y": slice(2)}).read(), square.values)
    with pytest.raises(halocline.Invalid, match=r"xarray\.concat"):
        client.put(fresh(), [square, square.T])


def test_an_operand_is_decoded_as_put_decodes_it(client: halocline.Client, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "ice.nc", "w") as file:
        file.createDimension("x", 3)
        ice = file.createVariable("ice", "u2", "x", fill_value=999)
        ice.setncatts({"scale_factor": 0.25, "valid_range": np.array([0, 100], "u2")})
        ice.set_auto_maskandscale(False)
        ice[:] = [50, 100, 999]
        file.createVariable("unwritten", "f4", "x")[:2] = [12.5, 25]
    ones = client.put(fresh(), np.ones(3), dims=["x"])
    for operand in xr.load_dataset(tmp_path / "ice.nc").values():
        assert_same((ones * operand).values, np.array([12.5, 25, N]))
        assert_same((ones * operand.variable).values, np.array([12.5, 25, N]))
    doubled = xr.load_dataset(tmp_path / "ice.nc").ice
    doubled *= 2
    with pytest.raises(halocline.Invalid, match=r"the value 50.0 is outside .* drop_attrs"):
        ones * doubled
    assert_same((ones * doubled.drop_attrs().drop_encoding()).values, np.array([25, 50, N]))


@pytest.mark.parametrize("scale", [np.float32(0.01), np.float32(-0.01), np.float64(0.003)])
def test_converted_cells_at_the_ends_of_their_range_are_kept(
    client: halocline.Client, tmp_path: Path, scale: np.floating
) -> None:
    attrs = {"scale_factor": scale, "valid_range": np.array([-300, 100], "i2")}
    packed = xr.DataArray(np.array([-300, 100, -301, 101], "i2"), attrs=attrs)
    packed.to_netcdf(tmp_path / "ice.nc")
    ice = xr.load_dataarray(tmp_path / "ice.nc")
    ice.data = ice.data.astype("f8" if ice.dtype == "f4" else "f4")
    assert_same(client.put(fresh(), ice[:2]).read(), ice.values[:2])
    with pytest.warns(UserWarning, match="masked 2 cells"):
        masked = client.put(fresh(), ice, valid_range=True)
    assert np.isnan(masked.read()).tolist() == [False, False, True, True]


@pytest.mark.parametrize("attrs", [{"scale_factor": 0.01}, {"_FillValue": 300}])
def test_weights_are_decoded_in_both_totals(client: halocline.Client, attrs: Any) -> None:
    sea = client.put(fresh(), np.full(3, 20.0), dims=["x"])
    weights = xr.DataArray(np.array([100, 200, 300], "int16"), dims="x", attrs=attrs)
    assert sea.weighted(weights).mean().item() == 20


def test_packing_attributes_never_change_stored_cells(client: halocline.Client) -> None:
    sst = client.put(fresh(), np.array([280.0, 290]), dims=["x"])
    out = run(sst.assign_attrs(units="K", scale_factor=0.01, add_offset=273.15, _FillValue=280))
    assert out.attrs.keys() == {"units", "history"}
    opened = xr.open_dataset(out, engine=Backend, decode_times=False)
    for cells in (opened[out.name].values, client.put(fresh(), out).read()):
        assert_same(cells, sst.read())


@pytest.mark.parametrize("units", ["hours since 2000-01-01 00:00:00 EST", "days since 02/03/1990"])
def test_the_engine_keeps_undated_times_as_numbers(client: halocline.Client, units: str) -> None:
    times = {"time": ("time", [0, 24], {"units": units})}
    stored: Any = client.put(fresh(), xr.DataArray([1.0, 2], times))
    opened = xr.open_dataset(stored, engine=Backend, decode_timedelta=False)
    assert opened.time.values.tolist() == [0, 24]


def test_a_weighted_sum_of_unsigned_cells_and_signed_weights_is_exact(
    client: halocline.Client,
) -> None:
    counts = client.put(fresh(), np.array([2**53 + 1, 1], "uint64"), dims=["x"])
    total = counts.weighted(xr.DataArray([3, -2], dims="x")).sum()
    assert_same(total.values, np.array(3 * 2**53 + 1, "int64"))
    with pytest.raises(halocline.JobFailed):
        counts.weighted(xr.DataArray([2**11, 1], dims="x")).sum().compute()


def test_a_dask_array_is_computed_before_it_is_checked(client: halocline.Client) -> None:
    masked = dask.array.ma.masked_equal(dask.array.from_array(np.array([1.0, -999])), -999)
    with dask.config.set(scheduler="threads"):
        assert_same(client.put(fresh(), masked).read(), np.array([1, N]))


def test_writing_to_the_values_of_to_xarray_holds(client: halocline.Client) -> None:
    sst = client.put(fresh(), np.array([15.0, 999]), dims=["x"]).to_xarray()
    sst.values[sst.values > 100] = N
    assert_same(client.put(fresh(), sst).read(), np.array([15, N]))


def test_times_that_dask_holds_can_be_written(client: halocline.Client, tmp_path: Path) -> None:
    issued = ("x", [0.5, 1.5], {"units": "hours since 1970-01-01"})
    lazy = client.put(fresh(), xr.DataArray([1.0, 2], {"issued": issued}, "x")).to_xarray(chunks={})
    lazy.to_zarr(tmp_path / "out.zarr", consolidated=False)
    xr.testing.assert_equal(
        xr.open_zarr(tmp_path / "out.zarr", consolidated=False)[lazy.name], lazy
    )


def test_durations_are_taken_or_refused_by_name(client: halocline.Client) -> None:
    sst: Any = client.put(fresh(), [1.0, 2], dims=["time"])
    assert_same(sst.rolling(dim={"time": 2}).sum().values, np.array([N, 3]))
    for call in (lambda: sst.rolling(time="30D"), lambda: sst.ffill("time", limit="7D")):
        with pytest.raises(halocline.Invalid, match="not a duration"):
            call()  # type: ignore[no-untyped-call]
    sst.zarr_url("7d")
    (url,) = client.urls(name=sst.name)
    assert 6 < (url["expires_ms"] / 1000 - time.time()) / 86400 < 8


@pytest.mark.parametrize(("dtype", "fill"), [("i4", -2147483647), ("f8", 1e20)])
def test_a_fill_that_float32_cannot_hold_is_masked(
    client: halocline.Client, tmp_path: Path, dtype: str, fill: float
) -> None:
    with netCDF4.Dataset(tmp_path / "t.nc", "w") as file:
        file.createDimension("x", 2)
        packed = file.createVariable("t", dtype, "x", fill_value=fill)
        packed.scale_factor = np.float32(0.5)
        packed[0] = 3
    stored = client.put(fresh(), xr.load_dataarray(tmp_path / "t.nc"))
    np.testing.assert_array_equal(stored.read(), [3, N])


def test_dates_may_be_coarser_than_their_files_units(client: halocline.Client) -> None:
    sst = xr.DataArray([1.0, 2], {"time": np.array(["2001-01-01", "2001-01-02"], "M8[s]")})
    sst.time.encoding["units"] = "nanoseconds since 2001-01-01"
    assert (client.put(fresh(), sst).time.values == sst.time.values).all()
