"""A file whose writer may not have finished is refused, until the user vouches for it."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import halocline
from importing import READERS, Importer, importer
from support import fresh

FLAG = "--allow-unwritten"
#: Ways to store 4 by 4 cells in chunks of 1 by 2.
CHUNKED = ["zarr 2", "zarr 3", "shards", "netcdf4", "hdf5 fixed", "hdf5 growing"]


@pytest.fixture(scope="module")
def files(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("files")) as started:
        yield started


def write(path: Path, form: str, *written: Any, steps: int = 4) -> np.ndarray[Any, Any]:
    """Writes ones to some parts of a variable, and gives the cells that it then has."""
    due = np.full((steps, 4), np.nan, "f4")
    sizes: dict[str, Any] = {"shape": due.shape, "chunks": (1, 2), "dtype": "f4"}

    def fill(variable: Any) -> None:
        for part in written:
            variable[part] = due[part] = 1

    if form == "netcdf4":
        with netCDF4.Dataset(path, "w") as file:
            dims = [file.createDimension("time", steps), file.createDimension("x", 4)]
            fill(file.createVariable("v", "f4", dims, chunksizes=(1, 2), fill_value=-9))
    elif form.startswith("hdf5"):
        with h5py.File(path, "w", libver="latest") as file:
            most = (None, 4) if form == "hdf5 growing" else None
            fill(file.create_dataset("v", fillvalue=np.nan, maxshape=most, **sizes))
    else:
        sizes |= {"shards": (2, 4)} if form == "shards" else {"zarr_format": int(form[-1])}
        fill(zarr.create_array(path, fill_value=np.nan, **sizes))
    return due


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("form", CHUNKED)
def test_a_last_step_with_no_chunk_needs_the_flag(files: Importer, reader: str, form: str) -> None:
    due = write(path := files.path(), form, np.s_[:3])
    told = files.refusal(f"{reader}{path}")
    assert "nothing was written at index 3" in told
    assert FLAG in told
    np.testing.assert_array_equal(files.load(f"{reader}{path}", FLAG), due)


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("form", CHUNKED)
def test_other_absent_chunks_are_counted(files: Importer, reader: str, form: str) -> None:
    due = write(path := files.path(), form, np.s_[2], np.s_[3, 2:])
    told = files.cluster.run("import", f"{reader}{path}", name := fresh()).stderr
    assert "found 5 chunks that the files do not store" in told
    np.testing.assert_array_equal(files.client[name], due)

    write(path := files.path(), form, np.s_[:])
    assert "do not store" not in files.cluster.run("import", f"{reader}{path}", fresh()).stderr


def test_an_index_of_many_levels_is_searched(files: Importer) -> None:
    write(path := files.path(), "netcdf4", np.s_[7:], steps=2500)
    assert "found 14 chunks" in files.cluster.run("import", path, fresh()).stderr
    write(path, "netcdf4", np.s_[:2499], steps=2500)
    assert FLAG in files.refusal(path)


def test_python_has_the_option_and_the_count(files: Importer) -> None:
    write(path := files.path(), "zarr 3", np.s_[:3])
    with pytest.raises(halocline.Invalid, match="allow_unwritten=True"):
        files.client.import_files(fresh(), f"file://{path}")
    with pytest.warns(UserWarning, match="found 2 chunks"):
        files.client.import_files(fresh(), f"file://{path}", allow_unwritten=True).result(60)


@pytest.mark.parametrize("dtype", ["f4", "i2"])
@pytest.mark.parametrize(
    ("form", "chunks"), [("NETCDF3_CLASSIC", None), ("NETCDF4", None), ("NETCDF4", (4, 2))]
)
def test_a_last_step_of_default_fills_needs_the_flag(
    files: Importer, form: Any, chunks: Any, dtype: str
) -> None:
    with netCDF4.Dataset(path := files.path(), "w", format=form) as file:
        dims = [file.createDimension("time", 4), file.createDimension("x", 5)]
        file.createVariable("v", dtype, dims, chunksizes=chunks)[:3] = 1
    assert FLAG in files.refusal(path)
    with netCDF4.Dataset(path, "a") as file:
        file["v"][3, 4] = 7
    assert files.load(path).read()[3, 4] == 7


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
@pytest.mark.parametrize(("ahead", "behind"), [("time", "v"), ("v", "time")])
def test_a_record_that_only_one_variable_has_needs_the_flag(
    files: Importer, form: Any, ahead: str, behind: str
) -> None:
    with netCDF4.Dataset(path := files.path(), "w", format=form) as file:
        dims = [file.createDimension("time", None), file.createDimension("x", 2)]
        file.createVariable("time", "i4", dims[:1])[:2] = [0, 1]
        file.createVariable("v", "f4", dims, fill_value=-9)[:2] = 1
        file[ahead][2] = 2
    assert f'variable "{behind}": nothing was written at index 2' in files.refusal(path)


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_a_map_that_ends_with_land_needs_no_flag(files: Importer, form: Any) -> None:
    cells = xr.DataArray([[1, 2], [np.nan, np.nan]], dims=("lat", "lon"), name="v")
    cells.to_netcdf(path := files.path(), format=form)
    np.testing.assert_array_equal(files.load(path), cells)


@pytest.mark.parametrize(
    ("side", "lost", "is_sound"), [(1, [], True), (1, [2], False), (2, [1], False), (5, [1], False)]
)
def test_only_one_label_may_be_a_stores_fill(
    files: Importer, side: int, lost: list[int], is_sound: bool
) -> None:
    days = xr.Dataset({"v": ("time", np.ones(6))}, {"time": range(6), "run": ("time", [0] * 6)})
    days.to_zarr(path := files.path(), consolidated=False, encoding={"time": {"chunks": side}})
    for chunk in lost:
        (path / f"time/c/{chunk}").unlink()
    if is_sound:
        xr.testing.assert_equal(files.load(path).to_xarray(), days.v)
    else:
        assert FLAG in files.refusal(path)


@pytest.mark.parametrize("width", [1, 3000])
def test_records_that_the_header_does_not_count_need_the_flag(files: Importer, width: int) -> None:
    with netCDF4.Dataset(path := files.path(), "w", format="NETCDF3_CLASSIC") as file:
        dims = [file.createDimension("time", None), file.createDimension("x", width)]
        file.createVariable("v", "f4", dims)[:8] = 1
    whole = path.read_bytes()
    # As the writer leaves it if it last synced after three, and has some bytes in its buffer.
    for buffered, held in [(0, 8), (2, 7)]:
        path.write_bytes(whole[:4] + (3).to_bytes(4, "big") + whole[8 : len(whole) - buffered])
        assert f"holds {held} records and its header counts 3" in files.refusal(path)
    assert files.load(path, FLAG).shape == (3, width)


@pytest.mark.parametrize("records", [1, 3])
def test_a_scalar_after_the_first_record_is_no_record(files: Importer, records: int) -> None:
    cells = xr.DataArray(np.ones(records), {"depth": 5.0}, "time", "v")
    cells.to_netcdf(path := files.path(), format="NETCDF3_CLASSIC", unlimited_dims=["time"])
    # SciPy's layout: the records come first, and the scalar is written over the second.
    whole = path.read_bytes()
    start = len(whole) - 8 * (records + 1)
    near, far = start.to_bytes(4, "big"), (start + 8).to_bytes(4, "big")
    header = far.join(part.replace(far, near) for part in whole[:start].split(near))
    path.write_bytes(header + np.array([1, 5] + [1] * (records - 2), ">f8").tobytes())
    if records == 1:
        xr.testing.assert_equal(files.load(path).to_xarray(), cells)
    else:
        assert '"depth" lies over its records' in files.refusal(path, FLAG)
