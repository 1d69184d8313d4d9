"""Requests and crowds that must neither stop a node nor shut other users out."""

import base64
from typing import Any

import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import fresh
from test_http import Http


def nodes_of(cluster: Cluster) -> list[Http]:
    return [Http(node["url"], cluster.file["token"]) for node in cluster.file["nodes"]]


def assert_all_up(cluster: Cluster) -> None:
    assert [node("GET", "/v1/health")[0] for node in nodes_of(cluster)] == [200] * 5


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
    refused: list[tuple[str, dict[str, Any], str]] = [
        ("arrays/sst/ttl", {"ttl": f"{2**64 - 1}s 1000ms"}, "a ttl is never"),
        ("uploads", {"output": long, "dims": ["x"], "shape": [1], "dtype": "uint8"}, "200 bytes"),
        ("imports", {"output": "out", "sources": ["file://" + "/" * 5000]}, "4096 bytes"),
        ("jobs", job | {"steps": [{"op": "cumsum", "dim": long[: 1 << 18]}]}, "no dimension"),
        ("jobs", job | {"steps": [{"op": "assign_attrs", "attrs": {"a": nested(122)}}]}, "nested"),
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
