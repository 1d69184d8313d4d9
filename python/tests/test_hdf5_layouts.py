"""Forms of HDF5 that its reader's library misreads or refuses."""

import ctypes
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import fresh

DONT_FILTER_PARTIAL_CHUNKS = 2


def with_unfiltered_edges(group: Any, name: str, cells: Any, **settings: Any) -> Any:
    """A dataset with an option that h5py does not offer, though the HDF5 beneath it does."""
    model = group.create_dataset(None, cells.shape, cells.dtype, **settings).id
    properties, hdf5 = model.get_create_plist(), ctypes.CDLL(h5py.h5p.__file__)
    assert hdf5.H5Pset_chunk_opts(ctypes.c_int64(properties.id), DONT_FILTER_PARTIAL_CHUNKS) == 0
    h5py.h5d.create(group.id, name.encode(), model.get_type().copy(), model.get_space(), properties)
    group[name][...] = cells
    return group[name]


@pytest.mark.parametrize("most", [(7, 10), (None, 10), (None, None)])
@pytest.mark.parametrize(
    "filters", [{"shuffle": True}, {"compression": "gzip", "fletcher32": True, "track_order": True}]
)
def test_edge_chunks_may_be_stored_without_their_filters(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, most: Any, filters: dict[str, Any]
) -> None:
    cells = np.random.default_rng(0).uniform(270, 300, (7, 10)).astype("f4")
    with h5py.File(path := tmp_path / "a.h5", "w", userblock_size=512) as file:
        group = file.create_group("sea")
        with_unfiltered_edges(group, "v", cells, chunks=(3, 4), maxshape=most, **filters)
    cluster.run("import", path, name := fresh())
    np.testing.assert_array_equal(client[name], cells)


@pytest.mark.parametrize("dtype", ["f8", "S4", h5py.string_dtype()])
def test_a_coordinate_may_have_such_edges_beside_a_shorter_variable(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, dtype: Any
) -> None:
    labels = ["1", "22", "333", "4444", "55"]
    settings = {"chunks": (2,), "maxshape": (None,), "shuffle": True, "compression": "gzip"}
    with h5py.File(path := tmp_path / "a.h5", "w", libver="latest") as file:
        x = with_unfiltered_edges(file, "x", np.array(labels, dtype), **settings)
        x.make_scale()
        with_unfiltered_edges(file, "v", np.arange(3.0), **settings).dims[0].attach_scale(x)
    cluster.run("import", path, name := fresh(), "--allow-unwritten")
    np.testing.assert_array_equal(client[name], [0, 1, 2, np.nan, np.nan])
    due = list(map(float, labels)) if dtype == "f8" else labels
    assert client[name].to_xarray().x.values.tolist() == due


def test_a_variable_may_have_very_many_attributes(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    attrs = {f"source_{number}": f"{number:450}" for number in range(3000)}
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("x", 5)
        file.createVariable("depth", "f4")[...] = 5
        file.createVariable("sst", "f4", ("x",)).setncatts(attrs | {"last": "the last one" * 40})
        file["sst"][:] = 1
        file.setncatts(attrs | {"coordinates": "depth"})
    cluster.run("import", path, name := fresh())
    assert dict(client[name].attrs).items() >= attrs.items()
    assert list(client[name].coords) == ["depth"]

    path.write_bytes(path.read_bytes().replace(b"the last one", b"the lost one"))
    assert "damaged" in cluster.run("import", path, fresh(), check=False).stderr
