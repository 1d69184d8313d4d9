"""Copies and parity, as users ask for them and see them."""

import json
from collections.abc import Iterator

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import BRICK_BYTES, Cluster

CELLS = xr.DataArray(
    np.random.default_rng(0).integers(0, 1000, (32, 96, 128)).astype("float32"),
    dims=("time", "lat", "lon"),
)


@pytest.fixture(scope="module")
def wide(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster with enough nodes for parity."""
    cluster = Cluster(tmp_path_factory.mktemp("wide"))
    try:
        cluster.run("up", "--dir", cluster.dir, "--nodes", 7, "--brick-bytes", BRICK_BYTES)
        yield cluster
    finally:
        cluster.run("down", "--dir", cluster.dir, check=False)


@pytest.fixture(scope="module")
def lab(wide: Cluster) -> Iterator[halocline.Client]:
    """Its client. It has the archive `sst`."""
    with halocline.connect(wide.dir) as client:
        client.put("sst", CELLS, chunks={"time": 8, "lat": 16, "lon": 32})
        yield client


def test_a_job_gets_the_protection_that_it_asks_for(wide: Cluster, lab: halocline.Client) -> None:
    for asked, given in [("parity", "parity"), ("copies", "copies"), ("auto", "copies")]:
        flags = ["--dim", "time", "--protect", asked, "--json"]
        job = json.loads(wide.run("cumsum", "sst", asked, *flags).stdout)
        assert job["protection"].startswith(f"{given}, because")
        np.testing.assert_array_equal(lab[asked].compute(), CELLS.cumsum("time"))


def test_parity_is_refused_where_it_cannot_be_had(
    lab: halocline.Client, client: halocline.Client
) -> None:
    with pytest.raises(halocline.Invalid, match="an archive"):
        lab["sst"].ffill("time").submit("sst", overwrite=True, protect="parity")
    with pytest.raises(halocline.Invalid, match="needs 6 nodes, and the cluster has 5"):
        client.put("few-nodes", CELLS[:2]).ffill("time").submit("few-out", protect="parity")
    with pytest.raises(halocline.Invalid, match=r"auto.*parity.*copies"):
        lab["sst"].ffill("time").submit("out", protect="raid")  # type: ignore[arg-type]
