"""Known issues in imports, appends and `put`. Each test fails until its issue is mended."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from zarr.codecs import BloscCodec

import halocline
from conftest import Cluster, started
from support import N, fresh


def known(reason: str, strict: bool = True) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=strict)


def along(dim: str, labels: Any, **coords: Any) -> xr.DataArray:
    return xr.DataArray(np.ones(len(labels)), {dim: labels, **coords}, dim, name="rain")


def days(*numbers: int) -> pd.DatetimeIndex:
    return pd.to_datetime([f"2020-01-{number:02}" for number in numbers])


def imported(cluster: Cluster, client: halocline.Client, *source: object) -> halocline.Array:
    cluster.run("import", *source, name := fresh())
    return client[name]


def is_appended(client: halocline.Client, name: str, more: xr.DataArray) -> bool:
    try:
        client.put(name, more, append_dim=str(more.dims[0]))
    except halocline.Invalid:
        return False
    return True


@pytest.fixture
def sharing(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster whose nodes may read the folder `shared`."""
    (shared := tmp_path / "shared").mkdir()
    (locations := tmp_path / "locations.toml").write_text(f'[[location]]\nurl = "file://{shared}"')
    with started(tmp_path / "cluster", "--locations", locations) as running:
        yield running


@known("a NetCDF-3 name keeps the NULs with which a renaming padded it")
def test_a_renamed_attribute_is_decoded(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("x", 2)
        file.createVariable("sst", "i2", ("x",))[:] = [100, -999]
        file["sst"].missing_value = np.int16(-999)
    with netCDF4.Dataset(path, "a") as file:
        file["sst"].renameAttribute("missing_value", "_FillValue")
    np.testing.assert_array_equal(imported(cluster, client, path).read(), [100, N])


@known("a missing duration among the cells is imported as the least int64")
def test_missing_durations_are_not_values(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    lengths = np.array([5, "NaT"], "m8[D]").astype("m8[ns]")
    xr.DataArray(lengths, dims="x", name="length").to_netcdf(tmp_path / "a.nc")
    cluster.run("import", tmp_path / "a.nc", name := fresh(), check=False)
    assert name not in client or int(client[name].count()) == 1


@known("an append compares a new label only with the last")
def test_an_unsorted_array_takes_no_time_twice(client: halocline.Client) -> None:
    client.put(name := fresh(), along("time", days(1, 10, 2)))
    assert not is_appended(client, name, along("time", days(10)))


@known("an append tells a float32 label from the number that it was rounded from")
def test_a_rounded_time_is_not_appended_twice(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    rain = along("time", pd.date_range("2020-01-01", periods=2, freq="h"))
    encoding: Any = {"time": {"dtype": "f4", "units": "days since 1950-01-01"}}
    rain.to_netcdf(tmp_path / "a.nc", encoding=encoding)
    name = imported(cluster, client, tmp_path / "a.nc").name
    assert not is_appended(client, name, rain.tail(time=1))


@known("an append of floats turns a missing int64 time into a number")
def test_an_append_keeps_earlier_dates(client: halocline.Client) -> None:
    units = {"units": "days since 2020-01-01"}
    first = along("time", days(1, 2), seen=("time", [0, np.iinfo("int64").min], units))
    before = client.put(name := fresh(), first)["seen"].values
    is_appended(client, name, along("time", days(3), seen=("time", [2.5], units)))
    assert str(client[name]["seen"].values[:2]) == str(before)


@known("a level is compared only where both files have it as a scalar")
def test_a_series_refuses_another_level_along_time(cluster: Cluster, tmp_path: Path) -> None:
    along("time", days(1), depth=5.0).to_netcdf(tmp_path / "top.nc")
    along("time", days(2), depth=("time", [100.0])).to_netcdf(tmp_path / "deep.nc")
    assert cluster.run("import", tmp_path / "*.nc", fresh(), check=False).returncode == 1


@known("an array's folder that is a link loses its coordinates")
def test_a_linked_array_keeps_its_coordinates(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    along("time", days(1, 2)).to_zarr(store := tmp_path / "a.zarr", consolidated=False)
    (store / "rain").symlink_to((store / "rain").rename(tmp_path / "rain"))
    assert "time" in imported(cluster, client, store / "rain").coords


@known("a Blosc frame that is no whole number of items loses its end")
def test_blosc_items_may_be_larger_than_cells(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    cells, blosc = np.arange(35, dtype="f4").reshape(5, 7), BloscCodec(typesize=8)
    store = tmp_path / "a.zarr"
    zarr.create_array(store, data=cells, chunks=(3, 5), shards=(6, 10), compressors=blosc)
    np.testing.assert_array_equal(imported(cluster, client, store).read(), cells)


# It passes if the kernel happens to write the page back between the two changes.
@known("a change through a mapping moves none of a file's times", strict=False)
def test_a_mapped_file_is_read_again(sharing: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "shared" / "a.nc"
    along("x", [2, 3]).to_netcdf(path, format="NETCDF3_64BIT")
    cells = np.memmap(path, ">f8", "r+", path.read_bytes().index(np.ones(2, ">f8").tobytes()), 2)
    with halocline.connect(sharing.dir) as client:
        for value in (5, 7):
            cells[:] = value
            stored = client.import_files(fresh(), f"file://{path}").result()
            np.testing.assert_array_equal(stored.read(), [value, value])
