"""An export that was cut, zeroed or mixed with another restores exactly, or is refused."""

import json
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from careless_bucket import Careless, careless
from importing import Importer, importer
from storage import BUCKET
from support import fresh, sea
from test_http import Http

MANIFEST = "halocline-manifest.json"
DATA = sea(4, 3, 5).assign_coords(area=(("lat", "lon"), np.ones((3, 5))))


@pytest.fixture(scope="module")
def bucket() -> Iterator[Careless]:
    with careless() as server:
        yield server


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, bucket: Careless) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("restores"), bucket.location) as running:
        yield running


def export(site: Importer, data: xr.DataArray, ending: str = ".zarr", **chunks: int) -> Path:
    site.client.put("sst", data, chunks=chunks or None, overwrite=True)
    site.cluster.run("export", "sst", path := site.path(ending))
    return path


def as_release_020(store: Path) -> None:
    """Leaves out of the manifests what 0.2.0 did not write."""
    for path in store.glob(f"*/{MANIFEST}"):
        manifest = json.loads(path.read_text())
        later = {"hashes", "coordinate_manifests"}
        path.write_text(json.dumps({key: manifest[key] for key in manifest.keys() - later}))


@pytest.mark.parametrize("is_old", [False, True])
def test_a_copy_that_lacks_an_array_or_its_manifest_is_refused(
    site: Importer, is_old: bool
) -> None:
    store = export(site, DATA)
    if is_old:
        as_release_020(store)
    xr.testing.assert_equal(site.load(store).to_xarray(), DATA)
    others = ["sst", "time", "lon"]
    for lost in [
        [f"sst/{MANIFEST}", "sst/c"],
        [f"lat/{MANIFEST}", "lat/c"],
        [f"sst/{MANIFEST}", "sst/c", "zarr.json", "time", "lat", "lon", "area"],
        [*others, "area"],
        [*others, "area", "zarr.json"],
        [*others, "lat", "zarr.json"],
        ["sst/zarr.json", f"sst/{MANIFEST}", "zarr.json", "area"],
    ]:
        copy = shutil.copytree(store, site.path())
        for path in (copy / name for name in lost):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        site.refusal(copy)


def test_a_coordinate_of_another_export_is_refused(site: Importer) -> None:
    tonight = sea(5, 3, 5)[1:].drop_vars("lon")
    for folder in ["time", "lon"]:
        store = export(site, tonight)
        shutil.copytree(export(site, DATA) / folder, store / folder, dirs_exist_ok=True)
        assert "from another export" in site.refusal(store)


def test_a_shard_with_the_same_index_and_other_cells_is_refused(site: Importer) -> None:
    def noise(seed: int) -> xr.DataArray:
        return xr.DataArray(np.random.default_rng(seed).integers(0, 256, (8, 4096), "u1"))

    old, new = export(site, noise(0), dim_0=1), export(site, noise(1), dim_0=1)
    shards = [(store / "sst/c/0/0").read_bytes() for store in (old, new)]
    assert shards[0] != shards[1]
    assert shards[0][-4:] == shards[1][-4:]
    (new / "sst/c/0/0").write_bytes(shards[0])
    assert "not the file that was exported" in site.refusal(new)


@pytest.mark.parametrize("ending", [".zarr", ".nc"])
def test_a_copy_made_by_xarray_is_no_export(site: Importer, ending: str) -> None:
    opened, copy = xr.load_dataset(export(site, DATA, ending)), site.path(ending)
    if ending == ".nc":
        opened.to_netcdf(copy, format="NETCDF3_64BIT")
    else:
        opened.to_zarr(copy, consolidated=False)
    xr.testing.assert_equal(site.load(copy).to_xarray(), DATA)


def test_an_export_that_was_deleted_after_it_finished_is_written_again(
    site: Importer, bucket: Careless
) -> None:
    array, place, held = site.client.put(fresh(), DATA), fresh(), threading.Event()
    http = Http(site.cluster.file["url"], site.cluster.file["token"])
    request = {"source": array.name, "version": 1, "url": f"s3://{BUCKET}/{place}"}
    bucket.before_read = lambda _: held.wait(60)
    assert not http.ok("POST", "/v1/exports?wait=0", request)["finished"]
    held.set()
    deadline = time.monotonic() + 60
    while f"{place}/zarr.json" not in bucket.objects:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    time.sleep(1)
    bucket.objects.clear()
    # If the export was still making sure of its files, it fails once.
    answers = (http("POST", "/v1/exports?wait=60", request) for _ in range(2))
    assert next(answer for status, answer in answers if status == 200)["finished"]
    xr.testing.assert_equal(site.load(request["url"]).to_xarray(), DATA)


def test_an_export_does_not_follow_a_link_into_a_read_only_location(tmp_path: Path) -> None:
    (tmp_path / "archive/2026").mkdir(parents=True)
    (tmp_path / "latest").symlink_to("archive/2026")
    with importer(tmp_path, f'[[location]]\nurl = "file://{tmp_path}/archive"') as own:
        own.client.put("sst", DATA)
        done = own.cluster.run("export", "sst", f"file://{tmp_path}/latest/a.zarr", check=False)
    assert "may only read" in done.stderr
    assert not list((tmp_path / "archive/2026").iterdir())
