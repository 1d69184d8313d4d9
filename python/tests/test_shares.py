"""One user takes no more than their share of the disks, or of a node's turns at planning."""

import json
import time
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import Cluster, started
from secure import tls_connection
from test_http import Http


def test_a_job_is_stopped_once_its_stages_have_passed_the_quota(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--threads", 1, "--brick-bytes", "1MiB") as cluster:
        admin = halocline.connect(cluster.dir)
        ann = halocline.connect(cluster.dir, token=admin.create_token("ann"))
        noise = ann.put("noise", np.random.default_rng(0).random((256, 256)), ("y", "x"))
        # The job is expected to compress like the version that it replaces.
        ann.put("result", np.zeros((2048, 2048)), ("y", "x"))
        admin.set_quota("ann", 16 << 20)
        members = noise.expand_dims(member=1500).cumsum("member")
        job = members.smooth(("y", "x"), passes=64).submit("result", overwrite=True)
        with pytest.raises(halocline.JobFailed, match="writes more than expected"):
            job.result(timeout=600)
        assert ann["result"].version == 1


def test_one_users_slow_plans_hold_up_nobody_else(own_cluster: Cluster) -> None:
    admin = halocline.connect(own_cluster.dir)
    admin.generate("long", {"time": 40_000, "station": 2})
    admin.generate("tiny", {"time": 10})
    tokens = {user: admin.create_token(user) for user in ["ann", "bo"]}
    urls = [node["url"] for node in own_cluster.file["nodes"]]
    months = [{"op": "coordinate", "name": "time.month"}, {"op": "open", "source": "long"}]
    plans = {
        "ann": {"source": "long", "steps": months * 128},
        "bo": {"source": "tiny", "steps": months[:1]},
    }
    with ExitStack() as stack:
        for user in ["ann"] * 16 + ["bo"]:
            if user == "bo":
                time.sleep(1)
            for url in urls:
                connection = stack.enter_context(closing(tls_connection(url)))
                headers = {"Authorization": f"Bearer {tokens[user]}"}
                connection.request("POST", "/v1/plan", json.dumps(plans[user]), headers)
                if user == "bo":
                    # With their witnesses, ann's plans need hours of a core.
                    connection.sock.settimeout(60)
                    assert connection.getresponse().status == 200


def test_a_quick_plan_passes_slow_ones_that_have_all_the_turns(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--copies", 1, nodes=1) as cluster, ExitStack() as stack:
        admin = halocline.connect(cluster.dir)
        admin.generate("long", {"time": 400_000, "station": 2})
        admin.generate("tiny", {"time": 10})
        months = [{"op": "coordinate", "name": "time.month"}, {"op": "open", "source": "long"}]
        slow = []
        for user in "abcdefghi":
            slow.append(stack.enter_context(closing(tls_connection(cluster.file["url"]))))
            headers = {"Authorization": f"Bearer {admin.create_token(user)}"}
            plan = {"source": "long", "steps": months * 128}
            slow[-1].request("POST", "/v1/plan", json.dumps(plan), headers)
        time.sleep(1)
        quick = {"source": "tiny", "steps": months[:1]}
        Http(cluster.file["url"], admin.create_token("bo")).ok("POST", "/v1/plan", quick)
        for connection in slow:
            connection.sock.settimeout(0.01)
            with pytest.raises(TimeoutError):
                connection.getresponse()
