"""Known issues of the xarray engine."""

from importlib.metadata import version

import pytest
import xarray as xr
from packaging.version import Version

import halocline
from conftest import Cluster
from halocline._backend import Backend
from support import fresh


@pytest.mark.xfail(
    Version(version("xarray")) < Version("2026.7"),
    reason="older xarray asks for the modification time of any name",
    raises=FileNotFoundError,
    strict=True,
)
def test_a_name_opens_with_chunks(cluster: Cluster, client: halocline.Client) -> None:
    name = client.put(fresh(), [1.0, 2]).name
    opened = xr.open_dataset(name, engine=Backend, cluster=cluster.dir, chunks={})
    assert opened[name].sum().compute() == 3
