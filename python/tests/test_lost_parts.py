"""An import loses no step, chunk or coordinate without a word."""

import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr

from importing import READERS, Importer, importer
from support import fresh


@pytest.fixture(scope="module")
def files(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("files")) as started:
        yield started


def days(start: int, stop: int, width: int = 2) -> xr.Dataset:
    cells = np.arange(start * width, stop * width, dtype="f4").reshape(-1, width)
    time = ("time", np.arange(start, stop, dtype="i4") + 1, {"units": "days since 2020-01-01"})
    return xr.Dataset({"v": (("time", "x"), cells)}, {"time": time})


def store(files: Importer, form: Any, consolidated: bool = False) -> Path:
    path, encoding = files.path(".zarr"), {"v": {"chunks": (1, 1)}}
    days(0, 3).to_zarr(path, zarr_format=form, consolidated=consolidated, encoding=encoding)
    return path


@pytest.mark.parametrize("reader", [*READERS, "zip"])
@pytest.mark.parametrize(("form", "key"), [(2, "v/2.1"), (2, "time/0"), (3, "v/c/2/1")])
def test_a_chunk_that_is_still_a_draft_is_not_taken_as_missing(
    files: Importer, reader: str, form: int, key: str
) -> None:
    def source() -> str:
        return shutil.make_archive(str(path), "zip", path) if reader == "zip" else f"{reader}{path}"

    path = store(files, form)
    draft = (path / key).rename((path / key).with_suffix(f".{uuid.uuid4().hex}.partial"))
    assert draft.name in files.refusal(source())

    shutil.copy(draft, path / key)  # A retry leaves the draft of the first try.
    np.testing.assert_array_equal(files.load(source()), days(0, 3).v)


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize(("form", "key"), [(2, "v/2.1"), (2, "time"), (3, "v/c/2")])
def test_a_dead_link_in_a_store_is_not_taken_as_missing(
    files: Importer, reader: str, form: int, key: str
) -> None:
    path = store(files, form)
    for unrelated in ("notes", "v/notes"):
        (path / unrelated).symlink_to(files.path())
    (path / key).symlink_to(moved := (path / key).rename(files.path()))
    assert list(files.load(f"{reader}{path}").coords) == ["time"]

    moved.rename(files.path())
    assert "leads nowhere" in files.refusal(f"{reader}{path}")
    assert "leads nowhere" in files.refusal(f"{reader}{path}/v")


@pytest.mark.parametrize("reader", READERS)
def test_attributes_behind_a_dead_link_are_missed(files: Importer, reader: str) -> None:
    (attrs := (path := store(files, 2)) / "v/.zattrs").unlink()
    attrs.symlink_to("../annex/attrs")
    assert "leads nowhere" in files.refusal(f"{reader}{path}")


def test_a_coordinate_that_has_lost_its_metadata_is_missed(files: Importer) -> None:
    (store_path := store(files, 2)).joinpath("time/.zarray").unlink()
    assert 'coordinate "time"' in files.refusal(store_path)


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("pattern", ["*/*.nc", "**/*.nc", "20*/a.nc"])
def test_a_pattern_does_not_pass_over_a_dead_link_to_a_folder(
    files: Importer, reader: str, pattern: str
) -> None:
    top, elsewhere = files.path(), files.path()
    for day, folder in enumerate([top / "2020", elsewhere, top / "2022"]):
        folder.mkdir(parents=True)
        days(day, day + 1).to_netcdf(folder / "a.nc")
    (top / "2021.feb").symlink_to(elsewhere)
    for unrelated in [".lock"] if "**" in pattern else [".lock", "2020/plot.png"]:
        (top / unrelated).symlink_to(files.path())
    assert files.load(f"{reader}{top}/{pattern}").shape == (3, 2)

    elsewhere.rename(files.path())
    assert "2021.feb is a link that leads nowhere" in files.refusal(f"{reader}{top}/{pattern}")
    assert files.load(f"{reader}{top}/202[02]/*.nc").shape == (2, 2)


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize(("form", "copy"), [(2, ".zmetadata"), (3, "zarr.json")])
def test_consolidated_metadata_may_lag_an_append_but_not_lead_it(
    files: Importer, form: Any, copy: str
) -> None:
    before, after = store(files, form, consolidated=True), store(files, form, consolidated=True)
    xr.decode_cf(days(3, 5)).to_zarr(after, append_dim="time")
    old, new = (before / copy).read_bytes(), (after / copy).read_bytes()
    (after / copy).write_bytes(old)
    np.testing.assert_array_equal(files.load(after), days(0, 5).v)
    (before / copy).write_bytes(new)
    assert "consolidated metadata gives it [5" in files.refusal(before)


def test_a_netcdf3_stream_must_end_with_a_record(files: Importer) -> None:
    with netCDF4.Dataset(path := files.path(".nc"), "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("time", None)
        file.createDimension("x", 3000)
        file.createVariable("v", "f4", ("time", "x"))[:8] = 1
    whole = path.read_bytes()
    stream = whole[:4] + b"\xff" * 4 + whole[8:]
    path.write_bytes(stream[:-100])
    assert "cut short" in files.refusal(path)
    for sound in (stream, whole + b"\7" * 5000):
        path.write_bytes(sound)
        assert files.load(path).shape == (8, 3000)


@pytest.mark.parametrize(
    ("named", "due"),
    [
        ("lat own", "lat own"),
        ("/geo/lon ../lat", "lat lon"),
        ("./own ../geo/lon nowhere ../../lat", "lon own"),
        ("own, lat", "lat own"),
        (["own", "lat"], "lat own"),
    ],
)
def test_a_coordinate_is_found_however_it_is_named(files: Importer, named: Any, due: str) -> None:
    with netCDF4.Dataset(path := files.path(".nc"), "w") as file:
        file.createDimension("x", 2)
        for value, name in enumerate(["lat", "own", "geo/lon", "sea/own", "sea/v"]):
            file.createVariable(name, "f4", ("x",))[:] = value
        file["sea/v"].setncattr_string("coordinates", named)
    coords = files.load(path, "--variable", "v").to_xarray().coords
    values = {"lat": 0, "lon": 2, "own": 3}
    assert {name: coords[name].values[0] for name in coords} == {
        it: values[it] for it in due.split()
    }


def test_every_scale_on_an_axis_is_a_coordinate(files: Importer) -> None:
    with h5py.File(path := files.path(".h5"), "w") as file:
        cells = file.create_dataset("v", data=np.ones((3, 3)))
        for axis, name in [(0, "time"), (0, "step"), (1, "grid/x")]:
            file.create_dataset(name, data=np.arange(3.0)).make_scale()
            cells.dims[axis].attach_scale(file[name])
    coords = files.load(path).to_xarray().coords
    due = {"time": ("time",), "step": ("time",), "x": ("x",)}
    assert {name: coords[name].dims for name in coords} == due


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4", "zarr"])
@pytest.mark.parametrize(
    ("encoding", "word"), [("latin9", "œ€"), ("ISO-8859-1", "½¤"), ("utf-16-le", "Ω")]
)
def test_text_is_read_in_its_encoding(files: Importer, form: Any, encoding: str, word: str) -> None:
    names = ["Tromsø", word]
    stored = ("x", np.char.encode(names, encoding), {"_Encoding": encoding})
    dataset, path = days(0, 1).assign_coords(station=stored), files.path()
    if form == "zarr":
        dataset.to_zarr(path, zarr_format=2)
    else:
        dataset.to_netcdf(path, format=form, engine="netcdf4")
    assert files.load(path).to_xarray().station.values.tolist() == names


def test_an_export_does_not_merge_two_coordinates(files: Importer) -> None:
    cells = xr.DataArray(np.ones(2), dims="x", coords={"e\u0301": 1.0, "\xe9": 2.0})
    files.client.put(name := fresh(), cells)
    assert (
        "export to Zarr" in files.cluster.run("export", name, files.path(".nc"), check=False).stderr
    )
    files.cluster.run("export", name, path := files.path(".zarr"))
    assert len(files.load(path).coords) == 2


def test_a_variable_takes_no_coordinate_that_is_another_groups(files: Importer) -> None:
    with h5py.File(path := files.path(".h5"), "w") as file:
        for name, labels in [("axes/depth", [10, 20]), ("depth", [700, 800])]:
            file.create_dataset(name, data=labels).make_scale()
        file.create_dataset("sea/v", data=[1.0, 2.0]).dims[0].attach_scale(file["axes/depth"])
        file["height"], file["air"] = 2.0, 280.0
        file["air"].attrs["coordinates"] = "height"
    coords = files.load(path, "--variable", "v").to_xarray().coords
    assert {name: coords[name].values.tolist() for name in coords} == {"depth": [10, 20]}


def test_a_store_of_the_netcdf_library_keeps_its_scalars_and_fills(files: Importer) -> None:
    with netCDF4.Dataset(f"file://{(path := files.path())}#mode=nczarr,file", "w") as file:
        file.createDimension("x", 3)
        file.createVariable("depth", "f8")[...] = 5
        file.createVariable("v", "f8", ("x",))[:2] = 1
        file["v"].coordinates = "depth"
    due = xr.DataArray([1, 1, np.nan], {"depth": 5.0}, "x")
    xr.testing.assert_equal(files.load(path).to_xarray(), due)


@pytest.mark.parametrize("having", [0, 1])
def test_a_series_names_the_coordinates_that_some_file_lacks(files: Importer, having: int) -> None:
    (folder := files.path()).mkdir()
    for day in range(2):
        more = {"orbit": ("time", [7]), "run": 1} if day == having else {}
        days(day, day + 1).assign_coords(more).to_netcdf(folder / f"{day}.nc")
    assert '"orbit run" are left out' in files.cluster.run("import", folder / "*", fresh()).stderr
    with pytest.warns(UserWarning, match="orbit run are left out"):
        files.client.import_files(fresh(), f"file://{folder}/*").result(60)


@pytest.mark.parametrize(
    ("label", "texts"), [("units", [".1 mm", "mm"]), ("long_name", ["days > 0", "days < 0"])]
)
def test_a_sign_is_not_lost_from_a_label(files: Importer, label: str, texts: list[str]) -> None:
    (folder := files.path()).mkdir()
    for day, text in enumerate(texts):
        cells = days(day, day + 1).v.assign_attrs({"long_name": "rain", label: text})
        cells.rename(f"v{day}").to_netcdf(folder / f"{day}.nc")
    assert "does not fit" in files.refusal(folder / "*")


def test_what_a_group_below_names_is_not_inherited(files: Importer) -> None:
    with netCDF4.Dataset(path := files.path(".nc"), "w") as file:
        file.createDimension("x", 2)
        for name in ("height", "sst", "air/tas"):
            file.createVariable(name, "f4", ("x",))[:] = 2
        file["air/tas"].coordinates = "height"
    assert not list(files.load(path, "--variable", "sst").coords)


@pytest.mark.parametrize("odd", [np.zeros((3, 2)), np.zeros(3, "f4,i4")])
def test_a_further_scale_that_is_no_coordinate_is_passed_over(files: Importer, odd: Any) -> None:
    with h5py.File(path := files.path(".h5"), "w") as file:
        cells = file.create_dataset("v", data=np.ones(3))
        for name, labels in [("x", np.arange(3)), ("odd", odd)]:
            file.create_dataset(name, data=labels).make_scale()
            cells.dims[0].attach_scale(file[name])
    assert list(files.load(path, "--variable", "v").coords) == ["x"]
