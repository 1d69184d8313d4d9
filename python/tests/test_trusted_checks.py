"""A job's own `trust_checks_within`."""

import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import fresh


def test_only_a_job_that_asks_shares_tiles_unread(cluster: Cluster) -> None:
    client, name, output = halocline.connect(cluster.dir), fresh(), fresh()
    cells = np.random.default_rng(1).integers(0, 9, (303, 32, 64)).astype("float32")
    client.put(name, cells[:300], dims=["time", "y", "x"], chunks=[1, 32, 64])
    client[name].cumsum("time").submit(output).result()
    for day, trusted in [(300, "7d"), (301, None), (302, "0s")]:
        longer = client.put(
            name, cells[day : day + 1], append_dim="time", trust_checks_within=trusted
        )
        rerun = longer.cumsum("time").submit(output, trust_checks_within=trusted)
        np.testing.assert_array_equal(rerun.result().read(), cells[: day + 1].cumsum(0))
        append = next(job for job in client.jobs() if job.output == name)
        for job in (append, rerun):
            assert job.stats["chunks_reused"] > 0
            assert (job.stats.get("bytes_checked", 0) == 0) == (trusted == "7d")
    with pytest.raises(halocline.Invalid, match="with its unit"):
        client[name].cumsum("time").submit(output, trust_checks_within="7")
