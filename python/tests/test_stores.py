"""An import of a Zarr store has all its coordinates, and is of one whole state of its files."""

import os
import shutil
import subprocess
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from careless_bucket import Careless, careless
from importing import READERS, Importer, importer
from storage import BUCKET
from support import fresh, sea
from test_http import Http

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:Duplicate name")


@pytest.fixture(scope="module")
def bucket() -> Iterator[Careless]:
    with careless() as server:
        yield server


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, bucket: Careless) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("stores"), bucket.location) as running:
        yield running


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("inner", ["run/one/sst", "run/one"])
def test_a_path_into_a_tree_keeps_the_coordinates_above_it(
    site: Importer, reader: str, version: Literal[2, 3], inner: str
) -> None:
    data = sea(4, 3, 2)
    bare = data.drop_vars(list(data.coords)).to_dataset(name="sst")
    tree = xr.DataTree.from_dict({"/": data.coords.to_dataset(), "/run/one": bare, "/other": bare})
    tree.to_zarr(store := site.path(".zarr"), zarr_format=version)
    xr.testing.assert_equal(site.load(f"{reader}{store}/{inner}").to_xarray(), data)


def day(path: Path, number: int) -> dict[str, bytes]:
    """The files of a store whose cells hold their day of the month."""
    coords = {"time": [pd.Timestamp(2020, 1, number)]}
    xr.Dataset({"sst": (("time", "x"), np.full((1, 3), number, "f4"))}, coords).to_zarr(path)
    return {str(it.relative_to(path)): it.read_bytes() for it in path.rglob("*") if it.is_file()}


def test_a_store_that_is_replaced_at_any_request_is_not_mixed(
    site: Importer, bucket: Careless
) -> None:
    older, newer = day(site.path(), 4), day(site.path(), 5)

    def attempt(turn: int) -> int:
        """Replaces the store at one request of an import, and gives the number of requests."""
        name, requests = fresh(), []

        def replace(key: str) -> None:
            requests.append(key)
            if len(requests) == turn:
                bucket.objects.update({f"{name}/{key}": it for key, it in newer.items()})

        bucket.objects.update({f"{name}/{key}": it for key, it in older.items()})
        bucket.before_read = replace
        source = f"s3://{BUCKET}/{name}"
        done = site.cluster.run("import", source, name, "--concat-dim=time", check=False)
        bucket.before_read = lambda _: None
        if done.returncode == 0:
            array = site.client[name].to_xarray()
            assert array.values[0, 0] == array.time.dt.day[0], requests[turn - 1]
        else:
            assert "changed" in done.stderr
        return len(requests)

    requests = attempt(0)
    for turn in range(1, requests, requests // 30 + 1):
        attempt(turn)


def test_another_file_with_the_same_size_and_times_is_read_again(site: Importer) -> None:
    (folder := site.path()).mkdir()
    paths = [folder / f"{member}.nc" for member in (1, 2)]
    for member, path in enumerate(paths, 1):
        xr.DataArray(np.full((4, 4), member, "f4"), name="sst").to_netcdf(path)
    # The time of change comes from a coarse clock, unless the last one has been looked at.
    for _ in range(1000):
        subprocess.run(["touch", "-d", "2020-01-01", *paths, *paths], check=True)
        if len({os.stat(path).st_ctime_ns for path in paths}) == 1:
            break
    for member, path in enumerate(paths, 1):
        (folder / "current.nc").unlink(missing_ok=True)
        (folder / "current.nc").symlink_to(path.name)
        assert (site.load(f"file://{folder}/current.nc").read() == member).all()


@pytest.mark.parametrize(
    ("version", "lost"),
    [(2, "sst/.zattrs"), (2, "time/.zattrs"), (2, "time"), (3, "time"), (3, "sst")],
)
def test_a_file_that_the_consolidated_metadata_lists_is_missed(
    site: Importer, version: Literal[2, 3], lost: str
) -> None:
    sea(4, 3, 2).to_dataset(name="sst").to_zarr(store := site.path(), zarr_format=version)
    site.load(store)
    shutil.rmtree(store / lost) if (store / lost).is_dir() else (store / lost).unlink()
    assert "consolidated metadata lists it" in site.refusal(store)


@pytest.mark.parametrize(
    "encoding", [{"chunks": (4, 600_000)}, {"chunks": (1, 600_000), "shards": (4, 600_000)}]
)
def test_the_checksum_of_a_large_entry_of_a_zip_is_checked(
    site: Importer, encoding: dict[str, Any]
) -> None:
    data = xr.Dataset({"sst": (("t", "x"), np.ones((3, 600_000), "f4"))})
    with zarr.storage.ZipStore(path := site.path(".zip"), mode="w") as store:
        options = {"sst": encoding | {"compressors": None}}
        data.to_zarr(store, encoding=options, consolidated=False)
    assert (site.load(path).read() == 1).all()
    with zipfile.ZipFile(path) as archive:
        start = archive.getinfo("sst/c/0/0").header_offset
    damaged = bytearray(path.read_bytes())
    damaged[start + 1000] ^= 16
    path.write_bytes(damaged)
    assert "checksum" in site.refusal(path)


def test_a_listing_is_whole_or_refused(site: Importer, bucket: Careless) -> None:
    name, data = fresh(), sea(1, 3, 2)
    data.to_netcdf(path := site.path(".nc"))
    bucket.objects |= {f"{name}/a.nc": path.read_bytes(), f"{name}//notes.txt": b"notes"}
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{name}/*.nc").to_xarray(), data)
    bucket.cuts_listings = True
    try:
        assert "cut its listing short" in site.refusal(f"s3://{BUCKET}/{name}/*.nc")
    finally:
        bucket.cuts_listings = False


@pytest.mark.parametrize("pattern", ["**/*.nc", "*/*.nc", "20?0/[ab]*"])
@pytest.mark.parametrize("key", ["2000//b.nc", "/2000/b.nc", "2000/./b.nc", "2000/b\r&.nc"])
def test_a_key_that_is_no_path_matters_only_if_a_pattern_matches_it(
    site: Importer, bucket: Careless, pattern: str, key: str
) -> None:
    name, data = fresh(), sea(1, 3, 2)
    data.to_netcdf(path := site.path(".nc"))
    for other in ["2000/a.nc", "2000//notes.txt", "/old/plots/a.png", "Icon\r", "2000/Icon\r"]:
        bucket.objects[f"{name}/{other}"] = path.read_bytes()
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{name}/{pattern}").to_xarray(), data)
    bucket.objects[f"{name}/{key}"] = path.read_bytes()
    assert repr(f"{name}/{key}")[1:-1] in site.refusal(f"s3://{BUCKET}/{name}/{pattern}")


def test_a_request_is_tried_for_as_long_as_promised_however_many_tries_that_takes(
    site: Importer, bucket: Careless
) -> None:
    sea(1, 3, 2).to_netcdf(path := site.path(".nc"))
    bucket.objects[path.name], bucket.slow_downs = path.read_bytes(), 12
    request = {"request_id": fresh(), "output": fresh(), "sources": [f"s3://{BUCKET}/{path.name}"]}
    Http(site.cluster.file["url"], site.cluster.file["token"]).ok("POST", "/v1/imports", request)
