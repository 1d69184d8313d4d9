"""Datasets with scalars, fixed variables and what no array can hold, and their exports."""

import json
import shutil
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import Client, Invalid
from support import fresh

pytestmark = pytest.mark.filterwarnings("ignore:.*(consolidated|Consolidated)")


def day(number: int, **more: Any) -> xr.Dataset:
    time = ("time", [float(number)], {"units": "days since 2026-01-01"})
    return xr.Dataset({"sst": (("time", "x"), [[1.0 * number, 2.0]]), **more}, {"time": time})


def joined(
    cluster: Cluster, folder: Path, files: list[xr.Dataset], *flags: str
) -> tuple[str, list[str]]:
    """Imports the files, last first. Gives the dataset's name, and what was left out."""
    for nth, file in enumerate(files):
        file.to_netcdf(folder / f"{nth}.nc")
    paths = sorted(folder.glob("?.nc"), reverse=True)
    done = cluster.run("import", *paths, name := fresh(), "--dataset", "--json", *flags)
    return name, json.loads(done.stdout)["left_out"]


def test_fixed_variables_are_compared_by_what_they_mean(cluster: Cluster, tmp_path: Path) -> None:
    def file(nth: int) -> xr.Dataset:
        return day(
            nth,
            gain=xr.DataArray([1.0, 2.0], {"band": [443 + nth, 555]}),
            high=("x", [50.0 + nth, 1], {"valid_max": 10.0}),
            land=("x", [np.copysign(np.nan, nth - 1), 1]),
        )

    _, left_out = joined(cluster, tmp_path, [file(0), file(1)], "--no-valid-range")
    assert sorted(left_out) == ["gain", "high"]


def test_the_first_file_by_name_gives_the_list(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    attrs = {"title": "first", "missing_value": -999.0, "valid_range": [0, 1], "scale_factor": 2.0}
    files = [day(0).assign_attrs(attrs), day(1, salt=("time", [35.0]))]
    name, left_out = joined(cluster, tmp_path, files)
    assert (client.dataset(name).compute().attrs, left_out) == (attrs, ["salt"])


def test_a_masked_scalar_is_named_or_kept(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    day(0, depth=((), 6200.0, {"valid_max": 6000.0})).to_netcdf(path := tmp_path / "a.nc")
    assert "masked depth" in cluster.run("import", path, fresh(), "--dataset").stderr
    cluster.run("import", path, name := fresh(), "--dataset", "--no-valid-range")
    assert client.dataset(name).compute().depth == 6200


def test_a_fixed_variable_has_no_time(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    x = ("x", [0.5, 1.5], {"bounds": "x_bnds"})
    files = [day(nth, x=x, x_bnds=(("x", "nv"), [[0, 1], [1, 2]])) for nth in (0, 1)]
    files = [it.squeeze("time").assign_coords(run=nth, depth=5) for nth, it in enumerate(files)]
    name, _ = joined(cluster, tmp_path, files, "--assume-same")
    assert set(client[f"{name}.x_bnds"].coords) == {"x", "depth"}


def test_the_largest_variable_may_be_fixed(
    cluster: Cluster, client: Client, tmp_path: Path
) -> None:
    files = [day(nth, mask=(("z", "y", "x"), np.ones((2, 2, 2)))) for nth in (0, 1)]
    name, _ = joined(cluster, tmp_path, files)
    assert {k: it.shape for k, it in client.dataset(name).items()} == {
        "sst": (2, 2),
        "mask": (2, 2, 2),
    }


def test_a_file_of_profiles(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    dates = ("cast", [1.0, 2.0], {"units": "days since 1950-01-01"})
    variables = {"JULD": dates, "temp": ("cast", [3.0, 4.0]), "gain": ("level", [1, 2, 3])}
    xr.Dataset(variables, {"id": ("cast", [7, 8])}).to_netcdf(path := tmp_path / "a.nc")
    due = xr.load_dataset(path).set_coords("JULD")
    with netCDF4.Dataset(path, "a") as file:
        file.createDimension("entry", None)
        file.createVariable("log", "f4", ("entry", "cast"))
        file.createVariable("kernel", "f4", ("level", "level"))
    done = cluster.run("import", path, name := fresh(), "--dataset", "--key=id", "--json")
    assert sorted(json.loads(done.stdout)["left_out"]) == ["kernel", "log"]
    xr.testing.assert_equal(client.dataset(name).compute(), due)
    assert client[f"{name}.temp"].key == {"cast": ("id",)}


def test_a_store_zipped_with_its_folder(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    due = xr.Dataset({"u": ("x", [1.0]), "v": ("x", [2.0])}, attrs={"title": "Ocean"})
    due.to_zarr(tmp_path / "a.zarr")
    path = shutil.make_archive(str(tmp_path / "a"), "zip", tmp_path, "a.zarr")
    cluster.run("import", path, name := fresh(), "--dataset")
    xr.testing.assert_identical(client.dataset(name).compute(), due)


def test_a_half_copied_export_is_refused(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    for week in (1, 2):
        both = xr.Dataset({own: ("x", [1.0 * week]) for own in "uv"}, attrs={"week": week})
        client.put(fresh(), both).to_zarr(tmp_path / f"{week}.zarr")
    old, new = tmp_path / "1.zarr", tmp_path / "2.zarr"

    def refusal(path: Path, flag: str = "--dataset") -> str:
        return cluster.run("import", path, fresh(), flag, check=False).stderr

    shutil.copytree(new / "u", tmp_path / "part.zarr/u")
    assert '"v" is missing' in refusal(tmp_path / "part.zarr")
    shutil.copytree(new / "u", old / "u", dirs_exist_ok=True)
    assert "different exports" in refusal(old)
    assert "different exports" in refusal(old, "--variables=u,v")
    cluster.run("import", old, fresh(), "--variable=u")
    shutil.copytree(new / "v", old / "v", dirs_exist_ok=True)
    assert "zarr.json is missing, or is not" in refusal(old)


def test_a_netcdf_export_keeps_each_key(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    casts = xr.Dataset({"u": ("cast", [1.0]), "gain": ("x", [2.0])}, {"id": ("cast", [7])})
    client.put(fresh(), casts, key="id").to_netcdf(tmp_path / "a.nc")
    cluster.run("import", tmp_path / "a.nc", name := fresh(), "--dataset")
    assert (client[f"{name}.u"].key, client[f"{name}.gain"].key) == ({"cast": ("id",)}, {})


def test_map_converts_or_leaves_out(client: Client) -> None:
    x, crs = ("x", [0.5, 1.5], {"bounds": "x_bnds"}), ((), 0, {"grid_mapping_name": "mercator"})
    file = day(0, x=x, x_bnds=(("x", "nv"), [[0, 1], [1, 2]]), usual=284.0, crs=crs)
    with pytest.warns(match="scalar variables usual"):
        mapped = client.put(fresh(), file).isel(x=0, drop=True).map(lambda it: it - 273)
    assert set(mapped.compute()) == {"sst", "crs"}


def test_labels_in_other_units_are_not_merged(client: Client) -> None:
    def profile(units: str) -> halocline.Array:
        return client.put(fresh(), xr.DataArray([1.0], {"z": ("z", [10.0], {"units": units})}, "z"))

    with pytest.raises(Invalid, match="z is in 'm' and in 'cm'"):
        halocline.Dataset({"water": profile("m"), "mud": profile("cm")}).compute()


def test_arguments_of_a_dataset(client: Client, tmp_path: Path) -> None:
    stored: Any = client.put(fresh(), day(0, mask=("x", [0, 1])))
    assert stored.to_xarray(chunks={"time": 1}).mask.chunks == ((2,),)
    with pytest.raises(Invalid, match="overwrite is True or False"):
        stored.to_netcdf(tmp_path / "a.nc", overwrite="no")
    with pytest.raises(Invalid, match="overwrite is True or False"):
        stored.store(fresh(), overwrite="no")


def test_an_export_does_not_merge_heights_with_depths(
    client: halocline.Client, tmp_path: Path
) -> None:
    def along(*ways: str) -> halocline.Dataset:
        levels = [{"z": ("z", [2.0], {"positive": way} if way else {})} for way in ways]
        arrays = [client.put(fresh(), xr.DataArray([1.0], it)) for it in levels]
        return halocline.Dataset(dict(zip("abc", arrays, strict=True)))

    along("", "down", "Down").to_netcdf(tmp_path / "sound.nc")
    with pytest.raises(halocline.Invalid, match="not that of an earlier variable"):
        along("", "down", "up").to_netcdf(tmp_path / "mixed.nc")
