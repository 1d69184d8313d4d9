"""NetCDF-4 files that h5py or an unusual writer made are read as netCDF4 reads them, or refused."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr

from importing import READERS, Importer, importer
from support import assert_same


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("netcdf4")) as running:
        yield running


def write_ones(path: Path) -> None:
    xr.Dataset({"sst": (("time", "x"), np.ones((2, 3)))}, {"time": [0, 1]}).to_netcdf(path)


def write_scaled(file: h5py.File, cells: Any, labels: list[str], **options: Any) -> h5py.Dataset:
    """A variable `sst`, on scales `d0`, `d1` and so on that have these labels."""
    sst = file.create_dataset("sst", data=cells, **options)
    for axis, label in enumerate(labels):
        file[f"d{axis}"] = np.arange(sst.shape[axis]) + 0.5
        file[f"d{axis}"].make_scale(label)
        sst.dims[axis].attach_scale(file[f"d{axis}"])
    return sst


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("is_soft", [True, False])
def test_a_cycle_of_links_is_not_followed(site: Importer, reader: str, is_soft: bool) -> None:
    write_ones(path := site.path(".nc"))
    with h5py.File(path, "a") as file:
        file.create_group("run")["parent"] = h5py.SoftLink("/") if is_soft else file["/"]
    assert_same(site.load(f"{reader}{path}").read(), np.ones((2, 3)))


def test_links_that_multiply_are_refused(site: Importer) -> None:
    write_ones(path := site.path(".nc"))
    with h5py.File(path, "a") as file:
        groups = [file.create_group(f"g{level}") for level in range(40)]
        for outer, inner in pairwise(groups):
            outer["left"] = outer["right"] = inner
    assert "its links give over" in site.refusal(path)


@pytest.mark.parametrize("reader", READERS)
def test_a_file_that_is_open_for_writing_is_refused(site: Importer, reader: str) -> None:
    with netCDF4.Dataset(path := site.path(".nc"), "w") as file:
        file.createDimension("x", 4)
        sst = file.createVariable("sst", "f4", ("x",))
        sst[:2] = 281
        file.sync()
        assert "open for writing" in site.refusal(f"{reader}{path}")
        sst[2:] = 281
    assert site.load(f"{reader}{path}").read().tolist() == [281] * 4


@pytest.mark.parametrize("kind", ["f4", "f8", "packed", "named"])
def test_what_a_file_without_filling_never_wrote_is_missing(site: Importer, kind: str) -> None:
    with netCDF4.Dataset(path := site.path(".nc"), "w") as file:
        file.set_fill_off()
        file.createDimension("time", None)
        file.createDimension("x", 3)
        file.createVariable("time", "f8", ("time",))[:] = np.arange(5)
        dtype: Any = kind if kind.startswith("f") else "i2"
        fill = -99 if kind == "named" else None
        sst = file.createVariable("sst", dtype, ("time", "x"), fill_value=fill, chunksizes=(1, 3))
        if kind == "packed":
            sst.scale_factor, sst.add_offset = 0.5, 273.0
        sst[0] = sst[2] = 280
        file.createVariable("never", "f4", ("x",))
    due = np.array([280, np.nan, 280, np.nan, np.nan])
    found = site.load(path, "--variable=sst", "--allow-unwritten")
    np.testing.assert_array_equal(found.read().T, [due] * 3)
    assert np.isnan(site.load(path, "--variable=never", "--allow-unwritten").read()).all()


@pytest.mark.parametrize("most", [None, (None, 4), (None, None)])
def test_every_index_of_chunks_shows_which_were_never_written(site: Importer, most: Any) -> None:
    due = np.full((3, 4), np.nan)
    with h5py.File(path := site.path(".nc"), "w", libver="v110") as file:
        settings = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
        settings.set_chunk((1, 2))
        settings.set_fill_time(h5py.h5d.FILL_TIME_NEVER)
        limits = tuple(side or h5py.h5s.UNLIMITED for side in most or due.shape)
        space = h5py.h5s.create_simple(due.shape, limits)
        h5py.h5d.create(file.id, b"sst", h5py.h5t.IEEE_F64LE, space, settings)
        file["sst"][0] = due[0] = file["sst"][2, 2:] = due[2, 2:] = 280
    np.testing.assert_array_equal(site.load(path).read(), due)


@pytest.mark.parametrize("labels", [["Time", "Latitude"], ["", ""]])
def test_a_dimension_is_named_after_its_scale_and_not_its_label(
    site: Importer, labels: list[str]
) -> None:
    with h5py.File(path := site.path(".nc"), "w") as file:
        write_scaled(file, np.ones((4, 3)), labels)
    array = site.load(path)
    xr.testing.assert_equal(array.to_xarray(), xr.load_dataset(path, engine="netcdf4")["sst"])
    assert "already has" in site.refusal(path, "--append-dim=d0", name=array.name)


def test_a_variable_may_have_the_name_of_its_second_dimension(site: Importer) -> None:
    values = np.arange(6.0).reshape(2, 3)
    with netCDF4.Dataset(path := site.path(".nc"), "w") as file:
        file.createDimension("x", 2)
        file.createDimension("y", 3)
        file.createVariable("y", "f8", ("x", "y"))[:] = values
        file.createVariable("v", "f8", ("x", "y")).coordinates = "y"
        file["v"][:] = 1
    assert_same(site.load(path).coords["y"].values, values)
    assert_same(site.load(path, "--variable=y").read(), values)


def test_a_dataset_without_dimensions_spoils_no_other(site: Importer) -> None:
    write_ones(path := site.path(".nc"))
    with h5py.File(path, "a") as file:
        file["plain"] = np.arange(2)
    assert site.load(path, "--variable=sst").dims == ("time", "x")
    assert "lacks NetCDF's dimensions" in site.refusal(path, "--variable=plain")


def test_a_file_may_have_very_many_global_attributes(site: Importer) -> None:
    write_ones(path := site.path(".nc"))
    with netCDF4.Dataset(path, "a") as file:
        file.setncatts({f"source_{number}": "x" * 450 for number in range(1500)})
    assert_same(site.load(path).read(), np.ones((2, 3)))


@pytest.mark.parametrize("most", [None, (None, 2)], ids=["fixed", "extensible"])
@pytest.mark.parametrize("steps", [40, 3000, 140_000])
def test_every_block_of_an_index_of_chunks_is_checked(
    site: Importer, most: tuple[None, int] | None, steps: int
) -> None:
    cells = np.arange(2.0 * steps).reshape(steps, 2)
    with h5py.File(path := site.path(".nc"), "w", libver="v110") as file:
        sst = write_scaled(file, cells, ["", ""], chunks=(1, 2), maxshape=most)
        places = [(step, 0) for step in (1, 10, steps // 2, steps - 1)]
        addresses = [sst.id.get_chunk_info_by_coord(it).byte_offset for it in places]
    assert_same(site.load(path, "--chunks=d0=50000").read(), cells)
    sound = path.read_bytes()
    for address in addresses:
        damaged = bytearray(sound)
        damaged[sound.rindex(address.to_bytes(8, "little"), sound.index(b"AHD"))] ^= 16
        path.write_bytes(damaged)
        assert "checksum" in site.refusal(path)
