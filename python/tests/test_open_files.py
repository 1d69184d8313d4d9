"""Open bugs in imports. Each test is expected to fail until its bug is fixed."""

import ctypes
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr

from careless_bucket import careless
from conftest import Cluster
from importing import importer
from storage import BUCKET
from support import fresh


@pytest.mark.xfail(reason="hdf5-reader cannot list a group that has a virtual dataset", strict=True)
def test_a_dataset_beside_a_virtual_one_is_read(cluster: Cluster, tmp_path: Path) -> None:
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        layout = h5py.VirtualLayout((2,), "f8")
        layout[:] = h5py.VirtualSource(file.create_dataset("sst", data=[1.0, 2.0]))
        file.create_virtual_dataset("view", layout)
    cluster.run("import", path, fresh(), "--variable", "sst")


@pytest.mark.xfail(reason="hdf5-reader misreads the table of shared messages", strict=True)
def test_a_file_with_shared_messages_is_read(cluster: Cluster, tmp_path: Path) -> None:
    """`h5repack --ssize` makes such files. h5py has no call for it, but its library has."""
    library, settings = ctypes.CDLL(h5py.h5p.__file__), h5py.h5p.create(h5py.h5p.FILE_CREATE)
    own, every_kind, least_bytes = ctypes.c_int64(settings.id), 0x182A, 0
    assert library.H5Pset_shared_mesg_nindexes(own, 1) == 0
    assert library.H5Pset_shared_mesg_index(own, 0, every_kind, least_bytes) == 0
    with h5py.File(h5py.h5f.create(bytes(path := tmp_path / "a.h5"), fcpl=settings)) as file:
        for name in ["sss", "sst"]:
            file.create_dataset(name, data=[1.0, 2.0]).attrs["units"] = "1"
    cluster.run("import", path, fresh(), "--variable", "sst")


@pytest.mark.xfail(reason="each chunk takes five or six", strict=True)
def test_a_netcdf4_file_in_a_bucket_takes_few_requests_for_each_chunk(tmp_path: Path) -> None:
    cells, reads = np.random.default_rng(0).random((100, 200, 200), "f4"), list[str]()
    sst, path = xr.DataArray(cells, name="sst"), tmp_path / "a.nc"
    sst.to_netcdf(path, encoding={"sst": {"chunksizes": (1, 200, 200)}})
    with careless() as bucket, importer(tmp_path, bucket.location) as site:
        bucket.objects["a.nc"], bucket.fixed_tag = path.read_bytes(), '"a"'
        bucket.before_read = reads.append
        site.load(f"s3://{BUCKET}/a.nc")
    # Three nodes vote on each chunk.
    assert len(reads) <= 4 * len(cells)
