"""Nodes that are started by hand found one cluster, and keep to their own folders."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import free_addresses, wait
from test_impostors import impostor


class Machine:
    """A cluster of one node with one copy, run as on a real machine."""

    def __init__(self, folder: Path) -> None:
        self.tool = Cluster(folder)
        self.data, self.keys, self.log = folder / "data", folder / "keys", folder / "log"
        made = self.run("init", "--dir", self.keys, "--json")
        self.token = json.loads(made.stdout)["token"]
        (self.address,) = free_addresses(1)
        self.process: subprocess.Popen[bytes] | None = None

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        return self.tool.run(*words)

    def start(self) -> None:
        words = ["node", "--dir", self.data, "--secrets", self.keys, "--listen", self.address]
        words += ["--copies", "1", "--threads", "1"]
        with self.log.open("w") as log:
            binary = self.run("--version").args[0]
            self.process = subprocess.Popen([binary, *map(str, words)], stderr=log)

    def stop(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def until_it_says(self, *texts: str) -> str:
        """The first of these texts to appear in its log."""
        wait(lambda: any(text in self.log.read_text() for text in texts))
        return next(text for text in texts if text in self.log.read_text())

    def client(self) -> halocline.Client:
        self.until_it_says("registered")
        return halocline.connect(f"http://{self.address}", token=self.token)


@pytest.fixture
def machine(tmp_path: Path) -> Iterator[Machine]:
    machine = Machine(tmp_path)
    try:
        machine.start()
        machine.client().put("sst", np.arange(8.0))
        yield machine
    finally:
        machine.stop()


def test_an_empty_folder_founds_a_second_cluster_only_with_leave(machine: Machine) -> None:
    machine.stop()
    shutil.rmtree(machine.data)
    machine.start()
    assert machine.until_it_says("--allow-founding", "registered") == "--allow-founding"
    machine.run("init", "--allow-founding", "--dir", machine.keys)
    assert list(machine.client()) == []


def test_a_node_leaves_alone_a_folder_that_takes_the_place_of_its_own(machine: Machine) -> None:
    client = machine.client()
    other = shutil.copytree(machine.data, machine.data.with_name("other"))
    shards = sorted(path.relative_to(other) for path in other.glob("shards/*/*"))
    machine.data.rename(machine.data.with_name("hidden"))
    other.rename(machine.data)
    client.delete("sst", purge=True)
    said = "another folder has taken"
    wait(lambda: said in machine.log.read_text() or not any(machine.data.glob("shards/*/*")))
    assert shards
    assert all((machine.data / path).exists() for path in shards)


def test_a_backup_that_is_unpacked_over_later_files_is_refused(machine: Machine) -> None:
    machine.stop()
    backup = machine.data.with_suffix(".tar")
    tar = ["tar", "-C", str(machine.data), "--mtime=2020-01-01", "--exclude=log"]
    subprocess.run([*tar, "-cf", backup, "."], check=True)
    subprocess.run(["tar", "-C", machine.data, "-xf", backup], check=True)
    machine.start()
    assert machine.until_it_says("unpacked over", "registered", "is a copy") == "unpacked over"


def test_a_copy_of_a_local_cluster_starts_only_while_the_original_is_stopped(
    tmp_path: Path,
) -> None:
    original, copy = Cluster(tmp_path / "original"), Cluster(tmp_path / "copy")
    try:
        original.run("up", "--nodes", 1, "--copies", 1)
        halocline.connect(original.dir).put("sst", np.arange(8.0))
        original.run("down")
        shutil.copytree(original.dir, copy.dir)
        original.run("up")
        assert "copied from" in copy.run("up", check=False).stderr
        original.run("down")
        copy.run("up")
        assert list(halocline.connect(copy.dir)) == ["sst"]
    finally:
        original.run("down", check=False)
        copy.run("down", check=False)


def test_nodes_from_two_copies_of_a_local_cluster_never_run_together(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    own_cluster.run("down")
    copy = Cluster(shutil.copytree(own_cluster.dir, tmp_path / "copy"))
    try:
        for first, second in [(own_cluster, copy), (copy, own_cluster)]:
            first.run("up", "--only", 0)
            assert "another copy" in second.run("up", "--only", 1, check=False).stderr
            first.run("up", "--only", 1)
            first.run("down")
    finally:
        copy.run("down", check=False)


def test_neither_a_stranger_nor_a_node_started_by_hand_counts_as_a_copy(
    own_cluster: Cluster,
) -> None:
    binary, node = own_cluster.run("down").args[0], own_cluster.file["nodes"][0]
    with impostor(node["url"]):
        own_cluster.run("up", "--only", 1)
    words = [binary, "node", "--dir", node["dir"], "--secrets", own_cluster.dir / "secrets"]
    words += ["--listen", node["url"].removeprefix("http://")]
    with subprocess.Popen(words, stderr=subprocess.DEVNULL) as by_hand:
        try:
            own_cluster.run("up", "--only", 2)
            # The catalog cannot answer without the node that was started by hand.
            own_cluster.run("ls")
            own_cluster.run("up", "--only", 3)
        finally:
            by_hand.kill()


def test_a_link_to_a_clusters_folder_names_that_folder(cluster: Cluster, tmp_path: Path) -> None:
    (link := tmp_path / "link").symlink_to(cluster.dir)
    assert cluster.run("up", "--dir", link, "--cluster", cluster.dir).returncode == 0
    other = cluster.run("down", "--dir", tmp_path, "--cluster", cluster.dir, check=False)
    assert "different folders" in other.stderr
