"""Packed integers stay packed on disk, however they arrive, and keep xarray's bits."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from support import assert_same_bytes, fresh, location, sea


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("packed")


@pytest.fixture(scope="module")
def cluster(folder: Path) -> Iterator[Cluster]:
    """Its bricks have the usual size, so that their padding hardly counts."""
    (folder / "in").mkdir()
    (folder / "locations.toml").write_text(location(folder / "in"))
    with started(folder / "cluster", "--locations", folder / "locations.toml") as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster: Cluster) -> Iterator[halocline.Client]:
    with halocline.connect(cluster.dir) as connected:
        yield connected


def write(folder: Path, kind: type[np.floating[Any]], drift: float) -> list[Path]:
    """Six files of four steps, whose packings drift apart."""
    data, series = sea(times=24), folder / "in" / fresh()
    series.mkdir()
    for index in range(6):
        scale, offset = kind(0.01 + drift * index / 1e5), kind(273.15 + drift * index)
        packing = {"dtype": "i2", "_FillValue": -32768, "scale_factor": scale, "add_offset": offset}
        part = data[4 * index : 4 * index + 4].to_dataset(name="sst")
        part.to_netcdf(series / f"{index}.nc", encoding={"sst": packing})
    return sorted(series.iterdir())


def joined(paths: list[Path]) -> xr.DataArray:
    return xr.concat([xr.load_dataset(path)["sst"] for path in paths], "time")


def assert_packed(cluster: Cluster, client: halocline.Client, name: str, due: Any) -> None:
    """It has the same bits, in less room than int16 would take."""
    assert_same_bytes(client.open(name).read().tobytes(), np.asarray(due).tobytes())
    assert json.loads(cluster.run("info", name, "--json").stdout)["stored_bytes"] < 2 * due.size


kinds = pytest.mark.parametrize("kind", [np.float32, np.float64])


@kinds
@pytest.mark.parametrize("scheme", ["", "file://"])
def test_a_series_is_stored_as_its_integers(
    cluster: Cluster, client: halocline.Client, folder: Path, kind: Any, scheme: str
) -> None:
    paths, name = write(folder, kind, drift=0.1), fresh()
    cluster.run("import", f"{scheme}{paths[0].parent}/*.nc", name)
    assert_packed(cluster, client, name, joined(paths))


@kinds
def test_appended_files_join_packed_tiles(
    cluster: Cluster, client: halocline.Client, folder: Path, kind: Any
) -> None:
    paths, name = write(folder, kind, drift=0.1), fresh()
    cluster.run("import", *paths[:3], name)
    cluster.run("import", paths[3], name, "--append-dim", "time")
    for path in paths[4:]:
        client.put(name, xr.load_dataset(path)["sst"], append_dim="time")
    assert_packed(cluster, client, name, joined(paths))


@kinds
def test_outputs_that_only_move_values_stay_packed(
    cluster: Cluster, client: halocline.Client, folder: Path, kind: Any
) -> None:
    paths, source, name = write(folder, kind, drift=0), fresh(), fresh()
    cluster.run("import", *paths, source)
    array, due = client.open(source), joined(paths).values
    array.isel(time=slice(1, None)).submit(name).result()
    assert_packed(cluster, client, name, due[1:])
    array.ffill("time").submit(name).result()
    for step in range(1, len(due)):
        due[step] = np.where(np.isnan(due[step]), due[step - 1], due[step])
    assert_packed(cluster, client, name, due)
