"""Samples one machine's cores, disk and link from outside its node."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from threading import Event, Thread

PERIOD_SECONDS = 0.25
TICKS = os.sysconf("SC_CLK_TCK")
SECTOR = 512
#: What a node's threads do, by the first word of their names.
THREADS = {
    "compute": "computing",
    "small": "computing",
    "messages": "messages",
    "tokio": "messages",
}

#: Running totals, in seconds and bytes, and the wall clock as `time`.
Sample = dict[str, float]


@dataclass(frozen=True)
class Devices:
    disk: str
    link: str
    #: A program whose CPU is the link's cost, such as a tunnel.
    tunnel: str | None


def _cpu(stat: Path) -> tuple[str, float]:
    """A process's or a thread's name and CPU seconds. One that has ended has neither."""
    try:
        name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
    except (OSError, IndexError):
        return "", 0
    return name, sum(map(int, rest.split()[11:13])) / TICKS


def _row(table: str, key: str) -> list[int]:
    """The numbers after a word in one of the kernel's tables."""
    rows = (line.replace(":", " ").split() for line in Path(table).read_text().splitlines())
    row = next((row for row in rows if key in row), None)
    if row is None:
        raise SystemExit(f"{table} does not list {key}")
    return [int(word) for word in row[row.index(key) + 1 :]]


class _Sampler:
    def __init__(self, pid: int, devices: Devices) -> None:
        self._node, self._devices = Path(f"/proc/{pid}"), devices
        stats = Path("/proc").glob("[0-9]*/stat")
        self._tunnels = [stat for stat in stats if _cpu(stat)[0] == devices.tunnel]
        self._seen: dict[Path, float] = {}
        self._used: dict[str, float] = dict.fromkeys(["node", *THREADS.values()], 0)

    def _add_node(self) -> None:
        """Threads come and go, and the node may be killed, so this adds up what each has gained."""
        try:
            threads = [thread / "stat" for thread in (self._node / "task").iterdir()]
        except OSError:
            return
        whole = self._node / "stat"
        for stat in (whole, *threads):
            name, seconds = _cpu(stat)
            use = "node" if stat == whole else THREADS.get(name.split("-")[0])
            if name and use:
                self._used[use] += seconds - self._seen.get(stat, 0)
                self._seen[stat] = seconds

    def take(self) -> Sample:
        self._add_node()
        user, nice, system, idle, iowait, irq, soft, steal = _row("/proc/stat", "cpu")[:8]
        disk = _row("/proc/diskstats", self._devices.disk)
        link = _row("/proc/net/dev", self._devices.link)
        return self._used | {
            "time": time.time(),
            "busy": (user + nice + system + irq + soft) / TICKS,
            "idle": (idle + iowait) / TICKS,
            "stolen": steal / TICKS,
            "tunnel": sum(_cpu(stat)[1] for stat in self._tunnels),
            "read": disk[2] * SECTOR,
            "written": disk[6] * SECTOR,
            "disk_busy": disk[9] / 1000,
            "received": link[0],
            "sent": link[8],
        }


@contextmanager
def sampling(pid: int, devices: Devices) -> Iterator[list[Sample]]:
    """Fills a list with samples, from before the work until after it."""
    sampler, has_ended = _Sampler(pid, devices), Event()
    samples = [sampler.take()]

    def follow() -> None:
        while not has_ended.wait(PERIOD_SECONDS):
            samples.append(sampler.take())

    thread = Thread(target=follow)
    thread.start()
    try:
        yield samples
    finally:
        has_ended.set()
        thread.join()
    samples.append(sampler.take())
