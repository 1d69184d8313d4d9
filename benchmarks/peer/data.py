"""The three shapes, and the synthetic sea temperatures that fill them."""

import itertools
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Cells = NDArray[np.float32]
Sides = tuple[int, ...]
Box = tuple[slice, ...]

DIMS = ("time", "depth", "lat", "lon")
LAND, GAPS, NOISE = 0.3, 0.05, 0.3


@dataclass(frozen=True)
class Shape:
    """An array's size, and how Dask does best to cut it."""

    sides: Sides
    chunks: Sides
    # The cells of one scan task, which are also one file of a sharded store.
    block: Sides
    # The chunks inside such a file.
    inner: Sides


SHAPES = {
    "wide": Shape((1024, 4, 256, 1024), (32, 4, 128, 256), (32, 4, 128, 256), (32, 1, 32, 64)),
    "long": Shape((160_000, 1, 32, 64), (8, 1, 32, 64), (1600, 1, 32, 64), (8, 1, 32, 64)),
    "lab": Shape((80_000, 1, 64, 160), (4, 1, 32, 32), (800, 1, 64, 160), (4, 1, 32, 32)),
}


def whole(sides: Sides) -> Box:
    return tuple(slice(0, side) for side in sides)


def sides_of(box: Box) -> Sides:
    return tuple(axis.stop - axis.start for axis in box)


def tiles(sides: Sides, tile: Sides) -> list[Box]:
    """Cuts an array into boxes, in C order."""
    cuts = (
        [slice(start, min(start + step, side)) for start in range(0, side, step)]
        for side, step in zip(sides, tile, strict=True)
    )
    return list(itertools.product(*cuts))


def temperatures(box: Box) -> Cells:
    """Whole planes of a smooth field, a season and noise, with land in blobs and random gaps."""
    sides = sides_of(box)
    day, depth, _, _ = np.ogrid[box]
    lat = np.linspace(-1.4, 1.4, sides[2]).reshape(-1, 1)
    lon = np.linspace(0, 2 * np.pi, sides[3], endpoint=False)
    climate = 273 + 27 * np.cos(lat) ** 2 + np.sin(3 * lon) - 1.5 * depth
    season = np.sin(2 * np.pi * day / 365.25) * 4 * np.sin(lat)
    height = np.sin(2 * lon + 1) * np.cos(3 * lat) + 0.6 * np.sin(5 * lon + 4 * lat)

    random = np.random.default_rng(box[0].start)
    cells = random.standard_normal(sides, dtype=np.float32) * np.float32(NOISE)
    for term in (climate, season):
        cells += term.astype(np.float32)
    is_gap = random.random(sides, dtype=np.float32) < GAPS
    cells[is_gap | (height > np.quantile(height, 1 - LAND))] = np.nan
    return cells
