"""A job's own `trust_checks_within`."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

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


NIGHTLY: dict[str, Callable[[Any], Any]] = {
    "monthly means": lambda x: x.resample(time="MS").mean(),
    "a fixed baseline": lambda x: x > x.sel(time=slice("2000", "2003")).quantile(0.9, "time"),
}


@pytest.mark.parametrize("name", NIGHTLY)
def test_a_night_reads_a_small_part_of_the_archive(client: halocline.Client, name: str) -> None:
    cells = np.random.default_rng(1).integers(0, 999, (8001, 8, 16)).astype("float32")
    days = xr.DataArray(cells, {"time": pd.date_range("2000", periods=8001)}, ["time", "y", "x"])
    source, output, made = fresh(), fresh(), NIGHTLY[name]
    first = made(client.put(source, days[:-1], chunks=[1, 8, 16])).submit(output)
    first.result()
    longer = client.put(source, days[-1:], append_dim="time", trust_checks_within="7d")
    rerun = made(longer).submit(output, trust_checks_within="7d")
    np.testing.assert_allclose(rerun.result().read(), made(days), rtol=1e-6)
    assert rerun.stats["bytes_read"] < first.stats["bytes_read"] / 8
