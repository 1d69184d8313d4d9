"""What a release stores outside its cluster: a backup, exports and saved plans.

`scripts/make-stored-cluster` runs this file.
"""

import sys
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import halocline
from conftest import Cluster, started
from stored_cluster import ARCHIVES, pack_folder
from support import location, sea

#: The last day is left for later releases to append.
SEA = sea(times=40, lats=6, lons=8)
STORED = {"sst@1": SEA[:-2], "sst@2": SEA[:-1], "heat": SEA[:-1].cumsum("time")}
EXPORTS = ["sst.nc", "sst.zarr"]
#: The saved plans. xarray takes the same calls.
PLANS: dict[str, Callable[[Any], Any]] = {
    "anomaly": lambda x: x.tail(time=7).groupby("time.month") - x.groupby("time.month").max(),
    "band": lambda x: x.weighted(abs(x.lat)).mean(["lat", "lon"]),
    "coarse": lambda x: x.coarsen(lon=2).mean().transpose("lon", "time", "lat"),
    "filled": lambda x: x.ffill("time").rolling(time=3).mean().diff("time"),
    "median": lambda x: x.sel(time=slice("2007-01-01", None)).median("time"),
    "spread": lambda x: x.where(x > 0).resample(time="MS").std(),
}


def site(lab: Path, folder: Path) -> AbstractContextManager[Cluster]:
    """A new cluster, which may read and write in a folder."""
    locations = lab.with_suffix(".toml")
    locations.write_text(location(folder, write=True))
    return started(lab, "--locations", locations, "--brick-bytes", "4KiB")


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name) / "stored").mkdir()
        with site(Path(name) / "lab", folder) as cluster, halocline.connect(cluster.dir) as client:
            client.put("sst", SEA[:-2], chunks={"time": 4, "lon": 4}, key="time")
            sst = client.put("sst", SEA[-2:-1], append_dim="time")
            sst.cumsum("time", missing="zero").submit("heat").result()
            cluster.run("backup", f"file://{folder}/vault")
            for export in EXPORTS:
                cluster.run("export", "sst", folder / export)
            for output, plan in PLANS.items():
                plan(client.latest("sst")).save(folder / f"{output}.json")
        pack_folder(folder, archive)


if __name__ == "__main__":
    make(ARCHIVES / "outside" / f"{sys.argv[1]}.tar.xz")
