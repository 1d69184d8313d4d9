"""Times repeated stencils beside gcm-filters, and stencils across seams beside periodic ones.

    python benchmarks/filters.py ./lab [--shape 8 1080 1440] [--steps 25 50 100] [--threads 4]

The cluster must be on this machine, and gcm-filters installed. That library works on arrays in
memory, one map on each thread. Halocline goes from stored cells to stored cells, and its CPU is
that of all its workers. A line gives seconds and CPU seconds, three times over. Every filter's
answer is compared.
"""

import argparse
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import dask
import gcm_filters
import numpy as np
import xarray as xr
from workflows import clocks_of, timed

import halocline

POP = halocline.Seams.tripolar(y="y", x="x", pivot="F").at("T")
RNG = np.random.default_rng()


def pop_filter(sst: Any, grid: dict[str, Any], spec: Any) -> Any:
    """The example in docs/guide/06-model-grids.md."""
    wet = grid["wet_mask"]
    east = wet * wet.roll(x=-1) * grid["dye"] / grid["dxe"]
    north = wet * wet.shift(y=-1, seams=POP) * grid["dxn"] / grid["dyn"]

    def step(f: Any) -> Any:
        known = f.fillna(0)
        u = (known.roll(x=-1) - known) * east
        v = (known.shift(y=-1, seams=POP) - known) * north
        laplacian = (u - u.roll(x=1) + v - v.shift(y=1, fill_value=0)) / grid["tarea"]
        return -f - 2 / float(spec.s_max) * laplacian

    p = spec.p.tolist()
    before, now = sst, step(sst)
    filtered = p[0] * before + p[1] * now
    for weight in p[2:]:
        before, now = now, 2 * step(now) - before
        filtered = filtered + weight * now
    return filtered


def show(name: str, runs: list[Callable[[], object]], clocks: list[int]) -> None:
    times = np.array([[timed(it, clocks) for it in runs] for _ in range(3)])
    columns = (times[:, side, kind] for kind in (0, 1) for side in range(len(runs)))
    print(f"{name:14}", " |".join(" ".join(f"{x:6.2f}" for x in it) for it in columns), flush=True)


def run(plan: halocline.Plan) -> None:
    plan.submit("filtered", reuse=False).result()


def filters(client: halocline.Client, options: argparse.Namespace, clocks: list[int]) -> None:
    names, plane = ["dxe", "dye", "dxn", "dyn", "tarea"], options.shape[1:]
    maps = dict(zip(names, RNG.uniform(1, 1.1, (5, *plane)), strict=True))
    maps["wet_mask"] = (RNG.random(plane) > 0.2).astype(float)
    maps["wet_mask"][0] = 0
    for cells in maps.values():
        cells[-1] = np.maximum(cells[-1], cells[-1, ::-1])
    field = np.where(maps["wet_mask"], RNG.random(options.shape), np.nan).astype("float32")
    data = xr.DataArray(field, dims=["time", "y", "x"])
    grid = {name: xr.DataArray(it, dims=["y", "x"]) for name, it in maps.items()}
    stored = {name: client.put(name, it, overwrite=True) for name, it in grid.items()}
    sst = client.put("sst", data, overwrite=True)
    print("Seconds: Halocline | gcm-filters | and then CPU seconds")
    for steps in options.steps:
        kind = gcm_filters.GridType.TRIPOLAR_POP_WITH_LAND
        theirs = gcm_filters.Filter(steps / 1.2, 1, n_steps=steps, grid_type=kind, grid_vars=grid)
        ours = pop_filter(sst, stored, theirs.filter_spec)
        due = theirs.apply(data.chunk(time=1), dims=["y", "x"])
        show(f"{steps} steps", [partial(run, ours), due.compute], clocks)
        np.testing.assert_allclose(client["filtered"].read(), due, 1e-5)


def seams(client: halocline.Client, options: argparse.Namespace, clocks: list[int]) -> None:
    times, rows, columns = options.shape
    side = round((rows * columns / 6) ** 0.5)
    cells = RNG.random((8 * times, 6, side, side), "float32")
    cube = client.put("cube", xr.DataArray(cells, dims=["time", "face", "y", "x"]), overwrite=True)
    cells = RNG.random((8 * times, rows, columns), "float32")
    maps = client.put("maps", xr.DataArray(cells, dims=["time", "y", "x"]), overwrite=True)
    ring = {
        k: {"X": (((k - 1) % 6, "Y", False), None), "Y": (None, ((k + 1) % 6, "X", False))}
        for k in range(6)
    }
    for k, links in ring.items():
        links["X"] = (links["X"][0], ((k + 2) % 6, "Y", False))
        links["Y"] = (((k - 2) % 6, "X", False), links["Y"][1])
    faces = halocline.Seams.faces({"face": ring}, y={"center": "y"}, x={"center": "x"})
    weights = [[0, 1, 0], [1, -4, 1], [0, 1, 0]]
    steps: dict[str, Callable[[Any, halocline.Seams], Any]] = {
        "smooth": lambda x, seams: x.smooth(["y", "x"], seams=seams),
        "smooth10": lambda x, seams: x.smooth(["y", "x"], passes=10, seams=seams),
        "laplacian": lambda x, seams: x.stencil(weights, ["y", "x"], seams=seams),
    }
    print("Seconds: periodic | across the seams | and then CPU seconds")
    periodic = halocline.Seams.periodic("y", "x")
    for grid, array, joined in [("fold", maps, POP), ("faces", cube, faces)]:
        for name, step in steps.items():
            runs = [partial(run, step(array, it)) for it in (periodic, joined)]
            show(f"{grid} {name}", [*runs], clocks)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument(
        "--cases", nargs="+", choices=["filters", "seams"], default=["filters", "seams"]
    )
    parser.add_argument("--shape", nargs=3, type=int, default=[8, 1080, 1440])
    parser.add_argument("--steps", nargs="+", type=int, default=[25, 50, 100])
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    dask.config.set(num_workers=options.threads)
    with halocline.connect(options.cluster) as client:
        for name in options.cases:
            {"filters": filters, "seams": seams}[name](client, options, clocks_of(options.cluster))


if __name__ == "__main__":
    main()
