"""Random arrays and requests, small enough that every cell can be recorded and checked."""

import base64
import random
from typing import Any

import numpy as np
from numpy.typing import NDArray

from history.log import Json

Cells = NDArray[Any]

DIMS = ["t", "y", "x"]
_DTYPES = ["float64"] * 5 + ["float32"] * 4 + ["int16", "uint8", "int64", "bool"]


def schema(rng: random.Random) -> Json:
    return {
        "dims": DIMS,
        "shape": [rng.randint(12, 48), rng.randint(3, 10), rng.randint(3, 12)],
        "chunks": [rng.randint(1, 7), rng.randint(2, 5), rng.randint(2, 6)],
        "dtype": rng.choice(_DTYPES),
    }


def labels(times: Cells) -> Json:
    data = base64.b64encode(times.astype("<f8").tobytes()).decode()
    coord = {"name": "t", "dims": ["t"], "dtype": "float64", "data": data, "attrs": {}}
    return {"attrs": {}, "coords": [coord]}


def values(rng: random.Random, shape: list[int], dtype: str) -> Cells:
    source = np.random.default_rng(rng.getrandbits(64))
    if dtype == "int64":  # Most sums of these overflow, which makes jobs fail.
        return source.integers(-(2**60), 2**61, shape)
    if not dtype.startswith("float"):
        return source.integers(0, 2 if dtype == "bool" else 200, shape).astype(dtype)
    # Magnitudes far apart, so that any other order of additions gives other bits.
    cells = source.normal(size=shape) * 10.0 ** source.integers(-3, 6, shape)
    for special, share in [(0.0, 0.02), (-0.0, 0.02), (np.nan, rng.choice([0, 0.1, 0.6]))]:
        cells[source.random(shape) < share] = special
    if rng.random() < 0.1:
        cells.flat[source.integers(0, cells.size, 4)] = [np.inf, -np.inf] * 2
    return cells.astype(dtype)


def box(rng: random.Random, shape: list[int]) -> str:
    return ",".join("{}:{}".format(*sorted(rng.sample(range(n + 1), 2))) for n in shape)


def steps(rng: random.Random, source: Json) -> list[Json]:
    """A chain of up to three operations that is valid for `source`, with selections between."""
    sizes = dict(zip(DIMS, source["shape"], strict=True))
    uncut = set(DIMS)
    chain: list[Json] = []
    if source["made_by"]["kind"] == "upload" and rng.random() < 0.2:
        first, last = rng.randint(0, 3), sizes["t"] - rng.randint(1, 3)
        chain.append({"op": "sel", "ranges": {"t": {"start": first - 0.5, "stop": last}}})
        sizes["t"] = last - first + 1
        uncut.remove("t")
    for _ in range(rng.choice([0, 1, 1, 1, 1, 1, 2, 2, 2, 3])):
        if rng.random() < 0.3:
            chain.append(_selection(rng, sizes, uncut))
        chain.append(_operation(rng, source["dtype"].startswith("float"), uncut))
    if rng.random() < 0.2:
        chain.append(_selection(rng, sizes, uncut))
    return chain


def _selection(rng: random.Random, sizes: dict[str, int], uncut: set[str]) -> Json:
    ranges = {}
    for dim in rng.sample(DIMS, rng.randint(1, 2)):
        start, dropped = (rng.randint(0, sizes[dim] // 3) for _ in range(2))
        ranges[dim] = {"start": start, "stop": -dropped or None}
        sizes[dim] -= start + dropped
        uncut.discard(dim)
    return {"op": "isel", "ranges": ranges}


def _operation(rng: random.Random, floats: bool, uncut: set[str]) -> Json:
    op = rng.choice(["cumsum"] * 3 + ["smooth"] * 3 + ["cummax", "cummin", "ffill", "bfill"])
    if op == "smooth":
        dims = rng.sample(DIMS, 2)
        return {
            "op": op,
            "dims": dims,
            "passes": rng.choice([1, 1, 2, 5]),
            "periodic": [dim for dim in dims if dim in uncut and rng.random() < 0.4],
            "center_weight": rng.choice([1.0, 0.3, 4.0]),
        }
    step: Json = {"op": op, "dim": rng.choice(["t", *DIMS])}
    if op == "cumsum":
        step["missing"] = rng.choice(["skip", "keep", "zero", "propagate"])
        step["reverse"] = rng.random() < 0.3
        step["dtype"] = rng.choice([None, "float32", "float64"]) if floats else None
    elif op in ("ffill", "bfill"):
        step["limit"] = rng.choice([None, 1, 3, 9])
    return step
