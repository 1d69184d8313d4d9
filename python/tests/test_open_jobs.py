"""Open bugs in jobs and their commits. Each test is expected to fail until its bug is fixed."""

import numpy as np
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh
from test_http import Http


def test_a_range_of_large_integer_labels_is_exact_or_refused(
    cluster: Cluster, client: halocline.Client
) -> None:
    labels = 1_767_225_600_000_000_000 + np.arange(40) * 1_000_001
    name = client.put(fresh(), xr.DataArray(np.arange(40.0), {"t": labels}, ["t"])).name
    ends = {"start": int(labels[3]), "stop": int(labels[7])}
    plan = {"source": name, "steps": [{"op": "sel", "ranges": {"t": ends}}]}
    status, answer = Http(cluster.file["url"], cluster.file["token"])("POST", "/v1/plan", plan)
    assert status == 400 or answer["shape"] == [5]
