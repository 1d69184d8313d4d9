"""Requests and crowds that must neither stop a node nor shut other users out."""

import base64
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from secure import tls_connection
from support import fresh
from test_http import Http


def nodes_of(cluster: Cluster) -> list[Http]:
    return [Http(node["url"], cluster.file["token"]) for node in cluster.file["nodes"]]


def assert_all_up(cluster: Cluster) -> None:
    assert [node("GET", "/v1/health")[0] for node in nodes_of(cluster)] == [200] * 5


def peak_mib(cluster: Cluster) -> int:
    """The most memory that any node has had."""
    texts = [Path(f"/proc/{node['pid']}/status").read_text() for node in cluster.file["nodes"]]
    return max(int(text.split("VmHWM:")[1].split()[0]) for text in texts) >> 10


def nested(depth: int) -> Any:
    return [nested(depth - 1)] if depth else 1


def test_the_map_of_a_stage_on_another_grid_has_that_grid(own_cluster: Cluster) -> None:
    client, http = halocline.connect(own_cluster.dir), nodes_of(own_cluster)[0]
    sst = client.generate("sst", {"time": 2, "lat": 1500, "lon": 1500})
    depth = client.generate("depth", {"lat": 1500, "lon": 1500})
    job = (sst * depth.smooth(("lat", "lon"), passes=1024)).submit("weighted")
    seen: list[tuple[list[str], int]] = []
    while len(seen) < 3:
        bricks = http.ok("GET", f"/v1/jobs/{job.id}/bricks")
        assert bricks["state"] == "running"
        if bricks["progress"]["stage"] < bricks["progress"]["stages"] - 1:
            seen.append((bricks["dims"], len(bricks["shape"])))
    job.cancel()
    assert seen == [(["lat", "lon"], 2)] * 3
    assert_all_up(own_cluster)


def test_jobs_with_large_plans_are_listed_and_keep_their_outcomes(own_cluster: Cluster) -> None:
    client = halocline.connect(own_cluster.dir)
    client.generate("sst", {"time": 2, "lat": 360, "lon": 360})
    data = base64.b64encode(np.ones((360, 360)).tobytes()).decode()
    values = {"op": "values", "dims": ["lat", "lon"], "shape": [360, 360], "dtype": "float64"}
    steps = [values | {"data": data}, {"op": "open", "source": "sst"}]
    steps += [{"op": "subtract", "other": {"step": 0}}]
    nodes, ids = nodes_of(own_cluster), []
    for number in range(40):
        request = {"request_id": fresh(), "source": "sst", "steps": steps, "output": fresh()}
        ids.append(nodes[number % 5].ok("POST", "/v1/jobs?wait=60", request)["id"])
    for node in nodes:
        listed = node.ok("GET", "/v1/jobs?limit=40")
        assert [job["id"] for job in listed] == ids[::-1]
        assert listed[0]["request"]["steps_left_out"]
    assert [client.job(number).result().shape for number in ids] == [(2, 360, 360)] * 40
    assert len(nodes[0].ok("GET", f"/v1/jobs/{ids[-1]}")["request"]["steps"]) == 3
    assert len(own_cluster.run("jobs", "--limit", 40).stdout.splitlines()) > 40


def test_text_and_nesting_past_their_limits_are_refused_briefly(own_cluster: Cluster) -> None:
    client, long = halocline.connect(own_cluster.dir), "x" * (17 << 20)
    client.generate("sst", {"time": 4})
    job = {"source": "sst", "output": "out"}
    upload = {"output": "out", "dims": ["x"], "shape": [1], "dtype": "uint8"}
    refused: list[tuple[str, dict[str, Any], str]] = [
        ("arrays/sst/ttl", {"ttl": f"{2**64 - 1}s 1000ms"}, "a ttl is never"),
        ("uploads", upload | {"output": long}, "200 bytes"),
        ("imports", {"output": "out", "sources": ["file://" + "/" * 5000]}, "4096 bytes"),
        ("jobs", job | {"steps": [{"op": "cumsum", "dim": long[: 1 << 18]}]}, "no dimension"),
        ("jobs", job | {"steps": [{"op": "assign_attrs", "attrs": {"a": nested(122)}}]}, "nested"),
        ("uploads", upload | {"labels": {"attrs": {"a": [0] * 300_000}}}, "limit of 262144"),
        ("uploads", upload | {"output": ".result-" + "0" * 24}, "may not start"),
        ("jobs", job | {"steps": [], "output": ".result-" + "0" * 24}, "may not start"),
    ]
    for node in nodes_of(own_cluster):
        for path, body, cause in refused:
            status, failure = node("POST", f"/v1/{path}", body | {"request_id": fresh()})
            assert (status, cause in failure["message"]) == (400, True), failure["message"][:200]
            assert len(failure["message"]) <= 4096
    assert_all_up(own_cluster)


def test_the_deepest_attributes_can_be_listed_and_read(own_cluster: Cluster) -> None:
    client = halocline.connect(own_cluster.dir)
    source = client.generate("sst", {"time": 4})
    deep = source.assign_attrs(a=nested(116)).submit("deep").result()
    assert client["deep"].attrs["a"] == deep.attrs["a"]
    assert "deep" in own_cluster.run("ls").stdout
    assert "deep" in own_cluster.run("jobs").stdout
    with pytest.raises(halocline.Invalid, match="nested"):
        source.assign_attrs(a=nested(117)).submit("deeper")


def test_an_append_across_time_may_be_far_longer_than_the_array(own_cluster: Cluster) -> None:
    client, dims = halocline.connect(own_cluster.dir), ["time", "point"]
    cells = np.random.default_rng(0).random((12, 900_001), np.float32)
    client.put("a", cells[:, :1], dims=dims, chunks={"point": 1_000_000})
    grown = client.put("a", cells[:, 1:], dims=dims, append_dim="point")
    np.testing.assert_array_equal(grown.read(), cells)
    assert_all_up(own_cluster)


def test_crowds_and_large_labels_stay_near_the_memory_limit(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--memory", "512MiB", "--threads", 1) as cluster:
        client, nodes = halocline.connect(cluster.dir), nodes_of(cluster)
        grid, random = (1200, 1600), np.random.default_rng(0).random
        coords = {name: (("y", "x"), random(grid)) for name in ["lat", "lon"]}
        client.put("sst", xr.DataArray(np.zeros(grid, "f4"), coords, ["y", "x"]))
        steps: list[Any] = [{"op": "assign_attrs", "attrs": {"table": [0] * 60_000}}]
        steps += [{"op": "assign_attrs", "attrs": {"note": note}} for note in range(255)]
        plan = {"source": "sst", "steps": steps}
        calls: list[tuple[str, str, Any]] = [("GET", "/v1/arrays/sst", None)] * 60
        calls += [("POST", "/v1/plan", plan)] * 3
        with ThreadPoolExecutor(len(calls)) as pool:
            for node in nodes[3:]:
                for answer in [pool.submit(node.ok, *call) for call in calls]:
                    answer.result()
        assert peak_mib(cluster) < 768


def test_one_users_stalled_uploads_leave_room_for_anothers_reads(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--memory", "512MiB") as cluster, ExitStack() as links:
        client, size = halocline.connect(cluster.dir), 64 << 20
        client.put("small", np.arange(4, dtype="u1"), dims=["x"])
        url, sender = cluster.file["url"], client.create_token("sender")
        head = "PUT /v1/uploads/1/parts/0 HTTP/1.1\r\nHost: node\r\n"
        head += f"Authorization: Bearer {sender}\r\nContent-Length: {size}\r\n\r\n"
        admitted = threading.Semaphore(0)

        def send_most(link: socket.socket) -> None:
            with suppress(OSError):
                link.sendall(head.encode() + bytes(size - 1))
                admitted.release()

        for _ in range(8):
            (connection := tls_connection(url)).connect()
            link = links.enter_context(connection.sock)
            (thread := threading.Thread(target=send_most, args=[link])).start()
            # It must end before its socket closes, or it writes to the next file with that number.
            links.callback(thread.join)
            links.callback(link.shutdown, socket.SHUT_RDWR)
        assert admitted.acquire(timeout=50)
        assert admitted.acquire(timeout=50)
        reader = tls_connection(url, timeout=50)
        links.callback(reader.close)
        token = {"Authorization": f"Bearer {cluster.file['token']}"}
        reader.request("GET", "/v1/arrays/small/cells?version=1", headers=token)
        assert reader.getresponse().read() == bytes(range(4))


def test_an_upload_that_a_job_reads_as_a_table_is_still_changed_in_place(
    own_cluster: Cluster,
) -> None:
    admin = halocline.connect(own_cluster.dir)
    admin.set_policy(default_ttl="1h", max_ttl="1d")
    ann = halocline.connect(own_cluster.dir, token=admin.create_token("ann"))
    model = ann.put("model", np.ones((4, 6)), dims=["y", "x"])
    seen = ann.put("seen", np.ones((6, 4)), dims=["x", "y"])
    (model + seen).submit("seen", overwrite=True).result()
    assert (
        nodes_of(own_cluster)[0].ok("GET", "/v1/arrays/seen/usage").get("expires_in_seconds")
        is None
    )
    point = ann.put("point", np.ones(6), dims=["x"])
    with pytest.raises(halocline.Denied, match="larger array"):
        (model + point).submit("point", overwrite=True)


@pytest.mark.parametrize("death", [signal.SIGABRT, signal.SIGKILL])
def test_a_job_fails_once_a_node_has_aborted_twice_with_it_but_not_for_kills(
    tmp_path: Path, death: int
) -> None:
    cluster = Cluster(tmp_path / "cluster")
    with ExitStack() as cleanup:
        cleanup.callback(cluster.run, "down", "--dir", cluster.dir, check=False)
        cluster.run("up", "--dir", cluster.dir, "--nodes", 1, "--copies", 1, "--threads", 1)
        source = halocline.connect(cluster.dir).generate("a", {"lat": 4000, "lon": 4000})
        number = source.smooth(("lat", "lon"), passes=1024).submit("b").id

        def taken_up() -> Any:
            """The job's record, once the node is driving it or it has ended."""
            while True:
                job = nodes_of(cluster)[0].ok("GET", f"/v1/jobs/{number}?wait=0.1")
                if job["progress"]["stages"] or job["state"] != "running":
                    return job

        for _ in range(2):
            assert taken_up()["state"] == "running"
            pid = cluster.file["nodes"][0]["pid"]
            os.kill(pid, death)
            deadline = time.monotonic() + 60
            with suppress(OSError):
                while Path(f"/proc/{pid}/cmdline").read_bytes():
                    assert time.monotonic() < deadline
                    time.sleep(0.01)
            cluster.run("up", "--dir", cluster.dir)
        job = taken_up()
        if death == signal.SIGKILL:
            assert job["state"] == "running"
        else:
            assert (job["state"], job["error"]["kind"]) == ("failed", "internal")
            assert halocline.connect(cluster.dir).generate("c", {"x": 4}).shape == (4,)
