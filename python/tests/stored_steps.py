"""A small cluster with users' functions, seams, products and long lists, killed while they ran.

`scripts/make-stored-cluster` runs this file. Each of `RECIPES` is stored in three ways: as a saved
plan, as two nights' outputs with the work that a rerun reuses, and in the record of a running job.
"""

import json
import os
import signal
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from scipy import ndimage

import halocline
from stored_cluster import ARCHIVES, NODES, PORT, pack, running
from stored_nights import Recipe, levelled
from support import sea

SEA = sea(times=24, lats=6, lons=8)
#: The archive's length after each night. The rest of `SEA` is left for later releases to append.
DAYS = [22, 23]
#: So long that the catalog keeps a job's lists apart from its formulas.
LONG = sea(times=1200, lats=1, lons=2).fillna(0)
NOONS = LONG.time.values[:-1] + np.timedelta64(12, "h")
ALONG_TIME: dict[str, Any] = {"input_core_dims": [["time"]], "vectorize": True}
GLOBE = halocline.Seams.periodic("lon")
FOLD = halocline.Seams.tripolar(y="lat", x="lon", pivot="F").at("T")


def excess(cell: float) -> float:
    return 0.0 if np.isnan(cell) else max(cell - 20, 0.0)


def longest_gap(line: NDArray[Any]) -> int:
    longest = days = 0
    for cell in line:
        days = days + 1 if np.isnan(cell) else 0
        longest = max(longest, days)
    return longest


def bucket(soil: Any, rain: Any) -> Any:
    return np.minimum(soil / 2 + np.nan_to_num(rain), 30)


def filled_bucket(rain: xr.DataArray) -> xr.DataArray:
    states = [np.float32(0)]
    for day in rain.values:
        states.append(bucket(states[-1], day))
    return rain.copy(data=np.array(states[1:]))


def peak(cells: NDArray[Any]) -> Any:
    return np.fmax.reduce(cells.ravel())


def peaks(cells: xr.DataArray) -> xr.DataArray:
    wrapped = cells.pad(lon=1, mode="wrap").values
    found = ndimage.generic_filter(wrapped, peak, (1, 3, 3), mode="constant", cval=np.nan)
    return cells.copy(data=found[..., 1:-1])


def over_the_fold(cells: xr.DataArray) -> xr.DataArray:
    return cells.copy(data=np.concatenate([cells[:, 1:], cells[:, -1:, ::-1]], axis=1))


def diffused(cells: Any) -> Any:
    cells = cells.fillna(0)
    for _ in range(3):
        cells = (cells.roll(lon=1) + cells.shift(lat=1, fill_value=0)) / 4 + cells / 2
    return cells


def alike(steps: Callable[[Any], Any]) -> Recipe:
    """A recipe whose calls xarray takes too."""
    return Recipe(steps, steps)


def columns(cells: Any) -> Any:
    return cells.fillna(0), cells.fillna(0).rename(lon="other")


RECIPES = {
    "excess": Recipe(
        lambda it: halocline.apply_ufunc(excess, it, vectorize=True),
        lambda it: xr.apply_ufunc(excess, it, vectorize=True),
    ),
    "gap": Recipe(
        lambda it: halocline.apply_ufunc(longest_gap, it, **ALONG_TIME),
        lambda it: xr.apply_ufunc(longest_gap, it, **ALONG_TIME),
    ),
    "soil": Recipe(
        lambda it: halocline.recur(bucket, it, dim="time", init=np.float32(0)), filled_bucket
    ),
    "peaks": Recipe(lambda it: it.map_window(peak, {"lat": 3, "lon": 3}, seams=GLOBE), peaks),
    "north": Recipe(lambda it: it.shift(lat=-1, seams=FOLD), over_the_fold),
    "diffused": alike(diffused),
    "product": Recipe(
        lambda it: halocline.dot(*columns(it), dim=["time", "lat"]),
        lambda it: xr.dot(*columns(it), dim=["time", "lat"]),
    ),
    "ranks": alike(lambda it: it.rank("time")),
    "middle": alike(lambda it: it.rolling(time=3, min_periods=1).median()),
}
#: Jobs on `LONG`, with lists of groups, places, floats and cells.
WITH_LISTS = {
    "months": alike(lambda it: it.groupby("time.month").max()),
    "picked": alike(lambda it: it.isel(time=np.arange(700) ** 2 % 1200)),
    "between": alike(lambda it: it.interp(time=NOONS).astype("float32")),
    "weighed": alike(lambda it: it * LONG.isel(lat=0, lon=0, drop=True)),
}
#: A running job first levels its source along these, so that it is still running when it is killed.
LEVELLED = ["lon", "time"] * 6


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        lab = Path(name) / "stored" / "lab"
        flags = f"--nodes {NODES} --port {PORT + 30} --brick-bytes 1KiB --threads 2"
        with running(lab, *flags.split()) as cluster:
            client, pids = halocline.connect(lab), [it["pid"] for it in cluster.file["nodes"]]
            long = client.put("long", LONG, chunks={"time": 400})
            sst = client.put("sst", SEA[: DAYS[0]], chunks={"time": 4, "lat": 3, "lon": 4})
            for output, recipe in RECIPES.items():
                recipe.plan(client.latest("sst")).save(lab.parent / f"{output}.json")
            for days in DAYS:
                if days > len(sst):
                    sst = client.put("sst", SEA[len(sst) : days], append_dim="time")
                for output in RECIPES:
                    cluster.run("run", lab.parent / f"{output}.json", output)

            plans = {
                f"running-{output}": recipe.plan(levelled(source, LEVELLED))
                for source, recipes in [(sst, RECIPES), (long, WITH_LISTS)]
                for output, recipe in recipes.items()
            }
            with ThreadPoolExecutor(len(plans)) as pool:
                jobs = dict(pool.map(lambda it: (it, plans[it].submit(it).id), plans))
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        ended = "".join(log.read_text() for log in lab.glob("*.log")).count("job ended")
        assert ended == min(jobs.values()) - 1, "a job ended too soon; run this again"
        (lab.parent / "jobs.json").write_text(json.dumps(jobs))
        pack(cluster, archive)


if __name__ == "__main__":
    make(ARCHIVES / "steps" / f"{sys.argv[1]}.tar.xz")
