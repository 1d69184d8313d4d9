"""More clients than a node has files for."""

import socket
import subprocess
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

import halocline
from conftest import Cluster

FILES = 1024
CLIENTS = 1200


@pytest.mark.usefixtures("many_open_files")
def test_crowds_at_the_voters_leave_them_files_for_their_peers_and_disks(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    with ExitStack() as cleanup:
        cleanup.callback(cluster.run, "down", check=False)
        up = [cluster.run("--version").args[0], "up", "--dir", cluster.dir, "--nodes", "5"]
        subprocess.run(["sh", "-c", f'ulimit -n {FILES} && exec "$@"', "sh", *up], check=True)
        *crowded, quiet = (node["url"] for node in cluster.file["nodes"])
        for url in map(urlsplit, crowded):
            for _ in range(CLIENTS):
                link = socket.create_connection((url.hostname, url.port or 0))
                cleanup.enter_context(closing(link))
                with suppress(ConnectionError):
                    link.sendall(b"GET /ca.pem HTTP/1.1\r\n\r\n")

        # A new node needs new connections to the voters, and the job needs new files on them.
        cluster.run("up", "--nodes", 6)
        client = cleanup.enter_context(halocline.connect(quiet, cluster.file["token"]))
        found = client.generate("sst", {"time": 64, "lat": 64, "lon": 64}).verify()
        assert found["copies_good"] == 3 * found["bricks"]
        assert [node["alive"] for node in client.status()["nodes"]] == [True] * 6
        assert not any("Too many open files" in it.read_text() for it in cluster.dir.glob("*.log"))
