"""An export that was cut, zeroed or mixed with another restores exactly, or is refused."""

import json
import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cftime
import numpy as np
import pytest
import xarray as xr

import halocline
from careless_bucket import Careless, careless
from importing import Importer, importer
from storage import BUCKET
from support import fresh, location, sea
from test_http import Http

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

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
    flags = ["--unverified"] if is_old else []
    xr.testing.assert_equal(site.load(store, *flags).to_xarray(), DATA)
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
        site.refusal(copy, *flags)


def test_an_export_without_hashes_is_restored_only_on_request(site: Importer) -> None:
    as_release_020(store := export(site, DATA))
    zipped = shutil.make_archive(str(site.path()), "zip", store)
    for source in [store, store / "sst", store / "area", zipped, f"file://{store}"]:
        assert "--unverified" in site.refusal(source)
    restored = site.client.import_files(fresh(), f"file://{store}", unverified=True).result(60)
    xr.testing.assert_equal(restored.to_xarray(), DATA)


def test_a_coordinate_of_another_export_is_refused(site: Importer) -> None:
    tonight = sea(5, 3, 5)[1:].drop_vars("lon")
    for folder in ["time", "lon"]:
        store = export(site, tonight)
        shutil.copytree(export(site, DATA) / folder, store / folder, dirs_exist_ok=True)
        assert "from another export" in site.refusal(store)


def test_an_export_inside_another_store_gains_none_of_its_coordinates(site: Importer) -> None:
    DATA.assign_coords(depth=5.0).to_dataset(name="sst").to_zarr(outer := site.path())
    site.client.put(fresh(), DATA.values, ["time", "lat", "lon"]).to_zarr(outer / "backup")
    assert not site.load(outer / "backup").coords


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


@pytest.mark.parametrize(("scheme", "ending"), [("", ".zarr"), ("", ".nc"), ("file://", ".zarr")])
def test_a_restored_archive_takes_what_the_archive_took(
    site: Importer, scheme: str, ending: str
) -> None:
    days, put = sea(3, 3, 5).rename("analysed_sst").drop_attrs(), site.client.put
    put(name := fresh(), days[:1])
    put(name, days[1:2].assign_attrs(units="K"), append_dim="time")
    site.cluster.run("export", name, f"{scheme}{(path := site.path(ending))}")
    assert "halocline:" not in str(xr.load_dataset(path)[name].attrs)
    restored = site.load(f"{scheme}{path}").name
    for other in [days[2:].rename("salinity"), days[2:].assign_attrs(units="degC")]:
        with pytest.raises(halocline.Invalid, match="does not fit"):
            put(restored, other, append_dim="time")
    assert put(restored, days[2:], append_dim="time").shape == days.shape


@pytest.mark.parametrize("ending", [".zarr", ".nc"])
def test_odd_attributes_are_exported_and_restored(site: Importer, ending: str) -> None:
    attrs = {"history": "x" * 700_000, "qualite\u0301": "good", "grid_mapping": "crs"}
    data = DATA.copy(deep=True).assign_attrs(attrs).assign_coords({"a:": 1.0})
    data["lat"].attrs["bounds"] = "lat_bnds"
    opened = xr.load_dataset(path := export(site, data, ending))["sst"]
    assert "good" in opened.attrs.values()
    assert not {"grid_mapping", "bounds"} & {*opened.attrs, *opened.lat.attrs}
    restored = site.load(path).to_xarray()
    xr.testing.assert_equal(restored, data)
    assert restored.attrs["history"] == attrs["history"]
    assert (restored.grid_mapping, restored.lat.bounds) == ("crs", "lat_bnds")


@pytest.mark.parametrize("ending", [".zarr", ".nc"])
def test_a_missing_cftime_date_is_shown_as_no_other(site: Importer, ending: str) -> None:
    attrs = {"units": "days since 2000-01-01", "calendar": "360_day"}
    data = xr.DataArray(np.ones(3), {"seen": ("x", [1, np.nan, 30], attrs)}, ["x"])
    seen = xr.load_dataset(path := export(site, data, ending)).seen
    assert seen.isnull().values.tolist() == [False, True, False]
    assert str(cftime.num2date(30, seen.units, seen.calendar)) == "2000-02-01 00:00:00"
    assert str(site.load(path)["seen"].values) == str(site.client["sst"]["seen"].values)


def test_a_path_of_another_format_is_given_no_store(site: Importer) -> None:
    name, path = site.client.put(fresh(), DATA).name, site.path(".csv")
    assert "not .csv" in site.cluster.run("export", name, path, check=False).stderr
    assert not path.exists()


def test_a_shard_is_not_fetched_again_for_each_chunk(site: Importer, bucket: Careless) -> None:
    data, url, reads = sea(16, 39, 59), f"s3://{BUCKET}/{fresh()}", list[str]()
    site.client.put(fresh(), data, chunks=(1, 4, 6)).export(url)
    bucket.before_read = reads.append
    xr.testing.assert_equal(site.load(url).to_xarray(), data)
    assert len([key for key in reads if key.endswith("/c/0/0/0")]) < 40


def test_an_unfinished_export_is_named_to_whoever_exports_a_later_version(
    site: Importer, bucket: Careless
) -> None:
    name, place = site.client.put(fresh(), DATA[:3]).name, fresh()
    bucket.forgotten = {f"{place}/{name}/c/0/0/0"}
    url = f"s3://{BUCKET}/{place}"
    assert site.cluster.run("export", name, url, check=False).returncode == 1
    bucket.forgotten = set()
    site.client.put(name, DATA[3:], append_dim="time")
    assert f"export {name}@1 to finish" in site.cluster.run("export", name, url, check=False).stderr
    site.cluster.run("export", f"{name}@1", url)
    xr.testing.assert_equal(site.load(url).to_xarray(), DATA[:3])


def test_two_exports_that_both_find_a_place_empty_do_not_both_write(
    site: Importer, bucket: Careless
) -> None:
    name, place, both = site.client.put(fresh(), DATA).name, fresh(), threading.Barrier(2)
    site.client.put(name, DATA + 1, overwrite=True)
    held: list[str] = []

    def hold_the_first_writes(key: str) -> None:
        held.append(key)
        if len(held) <= 2:
            both.wait(60)
            # The second lands once the first export has gone on.
            time.sleep(0.5 * (key is held[1]))

    bucket.before_write = hold_the_first_writes
    with ThreadPoolExecutor() as pool:
        commands = [["export", f"{name}@{number}", f"s3://{BUCKET}/{place}"] for number in (1, 2)]
        done = list(pool.map(lambda it: site.cluster.run(*it, check=False), commands))
    bucket.before_write = lambda _: None
    assert bucket.writes.count(f"{place}/{name}/.halocline-export") <= 1
    assert any("holds something else" in it.stderr for it in done)


def test_an_export_does_not_follow_a_link_into_a_read_only_location(tmp_path: Path) -> None:
    (tmp_path / "archive/2026").mkdir(parents=True)
    (tmp_path / "latest").symlink_to("archive/2026")
    with importer(tmp_path, location(tmp_path / "archive")) as own:
        own.client.put("sst", DATA)
        done = own.cluster.run("export", "sst", f"file://{tmp_path}/latest/a.zarr", check=False)
    assert "may only read" in done.stderr
    assert not list((tmp_path / "archive/2026").iterdir())
