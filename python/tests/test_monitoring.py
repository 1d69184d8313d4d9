"""Metrics, logs, and looking inside jobs."""

import json
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from prometheus_client.openmetrics.parser import text_string_to_metric_families

import halocline
from conftest import BRICK_BYTES, Cluster, started
from support import fresh, sea
from test_http import Http


def eventually(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_done():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.1)


@contextmanager
def long_job(client: halocline.Client) -> Iterator[halocline.Job]:
    """A job that would take a minute or more, and is cancelled afterwards."""
    # Its hundreds of stages are all stored, and ones take next to no disk.
    ones = np.ones((256, 256, 512), np.float32)
    plan: halocline.Plan = client.put(fresh(), ones, dims=["time", "lat", "lon"])
    for _ in range(8):
        plan = plan.smooth(["lat", "lon"], passes=1024)
    job = plan.submit(fresh(), reuse=False)
    try:
        yield job
    finally:
        job.cancel()


def nodes(cluster: Cluster) -> list[Http]:
    return [Http(node["url"], cluster.file["token"]) for node in cluster.file["nodes"]]


def scrape(cluster: Cluster, name: str, **labels: str) -> list[float]:
    """The values of a metric, over all nodes."""
    texts = [node.ok("GET", "/metrics").decode() for node in nodes(cluster)]
    families = [family for text in texts for family in text_string_to_metric_families(text)]
    return [
        sample.value
        for family in families
        for sample in family.samples
        if sample.name == f"halocline_{name}" and labels.items() <= sample.labels.items()
    ]


def test_every_node_has_metrics_and_only_the_leader_the_clusters(
    cluster: Cluster, client: halocline.Client
) -> None:
    route = {"route": "/v1/jobs", "method": "POST", "status": "200"}
    jobs = sum(scrape(cluster, "jobs_ended_total", state="committed"))
    requests = sum(scrape(cluster, "http_requests_total", **route))
    client.put(fresh(), sea()).cumsum("time").submit(fresh()).result()
    eventually(lambda: sum(scrape(cluster, "jobs_ended_total", state="committed")) == jobs + 2)
    assert sum(scrape(cluster, "http_requests_total", **route)) == requests + 1
    assert len(scrape(cluster, "disk_free_bytes")) == 5
    eventually(lambda: scrape(cluster, "cluster_losses_tolerable") == [2])
    eventually(lambda: scrape(cluster, "cluster_node_alive") == [1] * 5)
    (age,) = scrape(cluster, "cluster_oldest_check_seconds")
    assert 0 <= age <= client.status()["oldest_check_seconds"] + 5


def test_logs_are_json_and_hold_no_secret(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HALOCLINE_LOG", "trace,openraft=off")
    monkeypatch.setenv("HALOCLINE_LOG_FORMAT", "json")
    with started(tmp_path / "cluster") as cluster, halocline.connect(cluster.dir) as client:
        token, name = client.create_token("ana"), 'a "quoted" name'
        ana, anyone = Http(cluster.file["url"], token), Http(cluster.file["url"], None)
        request = {"request_id": "1", "output": name, "dims": ["time"], "shape": [9]}
        job = ana.ok("POST", "/v1/generate?wait=60", request)
        path = ana.ok("POST", "/v1/arrays/a%20%22quoted%22%20name/url")["path"]
        assert anyone("GET", f"{path}/zarr.json")[0] == 200
        for mistake in (path, f"/wrong{path}", f"/v1/status?token={token}", f"/{token}"):
            assert anyone("GET", mistake)[0] != 200
        assert Http(cluster.file["url"], token + "x")("GET", "/v1/status")[0] == 401
        cluster.run("down", "--dir", cluster.dir)
        text = "".join(log.read_text() for log in cluster.dir.rglob("*.log"))
        secrets = [token, cluster.file["token"], path.removeprefix("/zarr/")]
    assert not [secret for secret in secrets if secret[-16:] in text]
    lines = [json.loads(line) for line in text.splitlines()]
    for fields in [
        {"message": "job ended", "job": job["id"], "user": "ana", "output": name},
        {"message": "request", "route": "/v1/arrays/{name}/url", "array": name, "user": "ana"},
        {"message": "request", "route": "/zarr/{grant}/{*key}", "status": 200},
    ]:
        assert any(fields.items() <= line.items() for line in lines), fields


def test_an_explanation_adds_up(cluster: Cluster, client: halocline.Client) -> None:
    job = client.put(fresh(), sea()).cumsum("time").submit(fresh())
    job.result()
    explained = json.loads(cluster.run("job", job.id, "--explain", "--json").stdout)
    assert [span["name"] for span in explained["timeline"]] == ["queued", "locate", "stage 1"]
    timeline = sum(span["seconds"] for span in explained["timeline"])
    assert timeline == pytest.approx(explained["seconds"], rel=0.2)
    assert (explained["nodes"], len(explained["slowest"])) == (5, 2)
    for node in [explained["median"], *explained["slowest"]]:
        phases = {span["name"]: span["seconds"] for span in node["phases"]}
        assert sum(phases.values()) == pytest.approx(node["seconds"])
        assert min(phases["compute"], phases["write"], node["bricks"]) > 0
    assert "the median node" in cluster.run("job", job.id, "--explain").stdout


def test_an_explanation_names_the_node_that_stalled(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--brick-bytes", BRICK_BYTES) as cluster:
        with halocline.connect(cluster.dir) as client:
            client.put("sst", sea())
            leader = next(node["url"] for node in client.status()["nodes"] if node["leader"])
        stalled = next(node for node in cluster.file["nodes"] if node["url"] != leader)
        http = Http(leader, cluster.file["token"])
        steps = [{"op": "cumsum", "dim": "time"}]
        request = {"request_id": "1", "source": "sst", "output": "heat", "steps": steps}
        os.kill(stalled["pid"], signal.SIGSTOP)
        try:
            job = http.ok("POST", "/v1/jobs?wait=60", request)
        finally:
            os.kill(stalled["pid"], signal.SIGCONT)
        assert job["state"] == "committed"
        slowest = http.ok("GET", f"/v1/jobs/{job['id']}/explain")["slowest"][0]
    assert slowest["url"] == stalled["url"]
    assert slowest["why"].startswith("did not answer")


def test_a_running_job_shows_its_bricks_on_every_node(
    cluster: Cluster, client: halocline.Client
) -> None:
    with long_job(client) as job:
        path = f"/v1/jobs/{job.id}"
        for node in nodes(cluster):
            bricks: dict[str, Any] = node.ok("GET", f"{path}/bricks")
            assert (bricks["state"], bricks["dims"]) == ("running", ["time", "lat", "lon"])
            assert len(bricks["phases"]) == bricks["progress"]["bricks_total"] > 100
        eventually(lambda: {"q", "c"} <= set(node.ok("GET", f"{path}/bricks")["phases"]))
        eventually(lambda: node.ok("GET", f"{path}/explain")["nodes"] == 5)
        assert node.ok("GET", "/v1/jobs?state=running")[0]["id"] == job.id


def test_jobs_are_listed_by_user_and_in_pages(cluster: Cluster, client: halocline.Client) -> None:
    user = fresh()
    http = Http(cluster.file["url"], client.create_token(user))
    request = {"output": fresh(), "dims": ["time"], "shape": [9]}
    ids = [
        http.ok("POST", "/v1/generate?wait=60", request | {"request_id": n})["id"] for n in "abc"
    ]
    client.put(fresh(), [1], dims=["time"])
    for query, expected in [
        ("limit=2", ids[:0:-1]),
        (f"before={ids[1]}&state=committed", ids[:1]),
        ("state=failed", []),
    ]:
        assert [job["id"] for job in http.ok("GET", f"/v1/jobs?user={user}&{query}")] == expected
    assert set(http.ok("GET", f"/v1/jobs/{ids[0]}/bricks")["phases"]) == {"d"}
