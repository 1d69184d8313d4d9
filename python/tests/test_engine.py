"""The engine works with every release of xarray that the package allows."""

import xarray as xr

import halocline
from conftest import Cluster
from halocline._backend import Backend
from support import fresh


def test_a_name_opens_with_chunks(cluster: Cluster, client: halocline.Client) -> None:
    name = client.put(fresh(), [1.0, 2]).name
    opened = xr.open_dataset(name, engine=Backend, cluster=cluster.dir, chunks={})
    assert opened[name].sum().compute() == 3
