"""Nodes that are given several folders."""

import json
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import BRICK_BYTES, Cluster
from secure import tls_connection
from test_identity import wait

CELLS = np.arange(256 * 64 * 32, dtype="float64").reshape(256, 64, 32)


class Servers:
    """Nodes that are run by hand. Each has folders that are named by letters."""

    def __init__(self, root: Path, count: int) -> None:
        self.root, self.tool = root, Cluster(root)
        made = self.tool.run("init", "--dir", root / "keys", "--json")
        self.binary, self.token = made.args[0], json.loads(made.stdout)["token"]
        with ExitStack() as stack:
            spares = [
                stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
            ]
            self.addresses = [f"127.0.0.1:{spare.getsockname()[1]}" for spare in spares]
        self.url = f"https://{self.addresses[0]}"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def command(self, node: int, *folders: str) -> list[str]:
        words = ["node", f"--secrets={self.root / 'keys'}", f"--listen={self.addresses[node]}"]
        words += [f"--join={self.addresses[0]}", "--threads=1", f"--brick-bytes={BRICK_BYTES}"]
        words += [f"--copies={3 if len(self.addresses) >= 5 else 1}"]
        return words + [f"--dir={self.root / folder}" for folder in folders]

    def start(self, node: int, letters: str) -> None:
        self.stop(node)
        words = self.command(node, *(f"{node}{letter}" for letter in letters))
        self.processes[node] = subprocess.Popen([self.binary, *words])

    def stop(self, node: int) -> None:
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def run(self, *words: str) -> str:
        return self.tool.run("--cluster", self.url, *words).stdout

    def healthy(self) -> halocline.Client:
        self.run("status", "--wait-healthy", "--timeout=3m")
        return halocline.connect(self.url, token=self.token)

    def put(self, name: str) -> None:
        self.healthy().put(name, CELLS, dims=("time", "y", "x"), chunks=(4, 64, 32))

    def shards(self, pattern: str) -> list[str]:
        return sorted(path.name for path in self.root.glob(f"{pattern}/shards/*"))


@pytest.fixture
def servers(
    tmp_path: Path, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> Iterator[Servers]:
    servers = Servers(tmp_path, getattr(request, "param", 1))
    monkeypatch.setenv("HALOCLINE_TOKEN", servers.token)
    yield servers
    for node in list(servers.processes):
        servers.stop(node)


@pytest.mark.parametrize("servers", [5], indirect=True)
def test_a_node_goes_on_without_a_disk_which_is_named_and_replaced(servers: Servers) -> None:
    for node in range(5):
        servers.start(node, "abc")
    servers.put("sst")
    client, held = servers.healthy(), servers.shards("0?")
    ids = [node["id"] for node in client.status()["nodes"]]
    assert all(servers.shards(f"0{letter}") for letter in "abc")

    (servers.root / "0a").rename(servers.root / "gone")
    wait(lambda: f"without its disk {servers.root / '0a'}" in servers.run("status"))
    wait(lambda: set(servers.shards("0?")) >= set(held))
    connection = tls_connection(servers.url)
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {servers.token}"})
    metrics = connection.getresponse().read().decode()
    connection.close()
    assert f'halocline_dir_failed{{dir="{servers.root / "0a"}"}} 1' in metrics

    servers.start(0, "cab")
    servers.put("more")
    assert servers.shards("0a")
    nodes = client.status()["nodes"]
    assert [(node["id"], node["failed_disks"]) for node in nodes] == [(it, []) for it in ids]
    found = json.loads(servers.run("verify", "sst", "--json"))
    assert found["copies_good"] >= 3 * found["bricks"]


def test_a_lone_node_takes_more_disks_and_its_catalog_outlives_the_first(servers: Servers) -> None:
    servers.start(0, "a")
    servers.put("sst")
    servers.start(0, "bac")
    np.testing.assert_array_equal(servers.healthy()["sst"][:], CELLS)
    servers.put("more")
    assert servers.shards("0b")
    for name in ("sst", "more"):
        servers.healthy().delete(name, purge=True)
    servers.run("token", "create", "ana")
    servers.start(0, "cb")
    assert list(servers.healthy()) == []
    assert "ana" in servers.run("token", "ls")


def test_folders_that_are_not_one_nodes_are_refused_and_left_alone(servers: Servers) -> None:
    for letters in ("abc", "x"):
        servers.tool.run("init", "--allow-founding", "--dir", servers.root / "keys")
        servers.start(0, letters)
        servers.put("sst")
    servers.stop(0)
    before = sorted(servers.root.rglob("*"))
    for folders, complaint in [
        ("0a 0b 0c 0x new", "different nodes"),
        ("0b new", "disks are left out"),
        ("0a 0b 0c 0b/.", "same folder"),
        ("0a 0b 0c 0c/inner", "inside the other"),
    ]:
        assert (
            complaint in servers.tool.run(*servers.command(0, *folders.split()), check=False).stderr
        )
    assert sorted(servers.root.rglob("*")) == before
