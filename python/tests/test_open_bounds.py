"""Known issues in the bounds on a node's memory."""

from pathlib import Path

import pytest

import halocline
from conftest import started
from test_bounds import peak_mib


@pytest.mark.xfail(
    reason="the widest windows take a node about a third past --memory", strict=False
)
def test_the_widest_window_stays_within_the_memory_limit(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 2, "--memory", "512MiB") as cluster:
        shape = {"time": 20_000, "lat": 64, "lon": 128}
        source = halocline.connect(cluster.dir).generate("a", shape, (5000, 64, 128))
        source.rolling(time=16_384, min_periods=1).mean().submit("b").result()
        # An idle process takes up to 100 MiB.
        assert peak_mib(cluster) <= 512 + 100
