"""A cluster with an array that is large enough to be dealt in patches, and to have thin rims.

`scripts/make-stored-cluster` runs this file. The array is nearly all land, so its archive is small.
"""

import sys
import tempfile
from itertools import pairwise
from pathlib import Path

import dask.array
import numpy as np
import xarray as xr

import halocline
from stored_cluster import ARCHIVES, NODES, PORT, pack, running, settle

#: A brick has twice so many rows, and so many columns.
SIDE = 64
#: Canals, which cross the bricks' sides, and of which some run along one.
MAP = np.full((16 * SIDE, 32 * SIDE), np.nan)
MAP[5 :: 4 * SIDE] = MAP[2 * SIDE - 1 :: 4 * SIDE] = np.arange(MAP.shape[1]) // 48
MAP[:, SIDE :: 8 * SIDE] = np.arange(MAP.shape[0])[:, None] // 48
#: Each day's map is `MAP` times a power of two, so one smoothing of that tells those of all.
SCALES = 2.0 ** np.arange(40)


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        lab = Path(name) / "stored" / "lab"
        flags = f"--nodes {NODES} --port {PORT + 20} --brick-bytes 2560KiB --threads 2"
        with running(lab, *flags.split()) as cluster:
            days = dask.array.from_array(SCALES[:, None, None], chunks=8) * MAP
            chunks = {"time": 8, "lat": 2 * SIDE, "lon": SIDE}
            halocline.connect(lab).put("sst", xr.DataArray(days, dims=list(chunks)), chunks=chunks)
            settle(cluster)
        shards = {int(it.name.split(".")[-1]) for it in lab.glob("node*/shards/*.*.*")}
        homes = [{it.parents[1] for it in lab.glob(f"node*/shards/*.{n}")} for n in sorted(shards)]
        assert sum(a == b for a, b in pairwise(homes)) >= len(homes) / 4, "it has no patches"
        pack(cluster, archive)


if __name__ == "__main__":
    make(ARCHIVES / "patches" / f"{sys.argv[1]}.tar.xz")
