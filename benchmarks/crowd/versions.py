"""Many stored versions and many clients, and what they do to a small job."""

import asyncio
import os
import random
import signal
import subprocess
import time
from itertools import count

from . import meter, nodes
from .caller import Caller, spread
from .lab import Lab, fresh

NODES = 12
CLIENTS = 600
#: The mean time that a client rests between jobs.
REST_SECONDS = 10
SECONDS = 15
LEASE_SECONDS = 25
SMALL = {"dims": ["time", "x"], "shape": [100, 100]}


def run(lab: Lab, versions: int) -> None:
    lab.up("--nodes", str(NODES))
    lab.job("generate", output="small", **SMALL)
    leader = lab.leader()
    latencies(lab, leader, "no versions")
    start = time.monotonic()
    asyncio.run(store(lab, versions))
    print(f"{versions} versions stored in {time.monotonic() - start:.0f} s")
    # Replicas remember each job of that burst until its lease ends.
    time.sleep(LEASE_SECONDS)
    latencies(lab, leader, f"{versions} versions")
    with meter.costs("ls", leader):
        listing = [str(lab.binary), "ls", "--cluster", str(lab.folder)]
        subprocess.run(listing, check=True, stdout=subprocess.DEVNULL)
    time.sleep(nodes.WATCH_SECONDS)
    nodes.idle(lab, leader)
    os.kill(leader, signal.SIGKILL)
    start = time.monotonic()
    lab.up()
    print(f"the leader restarted in {time.monotonic() - start:.1f} s")


def latencies(lab: Lab, leader: int, when: str) -> None:
    for clients, rest in ((1, 0.02), (CLIENTS, REST_SECONDS)):
        cpu = meter.cpu_seconds(leader)
        seconds = asyncio.run(work(lab, clients, rest))
        share = 100 * (meter.cpu_seconds(leader) - cpu) / SECONDS
        print(f"{when}, {clients} clients: {spread(seconds)}; leader {share:.0f}% of a core")


async def work(lab: Lab, clients: int, rest: float) -> list[float]:
    """Each client runs a small job, reads its output and purges it. Gives the jobs' times."""
    callers, seconds = await Caller.crowd(lab, clients), list[float]()
    end = time.monotonic() + SECONDS

    async def client(caller: Caller) -> None:
        while time.monotonic() + (pause := random.expovariate(1 / rest)) < end:
            await asyncio.sleep(pause)
            name, steps, start = fresh(), [{"op": "cumsum", "dim": "time"}], time.monotonic()
            await caller.job("jobs", source="small", steps=steps, output=name, reuse=False)
            seconds.append(time.monotonic() - start)
            await caller.send("GET", f"arrays/{name}/cells?version=1")
            await caller.send("DELETE", f"arrays/{name}?request_id={fresh()}&purge=true")
        caller.close()

    await asyncio.gather(*map(client, callers))
    return seconds


async def store(lab: Lab, versions: int) -> None:
    """Two versions of each name."""
    numbers = count()

    async def client(caller: Caller) -> None:
        while (number := next(numbers)) < versions:
            shape = {"dims": ["x"], "shape": [16]}
            await caller.job("generate", output=f"array{number // 2}", seed=number, **shape)
        caller.close()

    await asyncio.gather(*map(client, await Caller.crowd(lab, 4 * NODES)))
