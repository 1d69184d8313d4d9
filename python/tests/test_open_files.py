"""Open bugs in imports. Each test is expected to fail until its bug is fixed."""

from pathlib import Path

import h5py
import pytest

from conftest import Cluster
from support import fresh


@pytest.mark.xfail(reason="hdf5-reader cannot list a group that has a virtual dataset", strict=True)
def test_a_dataset_beside_a_virtual_one_is_read(cluster: Cluster, tmp_path: Path) -> None:
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        layout = h5py.VirtualLayout((2,), "f8")
        layout[:] = h5py.VirtualSource(file.create_dataset("sst", data=[1.0, 2.0]))
        file.create_virtual_dataset("view", layout)
    cluster.run("import", path, fresh(), "--variable", "sst")
