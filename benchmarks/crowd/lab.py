"""A local cluster, and calls to its nodes."""

import json
import ssl
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen


@dataclass
class Lab:
    binary: Path
    folder: Path
    token: str
    #: The process behind each node's URL.
    pids: dict[str, int]

    def run(self, *arguments: str) -> None:
        command = [str(self.binary), *arguments, "--dir", str(self.folder)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def up(self, *arguments: str) -> None:
        self.run("up", *arguments)
        cluster = json.loads((self.folder / "cluster.json").read_text())
        self.token = cluster["token"]
        self.pids = {node["url"]: node["pid"] for node in cluster["nodes"]}

    @property
    def url(self) -> str:
        """The last node, which is the least likely to lead."""
        return next(reversed(self.pids))

    @cached_property
    def trust(self) -> ssl.SSLContext:
        """For TLS to the nodes, which a token needs."""
        pem = subprocess.check_output([self.binary, "ca", "--cluster", self.folder], text=True)
        return ssl.create_default_context(cadata=pem)

    def call(self, route: str, body: dict[str, Any] | None = None, method: str = "GET") -> Any:
        data = None if body is None else json.dumps({"request_id": fresh(), **body}).encode()
        headers = {"Authorization": f"Bearer {self.token}"}
        url = f"{self.url.replace('http:', 'https:')}/v1/{route}"
        with urlopen(Request(url, data, headers, method=method), context=self.trust) as response:
            return json.load(response)

    def job(self, route: str, **body: Any) -> None:
        job = self.call(f"{route}?wait=60", body, "POST")
        if job["state"] != "committed":
            raise RuntimeError(f"a job is {job['state']}: {job['error']}")

    def purge(self, name: str) -> None:
        self.call(f"arrays/{name}?request_id={fresh()}&purge=true", method="DELETE")

    def leader(self) -> int:
        return next(self.pids[node["url"]] for node in self.nodes() if node["leader"])

    def nodes(self) -> list[dict[str, Any]]:
        """The nodes' status, once the catalog answers."""
        for _ in range(30):
            with suppress(HTTPError):
                return list(self.call("status")["nodes"])
        raise TimeoutError("the catalog does not answer")

    def logged(self, words: str) -> int:
        """How often the nodes' logs have these words."""
        return sum(log.read_text().count(words) for log in self.folder.glob("*.log"))


def fresh() -> str:
    return uuid.uuid4().hex


@contextmanager
def empty(binary: Path) -> Iterator[Lab]:
    """A folder for a cluster, which is stopped and deleted afterwards."""
    with tempfile.TemporaryDirectory(prefix="crowd") as folder:
        lab = Lab(binary, Path(folder), "", {})
        try:
            yield lab
        finally:
            if (lab.folder / "cluster.json").exists():
                lab.run("down")


def until(happened: Callable[[], bool], pause: float = 0.5) -> float:
    """The seconds until something has happened."""
    start = time.monotonic()
    while not happened():
        if time.monotonic() > start + 300:
            raise TimeoutError("nothing happened in five minutes")
        time.sleep(pause)
    return time.monotonic() - start
