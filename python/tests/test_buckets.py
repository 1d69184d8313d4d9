"""A bucket's odd ways fail nothing, and its refusals end the work with their true cause."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import xarray as xr

import halocline
from careless_bucket import Careless, careless
from importing import Importer, importer
from storage import BUCKET
from support import fresh, sea, wait


@pytest.fixture(scope="module")
def bucket() -> Iterator[Careless]:
    with careless() as server:
        yield server


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, bucket: Careless) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("buckets"), bucket.location) as running:
        yield running


def offer_store(site: Importer, bucket: Careless, data: xr.DataArray, **options: Any) -> str:
    """Puts a Zarr store with the variable `sst` in the bucket, and gives its key."""
    data.rename("sst").to_zarr(store := site.path(), consolidated=False, **options)
    for path in filter(Path.is_file, store.rglob("*")):
        bucket.objects[str(path.relative_to(site.folder))] = path.read_bytes()
    return store.name


def offer_file(site: Importer, bucket: Careless, data: xr.DataArray, key: str) -> str:
    """Puts a NetCDF file in the bucket, and gives its URL."""
    data.to_netcdf(path := site.path(".nc"), format="NETCDF3_64BIT")
    bucket.objects[key] = path.read_bytes()
    return f"s3://{BUCKET}/{key}"


@pytest.mark.parametrize("tag", ["", "<ETag>W/{}</ETag>", "<ETag>other</ETag>"])
def test_a_store_imports_whatever_etags_are_listed(
    site: Importer, bucket: Careless, monkeypatch: pytest.MonkeyPatch, tag: str
) -> None:
    monkeypatch.setattr(bucket, "listed_tag", tag)
    store = offer_store(site, bucket, data := sea(2, 3, 2))
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{store}").to_xarray(), data)


@pytest.mark.parametrize(
    ("methods", "status", "code", "cause"),
    [
        ("GET", 403, "InvalidObjectState", "archived"),
        ("GET HEAD", 403, "RequestTimeTooSkewed", "clock"),
        ("GET HEAD", 400, "ExpiredToken", "session_token"),
        ("GET HEAD", 403, "AllAccessDisabled", "AllAccessDisabled"),
    ],
)
def test_a_refused_read_gives_the_servers_reason(
    site: Importer,
    bucket: Careless,
    monkeypatch: pytest.MonkeyPatch,
    methods: str,
    status: int,
    code: str,
    cause: str,
) -> None:
    sea(1, 3, 2).to_netcdf(path := site.path(".nc"))
    bucket.objects[path.name] = path.read_bytes()
    monkeypatch.setattr(bucket, "refusals", dict.fromkeys(methods.split(), (status, code)))
    assert cause in site.refusal(f"s3://{BUCKET}/{path.name}")


@pytest.mark.parametrize(
    ("status", "code", "error"),
    [
        (501, "NotImplemented", halocline.Invalid),
        (507, "XMinioStorageFull", halocline.Full),
        (503, "SlowDown", halocline.Unavailable),
    ],
)
def test_an_export_that_is_always_refused_fails(
    site: Importer,
    bucket: Careless,
    monkeypatch: pytest.MonkeyPatch,
    status: int,
    code: str,
    error: type[Exception],
) -> None:
    monkeypatch.setattr(bucket, "refusals", {"PUT": (status, code)})
    with pytest.raises(error, match=code):
        site.client.put(fresh(), [1, 2]).export(f"s3://{BUCKET}/{fresh()}")


@pytest.mark.parametrize("tag", ['""', '"00000000000000000000000000000000-1"'])
def test_a_corrected_object_is_read_again_though_its_etag_stays(
    site: Importer, bucket: Careless, monkeypatch: pytest.MonkeyPatch, tag: str
) -> None:
    monkeypatch.setattr(bucket, "fixed_tag", tag)
    key = fresh()
    for second in range(2):
        monkeypatch.setattr(bucket, "modified", second)
        url = offer_file(site, bucket, data := sea(1, 3, 2).drop_attrs() + second, key)
        xr.testing.assert_equal(site.load(url).to_xarray(), data)


@pytest.mark.parametrize(
    "reply", [b"<Error><Code>InternalError</Code></Error>", b"<html><p>Try later</p></html>"]
)
def test_a_reply_that_is_no_listing_is_asked_for_again(
    site: Importer, bucket: Careless, monkeypatch: pytest.MonkeyPatch, reply: bytes
) -> None:
    data, top = sea(2, 3, 2), fresh()
    for day in range(2):
        offer_file(site, bucket, data[day : day + 1], f"{top}/{day}/sst.nc")
    # As many as there are nodes that expand a pattern.
    replies = iter([reply] * 3)
    arrived = threading.Barrier(3)

    def spoil(page: bytes) -> bytes:
        if f"{top}/1/sst.nc".encode() not in page or (spoiled := next(replies, None)) is None:
            return page
        arrived.wait(60)
        return spoiled

    monkeypatch.setattr(bucket, "spoil_listing", spoil)
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{top}/*/*.nc").to_xarray(), data)
    assert next(replies, None) is None


@pytest.mark.parametrize(
    ("version", "key", "status"),
    [
        (3, "zarr.json", 403),
        (2, ".zgroup", 403),
        (3, "zarr.json", 404),
        (2, ".zgroup", 404),
        (3, "lat/c/0", 404),
        (2, "lat/0", 404),
        (2, "lat/.zattrs", 404),
        (2, ".zattrs", 404),
    ],
)
def test_a_listed_key_that_cannot_be_read_is_not_taken_for_absent(
    site: Importer, bucket: Careless, version: int, key: str, status: int
) -> None:
    store = offer_store(site, bucket, sea(2, 3, 2), zarr_format=version)
    bucket.refused_keys[f"{store}/{key}"] = status
    assert key in site.refusal(f"s3://{BUCKET}/{store}/sst")


def test_one_object_may_be_listed_with_another_time(
    site: Importer, bucket: Careless, monkeypatch: pytest.MonkeyPatch
) -> None:
    def shift(page: bytes) -> bytes:
        before, key, after = page.partition(b"/sst/c/0/0/0<")
        return before + key + after.replace(b"T00:00:", b"T00:01:", 1)

    store = offer_store(site, bucket, data := sea(2, 3, 2))
    monkeypatch.setattr(bucket, "spoil_listing", shift)
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{store}").to_xarray(), data)


def test_a_refused_key_that_is_not_listed_is_absent(site: Importer, bucket: Careless) -> None:
    store = offer_store(site, bucket, data := sea(2, 3, 2))
    for key in [it for it in bucket.objects if it.startswith(store)]:
        bucket.objects[f"{store}-top/{key}"] = bucket.objects.pop(key)
    bucket.refused_keys[f"{store}-top/zarr.json"] = 403
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{store}-top/{store}").to_xarray(), data)


@pytest.mark.parametrize("ending", ["", "/sst", "*"])
def test_empty_objects_that_mark_folders_hide_no_store(
    site: Importer, bucket: Careless, ending: str
) -> None:
    store = offer_store(site, bucket, data := sea(2, 3, 2))
    for folder in ["", "/sst", "/sst/c", "/lat", "/lat/c"]:
        bucket.objects[store + folder] = b""
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{store}{ending}").to_xarray(), data)


def test_a_file_that_one_node_does_not_find_is_read_by_another(
    site: Importer, bucket: Careless, monkeypatch: pytest.MonkeyPatch
) -> None:
    data, top, statuses = sea(2, 3, 2), fresh(), iter([404])
    for day in range(2):
        offer_file(site, bucket, data[day : day + 1], f"{top}/{day}.nc")

    def hide_once(key: str) -> None:
        if key == f"{top}/1.nc":
            bucket.refused_keys[key] = next(statuses, 0)

    monkeypatch.setattr(bucket, "before_read", hide_once)
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{top}/*.nc").to_xarray(), data)


def test_a_silent_bucket_holds_up_no_folder(tmp_path: Path) -> None:
    data, held, answer = sea(600, 1, 1), [], threading.Event()

    def hold(key: str) -> None:
        if key.endswith(".nc") and not key.endswith(("*.nc", "/0.nc")):
            held.append(key)
            answer.wait()

    with (
        careless() as bucket,
        importer(tmp_path, bucket.location) as site,
        ThreadPoolExecutor() as pool,
    ):
        for day in range(len(data)):
            offer_file(site, bucket, data[day : day + 1], f"days/{day}.nc")
        bucket.before_read = hold
        data.to_netcdf(path := site.path(".nc"))
        try:
            pool.submit(site.load, f"s3://{BUCKET}/days/*.nc")
            # Each of the four nodes that read headers has 16 threads for a bucket.
            wait(lambda: len(held) >= 4 * 16)
            loaded = pool.submit(site.load, f"file://{path}").result(timeout=120)
        finally:
            answer.set()
        xr.testing.assert_equal(loaded.to_xarray(), data)
