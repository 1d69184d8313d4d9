"""A cluster made by `halocline up`, and the ways to hurt its nodes."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from history.log import Json
from history.recorder.wire import Wire

_SETTINGS = ["--dead-after", "6s", "--threads", "1"]
_AS_IF_LARGE = ["--sharing", "always", "--rims", "always"]
_TURN_SECONDS = 0.15
SCRUB_SECONDS = 20
HALF_DEAD_KINDS = ("fail-disk", "read-only-disk", "stall-disk", "empty-disk", "close-port")
"""Faults in which a node's process runs on, and sends heartbeats. They need six nodes."""
_ROUND_UP = """
#include <fenv.h>
__attribute__((constructor)) static void round_up(void) { fesetround(FE_UPWARD); }
"""


class FaultError(Exception):
    """A fault did not fire, or the cluster did not recover from it."""


def wait_until(condition: Callable[[], object], seconds: float, what: str) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise FaultError(f"waited {seconds:.0f} s for {what}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, binary: str, folder: Path) -> None:
        self._binary = binary
        self.folder = folder
        self.files = folder.with_name(f"{folder.name}-files")
        """Where the nodes may import from and export to."""
        self._orders = folder.with_name(f"{folder.name}-orders")
        self._libraries: list[Path] = []

    def command(self, *args: str, preload: Sequence[Path] = ()) -> None:
        libraries = ":".join(map(str, [*self._libraries, *preload]))
        variables = [f"LD_PRELOAD={libraries}", f"HALF_DEAD={self._orders}"]
        _run("env", *variables, self._binary, *args, "--dir", self.folder)

    def allow_half_deaths(self) -> None:
        """Lets `half_kill` hurt the nodes that start from now on."""
        self._orders.mkdir()
        source, library = Path(__file__).with_name("half_dead.c"), self._orders / "half_dead.so"
        _run("cc", "-shared", "-fPIC", "-o", library, source, "-ldl")
        self._libraries = [library]

    def half_kill(self, node: int, kind: str) -> None:
        """Gives a node one of `HALF_DEAD_KINDS`, until `replace` is called."""
        entry = self._manifest()["nodes"][node]
        if kind == "empty-disk":
            self.pause([node])
            _run("find", self.data(node), "-mindepth", "1", "-delete")
            self.resume([node])
            return
        letter = {"fail-disk": "e", "read-only-disk": "r", "stall-disk": "s", "close-port": "p"}
        target = urlsplit(entry["url"]).port if kind == "close-port" else f"{self.data(node)}/"
        (self._orders / str(entry["pid"])).write_text(f"{letter[kind]} {target}")

    def replace(self, node: int) -> None:
        """Ends a node that is half dead, or has ended itself, and empties its folder."""
        pid = self._manifest()["nodes"][node]["pid"]
        if str(self.folder) in _ps(pid, "args"):
            self.kill([node])
        (self._orders / str(pid)).unlink(missing_ok=True)
        _run("rm", "-r", self.data(node))

    def wire(self) -> Wire:
        manifest = self._manifest()
        return Wire([node["url"] for node in manifest["nodes"]], manifest["token"])

    def kill(self, nodes: list[int]) -> None:
        self._signal(nodes, signal.SIGKILL, lambda state: state is None)

    def stop(self, node: int) -> None:
        self._signal([node], signal.SIGTERM, lambda state: state is None)

    def erase(self, nodes: list[int]) -> None:
        self.kill(nodes)
        for node in nodes:
            _run("rm", "-r", self.data(node))

    def rot(self, node: int, seed: int) -> int:
        """Damages some of a node's stored files, and says how many."""
        self.pause([node])
        count = _run(sys.executable, "-m", "history.faults.rot", self.data(node), str(seed))
        self.resume([node])
        return int(count)

    def spoil(self, node: int) -> None:
        """Restarts a node so that all its threads round upwards. Every other node must be up."""
        source, library = self.folder / "round_up.c", self.folder / "round_up.so"
        source.write_text(_ROUND_UP)
        _run("cc", "-shared", "-fPIC", "-o", library, source, "-lm")
        self.kill([node])
        self.command("up", preload=[library])

    def recycle(self, node: int, seconds: float) -> None:
        """Waits for a removed node to exit, and empties its folder so that it may join again."""
        pid = self._manifest()["nodes"][node]["pid"]
        wait_until(lambda: _state(pid) is None, seconds, f"the removed node {node} to exit")
        _run("rm", "-r", self.data(node))

    def pause(self, nodes: list[int]) -> None:
        self._signal(nodes, signal.SIGSTOP, lambda state: state == "T")

    def resume(self, nodes: list[int]) -> None:
        self._signal(nodes, signal.SIGCONT, lambda state: state not in ("T", None))

    def throttle(self, speeds: dict[int, float], seconds: float) -> None:
        """Lets some nodes run for only a part of the time, in turns too short for silence."""
        pids = {node: self._manifest()["nodes"][node]["pid"] for node in speeds}
        end = time.monotonic() + seconds
        self.pause(list(speeds))
        try:
            while (start := time.monotonic()) < end:
                for pid in pids.values():
                    os.kill(pid, signal.SIGCONT)
                for node in sorted(speeds, key=speeds.__getitem__):
                    time.sleep(max(0, start + speeds[node] * _TURN_SECONDS - time.monotonic()))
                    os.kill(pids[node], signal.SIGSTOP)
                time.sleep(max(0, start + _TURN_SECONDS - time.monotonic()))
        finally:
            self.resume(list(speeds))

    def data(self, node: int) -> Path:
        return Path(self._manifest()["nodes"][node]["dir"])

    def copy(self, node: int) -> Path:
        """Copies a node's folder as it is at one instant."""
        self.pause([node])
        copy = self.folder / f"old{node}"
        _run("cp", "-Rp", self.data(node), copy)
        self.resume([node])
        return copy

    def _signal(self, nodes: list[int], number: int, fired: Callable[[str | None], bool]) -> None:
        pids = [self._manifest()["nodes"][node]["pid"] for node in nodes]
        for node, pid in zip(nodes, pids, strict=True):
            # A node that has died may have left its pid to a stranger.
            if str(self.folder) not in _ps(pid, "args"):
                raise FaultError(f"node {node} has died by itself; see its log in {self.folder}")
        for pid in pids:
            os.kill(pid, number)
        wait_until(lambda: all(fired(_state(pid)) for pid in pids), 60, f"signal {number} to act")

    def _manifest(self) -> Json:
        manifest: Json = json.loads((self.folder / "cluster.json").read_text())
        return manifest


@contextmanager
def running(
    binary: str,
    folder: Path,
    nodes: int,
    bricks: str = "1KiB",
    kinds: Sequence[str] = (),
    as_if_large: bool = False,
    parity: bool = False,
) -> Iterator[Cluster]:
    """With `bricks` of `auto`, the cluster chooses their size. `kinds` are the faults to come.

    `as_if_large` gives small arrays the shared reading, rims and loaded bricks of large ones.
    `parity` gives it to every output that can have it.
    """
    cluster = Cluster(binary, folder.resolve())
    cluster.files.mkdir()
    locations = cluster.files / "locations.toml"
    locations.write_text(f'[[location]]\nurl = "file://{cluster.files}"\nwrite = true\n')
    settings = _SETTINGS if bricks == "auto" else [*_SETTINGS, "--brick-bytes", bricks]
    if as_if_large:
        settings = [*settings, *_AS_IF_LARGE]
    if parity:
        settings = [*settings, "--striping", "always"]
    if "rot" in kinds:
        settings = [*settings, "--scrub-interval", f"{SCRUB_SECONDS}s"]
    if set(kinds) & set(HALF_DEAD_KINDS):
        cluster.allow_half_deaths()
    try:
        cluster.command("up", "--nodes", str(nodes), "--locations", str(locations), *settings)
        yield cluster
    finally:
        cluster.command("down")


def _run(*argv: str | Path) -> str:
    """Also used for folders: `shutil` would wait for the interpreter's lock at every file."""
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    if done.returncode:
        raise FaultError(f"{' '.join(map(str, argv))} failed: {done.stderr.strip()}")
    return done.stdout


def _ps(pid: int, column: str) -> str:
    argv = ["ps", "-ww", "-o", f"{column}=", "-p", str(pid)]
    return subprocess.run(argv, capture_output=True, text=True, check=False).stdout.strip()


def _state(pid: int) -> str | None:
    """The first letter of a process's state, or None once its last thread has gone."""
    state = _ps(pid, "stat")
    return None if not state or (state[0] == "Z" and "l" not in state) else state[0]
