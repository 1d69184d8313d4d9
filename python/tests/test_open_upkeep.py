"""Known issues in the commands that an operator uses to look after a cluster."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import halocline
from conftest import Cluster
from secure import tls_connection
from support import lengthen_log

GUIDE = Path(__file__).resolve().parents[2] / "docs" / "operating.md"


def open_upload(cluster: Cluster) -> int:
    """Starts an upload that has a part on every node, and sends nothing. Gives its job's id."""
    request = {
        "request_id": "idle",
        "output": "idle",
        "dims": ["time", "lon"],
        "shape": [65536, 1024],
        "dtype": "float32",
        "chunks": [16, 1024],
    }
    connection = tls_connection(cluster.file["url"])
    headers = {"Authorization": f"Bearer {cluster.file['token']}"}
    connection.request("POST", "/v1/uploads", json.dumps(request), headers)
    with connection.getresponse() as response:
        job = int(json.load(response)["job"]["id"])
    connection.close()
    return job


def test_a_machine_that_returns_with_a_new_disk_is_not_called_drained(own_cluster: Cluster) -> None:
    own_cluster.run("up", "--nodes", 6, "--brick-bytes", "64KiB")
    own_cluster.run("generate", "sst", "--shape", "time=512,lat=128,lon=128", "--chunks", "time=4")
    node = own_cluster.file["nodes"][5]
    # The upload holds the drain up, as a large share of data would.
    job = open_upload(own_cluster)
    binary = os.environ.get("HALOCLINE_BIN", "halocline")
    command = [binary, "node", "drain", node["url"], "--wait", "--cluster", str(own_cluster.dir)]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as waiting:
        try:
            assert waiting.stdout
            assert "waits for job" in waiting.stdout.readline()
            os.kill(node["pid"], signal.SIGKILL)
            shutil.rmtree(node["dir"], ignore_errors=True)
            own_cluster.run("up")
            own_cluster.run("cancel", job)
            is_called_drained = waiting.wait(60) == 0
        finally:
            waiting.kill()
    status = json.loads(own_cluster.run("status", "--wait", "--timeout", "1m", "--json").stdout)
    [now] = [it for it in status["nodes"] if it["url"] == node["url"]]
    if is_called_drained and now["phase"] != "drained":
        pytest.fail(f"it was called drained, but is {now['phase']}")


def test_the_guides_prune_drops_removed_arrays(own_cluster: Cluster) -> None:
    [flags] = re.findall(r"^halocline prune (.*?) --dry-run", GUIDE.read_text(), re.MULTILINE)
    own_cluster.run("generate", "sst", "--shape", "time=4,lat=8,lon=8")
    own_cluster.run("rm", "sst")
    own_cluster.run("prune", *flags.split())
    if own_cluster.run("info", "sst@1", check=False).returncode == 0:
        pytest.fail("the removed array is still kept")


def test_a_backup_that_is_put_over_the_folders_is_restored_or_refused(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    folders = [Path(node["dir"]) for node in own_cluster.file["nodes"]]
    own_cluster.run("generate", "sst", "--shape", "time=4,lat=8,lon=8")
    own_cluster.run("down")
    for folder in folders:
        shutil.copytree(folder, tmp_path / folder.name)

    own_cluster.run("up")
    own_cluster.run("rm", "sst", "--purge")
    with halocline.connect(own_cluster.dir) as client:
        lengthen_log(client)
    deadline = time.monotonic() + 60
    while not all((folder / "catalog" / "snapshot").exists() for folder in folders):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    own_cluster.run("down")

    for folder in folders:
        shutil.copytree(tmp_path / folder.name, folder, dirs_exist_ok=True)
    own_cluster.run("up", check=False)
    is_restored = own_cluster.run("recover", "--restored", check=False).returncode == 0
    if is_restored and own_cluster.run("info", "sst", check=False).returncode != 0:
        pytest.fail("the restore succeeded, but the backup's array is missing")
