"""What the scripts about running jobs share. Import it after `kit`."""

import time

import numpy as np
from kit import until

import halocline

DIMS = ("time", "lat", "lon")


def ids_of(lab):
    """Each running node's id."""
    by_address = {node["url"].split("//")[1]: node["id"] for node in lab.status()["nodes"]}
    return {
        node: by_address[lab.address(node)]
        for node in lab.processes
        if lab.address(node) in by_address
    }


def parts_of(lab, name):
    """The ranges of each part of an array, with the nodes that keep it."""
    node = next(filter(lab.runs, lab.processes))
    array = lab.connect([node])[name]
    box = ",".join(f"0:{length}" for length in array.shape)
    code, parts = lab.http(
        node, "GET", f"/v1/arrays/{name}/parts?version={array.version}&box={box}"
    )
    assert code == 200, parts
    nodes = {lab.address(node): node for node in lab.processes}
    return [
        (part["ranges"], [nodes[url.split("//")[1]] for url in part["keepers"]]) for part in parts
    ]


def replicas_of(lab, name):
    """The replicas of an array of one brick, starting with the one that is asked for the brick's total."""
    return sorted(parts_of(lab, name)[0][1], key=ids_of(lab).get)


def suspects(lab):
    return [node["url"] for node in lab.status()["nodes"] if node["suspicion"]]


def summary(status):
    names = "healthy", "settled", "losses_tolerable", "repair_bytes", "move_bytes", "racks"
    return status and {name: status[name] for name in names}


def reads_back(lab, name, cells):
    """Whether the running nodes give exactly these cells."""
    try:
        client = lab.connect(list(filter(lab.runs, lab.processes)), timeout=15)
        is_same = np.array_equal(client[name].read(), cells, equal_nan=True)
        print(f"{name}: {'exact' if is_same else 'WRONG CELLS'}")
        return is_same
    except halocline.HaloclineError as error:
        print(f"{name}: {type(error).__name__}: {error}")
        return False


def voters(lab):
    """The nodes that keep the catalog."""
    addresses = {node["url"].split("//")[1] for node in lab.status()["nodes"] if node["voter"]}
    return {node for node in lab.processes if lab.address(node) in addresses}


def wait_until_missed(lab, nodes):
    """Waits until the catalog's leader has missed the heartbeats of just these nodes, and has told the others."""

    def are_missed():
        code, status = lab.http(
            next(node for node in lab.processes if node not in nodes), "GET", "/v1/status"
        )
        return code == 200 and sum(not node["alive"] for node in status["nodes"]) == len(nodes)

    assert until(are_missed)
    time.sleep(3)
