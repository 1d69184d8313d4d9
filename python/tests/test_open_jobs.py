"""Open bugs in jobs and their commits. Each test is expected to fail until its bug is fixed."""

from contextlib import suppress
from typing import Any

import dask.array
import numpy as np
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
from conftest import Cluster
from support import fresh, sea
from test_http import Http


@pytest.mark.xfail(reason="an upload with no times is not checked at its commit", strict=True)
def test_a_put_without_times_keeps_an_archive_that_was_committed_meanwhile(
    client: halocline.Client,
) -> None:
    name, waiting = fresh(), [sea(10, 4, 6)]

    def let_the_rival_commit(block: NDArray[Any]) -> NDArray[Any]:
        while waiting:
            client.put(name, waiting.pop())
        return block

    zeros = dask.array.zeros(6, chunks=6)
    cells = zeros.map_blocks(let_the_rival_commit, meta=np.zeros(0))
    with suppress(halocline.Conflict, halocline.JobFailed):
        client.put(name, xr.DataArray(cells, {"lon": np.arange(6)}, ["lon"]))
    assert client[name].sizes.get("time") == 10


def test_a_range_of_large_integer_labels_is_exact_or_refused(
    cluster: Cluster, client: halocline.Client
) -> None:
    labels = 1_767_225_600_000_000_000 + np.arange(40) * 1_000_001
    name = client.put(fresh(), xr.DataArray(np.arange(40.0), {"t": labels}, ["t"])).name
    ends = {"start": int(labels[3]), "stop": int(labels[7])}
    plan = {"source": name, "steps": [{"op": "sel", "ranges": {"t": ends}}]}
    status, answer = Http(cluster.file["url"], cluster.file["token"])("POST", "/v1/plan", plan)
    assert status == 400 or answer["shape"] == [5]
