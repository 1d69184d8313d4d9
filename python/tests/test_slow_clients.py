"""Clients that stall keep nobody else waiting, and are still served if they go on."""

import json
import socket
from collections.abc import Iterator
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import Cluster
from secure import tls_connection
from support import assert_same_bytes, fresh
from test_http import Http

# The node has 192 MiB for clients, of which one user may hold 128.
MEMORY = "512MiB"
# Less than the minute after which a silent client is cut off.
DEADLINE = 45


class Node:
    """A cluster of one node, and the connections to it."""

    def __init__(self, cluster: Cluster, links: ExitStack) -> None:
        self.url, self.links = cluster.file["url"], links
        self.client = halocline.connect(cluster.dir)
        self.tokens = {user: self.client.create_token(user) for user in ["ann", "bob", "eve"]}

    def begin(self, user: str, method: str, path: str, **headers: str) -> HTTPConnection:
        link = tls_connection(self.url, timeout=DEADLINE)
        self.links.callback(link.close)
        link.putrequest(method, path)
        for name, value in (headers | {"Authorization": f"Bearer {self.tokens[user]}"}).items():
            link.putheader(name.replace("_", "-"), value)
        link.endheaders()
        # What is sent then waits for the node, and not in the kernel.
        link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 << 10)
        return link


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Node]:
    cluster = Cluster(tmp_path / "cluster")
    with ExitStack() as cleanup:
        cleanup.callback(cluster.run, "down", "--dir", cluster.dir, check=False)
        options = ["--nodes", 1, "--copies", 1, "--threads", 1, "--memory", MEMORY]
        cluster.run("up", "--dir", cluster.dir, *options)
        yield Node(cluster, cleanup)


def chunk(data: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(data), data)


def test_uploads_that_several_users_stall_block_nobody_and_can_go_on(node: Node) -> None:
    random, stalled = np.random.default_rng(0), []
    # A body that states no length takes 64 MiB, so the fourth needs the room of an earlier one.
    for user in ["ann", "ann", "bob", "eve"]:
        http, cells, name = Http(node.url, node.tokens[user]), random.bytes(1 << 20), fresh()
        array = {"dims": ["y", "x"], "shape": [512, 512], "dtype": "uint32"}
        upload = http.ok("POST", "/v1/uploads", array | {"request_id": name, "output": name})
        path, [part] = f"/v1/uploads/{upload['job']['id']}", upload["parts"]
        link = node.begin(user, "PUT", f"{path}/parts/{part['id']}", Transfer_Encoding="chunked")
        link.send(chunk(cells[:900_001]))
        stalled.append((http, link, path, name, cells))
    for http, link, path, name, cells in reversed(stalled):
        link.send(chunk(cells[900_001:]) + chunk(b""))
        http.ok("POST", f"{path}/finish", {"hashes": [json.load(link.getresponse())["hash"]]})
        assert_same_bytes(node.client[name].read().tobytes(), cells)


def test_answers_that_several_users_leave_unread_block_nobody_and_stay_whole(node: Node) -> None:
    cells = np.arange(6 << 20, dtype="<u4")
    node.client.put("a", cells, dims=["x"])
    # Eight answers of 24 MiB take all the room.
    answers = [
        node.begin(user, "GET", "/v1/arrays/a/cells?version=1").getresponse()
        for user in ["ann", "bob"] * 4 + ["eve"]
    ]
    for answer in reversed(answers):
        assert np.array_equal(np.frombuffer(answer.read(), "<u4"), cells)
