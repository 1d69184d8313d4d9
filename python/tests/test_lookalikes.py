"""Unfinished and mixed files that no reader can refuse, since sound ones have the same bytes."""

import shutil
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import halocline
from conftest import Cluster
from support import fresh
from test_restores import as_release_020


def contents(store: Path) -> dict[Path, bytes]:
    return {it.relative_to(store): it.read_bytes() for it in store.rglob("*") if it.is_file()}


def test_a_half_written_netcdf3_file_equals_a_finished_one(tmp_path: Path) -> None:
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("x", 4)
        file.createVariable("sst", "f4", ("x",))[:2] = 281
        file.sync()
        unfinished = path.read_bytes()
    assert unfinished == path.read_bytes()


@pytest.mark.parametrize("form", [2, 3])
def test_a_half_written_store_equals_a_finished_one(tmp_path: Path, form: Any) -> None:
    def create(name: str) -> Any:
        cells: dict[str, Any] = {"shape": (4,), "chunks": (2,), "dtype": "f4", "fill_value": np.nan}
        return zarr.create_array(tmp_path / name, zarr_format=form, **cells)

    create("unfinished")[:2] = 281
    create("finished")[:] = [281, 281, np.nan, np.nan]
    assert contents(tmp_path / "unfinished") == contents(tmp_path / "finished")


def test_a_mix_of_two_exports_of_020_equals_a_sound_one(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    def export(cells: float, label: float) -> Path:
        client.put(name, xr.DataArray([cells], {"x": [label]}), overwrite=True)
        cluster.run("export", name, store := tmp_path / fresh())
        as_release_020(store)
        return store

    name = fresh()
    earlier, mixed, sound = export(1.0, 10.0), export(2.0, 20.0), export(2.0, 10.0)
    assert contents(mixed) != contents(sound)
    shutil.copytree(earlier / "x", mixed / "x", dirs_exist_ok=True)
    assert contents(mixed) == contents(sound)
