"""A client of an earlier release is refused the plans that it builds wrongly."""

import json
import uuid
from http.client import HTTPConnection

import numpy as np

import halocline
from conftest import Cluster


def submit(cluster: Cluster, name: str, steps: list[object], headers: dict[str, str]) -> str:
    """The reply to a job on an array."""
    body = {"request_id": uuid.uuid4().hex, "source": name, "steps": steps}
    connection = HTTPConnection(cluster.file["url"].removeprefix("http://"))
    headers = headers | {"Authorization": f"Bearer {cluster.file['token']}"}
    connection.request("POST", "/v1/jobs", json.dumps(body), headers)
    with connection.getresponse() as response:
        reply = f"{response.status} {response.read().decode()}"
    connection.close()
    return reply


def test_only_an_earlier_clients_weighted_sum_is_refused(cluster: Cluster) -> None:
    name, typed = "outdated", {"Content-Type": "application/json"}
    depth = halocline.connect(cluster.dir).put(name, np.int16([3000, 3100]), dims=["time"])
    total: list[object] = [{"op": "cumsum", "dim": "time"}]
    weighted = [{"op": "multiply", "other": 31}, *total]
    # These are the headers of releases 0.1.0 and 0.2.0.
    for earlier in [{}, typed | {"Accept": "*/*"}]:
        assert "upgrade the package" in submit(cluster, name, weighted, earlier)
        assert submit(cluster, name, total, earlier).startswith("200")
        assert submit(cluster, name, weighted, earlier | {"User-Agent": "curl"}).startswith("200")
    assert submit(cluster, name, weighted, typed).startswith("200")
    assert (depth * 2).cumsum("time").submit(f"{name}-total").result().read()[-1] == 12200
