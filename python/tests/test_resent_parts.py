"""Parts that are sent again with other cells count against the quota, and do not stay."""

import time

import numpy as np

import halocline
from conftest import Cluster
from support import assert_same_bytes, fresh
from test_http import Http


def test_replaced_parts_are_held_to_the_quota_and_go_at_the_commit(
    cluster: Cluster, client: halocline.Client
) -> None:
    user, name, random = fresh(), fresh(), np.random.default_rng(0)
    http = Http(cluster.file["url"], client.create_token(user))
    client.set_quota(user, 100_000)
    array = {"dims": ["y", "x"], "shape": [100, 100], "dtype": "uint32"}
    job = http.ok("POST", "/v1/uploads", array | {"request_id": name, "output": name})["job"]["id"]
    part, tries = f"/v1/uploads/{job}/parts/0", [random.bytes(40_000) for _ in range(16)]
    answers = [http("PUT", part, cells) for cells in tries]
    assert [status for status, _ in answers[:3]] == [200] * 3
    assert answers[-1][1].get("kind") == "full"

    # Any try that was taken can still be repeated, and cited.
    assert http.ok("PUT", part, tries[1]) == answers[1][1]
    http.ok("POST", f"/v1/uploads/{job}/finish", {"hashes": [answers[1][1]["hash"]]})
    deadline = time.monotonic() + 60
    while len(list(cluster.dir.glob(f"**/shards/{job}.0.0/*"))) != 3:
        assert time.monotonic() < deadline
        time.sleep(0.2)
    assert_same_bytes(client[name].read().tobytes(), tries[1])
    cluster.run("verify", name)
