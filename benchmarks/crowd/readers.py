"""Many readers, who all ask for the same cells of a fresh output at the same moment."""

import asyncio
import time
from collections import Counter

from . import meter
from .caller import Caller, spread
from .lab import Lab

NODES = 100
#: One MiB of cells, in one brick.
SHAPE = [16, 1 << 14]


def run(lab: Lab, readers: int) -> None:
    lab.up("--nodes", str(NODES), "--brick-bytes", "1MiB")
    lab.job("generate", output="fresh", dims=["time", "x"], shape=SHAPE)
    with meter.costs(f"{readers} readers", lab.leader()):
        asyncio.run(read_all(lab, readers))
    # Only a replica has a shard.
    replicas = {shard.parents[1].name for shard in lab.folder.glob("node*/shards/*")}
    pids = [int((lab.folder / f"{replica}.pid").read_text()) for replica in sorted(replicas)]
    for pid in pids:
        sent = sum(meter.connections(pid).values(), Counter[str]())["bytes_sent"] / 1e6
        print(
            f"a replica sent {sent:.0f} MB, and peaked at {meter.memory_mib(pid, 'VmHWM'):.0f} MiB"
        )
    time.sleep(25)
    print(
        f"25 s later the largest node has {max(map(meter.memory_mib, lab.pids.values())):.0f} MiB"
    )


async def read_all(lab: Lab, readers: int) -> None:
    callers = await Caller.crowd(lab, readers)
    expected = await callers[0].send("GET", "arrays/fresh/cells?version=1")
    start = time.monotonic()

    async def read(caller: Caller) -> float:
        if await caller.send("GET", "arrays/fresh/cells?version=1") != expected:
            raise RuntimeError("two readers got different cells")
        caller.close()
        return time.monotonic() - start

    ends = await asyncio.gather(*map(read, callers), return_exceptions=True)
    seconds = [end for end in ends if isinstance(end, float)]
    print(f"{readers - len(seconds)} failed; {spread(seconds)}")
