"""Stock xarray on Zarr URLs and exports."""

import time
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import numpy as np
import pytest
import xarray as xr
from aiohttp import ClientResponseError

import halocline
from conftest import Cluster
from support import assert_same, fresh, run, sea, without_history


def refusal(url: str) -> HTTPError:
    with pytest.raises(HTTPError) as refused:
        urlopen(url)
    refused.value.close()
    return refused.value


def test_a_url_and_an_export_hold_the_version(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    data = sea(450, 50, 60)
    source = client.put(fresh(), data, chunks=(100, 30, 60))
    filled = run(source.ffill("time").isel(time=slice(13, None)))
    expected = data.ffill("time").isel(time=slice(13, None)).rename(filled.name)
    url = filled.zarr_url()
    cluster.run("export", filled.name, tmp_path / "filled.zarr")
    client.put(filled.name, [0])
    for store in (url, tmp_path / "filled.zarr"):
        xr.testing.assert_identical(without_history(xr.open_zarr(store)[filled.name]), expected)


@pytest.mark.parametrize("name", ["sea ice", "températures", "a+b=c", "100%"])
@pytest.mark.parametrize("dtype", ["bool", "int16", "uint64"])
def test_names_and_integers(client: halocline.Client, name: str, dtype: str) -> None:
    values = np.array([0, 1, 0, 7], dtype)
    url = client.put(name, values, overwrite=True).zarr_url()
    assert_same(xr.open_zarr(url)[name].values, values)


def test_a_name_that_urls_mangle_is_an_error_and_not_fill_values(client: halocline.Client) -> None:
    with pytest.raises(halocline.Invalid, match="export"):
        client.put("run #1", [1]).zarr_url()
    with pytest.raises(ClientResponseError, match="400"):
        xr.open_zarr(client.put("run%41", [1]).zarr_url()).load()


def test_head_and_range(client: halocline.Client) -> None:
    array = client.put(fresh(), np.arange(10, dtype=np.uint8))
    chunk = f"{array.zarr_url()}/{array.name}/c/0"
    with urlopen(Request(chunk, method="HEAD")) as head:
        assert (head.headers["Content-Length"], head.read()) == ("10", b"")
    for asked, expected in {"2-3": [2, 3], "8-": [8, 9], "-1": [9], "9-99": [9]}.items():
        with urlopen(Request(chunk, headers={"Range": f"bytes={asked}"})) as part:
            assert (part.status, list(part.read())) == (206, expected)


def test_only_absent_keys_are_404(client: halocline.Client) -> None:
    array = client.put(fresh(), [1.0, 2.0])
    url = array.zarr_url()
    for key in (".zgroup", ".zattrs", ".zmetadata", f"{array.name}/c/1"):
        assert refusal(f"{url}/{key}").code == 404
    assert refusal(f"{url[:-2]}/{array.name}/c/0").code == 403

    opened = xr.open_zarr(url)[array.name]
    client.delete(array.name, purge=True)
    client.put(array.name, [3.0, 4.0])
    with pytest.raises(ClientResponseError, match=r"410.*purged"):
        opened.load()


def test_a_url_expires(client: halocline.Client) -> None:
    url = client.put(fresh(), [1]).zarr_url(expires_in=1)
    time.sleep(1.1)
    refused = refusal(f"{url}/zarr.json")
    assert (refused.code, "expired" in refused.reason) == (410, True)


def test_a_lost_chunk_is_an_error_and_not_fill_values(own_cluster: Cluster) -> None:
    client = halocline.connect(own_cluster.dir)
    opened = xr.open_zarr(client.put("lost", np.arange(1000.0)).zarr_url())["lost"]
    for node in own_cluster.file["nodes"]:
        for shards in Path(node["dir"]).rglob("shards"):
            for path in filter(Path.is_file, shards.rglob("*")):
                path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(ClientResponseError, match="503"):
        opened.load()
