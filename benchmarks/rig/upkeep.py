"""What a stored output costs afterwards: to read, to read with two nodes lost, and to repair."""

import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from . import usage
from .cluster import Cluster
from .jobs import Json

READERS = 8
READS = 96
#: A box spans this much of each axis, or all of a shorter one.
BOX = (64, 1, 64, 64)


def time_upkeep(cluster: Cluster, array: Json, seed: int) -> dict[str, float]:
    """The nodes must have a short `--dead-after`. Each box must always give the same bytes."""
    draw = random.Random(seed)
    boxes = [_box(array, draw) for _ in range(READS)]
    seen: dict[str, bytes] = {}

    def read(route: str) -> float:
        start = time.monotonic()
        cells = cluster.call("GET", route, node=random.randrange(len(cluster.urls)))
        if seen.setdefault(route, cells) != cells:
            raise SystemExit(f"{route} has changed")
        return 1000 * (time.monotonic() - start)

    def time_reads(name: str, routes: list[str]) -> dict[str, float]:
        with ThreadPoolExecutor(READERS) as pool:
            ranks = statistics.quantiles(pool.map(read, routes), n=20)
        return {f"{name}_p50_ms": ranks[9], f"{name}_p95_ms": ranks[18]}

    figures = time_reads("read", boxes) | time_reads("hot", boxes[:1] * READS)
    for node in draw.sample(cluster.nodes, 2):
        node.is_killed = True
        node.process.kill()
    killed = time.monotonic()
    cluster.run("status")  # It waits for any election.
    figures |= time_reads("two_down", boxes)
    before = usage.so_far(cluster)
    for is_whole in (False, True):
        while (cluster.run("status")["data_losses_tolerable"] == 2) != is_whole:
            time.sleep(0.2)
    used, stored = usage.so_far(cluster) - before, array["stored_bytes"]
    figures["repaired_after"] = time.monotonic() - killed
    figures |= {f"repair_{name}": used[name] / stored for name in ("read", "sent", "written")}
    figures["copies_on_disk"] = cluster.run("info", array["name"])["disk_bytes"] / stored
    return figures | time_reads("repaired", boxes)


def _box(array: Json, draw: random.Random) -> str:
    sizes = [min(pair) for pair in zip(BOX, array["shape"], strict=True)]
    starts = [draw.randint(0, whole - it) for whole, it in zip(array["shape"], sizes, strict=True)]
    ranges = ",".join(f"{at}:{at + size}" for at, size in zip(starts, sizes, strict=True))
    return f"arrays/{array['name']}/cells?version={array['version']}&box={ranges}"
