"""A bucket's odd ways fail nothing, and its refusals end the work with their true cause."""

from collections.abc import Iterator

import pytest
import xarray as xr

import halocline
from careless_bucket import Careless, careless
from importing import Importer, importer
from storage import BUCKET
from support import fresh, sea


@pytest.fixture(scope="module")
def bucket() -> Iterator[Careless]:
    with careless() as server:
        yield server


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, bucket: Careless) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("buckets"), bucket.location) as running:
        yield running


@pytest.mark.parametrize("tag", ["", "<ETag>W/{}</ETag>", "<ETag>other</ETag>"])
def test_a_store_imports_whatever_etags_are_listed(
    site: Importer, bucket: Careless, monkeypatch: pytest.MonkeyPatch, tag: str
) -> None:
    monkeypatch.setattr(bucket, "listed_tag", tag)
    (data := sea(2, 3, 2)).to_zarr(store := site.path(), consolidated=False)
    for path in store.rglob("*"):
        if path.is_file():
            bucket.objects[str(path.relative_to(site.folder))] = path.read_bytes()
    xr.testing.assert_equal(site.load(f"s3://{BUCKET}/{store.name}").to_xarray(), data)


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
