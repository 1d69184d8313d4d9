"""Several variables in one call, with their bounds and global attributes."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from halocline import Conflict, Invalid
from support import fresh, location, sea

pytestmark = pytest.mark.filterwarnings("ignore:.*(consolidated|Consolidated)")


def ocean() -> xr.Dataset:
    sst = sea(6, 4, 5).assign_attrs(grid_mapping="crs")
    sst.time.attrs["bounds"], sst.lat.attrs["bounds"] = "time_bnds", "lat_bnds"
    sst.time.encoding["units"] = "days since 2000-01-01"
    variables: dict[str, Any] = {
        "sst": sst,
        "count": sst.notnull().sum("lon").astype("int16").drop_attrs(deep=False),
        "depth": (("lat", "lon"), np.arange(20.0).reshape(4, 5)),
        "time_bnds": (("time", "nv"), sst.time.values[:, None] + np.array([0, 1], "m8[D]")),
        "lat_bnds": (("lat", "nv"), sst.lat.values[:, None] + [26, -26]),
        "crs": ((), np.int32(0), {"grid_mapping_name": "latitude_longitude"}),
    }
    found = xr.Dataset(variables, attrs={"title": "Tromsø", "levels": 3})
    return found.assign_coords(area=found.depth + 1)


DATA = ocean()


def check(found: xr.Dataset, due: xr.Dataset = DATA) -> None:
    xr.testing.assert_equal(found, due)
    assert found.attrs == due.attrs
    assert (found.time.attrs["bounds"], found.lat.attrs["bounds"]) == ("time_bnds", "lat_bnds")
    assert (found.sst.attrs["grid_mapping"], found.crs.attrs) == ("crs", due.crs.attrs)


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Three files of two days."""
    folder = tmp_path_factory.mktemp("ocean")
    for nth in range(3):
        DATA.isel(time=slice(2 * nth, 2 * nth + 2)).to_netcdf(folder / f"{nth}.nc")
    return folder


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, folder: Path) -> Iterator[Cluster]:
    (folder / "locations.toml").write_text(location(folder))
    with started(tmp_path_factory.mktemp("site"), "--locations", folder / "locations.toml") as it:
        yield it


@pytest.fixture(scope="module")
def stored(client: halocline.Client) -> halocline.Dataset:
    return client.put(fresh(), DATA, chunks={"time": 4})


def test_put_and_append(client: halocline.Client, folder: Path) -> None:
    name = fresh()
    client.put(name, xr.open_dataset(folder / "0.nc"))
    check(client.put(name, DATA.isel(time=slice(2, None)), append_dim="time").to_xarray())
    assert name in client
    assert client[f"{name}.depth"].version == 1


def test_bounds_that_xarray_calls_coordinates(client: halocline.Client, folder: Path) -> None:
    found = client.put(fresh(), xr.open_dataset(folder / "0.nc", decode_coords="all")).compute()
    check(found.reset_coords("crs"), DATA.isel(time=slice(2)))


@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_exports_open_in_xarray_and_import_again(
    cluster: Cluster,
    client: halocline.Client,
    stored: halocline.Dataset,
    tmp_path: Path,
    ending: str,
) -> None:
    path, name = tmp_path / f"all.{ending}", fresh()
    (stored.to_netcdf if ending == "nc" else stored.to_zarr)(path)
    check(xr.open_dataset(path))
    cluster.run("import", path, name, "--dataset")
    check(client.dataset(name).compute())
    part, near = tmp_path / f"part.{ending}", ["--sel", "lat=20", "--method", "nearest"]
    cluster.run("export", name, part, "--isel", "time=1:3", *near)
    check(xr.open_dataset(part), DATA.isel(time=slice(1, 3)).sel(lat=20, method="nearest"))


@pytest.mark.parametrize("scheme", ["", "file://"])
def test_a_series_on_the_command_line(site: Cluster, folder: Path, scheme: str) -> None:
    name = fresh()
    site.run("import", f"{scheme}{folder}/[01].nc", name, "--dataset", "--chunks", "time=3")
    more = site.run(
        "import", f"{scheme}{folder}/2.nc", name, "--dataset", "--append-dim=time", "--json"
    )
    assert len(json.loads(more.stdout)["jobs"]) == 3
    found = halocline.connect(site.dir).dataset(name)
    check(found.compute())
    assert found.sst.chunks[0] == 3
    again = site.run("import", f"{scheme}{folder}/2.nc", name, "--dataset", check=False)
    assert "--overwrite" in again.stderr


def test_a_series_on_the_nodes(site: Cluster, folder: Path) -> None:
    client, name = halocline.connect(site.dir), fresh()
    client.import_dataset(name, f"file://{folder}/[01].nc")
    with pytest.warns(match="^depth do not"):
        check(client.import_dataset(name, f"file://{folder}/2.nc", append_dim="time").to_xarray())
    assert list(client.import_dataset(fresh(), f"file://{folder}/*.nc", "sst")) == ["sst"]
    with pytest.raises(Invalid, match='no array "sss"'):
        client.import_dataset(fresh(), f"file://{folder}/*.nc", ["sss"])


def test_files_of_one_step_each(cluster: Cluster, client: halocline.Client, tmp_path: Path) -> None:
    due = DATA.drop_vars("depth").assign(note=("lat", list("abcd")))
    for nth in range(6):
        due.isel(time=nth).to_netcdf(tmp_path / f"{nth}.nc")
    done = cluster.run("import", tmp_path / "*.nc", name := fresh(), "--dataset")
    assert "note cannot" in done.stderr
    cluster.run("export", name, tmp_path / "all.zarr")
    for found in (client.dataset(name).compute(), xr.open_dataset(tmp_path / "all.zarr")):
        check(found, due.drop_vars("note"))


def test_what_differs_between_files_is_named(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    for nth in range(4):
        units = {"time": {"units": f"days since 200{nth // 2}-01-01"}}
        day = DATA.isel(time=[nth]).assign(mean=nth, ice=DATA.lat * (nth == 1))
        day.to_netcdf(tmp_path / f"{nth}.nc", encoding=units)
    done = cluster.run("import", tmp_path / "*.nc", name := fresh(), "--dataset", "--json")
    assert sorted(json.loads(done.stdout)["left_out"]) == ["ice", "mean", "time_bnds"]
    assert set(client.dataset(name).compute()) == {"sst", "count", "depth", "lat_bnds", "crs"}

    cluster.run("import", tmp_path / "0.nc", name := fresh(), "--dataset")
    append = [name, "--dataset", "--append-dim=time", "--assume-same"]
    assert "depth, ice, mean do not" in cluster.run("import", tmp_path / "1.nc", *append).stderr
    cluster.run("import", tmp_path / "2.nc", *append)
    np.testing.assert_array_equal(client.dataset(name).compute().time_bnds, DATA.time_bnds[:3])
    with pytest.warns(match="^depth do not"):
        client.put(name, DATA.isel(time=[3]).assign(depth=DATA.depth + 1), append_dim="time")


def test_variables_of_times(client: halocline.Client) -> None:
    times = xr.Dataset(
        {"run": DATA.time[0].drop_vars("time"), "lead": DATA.time - DATA.time.values[0]}
    )
    xr.testing.assert_equal(client.put(fresh(), times).compute(), times)


def test_results(stored: halocline.Dataset, client: halocline.Client, tmp_path: Path) -> None:
    means = (
        stored[["sst", "time_bnds", "lat_bnds"]]
        .assign(twice=stored.sst * 2)
        .map(lambda x: x.max("time"))
    )
    assert list(means) == ["sst", "twice", "lat_bnds"]
    means.to_netcdf(tmp_path / "means.nc")
    means.store(name := fresh())
    due = DATA[["sst", "lat_bnds", "crs"]].assign(
        sst=DATA.sst.max("time"), twice=2 * DATA.sst.max("time")
    )
    for found in (
        means.compute(),
        xr.open_dataset(tmp_path / "means.nc"),
        client.dataset(name).compute(),
    ):
        xr.testing.assert_equal(found, due.drop_vars("time"))
    assert not [it for it in client if it.startswith(".")]


def test_an_append_that_is_cut_short(client: halocline.Client, tmp_path: Path) -> None:
    name, later = fresh(), DATA.isel(time=slice(2, None))
    client.put(name, DATA.isel(time=slice(2)))
    with pytest.raises(Invalid) as refusal:
        client.put(name, later.assign(sst=later.sst.assign_attrs(units="K")), append_dim="time")
    assert "variable 'sst'. Nothing was stored" in refusal.value.__notes__[0]
    check(client.dataset(name).compute(), DATA.isel(time=slice(2)))
    client.put(f"{name}.count", later["count"], append_dim="time")
    with pytest.raises(Invalid, match="has length"):
        client.dataset(name).to_netcdf(tmp_path / "part.nc")
    with pytest.raises(Invalid, match="labels differ"):
        client.dataset(name).to_xarray()
    check(client.put(name, later[["sst", "time_bnds"]], append_dim="time").compute())


def test_refusals_store_nothing(
    client: halocline.Client, stored: halocline.Dataset, tmp_path: Path
) -> None:
    name, taken = fresh(), stored.sst.name.removesuffix(".sst")
    shifted = stored.sst.assign_coords(lon=stored.lon + 1)
    calls: dict[str, Any] = {
        "variable 'note'": lambda: client.put(name, DATA.assign(note=("lat", list("abcd")))),
        "no dimension 'tim'": lambda: client.put(name, DATA, chunks={"tim": 1}),
        "written to one array": lambda: client.put(name, DATA, region="auto"),
        "may not contain": lambda: client.put(name, DATA.rename(count="a/b")),
        "is a dataset": lambda: client[taken],
        "not a dataset": lambda: client.dataset(stored.sst.name),
        'coordinate "lon"': lambda: stored.assign(b=shifted).to_zarr(tmp_path / "a.zarr"),
        "name of a coordinate": lambda: stored.assign(lon=stored.sst).to_zarr(tmp_path / "a.zarr"),
    }
    for message, call in calls.items():
        with pytest.raises(Invalid, match=message):
            call()
    with pytest.raises(Conflict, match="overwrite"):
        client.put(taken, DATA)
    assert not [it for it in client if it.startswith(name)]
    assert not list(tmp_path.iterdir())
