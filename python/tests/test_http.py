"""The HTTP API, as someone with only `docs/http.md` would use it."""

import json
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import halocline
from conftest import Cluster
from secure import tls_connection
from support import fresh


@dataclass
class Http:
    url: str
    token: str | None

    def __call__(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        connection = tls_connection(self.url)
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        connection.request(method, path, json.dumps(body) if type(body) is dict else body, headers)
        with connection.getresponse() as response:
            is_json = response.getheader("Content-Type") == "application/json"
            answer = json.load(response) if is_json else response.read()
        connection.close()
        return response.status, answer

    def ok(self, method: str, path: str, body: Any = None) -> Any:
        status, answer = self(method, path, body)
        assert status == 200, answer
        return answer


@pytest.fixture
def http(cluster: Cluster) -> Http:
    return Http(cluster.file["url"], cluster.file["token"])


@pytest.fixture
def other(cluster: Cluster) -> Http:
    """Another node of the same cluster."""
    return Http(cluster.file["nodes"][-1]["url"], cluster.file["token"])


def test_the_description_matches_the_routes_and_the_manual(cluster: Cluster) -> None:
    anyone = Http(cluster.file["url"], None)
    description = anyone.ok("GET", "/v1/openapi.json")
    described = {
        (method.upper(), path): operation
        for path, methods in description["paths"].items()
        for method, operation in methods.items()
    }
    manual = (Path(__file__).parents[2] / "docs" / "http.md").read_text()
    assert set(described) == set(re.findall(r"^\| `([A-Z]+) (/[^?`]*)", manual, re.MULTILINE))

    public = {
        "/ca.pem": 200,
        "/v1/health": 200,
        "/v1/sign-in": 200,
        "/v1/openapi.json": 200,
        "/zarr/1/1": 403,
    }
    for (method, template), operation in described.items():
        path = re.sub(r"\{\w+\}", "1", template)
        assert anyone(method, path)[0] == public.get(path, 401), path
        assert ("security" in operation) == (path in public)
        declared = [p["name"] for p in operation.get("parameters", []) if p["in"] == "path"]
        assert declared == re.findall(r"\{(\w+)\}", template)
    used = set(re.findall(r'"#/components/schemas/(\w+)"', json.dumps(description)))
    assert used == set(description["components"]["schemas"])


@pytest.mark.parametrize(
    ("method", "path", "body", "status", "cause"),
    [
        ("GET", "/v1/nothing", None, 404, "no route"),
        ("PUT", "/v1/status", None, 405, "PUT"),
        ("GET", "/v1/jobs/seven", None, 400, "seven"),
        ("GET", "/v1/jobs?limit=many", None, 400, "limit"),
        ("PUT", "/v1/uploads/1/parts/0?packings=0.01,zero", b"", 400, "zero"),
        ("PUT", "/v1/uploads/1/parts/0?packings=0.01", b"", 400, "pairs"),
        ("GET", "/v1/arrays/x/cells", None, 400, "version"),
        ("POST", "/v1/jobs", b"{", 400, "JSON"),
        ("POST", "/v1/jobs", {"sauce": "x"}, 400, "sauce"),
        ("POST", "/v1/plan", {"source": "x", "steps": [{"op": "sort"}]}, 400, "cumsum"),
    ],
)
def test_every_failure_has_one_shape(
    http: Http, method: str, path: str, body: Any, status: int, cause: str
) -> None:
    answered, failure = http(method, path, body)
    assert (answered, set(failure)) == (status, {"kind", "message"})
    assert cause in failure["message"]


def test_a_body_past_the_limit_is_refused_unread(http: Http) -> None:
    connection = tls_connection(http.url)
    headers = {"Authorization": f"Bearer {http.token}", "Content-Length": str(1 << 40)}
    connection.request("POST", "/v1/jobs", None, headers)
    with connection.getresponse() as response:
        assert (response.status, b"limit" in response.read()) == (400, True)
    connection.close()


def test_a_box_must_fit(http: Http, client: halocline.Client) -> None:
    name = client.put(fresh(), np.arange(6, dtype=np.uint8).reshape(2, 3)).name
    cells = f"/v1/arrays/{name}/cells?version=1"
    assert http.ok("GET", cells) == bytes(range(6))
    assert http.ok("GET", f"{cells}&box=0:2,1:2") == bytes([1, 4])
    for box in ("0:2", "0:3,0:3", "1:1,0:3", "2:1,0:3", "a:b,0:3", "0:2,0:3,0:1"):
        assert http("GET", f"{cells}&box={box}")[0] == 400


def test_a_retry_returns_the_first_job(http: Http, other: Http, client: halocline.Client) -> None:
    source = client.put(fresh(), [1, 2, 3], ["t"]).name
    steps = [{"op": "cumsum", "dim": "t"}]
    request = {"request_id": fresh(), "source": source, "steps": steps, "output": fresh()}
    first = http.ok("POST", "/v1/jobs?wait=60", request)
    assert (first["state"], first["request"]["version"]) == ("committed", 1)

    for dim in ("t", "not_t"):
        client.put(source, [7], [dim], overwrite=True)
        assert other.ok("POST", "/v1/jobs", request)["result"] == first["result"]
    assert client.resubmit(first["id"]).result().read().tolist() == [1, 3, 6]
    client.delete(source, purge=True)
    assert other.ok("POST", "/v1/jobs", request)["result"] == first["result"]
    assert other("POST", "/v1/jobs", request | {"request_id": fresh()})[0] == 404


def test_a_late_delete_spares_a_new_array(
    http: Http, other: Http, client: halocline.Client
) -> None:
    name = client.put(fresh(), [1]).name
    delete = f"/v1/arrays/{name}?request_id={fresh()}&purge=true"
    http.ok("DELETE", delete)
    client.put(name, [2])
    other.ok("DELETE", delete)
    assert client[name].read().tolist() == [2]


def test_an_upload_is_hidden_until_it_is_finished(
    http: Http, other: Http, client: halocline.Client
) -> None:
    name = fresh()
    request = {"request_id": name, "output": name, "dims": ["t"], "shape": [3], "dtype": "uint8"}
    upload = http.ok("POST", "/v1/uploads", request)
    assert other.ok("POST", "/v1/uploads", request) == upload
    (part,) = upload["parts"]
    assert (part["ranges"], len(part["keepers"])) == ([[0, 3]], 3)

    base = f"/v1/uploads/{upload['job']['id']}"
    assert http("PUT", f"{base}/parts/{part['id']}", b"ab")[0] == 400
    assert http("PUT", f"{base}/parts/{part['id'] + 1}", b"abc")[0] == 404
    # Tile 0, a hash that is wrong, and four bytes: the cells as they are.
    tile = b"\0" + bytes(16) + b"\4\0abc"
    status, failure = http("PUT", f"{base}/parts/{part['id']}?tiles=true", tile)
    assert (status, "tile 0 of the part is damaged" in str(failure)) == (400, True)
    receipt = http.ok("PUT", f"{base}/parts/{part['id']}", b"abc")
    assert other.ok("PUT", f"{base}/parts/{part['id']}", b"abc") == receipt
    assert http("POST", f"{base}/finish", {"hashes": []})[0] == 400
    assert name not in client
    with pytest.raises(halocline.JobTimeout):
        client.job(upload["job"]["id"]).result(timeout=0.01)

    for node in (other, http):
        job = node.ok("POST", f"{base}/finish?wait=60", {"hashes": [receipt["hash"]]})
        assert job["result"]["version"] == 1
    assert client[name].read().tobytes() == b"abc"


def test_measuring_hardware_is_for_the_administrator(http: Http, client: halocline.Client) -> None:
    array = f"/v1/arrays/{client.put(fresh(), np.ones(1000)).name}"
    test = {"read_bytes": 0, "write_bytes": 1 << 20}
    stranger = Http(http.url, client.create_token("cy"))
    calls: list[tuple[Any, ...]] = [
        ("GET", "/v1/hardware/usage"),
        ("POST", "/v1/hardware/network-test"),
        ("POST", f"{array}/evict"),
        ("POST", f"{array}/disk-test", test),
    ]
    for call in calls:
        assert stranger(*call)[0] == 403
        assert http.ok(*call)
    written = sum(node["bytes"] for node in http.ok("POST", f"{array}/disk-test", test))
    assert 1 << 20 <= written < 1.1 * (1 << 20)
    for too_much, cause in [("read_bytes", "more than"), ("write_bytes", "too little")]:
        assert cause in http("POST", f"{array}/disk-test", test | {too_much: 1 << 60})[1]["message"]
