"""Sound files and appends that a guard against damage or repeats must let through."""

from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh

DAY = np.datetime64("2020-01-01", "ns")


def test_a_file_with_filling_off_and_two_unlimited_dimensions_is_read(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    cells = np.arange(24.0).reshape(6, 4)
    with h5py.File(path := tmp_path / "a.h5", "w", libver="latest") as file:
        most = (None, None)
        file.create_dataset("v", data=cells, chunks=(2, 2), maxshape=most, fill_time="never")
    cluster.run("import", path, name := fresh())
    np.testing.assert_array_equal(client[name], cells)


@pytest.mark.parametrize(
    ("dim", "same", "differing"),
    [
        ("time", {"year": 2020}, "month"),
        ("time", {"date": 20200101}, "datesec"),
        ("record", {"reftime": DAY}, "lead"),
        ("member", {"init": DAY}, "id"),
    ],
)
def test_a_part_that_another_coordinate_shows_to_be_new_is_appended_with_a_key(
    client: halocline.Client, dim: str, same: dict[str, Any], differing: str
) -> None:
    def part(label: int) -> xr.DataArray:
        coords = {name: (dim, [value]) for name, value in (same | {differing: label}).items()}
        return xr.DataArray(np.ones((1, 2)), dims=(dim, "x"), coords=coords)

    client.put(name := fresh(), part(1))
    with pytest.raises(halocline.Invalid, match="--key"):
        client.put(name, part(2), append_dim=dim)
    assert client.put(name, part(2), append_dim=dim, key=[*same, differing]).shape == (2, 2)


def test_an_export_within_another_store_gains_no_coordinates(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    outer = tmp_path / "outer.zarr"
    xr.Dataset(coords={"x": np.arange(6.0), "depth": 7.0}).to_zarr(outer, consolidated=False)
    client.put(name := fresh(), xr.DataArray(np.ones(6), dims="x"))
    cluster.run("export", name, outer / "backup")
    cluster.run("import", outer / "backup", restored := fresh())
    assert not list(client[restored].coords)
