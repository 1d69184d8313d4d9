"""Known issues of saved plans."""

import math
from pathlib import Path

import pytest

import halocline
from conftest import Cluster
from support import fresh, sea


@pytest.mark.xfail(
    reason="a bare number does not show its origin", raises=AssertionError, strict=True
)
def test_a_number_calculated_from_the_last_date_is_refused_later(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    data = sea(4, 2, 2)
    sst = client.put(fresh(), data[:3])
    (sst * math.sin(sst.time[-1].dt.dayofyear.item() / 58)).save(path := tmp_path / "plan.json")
    client.put(sst.name, data[3:], append_dim="time")
    assert cluster.run("run", path, fresh(), check=False).returncode
