"""The clients: `halocline bench load` for weight, and the history's recorder for every promise."""

import json
import random
import subprocess
import time
from pathlib import Path

from history.log import Call
from history.recorder.run import Load, record
from history.recorder.session import Shared
from history.recorder.wire import Wire

#: The files of a run.
LOAD, HISTORY, PERIODS = "load.jsonl", "history.jsonl", "periods"
#: The recorder tries each token on every node that it knows, so it is told of only so many.
NODES_KNOWN = 12


class PacedWire(Wire):
    """It waits before each request, so that the cluster still remembers every job at the end."""

    pause = 0.1

    def exchange(
        self, node: str, method: str, path: str, body: bytes | None, timeout: float, hang_up: bool
    ) -> tuple[int, bytes]:
        time.sleep(self.pause)
        return super().exchange(node, method, path, body, timeout, hang_up)


def attend(
    folder: Path, binary: Path, environment: dict[str, str], seconds: int, flags: list[str]
) -> None:
    """Fills a folder with records. The file of periods appears once the load has begun."""

    def some_live_nodes() -> list[str]:
        status = json.loads(subprocess.check_output([binary, "status", "--json"], env=environment))
        urls = [node["url"] for node in status["nodes"] if node["alive"]]
        return random.sample(urls, min(NODES_KNOWN, len(urls)))

    def follow(shared: Shared) -> None:
        load.wait()
        # The checker must know that disks may have been lost.
        shared.log.add(Call("fault", {"kind": "erase"}, 0, shared.now(), status=200))
        wire.urls[:], wire.pause = some_live_nodes(), 0

    folder.mkdir(parents=True, exist_ok=True)
    if any((folder / name).exists() for name in (LOAD, HISTORY, PERIODS)):
        raise SystemExit(f"{folder} has an earlier run")
    wire = PacedWire(some_live_nodes(), environment["HALOCLINE_TOKEN"])
    command = [str(binary), "bench", "load", f"--for={seconds}s", f"--record={folder / LOAD}"]
    with subprocess.Popen([*command, *flags], env=environment) as load:
        while not ((folder / LOAD).exists() and (folder / LOAD).stat().st_size):
            if load.poll() is not None:
                raise SystemExit("the load did not begin")
            time.sleep(0.1)
        mark(folder, "calm")
        light = Load(seconds, writers=3, readers=2, growers=2, stewards=1, patience=300)
        record(wire, folder / HISTORY, light, [follow])


def mark(folder: Path, period: str) -> None:
    """Begins a period now."""
    with (folder / PERIODS).open("a") as file:
        print(time.time(), period, file=file)
