"""Nodes that are given several folders."""

import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

from secure import tls_connection
from servers import Servers
from support import wait

CELLS = np.arange(256 * 64 * 32, dtype="float64").reshape(256, 64, 32)


def put(servers: Servers, name: str) -> None:
    servers.healthy().put(name, CELLS, dims=("time", "y", "x"), chunks=(4, 64, 32))


@pytest.fixture
def servers(
    tmp_path: Path, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> Iterator[Servers]:
    with Servers(tmp_path, getattr(request, "param", 1)) as servers:
        monkeypatch.setenv("HALOCLINE_TOKEN", servers.token)
        yield servers


@pytest.mark.parametrize("servers", [5], indirect=True)
def test_a_node_goes_on_without_a_disk_which_is_named_and_replaced(servers: Servers) -> None:
    for node in range(5):
        servers.start(node, "abc")
    put(servers, "sst")
    client = servers.healthy()
    # If node 0 stood in for a slow one, it has shards that it is about to give up for good.
    wait(lambda: client.status()["move_bytes"] == 0)
    wait(lambda: set(Counter(servers.shards("??")).values()) == {3})
    held = servers.shards("0?")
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
    put(servers, "more")
    assert servers.shards("0a")
    nodes = client.status()["nodes"]
    assert [(node["id"], node["failed_disks"]) for node in nodes] == [(it, []) for it in ids]
    found = json.loads(servers.run("verify", "sst", "--json"))
    assert found["copies_good"] >= 3 * found["bricks"]


def test_a_lone_node_takes_more_disks_and_its_catalog_outlives_the_first(servers: Servers) -> None:
    servers.start(0, "a")
    put(servers, "sst")
    servers.start(0, "bac")
    np.testing.assert_array_equal(servers.healthy()["sst"][:], CELLS)
    put(servers, "more")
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
        put(servers, "sst")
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
