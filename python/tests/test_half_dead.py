"""What `status` and `verify` claim while nodes are dead, or short of descriptors."""

import json
import os
import resource
import signal
import time
from collections.abc import Callable
from typing import Any

from conftest import Cluster
from secure import tls_connection


def await_status(cluster: Cluster, is_wanted: Callable[[Any], bool]) -> Any:
    deadline = time.monotonic() + 90
    while not is_wanted(status := json.loads(cluster.run("status", "--json").stdout)):
        assert time.monotonic() < deadline, status
        time.sleep(0.2)
    return status


def test_a_dead_node_counts_against_its_racks_and_stays_listed(own_cluster: Cluster) -> None:
    own_cluster.run("down")
    own_cluster.run("up", "--racks", 3, "--dead-after", "3s")
    own_cluster.run("generate", "sst", "--shape", "time=4,lat=8,lon=8")
    status = await_status(own_cluster, lambda it: it["healthy"] and it["settled"])
    assert status["racks"]["survives_loss"]

    racks = [node["rack"] for node in status["nodes"]]
    [url] = [node["url"] for node in status["nodes"] if racks.count(node["rack"]) == 1]
    [pid] = [node["pid"] for node in own_cluster.file["nodes"] if node["url"] == url]
    os.kill(pid, signal.SIGKILL)
    status = await_status(own_cluster, lambda it: len(it["nodes"]) == 4)
    assert not status["racks"]["survives_loss"]
    assert [node["url"] for node in status["dead_nodes"]] == [url]
    [row] = [line for line in own_cluster.run("status").stdout.splitlines() if url in line]
    assert "dead" in row.split()

    own_cluster.run("node", "remove", url)
    await_status(own_cluster, lambda it: not it["dead_nodes"])


def test_nothing_is_called_damaged_for_lack_of_descriptors(own_cluster: Cluster) -> None:
    own_cluster.run("generate", "sst", "--shape", "time=4,lat=8,lon=8")
    connection = tls_connection(own_cluster.file["url"])

    def verify() -> Any:
        headers = {"Authorization": f"Bearer {own_cluster.file['token']}"}
        connection.request("POST", "/v1/arrays/sst/verify", headers=headers)
        with connection.getresponse() as response:
            return json.load(response)

    # This opens the connections that the second call needs.
    assert verify()["copies_good"] == 3
    pids = [node["pid"] for node in own_cluster.file["nodes"]]
    soft, hard = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
    try:
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
        found = verify()
    finally:
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft, hard))
        connection.close()
    assert not found.get("copies_damaged")
    assert not found.get("bricks_lost") or found["copies_unreachable"] == 3
