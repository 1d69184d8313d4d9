"""Known issues in which a sound request is refused."""

from pathlib import Path

import h5py
import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import fresh


@pytest.mark.xfail(reason="it takes nine bytes a step of the plan's limit, not eight", strict=True)
def test_a_running_integral_takes_the_longest_axis(client: halocline.Client) -> None:
    ones = client.put(fresh(), np.ones(500_000), dims=["time"], chunks=[1000])
    assert ones.cumulative_integrate("time").compute()[-1] == 499_999


@pytest.mark.xfail(reason="the reader calls this pair of filters damaged", strict=True)
def test_scale_offset_may_be_compressed_with_lzf(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    name, cells = fresh(), np.tile(np.array([-(2**31), 2**31 - 1], "i4"), 500)
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("a", data=cells, chunks=(1000,), scaleoffset=0, compression="lzf")
    cluster.run("import", tmp_path / "a.h5", name)
    np.testing.assert_array_equal(client[name].read(), cells)
