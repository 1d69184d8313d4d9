"""A Zarr store gives the cells that its writer meant, whichever program that was."""

import gzip
import json
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.metadata.migrate_v3 import migrate_v2_to_v3

from importing import READERS, Importer, importer
from support import assert_same, fresh

N = np.nan
MODES = ["nczarr", "zarr"]


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("writers")) as started:
        yield started


def migrated(site: Importer, cells: Any, keeps_v2: bool, **encoding: Any) -> Path:
    data, path = xr.Dataset({"v": ("x", cells)}, {"x": range(len(cells))}), site.path()
    data.to_zarr(path, zarr_format=2, consolidated=False, encoding={"v": encoding})
    migrate_v2_to_v3(input_store=zarr.storage.LocalStore(path))
    for old in [] if keeps_v2 else list(path.rglob(".z*")):
        old.unlink()
    return path


def by_netcdf(site: Importer, mode: str, cells: Any, attrs: Any = (), **options: Any) -> Path:
    with netCDF4.Dataset(f"file://{(path := site.path())}#mode={mode},file", "w") as file:
        dims = [file.createDimension("x", len(cells))]
        file.createVariable("v", cells.dtype, dims, **options)[:] = cells
        file["v"].setncatts(dict(attrs))
    return path


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("keeps_v2", [True, False])
@pytest.mark.parametrize("dtype", ["f4", "i2"])
def test_a_migrated_store_keeps_its_mask(
    site: Importer, reader: str, keeps_v2: bool, dtype: str
) -> None:
    path = migrated(site, [0, N, 3], keeps_v2, dtype=dtype, _FillValue=-999)
    np.testing.assert_array_equal(site.load(f"{reader}{path}"), [0, N, 3])


@pytest.mark.parametrize(("cells", "fill"), [([0, 3], None), ([N, 3], 0)])
def test_only_the_old_metadata_says_what_a_migrated_zero_is(
    site: Importer, cells: Any, fill: int | None
) -> None:
    whole, bare = (migrated(site, cells, it, dtype="i2", _FillValue=fill) for it in (True, False))
    np.testing.assert_array_equal(site.load(whole), cells)
    assert "_FillValue = 0, and otherwise keep them with --no-valid-range" in site.refusal(bare)
    np.testing.assert_array_equal(site.load(bare, "--no-valid-range"), [0, 3])
    zarr.open_array(bare / "v", mode="r+").attrs["_FillValue"] = 0
    np.testing.assert_array_equal(site.load(bare), [N, 3])


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("marker", [2.0**100, -9999999, -999.9999, float(np.float32(1e20))])
def test_a_marker_masks_its_cells_though_the_netcdf_library_has_rounded_it(
    site: Importer, mode: str, dtype: str, marker: float
) -> None:
    cells = np.array([1, marker, marker * 1.0001], dtype)
    filled = by_netcdf(site, mode, cells, fill_value=marker)
    marked = by_netcdf(site, mode, cells, {"missing_value": cells[1]})
    for source in [filled, f"file://{marked}/v"]:
        np.testing.assert_array_equal(found := site.load(source), [1, N, cells[2]])
        assert not found.attrs


def test_another_writers_marker_is_exact(site: Importer) -> None:
    depth = xr.DataArray([-999.0002, N], dims="x", name="v")
    depth.to_zarr(path := site.path(), zarr_format=2, encoding={"v": {"_FillValue": -999}})
    np.testing.assert_array_equal(site.load(path), depth)


@pytest.mark.parametrize("mode", MODES)
def test_a_rounded_range_keeps_the_cells_at_its_ends(site: Importer, mode: str) -> None:
    cells = np.array([-1.2345612, 40.123412, 40.124])
    path = by_netcdf(site, mode, cells, {"valid_range": cells[:2]})
    np.testing.assert_array_equal(site.load(path), [*cells[:2], N])


@pytest.mark.parametrize(
    ("limits", "dtype", "due"),
    [([-5, 40], "f4", [15, 35, N]), ([-5, 40], "i2", [15, N, N]), ([-5.5, 40], "f8", [15, 35, N])],
)
def test_a_whole_range_is_read_by_its_recorded_type(
    site: Importer, limits: list[float], dtype: str, due: list[float]
) -> None:
    attrs = {"scale_factor": np.float32(0.5), "valid_range": np.array(limits, dtype)}
    typed, bare = (by_netcdf(site, mode, np.array([30, 70, 90], "i2"), attrs) for mode in MODES)
    np.testing.assert_array_equal(site.load(typed), due)
    if limits[0] % 1:
        np.testing.assert_array_equal(site.load(bare), due)
    else:
        assert "packed or unpacked" in site.refusal(bare)
        np.testing.assert_array_equal(site.load(bare, "--no-valid-range"), [15, 35, 45])


@pytest.mark.parametrize("folder", ["v", "."])
@pytest.mark.parametrize("field", [{"by": 1}, {"must_understand": True}, 1])
def test_an_unknown_field_is_refused_unless_it_may_be_ignored(
    site: Importer, folder: str, field: Any
) -> None:
    xr.DataArray([1, 2], name="v").to_zarr(path := site.path(), consolidated=False)
    known = json.loads((metadata := path / folder / "zarr.json").read_text())
    metadata.write_text(json.dumps(known | {"shift": field}))
    for source in [path, f"file://{path}/v"]:
        assert 'the field "shift"' in site.refusal(source)
    metadata.write_text(json.dumps(known | {"shift": {"must_understand": False}}))
    np.testing.assert_array_equal(site.load(path), [1, 2])


@pytest.mark.parametrize("dtype", ["i1", "u1", "i2", "f4", "f8"])
@pytest.mark.parametrize("options", [{}, {"compression": "zlib", "shuffle": True}])
def test_the_netcdf_librarys_bytes_and_shuffles_are_read(
    site: Importer, dtype: str, options: dict[str, Any]
) -> None:
    cells = np.arange(40, dtype=dtype)
    np.testing.assert_array_equal(site.load(by_netcdf(site, "nczarr", cells, **options)), cells)


def with_codecs(site: Importer, stored: Any, dtype: str, **codecs: Any) -> Path:
    """An array of `dtype`, whose codecs have turned its cells into the `stored` ones."""
    zarr.create_array(path := site.path(), data=stored)
    metadata = json.loads((path / "zarr.json").read_text()) | {"data_type": dtype, "fill_value": 0}
    metadata["codecs"][:0] = [{"name": it, "configuration": codecs[it]} for it in codecs]
    (path / "zarr.json").write_text(json.dumps(metadata))
    return path


def test_scale_offset_and_cast_value_are_undone(site: Importer) -> None:
    shorts, scaling = np.array([7, -99, 1234], "i2"), {"scale": 3.3, "offset": 273.15}
    cast = {"data_type": "int16", "scalar_map": {"decode": [[-99, "NaN"]]}}
    due = np.array([7, N, 1234], "f4") / np.float32(3.3) + np.float32(273.15)
    packed = with_codecs(site, shorts, "float32", scale_offset=scaling, cast_value=cast)
    assert_same(site.load(packed).read(), due)

    large = with_codecs(site, np.array([2**61 + 2]), "int64", scale_offset={"scale": 2})
    assert site.load(large).read().tolist() == [2**60 + 1]
    for inexact in [
        with_codecs(site, shorts, "int16", scale_offset={"scale": 2}),
        with_codecs(site, shorts, "int8", cast_value={"data_type": "int16"}),
    ]:
        assert "no exact value" in site.refusal(inexact)


@pytest.mark.parametrize("form", [2, 3])
@pytest.mark.parametrize("dtype", ["M8[ns]", ">M8[10s]", "M8[W]", "M8[M]", "M8[Y]", "m8[h]"])
def test_numpys_times_are_coordinates(site: Importer, form: Any, dtype: str) -> None:
    times = np.array([-13, 0, 50, "NaT"], dtype)
    names: Any = (
        {"attributes": {"_ARRAY_DIMENSIONS": ["x"]}} if form == 2 else {"dimension_names": ["x"]}
    )
    group = zarr.create_group(
        path := site.path(), zarr_format=form, attributes={"coordinates": "t"}
    )
    group.create_array("t", data=times, chunks=(1,), **names)
    group.create_array("v", data=np.ones(4), **names)
    np.testing.assert_array_equal(site.load(path).to_xarray().t, times)


def test_a_file_in_a_wrapper_is_refused_with_the_way_to_unwrap_it(site: Importer) -> None:
    xr.DataArray([1, 2], name="v").to_netcdf(plain := site.path(".nc"))
    with zipfile.ZipFile(wrapped := site.path(".nc"), "w") as archive:
        archive.write(plain, "data.nc")
    assert "unzip it first" in site.refusal(wrapped)
    wrapped.write_bytes(gzip.compress(plain.read_bytes()))
    assert "run gunzip" in site.refusal(wrapped)


@pytest.mark.parametrize("ending", [".zarr", ".nc"])
def test_xarray_opens_an_export_whose_units_give_no_dates(site: Importer, ending: str) -> None:
    lead, age = {"units": "hours since analysis"}, {"units": "days since last rain"}
    data = xr.DataArray([1.0, 2], {"tau": ("x", [0.0, 3], lead)}, "x", attrs=age)
    array = site.client.put(fresh(), data)
    site.cluster.run("export", array.name, path := site.path(ending))
    xr.testing.assert_equal(xr.load_dataset(path)[array.name], data)
    restored = site.load(path).to_xarray()
    assert (restored.attrs, restored.tau.attrs) == (age, lead)
