"""Nodes that are given several folders."""

import json
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import halocline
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


def flip(path: Path, offset: int) -> None:
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def refusal(servers: Servers, *folders: str) -> str:
    """What node 0 says as it refuses to start. It must leave the catalog's files alone."""
    servers.stop(0)
    before = {path: path.read_bytes() for path in servers.root.glob("*/catalog/*")}
    words = [servers.binary, *servers.command(0, *folders)]
    said = subprocess.run(words, capture_output=True, text=True, timeout=60, check=False).stderr
    assert {path: path.read_bytes() for path in servers.root.glob("*/catalog/*")} == before
    return said


def add_user(servers: Servers, letters: str, user: str) -> None:
    servers.start(0, letters)
    servers.healthy()
    servers.run("token", "create", user)
    servers.stop(0)


@pytest.mark.parametrize("letters", ["ab", "ba", "abc"])
def test_the_newest_catalog_wins_over_older_images_from_the_same_start(
    servers: Servers, letters: str
) -> None:
    servers.start(0, letters)
    servers.healthy()
    older = (servers.root / "0a/catalog/log").read_bytes()
    servers.run("token", "create", "ana")
    servers.stop(0)
    for letter in letters.replace("b", ""):
        (servers.root / f"0{letter}/catalog/log").write_bytes(older)
    servers.start(0, letters)
    servers.healthy()
    assert "ana" in servers.run("token", "ls")


def test_each_of_the_catalogs_files_is_taken_from_a_disk_on_which_it_is_sound(
    servers: Servers,
) -> None:
    add_user(servers, "ab", "ana")
    flip(servers.root / "0a/catalog/identity", -3)
    flip(servers.root / "0b/catalog/log", 100)
    servers.start(0, "ab")
    servers.healthy()
    assert "ana" in servers.run("token", "ls")


def test_a_lone_node_refuses_disks_that_were_each_used_without_the_other(servers: Servers) -> None:
    for letters, user in [("ab", "ana"), ("a", "ben"), ("b", "cleo")]:
        add_user(servers, letters, user)
    assert "each been used without the other" in refusal(servers, "0a", "0b")
    (servers.root / "0a/catalog").rename(servers.root / "given-up")
    servers.start(0, "ab")
    servers.healthy()
    assert "cleo" in servers.run("token", "ls")


def test_a_restored_folder_is_refused_beside_a_disk_that_was_added_since(servers: Servers) -> None:
    add_user(servers, "ab", "ana")
    for name in ("0a", "0b"):
        shutil.copytree(servers.root / name, servers.root / "archive" / name)
    add_user(servers, "abc", "ben")
    for name in ("0a", "0b"):
        shutil.rmtree(servers.root / name)
        (servers.root / "archive" / name).rename(servers.root / name)
        (servers.root / name / "restored").touch()
    assert "0c is not, and has a later catalog" in refusal(servers, "0a", "0b", "0c")


def test_a_node_does_not_begin_afresh_beside_a_catalog_that_it_cannot_list(
    servers: Servers,
) -> None:
    add_user(servers, "a", "ana")
    catalog = servers.root / "0a/catalog"
    catalog.rename(servers.root / "hidden")
    catalog.touch()
    assert "No other folder has this node's identity" in refusal(servers, "0a", "0b")
    catalog.unlink()
    (servers.root / "hidden").rename(catalog)
    servers.start(0, "ab")
    servers.healthy()
    assert "ana" in servers.run("token", "ls")


def test_a_node_writes_nothing_beneath_its_mount_points(servers: Servers) -> None:
    mounts = [servers.root / name for name in ("mnt-a", "mnt-b")]
    for mount in mounts:
        mount.mkdir()
    assert "mount this node's disks" in refusal(servers, "mnt-a/data", "mnt-b/data")
    assert not any(list(mount.iterdir()) for mount in mounts)


@pytest.mark.parametrize("servers", [6], indirect=True)
def test_a_disk_that_was_taken_out_cannot_start_as_its_nodes_twin(servers: Servers) -> None:
    for node in range(5):
        servers.start(node, "ab")
    servers.healthy()
    servers.start(4, "a")
    put(servers, "sst")
    words = [servers.binary, *servers.command(5, "4b")]
    twin = subprocess.run(words, capture_output=True, text=True, timeout=120, check=False)
    assert twin.returncode != 0
    assert servers.addresses[4] in twin.stderr.splitlines()[-1]
    addresses = {node["url"].split("//")[1] for node in servers.healthy().status()["nodes"]}
    assert addresses == set(servers.addresses[:5])


@pytest.fixture
def five(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Servers]:
    """Nodes whose bricks are large enough to share tiles."""
    with Servers(tmp_path, 5, brick_bytes=64 << 20) as servers:
        monkeypatch.setenv("HALOCLINE_TOKEN", servers.token)
        yield servers


def put_days(servers: Servers, letters: str) -> halocline.Client:
    """Starts the nodes, and stores nine versions of one brick."""
    for node in range(5):
        servers.start(node, letters)
    client, cells = servers.healthy(), np.random.default_rng(0).random((208, 64, 32))
    client.put("sst", cells[:200], dims=("time", "y", "x"), chunks=(4, 64, 32))
    for day in range(200, 208):
        client.put("sst", cells[day : day + 1], dims=("time", "y", "x"), append_dim="time")
    return client


def check_repair_keeps_size(servers: Servers, letters: str, lost: set[str]) -> None:
    """Takes some shards from the node that has most, and sees them come back no larger."""
    client = servers.healthy()
    wait(lambda: client.status()["settled"])
    # An append's first stage is deleted soon after its commit.
    wait(lambda: not any(f"{job}.0.0" in servers.shards("??") for job in range(2, 10)))
    wait(lambda: set(Counter(servers.shards("??")).values()) == {3})
    node = max(range(5), key=lambda it: len(servers.shards(f"{it}?")))

    def stored_bytes() -> int:
        files = map(Path.stat, servers.root.glob(f"{node}?/shards/*/*"))
        return sum({it.st_ino: it.st_size for it in files}.values())

    servers.stop(node)
    before, held = stored_bytes(), set(servers.shards(f"{node}?"))
    for folder in servers.root.glob(f"{node}?/shards/*"):
        if folder.name in lost:
            shutil.rmtree(folder)
    servers.start(node, letters)
    wait(lambda: held <= set(servers.shards(f"{node}?")))
    servers.healthy()
    assert before / 1.5 < stored_bytes() < before * 1.5


def test_repair_shares_versions_files_on_several_disks(five: Servers) -> None:
    put_days(five, "abcd")
    check_repair_keeps_size(five, "abcd", set(five.shards("??")))


def test_repair_shares_older_versions_files_beside_an_overwrite(five: Servers) -> None:
    client, cells = put_days(five, "a"), np.random.default_rng(1).random((208, 64, 32))
    older = set(five.shards("??"))
    client.put("sst", cells, dims=("time", "y", "x"), chunks=(4, 64, 32), overwrite=True)
    check_repair_keeps_size(five, "a", older)


@pytest.mark.parametrize("damaged", ["format.json", "shards/7.0.0", "totals"])
def test_one_damaged_name_on_one_disk_does_not_stop_a_node(servers: Servers, damaged: str) -> None:
    add_user(servers, "ab", "ana")
    shutil.rmtree(servers.root / "0a" / damaged, ignore_errors=True)
    (servers.root / "0a" / damaged).write_bytes(b"\0")
    servers.start(0, "ab")
    servers.healthy()
    assert "ana" in servers.run("token", "ls")
