"""Restoring and moving nodes that are started by hand."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import free_addresses


class Site:
    """Five machines, of which the first three are in `--join`, and room for a sixth."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.keys = folder, folder / "keys"
        made = Cluster(folder).run("init", "--dir", self.keys, "--json")
        self.binary, self.token = made.args[0], json.loads(made.stdout)["token"]
        self.addresses = free_addresses(6)
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}

    def data(self, node: int) -> Path:
        return self.folder / f"data{node}"

    def start(self, *nodes: int) -> None:
        for node in nodes:
            words = [self.binary, "node", "--dir", self.data(node), "--secrets", self.keys]
            words += ["--listen", self.addresses[node], "--join", ",".join(self.addresses[:3])]
            with (self.folder / f"log{node}").open("w") as log:
                self.nodes[node] = subprocess.Popen([*words, "--threads", "1"], stderr=log)
        time.sleep(3)

    def stop(self, *nodes: int) -> None:
        for node in nodes or list(self.nodes):
            self.nodes[node].kill()
            self.nodes.pop(node).wait()

    def urls(self, via: Sequence[int]) -> str:
        return ",".join(f"http://{self.addresses[node]}" for node in via)

    def run(self, *words: object, via: Sequence[int] = (0, 1, 2)) -> str:
        env = os.environ | {"HALOCLINE_CLUSTER": self.urls(via), "HALOCLINE_TOKEN": self.token}
        command = [self.binary, *map(str, words)]
        return subprocess.check_output(command, env=env, text=True, timeout=30)

    def put_back(self, *nodes: int) -> None:
        for node in nodes:
            (self.data(node) / "restored").touch()

    def restore(self, via: Sequence[int] = (0, 1, 2)) -> None:
        said = self.run("recover", "--restored", "--secrets", self.keys, "--json", via=via)
        self.token = json.loads(said)["token"]

    def put(self, name: str, via: Sequence[int] = (0, 1, 2)) -> None:
        self.run("status", "--wait-healthy", via=via)
        with halocline.connect(self.urls(via), token=self.token) as client:
            client.put(name, np.arange(8.0), overwrite=True)

    def assert_sealed(self, token: str) -> None:
        with pytest.raises(halocline.Unavailable, match="sealed for a move"):
            halocline.connect(self.urls(range(5)), token=token, timeout=1)["sst"]


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    """A stopped cluster that has one array."""
    site = Site(tmp_path)
    try:
        site.start(*range(5))
        site.put("sst")
        site.stop()
        yield site
    finally:
        site.stop()


def test_a_recovery_passes_over_a_node_that_missed_an_earlier_restore(site: Site) -> None:
    site.put_back(*range(5))
    site.start(0, 1, 3, 4, 5)
    site.restore(via=[0])
    site.start(2)
    site.put("later", via=[0])
    site.stop(3, 4, 5)
    assert "has 2 arrays" in site.run("recover", "--secrets", site.keys, via=[0])


def test_no_cluster_is_founded_beside_nodes_that_wait_for_a_restore(site: Site) -> None:
    site.put_back(1, 2, 3, 4)
    site.start(1, 2, 3, 4)
    shutil.rmtree(site.data(0))
    site.run("init", "--allow-founding", "--dir", site.keys)
    site.start(0)
    site.restore()
    assert "sst" in site.run("ls")


def test_a_restore_ends_though_the_first_address_was_not_put_back(site: Site) -> None:
    site.put_back(1, 2, 3, 4)
    site.start(*range(5))
    site.restore()


def test_an_empty_node_joins_the_restored_cluster(site: Site) -> None:
    site.put_back(0, 1, 3, 4)
    site.start(*range(6))
    site.restore(via=[0])
    site.stop(2)
    site.run("status", "--wait-healthy", "--timeout", "25s", via=[0])


def test_a_cluster_moves_in_two_passes_and_its_old_machines_serve_nothing(site: Site) -> None:
    new = Site(site.folder / "new")
    new.keys, new.token = site.keys, site.token
    site.start(*range(5))
    for node in range(5):
        shutil.copytree(site.data(node), new.data(node), ignore=shutil.ignore_patterns("*.new"))
    ana = json.loads(site.run("token", "create", "ana", "--json"))["token"]
    site.put("later")
    sealed = site.run("seal", "--secrets", site.keys, "--json")
    assert json.loads(sealed) == {"present": 5, "absent": []}
    site.stop()
    for node in range(5):
        shutil.copytree(site.data(node), new.data(node), dirs_exist_ok=True)
    try:
        new.start(*range(5))
        new.assert_sealed(ana)
        assert "resumed on 5 nodes" in new.run("resume", "--secrets", new.keys)
        new.put("sst")
        with halocline.connect(new.urls([0]), token=ana) as client:
            assert client["sst"].version == 2
            np.testing.assert_array_equal(client["later"].read(), np.arange(8.0))
        new.run("token", "revoke", "--user", "ana")
    finally:
        new.stop()
    site.start(*range(5))
    site.assert_sealed(ana)


def test_a_local_cluster_goes_on_from_a_renamed_folder_and_from_a_sealed_copy(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    renamed, copy = Cluster(tmp_path / "renamed"), Cluster(tmp_path / "copy")
    with halocline.connect(own_cluster.dir) as client:
        client.put("sst", np.arange(8.0), dims=["time"])
    own_cluster.run("down")
    own_cluster.dir.rename(renamed.dir)
    try:
        renamed.run("up")
        assert "not sealed" in renamed.run("resume", check=False).stderr
        # The first move is given up.
        for command in ["seal", "resume", "ls", "seal", "down"]:
            renamed.run(command)
        shutil.copytree(renamed.dir, copy.dir)
        assert "waits for `halocline resume`" in copy.run("up").stderr
        copy.run("resume")
        with halocline.connect(copy.dir) as client:
            heat = client["sst"].cumsum("time").submit("heat").result()
            np.testing.assert_array_equal(heat.read(), np.arange(8.0).cumsum())
    finally:
        renamed.run("down", check=False)
        copy.run("down", check=False)


def test_an_incomplete_backup_takes_nothing_from_the_live_cluster(tmp_path: Path) -> None:
    live, drill = Site(tmp_path / "live"), Site(tmp_path / "drill")
    drill.keys = live.keys
    try:
        live.start(*range(5))
        for index in range(12):
            live.put(f"sst{index}")
        live.stop()
        for node in range(3):
            shutil.copytree(
                live.data(node), drill.data(node), ignore=shutil.ignore_patterns("*.*.*")
            )
        live.start(*range(5))
        drill.put_back(*range(3))
        drill.start(*range(3))
        drill.restore()
        for _ in range(40):
            assert not any(drill.folder.glob("data*/shards/*/*")), "these were in no backup"
            time.sleep(0.5)
    finally:
        live.stop()
        drill.stop()
