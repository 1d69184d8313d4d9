"""Known issues in what a token or a URL is shown to."""

from contextlib import suppress
from urllib.error import URLError
from urllib.request import ProxyHandler, build_opener

import numpy as np
import pytest

import halocline
from conftest import Cluster
from test_impostors import impostor


@pytest.mark.xfail(
    reason="a local cluster's Zarr URLs are plain HTTP, which proves nothing about the listener",
    raises=AssertionError,
    strict=True,
)
def test_a_zarr_reader_gives_an_impostor_nothing_that_works(own_cluster: Cluster) -> None:
    with halocline.connect(own_cluster.dir) as client:
        url = client.put("sst", np.zeros(4), dims=["time"]).zarr_url()
    own_cluster.run("down", "--dir", own_cluster.dir)
    with impostor(url) as heard, suppress(URLError):
        build_opener(ProxyHandler({})).open(f"{url}/zarr.json").close()
    assert url.rsplit("/", 1)[1].encode() not in b"".join(heard)
