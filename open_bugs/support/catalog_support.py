"""What the scripts about the catalog share. Import it after `kit`."""

import json
import os
import shutil
import subprocess
import time

import numpy as np
from kit import Cluster, sh

import halocline


class Lab(Cluster):
    """A cluster whose nodes may change their addresses. `machine` maps a node's folder to the machine that has it."""

    def __init__(self, *arguments, **options):
        self.machine = {}
        super().__init__(*arguments, **options)

    def host(self, node):
        return f"127.0.{self.net}.{10 + self.machine.get(node, node)}"

    def running(self):
        return [node for node in self.processes if self.runs(node)]

    def members(self, status=None):
        """The entries of `status`, by node."""
        by_url = {f"https://{self.address(node)}": node for node in self.processes}
        return {
            by_url.get(it["url"].replace("http://", "https://")): it
            for it in (status or self.status())["nodes"]
        }

    def voters(self):
        return sorted(node for node, it in self.members().items() if it["voter"])

    def leader(self):
        return next(node for node, it in self.members().items() if it["leader"])

    def keyed(self, *words, nodes=None, **options):
        """Runs a command that takes the cluster's keys, and keeps any token that it prints."""
        done = self.cli(
            *words, "--secrets", self.secrets, "--json", nodes=nodes or self.running(), **options
        )
        answer = json.loads(done.stdout or "{}")
        if answer.get("token"):
            self.token = answer["token"]
        return done.returncode, answer

    def recover(self, nodes=None):
        """Both commands of docs/operating.md."""
        code, answer = self.keyed("recover", nodes=nodes)
        return (
            (code, answer)
            if code
            else self.keyed("recover", "--lost", *answer["recovery"]["silent_voters"], nodes=nodes)
        )

    def copy_in_place(self, node):
        """Replaces a stopped node's folder by a copy of it."""
        folder, copy = self.folder(node), self.mount(node) / "copy"
        sh("cp", "-a", folder, copy)
        shutil.rmtree(folder)
        copy.rename(folder)


def whole_numbers(shape=(32, 64, 64), seed=0):
    """Cells whose sums are exact in any order."""
    return np.random.default_rng(seed).integers(-500, 500, shape).astype("float64")


def put(client, name, cells, **options):
    return client.put(name, cells, dims=("time", "lat", "lon"), chunks=(8, 8, 8), **options)


def reads_back(lab, name, cells, nodes=None):
    """Whether the running nodes give exactly these cells."""
    try:
        is_same = np.array_equal(
            lab.connect(nodes or lab.running(), timeout=20)[name].read(), cells, equal_nan=True
        )
        print(f"{name}: {'exact' if is_same else 'WRONG CELLS'}")
        return is_same
    except halocline.HaloclineError as error:
        print(f"{name}: {type(error).__name__}: {error}")
        return False


def summary(status):
    names = (
        "healthy",
        "settled",
        "losses_tolerable",
        "repair_bytes",
        "groups_filling",
        "move_bytes",
        "groups_moving",
    )
    return status and {name: status[name] for name in names}


def take_image(lab, node):
    """Takes a snapshot of a running node's ext4 disk, as a hypervisor or a volume manager does."""
    mount = lab.mount(node)
    sh("fsfreeze", "--freeze", mount)
    sh("cp", "--sparse=always", f"{mount}.img", f"{mount}.snapshot")
    sh("fsfreeze", "--unfreeze", mount)


def put_image_back(lab, node):
    """Puts a stopped node's disk back to its snapshot."""
    mount = lab.mount(node)
    sh("umount", mount)
    sh("cp", "--sparse=always", "--remove-destination", f"{mount}.snapshot", f"{mount}.img")
    sh("mount", "-o", "loop,commit=300", f"{mount}.img", mount)


def burn_the_larger_side(lab):
    """Destroys that one of two racks which has three voters, and gives its nodes."""
    voters = lab.voters()
    rack = max((0, 1), key=lambda rack: sum(node % 2 == rack for node in voters))
    burnt = [node for node in lab.processes if node % 2 == rack]
    time.sleep(3)
    lab.erase(*burnt)
    return burnt


def lose_power_during_a_recovery(lab):
    """Runs `recover`, and kills every node once the source has saved the new catalog. Gives the source."""
    code, answer = lab.keyed("recover")
    assert code == 0, answer
    left, plan = lab.running(), answer["recovery"]
    source = next(node for node in left if lab.address(node) == plan["source"])
    command = subprocess.Popen(
        [lab.binary, "recover", "--secrets", lab.secrets, "--lost", *plan["silent_voters"]],
        env=os.environ | {"HALOCLINE_CLUSTER": lab.urls(left)},
    )
    snapshot, end = lab.folder(source) / "catalog" / "snapshot", time.monotonic() + 30
    while not snapshot.exists():
        assert time.monotonic() < end
    lab.kill(source, *(node for node in left if node != source))
    command.kill()
    return source
