"""Whole-array jobs on many nodes, with their answers checked: healthy, and then as three fail."""

import json
import os
import random
import signal
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

from . import meter
from .lab import Lab, until

COUNTS = ("messages", "hedges", "stand_ins", "most_rounds")


def run(lab: Lab, nodes: int) -> None:
    # About 24 bricks a node, counting copies.
    brick_bytes = 2 ** (400_000_000 // nodes).bit_length()
    lab.up("--nodes", str(nodes), "--threads", "1", "--brick-bytes", str(brick_bytes))
    seconds = show(lab, bench(lab, "--preset", "lab", "--ops", "cumsum", "--keep", "lab"))
    show(lab, bench(lab, "--source", "lab", "--ops", "ffill,cummax,smooth"))

    running = bench(lab, "--source", "lab", "--ops", "cumsum", "--keep", "hurt")
    until(lambda: lab.call("jobs?limit=1")[0]["state"] == "running", 0.05)
    time.sleep(seconds / 3)
    *killed, stopped = random.sample([lab.pids[url] for url in lab.pids if url != lab.url], 3)
    print("with two nodes killed and one stopped:")
    os.kill(stopped, signal.SIGSTOP)
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    # Three faults are one too many if they are a shard's replicas, which is rare among hundreds.
    until(lambda: lab.call("jobs?limit=1")[0]["state"] != "running")
    os.kill(stopped, signal.SIGCONT)
    show(lab, running)


def bench(lab: Lab, *flags: str) -> subprocess.Popen[bytes]:
    command = [str(lab.binary), "bench", "--json", "--warm", "--no-limit", "--repeats", "1", *flags]
    return subprocess.Popen([*command, "--cluster", str(lab.folder)], stdout=subprocess.PIPE)


def show(lab: Lab, running: subprocess.Popen[bytes]) -> float:
    """Prints each job's costs, and gives the seconds of the last."""
    report: dict[str, Any] = json.loads(running.communicate()[0])
    if running.returncode:
        raise RuntimeError(f"the benchmark failed: {report}")
    for run in report["runs"]:
        counts = ", ".join(f"{run['stats'].get(name, 0)} {name}" for name in COUNTS)
        print(f"{run['op']}: {run['seconds']:.1f} s, {counts}, {run['checked_share']:.1%} checked")
    alive = [pid for pid in lab.pids.values() if Path(f"/proc/{pid}/fd/0").exists()]
    for what, count in (("sockets", meter.sockets), ("threads", meter.threads)):
        found = [count(pid) for pid in alive]
        print(f"  {len(alive)} nodes' {what}: median {statistics.median(found)}, most {max(found)}")
    return float(report["runs"][-1]["seconds"])
