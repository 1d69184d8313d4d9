"""A new cluster of one build, on the rig's links and disks."""

import json
import os
import signal
import ssl
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path
from typing import Any
from urllib.request import HTTPSHandler, OpenerDirector, ProxyHandler, Request, build_opener

from crowd.lab import until

from .disk import Disk, compile_library
from .network import Link

PORT = 7400
COMMAND_SECONDS = 1800


@dataclass
class Node:
    link: Link
    disk: Disk
    process: subprocess.Popen[bytes]
    is_killed: bool = False
    #: Starts another process like its first.
    spawn: Callable[[], subprocess.Popen[bytes]] | None = None
    #: What its earlier processes used.
    spent: Counter[str] = field(default_factory=Counter)

    def stop(self, how: int = signal.SIGKILL) -> None:
        self.is_killed = True
        self.process.send_signal(how)
        self.process.wait()

    def start(self) -> None:
        assert self.spawn
        self.process, self.is_killed = self.spawn(), False

    def limit(self, disk_rate: int, link_rate: int) -> None:
        self.disk.panel.rate = disk_rate
        self.link.limit(link_rate)


@dataclass
class Cluster:
    binary: Path
    folder: Path
    token: str
    nodes: list[Node]

    @property
    def urls(self) -> list[str]:
        return [f"https://{node.link.host}:{PORT}" for node in self.nodes if not node.is_killed]

    def run(self, *words: object) -> Any:
        """What a command of this build prints, as JSON."""
        access = {"HALOCLINE_CLUSTER": ",".join(self.urls), "HALOCLINE_TOKEN": self.token}
        command = [str(self.binary), "--json", *map(str, words)]
        done = subprocess.run(
            command,
            env=os.environ | access,
            capture_output=True,
            text=True,
            check=False,
            timeout=COMMAND_SECONDS,
        )
        if done.returncode:
            raise SystemExit(f"{' '.join(command)} failed: {done.stderr}")
        return json.loads(done.stdout)

    def call(self, method: str, route: str, node: int = 0) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}"}
        request = Request(f"{self.urls[node]}/v1/{route}", headers=headers, method=method)
        with self._opener.open(request, timeout=COMMAND_SECONDS) as response:
            return bytes(response.read())

    @cached_property
    def _opener(self) -> OpenerDirector:
        trust = ssl.create_default_context(cadata=self.run("ca")["pem"])
        return build_opener(ProxyHandler({}), HTTPSHandler(context=trust))

    @contextmanager
    def limited(self, disk_rate: int, link_rate: int) -> Iterator[None]:
        """Holds every node to these bytes a second meanwhile. Afterwards no disk is stalled."""
        for node in self.nodes:
            node.limit(disk_rate, link_rate)
        try:
            yield
        finally:
            for node in self.nodes:
                node.disk.panel.rate = node.disk.panel.is_stalled = 0
                node.link.limit(0)


@contextmanager
def started(
    binary: Path, links: list[Link], flags: list[str], disks: int, racks: int = 0
) -> Iterator[Cluster]:
    """A node on each link, dealt in turn to any racks. They are stopped and erased afterwards."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory())).resolve()
        library, secrets = compile_library(folder), folder / "secrets"
        made = subprocess.check_output([binary, "--json", "init", "--dir", secrets])
        cluster = Cluster(binary, folder, json.loads(made)["token"], [])
        founders = ",".join(f"{link.host}:{PORT}" for link in links[:3])
        for number, link in enumerate(links):
            home = folder / str(link.host)
            disk = Disk(home, library, disks)
            command = [*link.enter.split(), str(binary), "node", *flags]
            command += [f"--dir={folder}" for folder in disk.folders]
            command += [f"--secrets={secrets}", f"--advertise={link.host}:{PORT}"]
            command += [f"--rack=rack{number % racks}"] if racks else []
            spawn = partial(_spawn, [*command, f"--join={founders}"], disk, home / "log")
            cluster.nodes.append(Node(link, disk, spawn(), spawn=spawn))
            stack.callback(cluster.nodes[-1].stop)
        until(lambda: _has_formed(cluster))
        yield cluster


def _spawn(command: list[str], disk: Disk, log: Path) -> subprocess.Popen[bytes]:
    with log.open("a") as file:
        return subprocess.Popen(
            command, env=os.environ | disk.environment, stdout=file, stderr=file
        )


def _has_formed(cluster: Cluster) -> bool:
    try:
        status = cluster.run("status", "--wait-healthy", "--timeout=30s")
    finally:
        # A node's own complaint, such as of a wrong flag, says more than the wait's.
        for node in cluster.nodes:
            if node.process.poll() is not None:
                raise SystemExit((cluster.folder / str(node.link.host) / "log").read_text())
    return len(status["nodes"]) == len(cluster.nodes)
