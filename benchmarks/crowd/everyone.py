"""A reader on every node. All start in the same second, and each request needs the catalog."""

import asyncio
import random
import time

from . import meter
from .caller import Caller, spread
from .lab import Lab

SECONDS = 10
#: Each reader's pause between reads.
PAUSE_SECONDS = 0.05
#: The connections by which nodes joined have closed after this long.
SETTLING_SECONDS = 65


def run(lab: Lab, nodes: int) -> None:
    lab.up("--nodes", str(nodes), "--threads", "1", "--brick-bytes", "16KiB")
    shape, chunks = [4 * nodes, 4096], [1, 4096]
    lab.job("generate", output="wide", dims=["time", "x"], shape=shape, chunks=chunks)
    time.sleep(SETTLING_SECONDS)
    elections = lab.logged("leading the catalog")
    asyncio.run(read_all(lab, nodes))
    print(f"{lab.logged('leading the catalog') - elections} elected")


async def read_all(lab: Lab, nodes: int) -> None:
    callers, leader = await Caller.crowd(lab, nodes), lab.leader()
    waits: list[float] = []
    seen: dict[int, bytes] = {}

    async def read(caller: Caller, seconds: float) -> None:
        end = time.monotonic() + seconds
        while (start := time.monotonic()) < end:
            row = random.randrange(4 * nodes)
            route = f"arrays/wide/cells?version=1&box={row}:{row + 1},0:16"
            cells = await caller.send("GET", route)
            if seen.setdefault(row, cells) != cells:
                raise RuntimeError("two readers got different cells")
            waits.append(time.monotonic() - start)
            await asyncio.sleep(PAUSE_SECONDS)

    await read(callers[-1], SECONDS / 2)
    print(f"one reader: {spread(waits)}")
    waits.clear()
    with meter.costs(f"a reader on each of {nodes} nodes", leader):
        await asyncio.gather(*(read(caller, SECONDS) for caller in callers))
    print(f"all readers: {spread(waits)}")
    print(f"the leader has {meter.catalog_connections(leader)} connections for the catalog")
