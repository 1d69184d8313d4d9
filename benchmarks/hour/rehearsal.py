"""The bad hour on one machine. Its power cut only kills the nodes, so it loses no write."""

import os
import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.cluster import Cluster, started
from rig.network import isolate, lay_links

from .clients import PERIODS, attend, mark

NODES, RACKS = 12, 4
NODE_FLAGS = ["--threads=2", "--dead-after=10s"]
SOURCE = ["--field=ocean", "--shape=time=128,depth=25,lat=192,lon=320", "--chunks=time=8"]
BETWEEN_LOSSES = 30
#: The seconds for which a lost machine, or the power, stays away.
LOST_SECONDS, DARK_SECONDS = 20, 10


def _sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def _await_margin(cluster: Cluster, losses: int, end: float) -> bool:
    """Waits until the fault model allows so many more losses. False if the period ends first."""
    while time.monotonic() < end:
        if cluster.run("status")["losses_tolerable"] >= losses:
            return True
        time.sleep(0.5)
    return False


def _lose(cluster: Cluster, end: float) -> None:
    """Each machine comes back empty, as its replacement would."""
    while _await_margin(cluster, 1, end - LOST_SECONDS):
        node, start = random.choice(cluster.nodes), time.monotonic()
        node.stop()
        shutil.rmtree(node.disk.folders[0])
        _sleep_until(start + LOST_SECONDS)
        node.start()
        _sleep_until(min(end, start + BETWEEN_LOSSES))


def _restart(cluster: Cluster, end: float) -> None:
    for node in cluster.nodes:
        if _await_margin(cluster, 2, end):
            node.stop(signal.SIGTERM)
            node.start()
            time.sleep(3)


def _slow(cluster: Cluster, end: float) -> None:
    (disk, link), rate = random.sample(cluster.nodes, 2), cluster.nodes[0].disk.panel.rate
    disk.limit(rate // 10, rate)
    link.limit(rate, rate // 10)
    _sleep_until(end)
    for node in disk, link:
        node.limit(rate, rate)


def _cut_power(cluster: Cluster, _: float) -> None:
    for node in cluster.nodes:
        node.process.kill()
    time.sleep(DARK_SECONDS)
    for node in cluster.nodes:
        node.stop()
        node.start()


def _lose_rack(cluster: Cluster, end: float) -> None:
    if not _await_margin(cluster, 2, end):
        raise SystemExit("the cluster was never whole enough to lose a rack")
    for node in cluster.nodes[::RACKS]:
        node.stop()


FAULTS: dict[str, Callable[[Cluster, float], None]] = {
    "losses": _lose,
    "restarts": _restart,
    "slow": _slow,
    "power cut": _cut_power,
    "rack": _lose_rack,
}


def rehearse(folder: Path, binary: Path, period: int, rate: int, flags: list[str]) -> None:
    """The nodes' logs are left in the folder too."""
    isolate()
    with started(binary.resolve(), lay_links(NODES), NODE_FLAGS, 1, RACKS) as cluster:
        cluster.run("generate", "sea", *SOURCE)
        access = {"HALOCLINE_CLUSTER": ",".join(cluster.urls), "HALOCLINE_TOKEN": cluster.token}
        seconds, flags = period * (1 + len(FAULTS)), ["--source=sea", *flags]
        with cluster.limited(rate, rate), ThreadPoolExecutor() as pool:
            clients = pool.submit(attend, folder, binary, os.environ | access, seconds, flags)
            try:
                while not (folder / PERIODS).exists() and not clients.done():
                    time.sleep(0.1)
                start = time.monotonic()
                for number, (name, fault) in enumerate(FAULTS.items(), 1):
                    _sleep_until(start + number * period)
                    if not clients.done():
                        mark(folder, name)
                        fault(cluster, start + (number + 1) * period)
                clients.result()
            finally:
                for log in cluster.folder.glob("*/log"):
                    shutil.copy(log, folder / f"{log.parent.name}.log")
