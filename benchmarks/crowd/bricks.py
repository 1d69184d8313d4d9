"""The memory of nodes that have eight disks, and a huge array's count of tiny bricks."""

import json
import math
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from . import meter
from .lab import Lab

NODES, DISKS, COPIES = 5, 8, 3
#: A brick's cells along time, and along each of the other two axes.
BRICK_TIMES, BRICK_SIDE = 32, 4
#: The bricks along time of an array with 200,000 steps, and the columns of them along latitude.
COLUMN_BRICKS, ROWS = 782, 8
JOBS: dict[str, dict[str, object]] = {
    "cumsum": {"dim": "time"},
    "smooth": {"dims": ["lat", "lon"], "periodic": ["lon"]},
}


class Servers:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        with ExitStack() as stack:
            spares = [
                stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(NODES)
            ]
            self.addresses = [f"127.0.0.1:{spare.getsockname()[1]}" for spare in spares]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        lab.token = self.run("init", "--dir", lab.folder / "secrets")["token"]

    def disk(self, node: int, number: int) -> Path:
        return self.lab.folder / f"node{node}" / f"disk{number}"

    def start(self, node: int) -> None:
        words = [f"--listen={self.addresses[node]}", f"--join={self.addresses[0]}", "--threads=2"]
        words += [f"--brick-bytes={4 * BRICK_TIMES * BRICK_SIDE**2}"]
        words += [f"--secrets={self.lab.folder / 'secrets'}"]
        words += [f"--dir={self.disk(node, number)}" for number in range(DISKS)]
        with (self.lab.folder / f"node{node}.log").open("a") as log:
            self.processes[node] = subprocess.Popen([self.lab.binary, "node", *words], stderr=log)

    def stop(self, node: int) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def run(self, *words: object, nodes: Iterable[int] = range(NODES)) -> Any:
        urls = ",".join(f"https://{self.addresses[node]}" for node in nodes)
        access = {"HALOCLINE_CLUSTER": urls, "HALOCLINE_TOKEN": self.lab.token}
        command = [str(self.lab.binary), "--json", *map(str, words)]
        return json.loads(subprocess.check_output(command, env=os.environ | access))

    def await_repair(self, node: int, shards: set[str]) -> None:
        while not self.shards(node) >= shards:
            time.sleep(0.5)
        # Only this node knows that it has started again.
        self.run("status", "--wait-healthy", "--timeout=30m", nodes=[node])

    def shards(self, node: int) -> set[str]:
        return {it.name for disk in range(DISKS) for it in self.disk(node, disk).glob("shards/*")}

    @contextmanager
    def measured(self, what: str, nodes: Iterable[int] = range(NODES)) -> Iterator[None]:
        for process in self.processes.values():
            # This starts its peak afresh.
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")
        start = time.monotonic()
        yield
        peak = max(meter.memory_mib(self.processes[node].pid, "VmHWM") for node in nodes)
        print(f"{what}: {time.monotonic() - start:.1f} s, at most {peak:.0f} MiB", flush=True)


def run(lab: Lab, bricks_a_node: int) -> None:
    servers = Servers(lab)
    try:
        measure(servers, bricks_a_node)
    finally:
        for node in list(servers.processes):
            servers.stop(node)


def measure(servers: Servers, bricks_a_node: int) -> None:
    with servers.measured("an empty cluster"):
        for node in range(NODES):
            servers.start(node)
        servers.await_repair(0, set())
    columns = math.ceil(bricks_a_node * NODES / COPIES / COLUMN_BRICKS / ROWS)
    times, rows = COLUMN_BRICKS * BRICK_TIMES, ROWS * BRICK_SIDE
    shape = f"time={times},lat={rows},lon={columns * BRICK_SIDE}"
    chunks = f"time=1,lat={BRICK_SIDE},lon={BRICK_SIDE}"
    with servers.measured("generate"):
        made = servers.run("generate", "sea", "--shape", shape, "--chunks", chunks)
    print(f"  each node has {made['stats']['bricks_total'] * COPIES // NODES} of its bricks")
    plan = servers.lab.folder / "plan.json"
    for op, arguments in JOBS.items():
        plan.write_text(json.dumps({"source": "sea", "steps": [{"op": op, **arguments}]}))
        with servers.measured(op):
            servers.run("run", plan, op)
        report = servers.run("bench", "check", "sea", op, "--op", op, "--part=0/8")
        print(f"  {report['cells_compared']} of its {report['cells_total']} cells are checked")

    node = NODES - 1
    held = servers.shards(node)
    with servers.measured("a restart", [node]):
        servers.stop(node)
        servers.start(node)
        servers.await_repair(node, held)
    with servers.measured("the repair of a disk", [node]):
        servers.disk(node, 0).rename(servers.lab.folder / "failed")
        servers.await_repair(node, held)
    with servers.measured("the repair of seven disks", [node]):
        servers.stop(node)
        for disk in range(1, DISKS - 1):
            shutil.rmtree(servers.disk(node, disk))
        servers.start(node)
        servers.await_repair(node, held)
    found = servers.run("verify", "sea")
    print(f"{found['bricks']} bricks have {found['copies_good']} good copies")
