"""Known issues in the bounds on a node's memory and disk."""

import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

import halocline
from conftest import Cluster
from test_http import Http


def resident_mib(pid: int) -> int:
    """A process's memory, which is none once it has ended."""
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("VmRSS:")[1].split()[0]) >> 10
    except (OSError, IndexError):
        return 0


@pytest.mark.xfail(reason="a kill for lack of memory looks like any other", strict=False)
def test_a_job_fails_once_its_node_has_twice_been_killed_for_its_memory(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    with ExitStack() as cleanup:
        cleanup.callback(cluster.run, "down", "--dir", cluster.dir, check=False)
        cluster.run("up", "--dir", cluster.dir, "--nodes", 1, "--copies", 1, "--threads", 1)
        source = halocline.connect(cluster.dir).generate("a", {"lat": 4000, "lon": 4000})
        cluster.run("down", "--dir", cluster.dir)
        cluster.run("up", "--dir", cluster.dir)
        most = resident_mib(cluster.file["nodes"][0]["pid"]) + 16
        number = source.smooth(("lat", "lon"), passes=1024).submit("b").id
        for _ in range(2):
            # This stands in for the kernel of a machine that has no more memory than that.
            pid, deadline = cluster.file["nodes"][0]["pid"], time.monotonic() + 10
            while used := resident_mib(pid):
                assert time.monotonic() < deadline
                if used > most:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(0.1)
            cluster.run("up", "--dir", cluster.dir)
        http = Http(cluster.file["url"], cluster.file["token"])
        assert http.ok("GET", f"/v1/jobs/{number}?wait=3")["state"] == "failed"
