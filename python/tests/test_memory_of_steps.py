"""Every kind of step stays within a small `--memory`, on awkward shapes and many at once."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import started
from halocline import Array, Plan
from test_bounds import peak_mib

MEMORY_MIB = 256
#: What an idle process may take.
PROGRAM_MIB = 100

#: Sizes and chunks: many years, few large maps, and a thin array in one chunk.
SHAPES = [
    ({"time": 1827, "lat": 33, "lon": 129}, (1, 33, 129)),
    ({"time": 9, "lat": 701, "lon": 603}, (9, 7, 603)),
    ({"time": 20_001, "lat": 67, "lon": 3}, (20_001, 67, 3)),
]

STEPS: dict[str, Callable[[Array], Plan]] = {
    "cells": lambda x: (x * x - x).where(x > 280).clip(0, 9e4).astype("f8"),
    "scans": lambda x: x.cumsum("time").cummax("lat").ffill("lon"),
    "products": lambda x: (x / 285).cumprod("time").rolling_exp(time=5).mean(),
    "gaps": lambda x: x.interpolate_na("time"),
    "smoothing": lambda x: x.smooth(("lat", "lon"), passes=4).differentiate("lon"),
    "windows": lambda x: x.rolling(time=x.sizes["time"] // 4).max() - x.shift(time=5),
    "spreads": lambda x: x.rolling(lat=9).std().diff("time"),
    "totals": lambda x: x.mean(("lat", "lon")) / x.std(),
    "climatology": lambda x: x.groupby("time.dayofyear").std(),
    "anomaly": lambda x: x.groupby("time.month") - x.groupby("time.month").mean(),
    "periods": lambda x: x.resample(time="2D").var(),
    "blocks": lambda x: x.coarsen(time=3, lat=2, boundary="trim").mean(),
    "turn": lambda x: x.transpose("lon", "time", "lat").roll(time=3),
    "joins": lambda x: halocline.concat([x, x.thin(lat=2)], "lat").pad(lon=2),
    "interp": lambda x: x.interp(lat=np.linspace(-60, 60, 50)),
    "quantiles": lambda x: x.groupby("time.year").median(),
    "extremes": lambda x: x.idxmax("time"),
    "fits": lambda x: x.polyfit("time", 2).polyfit_coefficients,
    "levels": lambda x: x.transform("lat", [280.0, 290.0], target_data=x),
    "bins": lambda x: halocline.histogram(x, bins=np.linspace(270, 300, 1000)),
}


def test_every_kind_of_step_at_once_stays_within_the_memory_limit(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 1, "--memory", f"{MEMORY_MIB}MiB") as cluster:
        client = halocline.connect(cluster.dir)
        arrays = [client.generate(f"a{nth}", *shape) for nth, shape in enumerate(SHAPES)]
        jobs = [step(x).submit(f"{name}-{x.name}") for name, step in STEPS.items() for x in arrays]
        for job in jobs:
            job.result(timeout=900)
        assert peak_mib(cluster) <= MEMORY_MIB + PROGRAM_MIB


def test_a_very_wide_window_stays_within_the_memory_limit(tmp_path: Path) -> None:
    flags = ("--threads", 1, "--copies", 1, "--memory", f"{MEMORY_MIB}MiB")
    with started(tmp_path / "cluster", *flags) as cluster:
        shape = {"time": 14_000, "lat": 64, "lon": 128}
        source = halocline.connect(cluster.dir).generate("a", shape, (3500, 64, 128))
        source.rolling(time=12_000, min_periods=1).mean().submit("b").result(timeout=600)
        assert peak_mib(cluster) <= MEMORY_MIB + PROGRAM_MIB


def test_the_widest_window_stays_within_the_memory_limit(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 2, "--memory", "512MiB") as cluster:
        shape = {"time": 20_000, "lat": 64, "lon": 128}
        source = halocline.connect(cluster.dir).generate("a", shape, (5000, 64, 128))
        source.rolling(time=16_384, min_periods=1).mean().submit("b").result(timeout=600)
        assert peak_mib(cluster) <= 512 + PROGRAM_MIB


@pytest.mark.parametrize("memory_mib", [128, 512])
def test_the_longest_line_stays_within_the_memory_limit_or_is_refused(
    tmp_path: Path, memory_mib: int
) -> None:
    with started(tmp_path / "cluster", "--threads", 1, "--memory", f"{memory_mib}MiB") as cluster:
        source = halocline.connect(cluster.dir).generate("a", {"lat": 4096, "lon": 4096})
        job = source.astype("f8").median().submit("b")
        if memory_mib == 512:
            assert job.result(timeout=600).read() == np.nanmedian(source.read().astype("f8"))
        else:
            with pytest.raises(halocline.JobFailed, match=r"needs \d+ MiB .* --memory is 128 MiB"):
                job.result(timeout=600)
        assert peak_mib(cluster) <= memory_mib + PROGRAM_MIB
