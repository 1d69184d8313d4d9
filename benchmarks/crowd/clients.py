"""Clients that never rest, each running jobs of about ten tiny bricks."""

import asyncio
import json
import math
import random
import time
from array import array
from collections import Counter
from itertools import accumulate

from . import meter
from .caller import Caller, spread
from .lab import Lab

#: The first round only opens the connections between nodes.
ROUNDS = (60, 1, 60, 600, 60)
SECONDS = 15
SOURCE = {"dims": ["time", "lat", "lon"], "shape": [256, 64, 64], "chunks": [16, 8, 8]}
BOX = {"time": 30, "lat": 8, "lon": 8}

Corner = list[int]


def run(lab: Lab, nodes: int) -> None:
    lab.up("--nodes", str(nodes), "--threads", "1", "--brick-bytes", "4KiB")
    lab.job("generate", output="source", **SOURCE)
    for clients in ROUNDS:
        asyncio.run(time_round(lab, clients))


async def time_round(lab: Lab, clients: int) -> None:
    callers, seconds, counts = await Caller.crowd(lab, clients), list[float](), Counter[str]()
    cpu, end = sum(map(meter.cpu_seconds, lab.pids.values())), time.monotonic() + SECONDS

    async def client(number: int) -> tuple[str, Corner]:
        """Gives the route to its last output's cells, and where that lies in the source."""
        while (start := time.monotonic()) < end:
            corner = [random.randrange(220), random.randrange(56), random.randrange(56)]
            ranges = {
                dim: {"start": at, "stop": at + length}
                for (dim, length), at in zip(BOX.items(), corner, strict=True)
            }
            steps = [{"op": "isel", "ranges": ranges}, {"op": "cummax", "dim": "time"}]
            job = await callers[number].job(
                "jobs", source="source", steps=steps, output=f"out{number}", reuse=False
            )
            seconds.append(time.monotonic() - start)
            counts.update({name: job["stats"][name] for name in ("messages", "stand_ins")})
            counts["in_time"] += time.monotonic() < end
        return f"arrays/out{number}/cells?version={job['result']['version']}", corner

    outputs = await asyncio.gather(*map(client, range(clients)))
    cpu, jobs = sum(map(meter.cpu_seconds, lab.pids.values())) - cpu, len(seconds)
    source = array("f", await callers[0].send("GET", "arrays/source/cells?version=1"))
    for route, corner in outputs[:60]:
        check(source, array("f", await callers[0].send("GET", route)), corner)
    for caller in callers:
        caller.close()
    print(
        f"{clients} clients: {counts['in_time'] / SECONDS:.0f} jobs a second, {spread(seconds)};",
        f"{1000 * cpu / jobs:.1f} ms of CPU and {counts['messages'] / jobs:.0f} calls a job;",
        f"{counts['stand_ins']} substitutes",
        flush=True,
    )


def greater(most: float, cell: float) -> float:
    """A running maximum passes over gaps."""
    return cell if math.isnan(most) or cell > most else most


def check(source: "array[float]", output: "array[float]", corner: Corner) -> None:
    first, lat, lon = corner
    for place in range(64):
        start = (first * 64 + lat + place // 8) * 64 + lon + place % 8
        due = accumulate(source[start :: 64 * 64][:30], greater)
        if json.dumps(list(due)) != json.dumps(list(output[place::64])):
            raise RuntimeError(f"the output at {corner} is wrong")
