"""Sound but unusual files and labels, in imports and appends."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numcodecs
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from zarr.codecs import BloscCodec

import halocline
from conftest import Cluster, started
from support import N, fresh, location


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
    (locations := tmp_path / "locations.toml").write_text(location(shared))
    with started(tmp_path / "cluster", "--locations", locations) as running:
        yield running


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


def test_missing_durations_are_not_values(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    lengths = np.array([5, "NaT"], "m8[D]").astype("m8[ns]")
    xr.DataArray(lengths, dims="x", name="length").to_netcdf(tmp_path / "a.nc")
    np.testing.assert_array_equal(imported(cluster, client, tmp_path / "a.nc").read(), [5, N])
    xr.DataArray(lengths[:1], dims="x", name="length").to_netcdf(tmp_path / "b.nc")
    assert imported(cluster, client, tmp_path / "b.nc").dtype == np.int64
    cluster.run("import", tmp_path / "a.nc", name := fresh())
    cluster.run("import", tmp_path / "b.nc", name, "--append-dim=x")


def test_an_unsorted_array_takes_no_time_twice(client: halocline.Client) -> None:
    client.put(name := fresh(), along("time", days(1, 10, 2)))
    assert not is_appended(client, name, along("time", days(10)))
    assert is_appended(client, name, along("time", days(5)))


def test_a_rounded_time_is_not_appended_twice(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    rain = along("time", pd.date_range("2020-01-01", periods=2, freq="h"))
    encoding: Any = {"time": {"dtype": "f4", "units": "days since 1950-01-01"}}
    rain.to_netcdf(tmp_path / "a.nc", encoding=encoding)
    name = imported(cluster, client, tmp_path / "a.nc").name
    assert not is_appended(client, name, rain.tail(time=1))
    assert client.put(name, 2 * rain.tail(time=1), region="auto").read().tolist() == [1, 2]
    rain.tail(time=1).to_netcdf(tmp_path / "b.nc")
    assert "both have" in cluster.run("import", tmp_path / "*.nc", fresh(), check=False).stderr


def test_an_append_keeps_earlier_dates(client: halocline.Client) -> None:
    units = {"units": "days since 2020-01-01"}
    first = along("time", days(1, 2), seen=("time", [0, np.iinfo("int64").min], units))
    before = client.put(name := fresh(), first)["seen"].values
    assert is_appended(client, name, along("time", days(3), seen=("time", [2.5], units)))
    assert str(client[name]["seen"].values[:2]) == str(before)


def test_a_series_refuses_another_level_along_time(cluster: Cluster, tmp_path: Path) -> None:
    along("time", days(1), depth=5.0).to_netcdf(tmp_path / "top.nc")
    along("time", days(2), depth=("time", [100.0])).to_netcdf(tmp_path / "deep.nc")
    assert cluster.run("import", tmp_path / "*.nc", fresh(), check=False).returncode == 1


def test_a_linked_array_keeps_its_coordinates(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    along("time", days(1, 2)).to_zarr(store := tmp_path / "a.zarr", consolidated=False)
    (store / "rain").symlink_to((store / "rain").rename(tmp_path / "rain"))
    assert "time" in imported(cluster, client, store / "rain").coords


def test_blosc_items_may_be_larger_than_cells(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    cells, blosc = np.arange(35, dtype="f4").reshape(5, 7), BloscCodec(typesize=8)
    store = tmp_path / "a.zarr"
    zarr.create_array(store, data=cells, chunks=(3, 5), shards=(6, 10), compressors=blosc)
    np.testing.assert_array_equal(imported(cluster, client, store).read(), cells)


def test_a_mapped_file_is_read_again(sharing: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "shared" / "a.nc"
    along("x", [2, 3]).to_netcdf(path, format="NETCDF3_64BIT")
    cells = np.memmap(path, ">f8", "r+", path.read_bytes().index(np.ones(2, ">f8").tobytes()), 2)
    with halocline.connect(sharing.dir) as client:
        for value in (5, 7):
            cells[:] = value
            stored = client.import_files(fresh(), f"file://{path}").result()
            np.testing.assert_array_equal(stored.read(), [value, value])


def test_an_append_rounds_no_large_label(client: halocline.Client) -> None:
    ids = [2**60 + 1, 2**60 + 2, 2**60 + 3]
    client.put(name := fresh(), along("id", np.array(ids[:2], "u8")))
    assert is_appended(client, name, along("id", np.array(ids[2:], "i8")))
    assert client[name]["id"].values.tolist() == ids


def test_an_append_of_finer_durations_is_exported_whole(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    steps = np.array([0, 1000, 1500], "m8[ms]")
    along("step", steps[:2].astype("m8[s]")).to_netcdf(tmp_path / "a.nc")
    along("step", steps[2:]).to_netcdf(tmp_path / "b.nc")
    cluster.run("import", tmp_path / "*.nc", name := fresh(), "--concat-dim=step")
    client[name].to_netcdf(tmp_path / "out.cdf")
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "out.cdf").step, steps)


def test_an_append_refuses_another_level_along_time(client: halocline.Client) -> None:
    for first, second in [(5.0, ("time", [100.0])), (("time", [5.0]), 100.0)]:
        client.put(name := fresh(), along("time", days(1), depth=first))
        assert not is_appended(client, name, along("time", days(2), depth=second))
        assert is_appended(client, name, along("time", days(2), depth=("time", [5.0])))


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_characters_along_a_real_dimension_are_one_each(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, form: Any
) -> None:
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w", format=form) as file:
        file.createDimension("station", 3)
        file.createVariable("qc", "S1", ("station",))[:] = np.array([*"ABC"], "S1")
        file.createVariable("rain", "f4", ("station",)).coordinates = "qc"
        file["rain"][:] = 1
    assert imported(cluster, client, path)["qc"].values.tolist() == [*"ABC"]


@pytest.mark.filterwarnings("ignore:Numcodecs codecs")
@pytest.mark.parametrize(
    "names", ["zlib", "bz2", "blosc", "gzip", "crc32c", "gzip fletcher32", "crc32c blosc"]
)
@pytest.mark.parametrize("version", [2, 3])
def test_the_codecs_of_numcodecs_are_read_at_their_defaults(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, names: str, version: int
) -> None:
    cells, store = np.random.default_rng(1).random((40, 31)), tmp_path / "a.zarr"
    options: dict[str, Any] = {"data": cells, "chunks": (1, 20)}
    if version == 2:
        *filters, last = (numcodecs.get_codec({"id": name}) for name in names.split())
        zarr.create_array(store, zarr_format=2, filters=filters, compressors=last, **options)
    else:
        codecs: Any = [{"name": f"numcodecs.{it}", "configuration": {}} for it in names.split()]
        zarr.create_array(store, compressors=codecs, **options)
    np.testing.assert_array_equal(imported(cluster, client, store).read(), cells)


def test_a_plan_may_start_with_a_byte_order_mark(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    client.put(source := fresh(), along("x", [1, 2]))
    client.latest(source).cumsum("x").save(plan := tmp_path / "plan.json")
    plan.write_bytes(b"\xef\xbb\xbf" + plan.read_bytes())
    cluster.run("run", plan, name := fresh())
    assert client[name].read().tolist() == [1, 2]


def test_a_pattern_that_is_longer_than_any_path_is_refused(cluster: Cluster) -> None:
    done = cluster.run("import", "*" + "/a" * 3000, fresh(), check=False)
    assert "at most 4096 bytes" in done.stderr
