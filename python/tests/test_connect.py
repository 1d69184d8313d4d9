"""Finding a cluster, trusting it, and failing over between its nodes."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import Cluster
from support import assert_same, fresh, pause, run


def test_the_environment(cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.delenv("HALOCLINE_TOKEN", raising=False)
    monkeypatch.setenv("HALOCLINE_CLUSTER", str(cluster.dir))
    assert len(halocline.connect().status()["nodes"]) == 5
    monkeypatch.setenv("HALOCLINE_CLUSTER", cluster.file["url"])
    with pytest.raises(halocline.Unauthenticated, match="HALOCLINE_TOKEN"):
        halocline.connect()
    monkeypatch.setenv("HALOCLINE_TOKEN", cluster.file["token"])
    assert halocline.connect().status()["ready"]
    urls = [node["url"] for node in cluster.file["nodes"]]
    monkeypatch.setenv("HALOCLINE_CLUSTER", ",".join(urls[:3]))
    assert urls[0] in repr(halocline.connect())
    with pytest.raises(halocline.Invalid, match="halocline up"):
        halocline.connect(tmp_path)
    user = fresh()
    monkeypatch.setenv("HALOCLINE_TOKEN", halocline.connect().create_token(user))
    assert [token["user"] for token in halocline.connect(cluster.dir).tokens()] == [user]


def test_tls_trusts_only_the_tokens_authority(cluster: Cluster) -> None:
    url, token = cluster.file["url"].replace("http:", "https:"), cluster.file["token"]
    client = halocline.connect(url, token=token)
    assert client.put(fresh(), [1, 2]).read().tolist() == [1, 2]
    assert url in repr(client)
    stranger = f"hc1_{'0' * 64}_{token.split('_')[2]}"
    with pytest.raises(halocline.Unauthenticated, match="certificate does not match"):
        halocline.connect(url, token=stranger)


def test_plain_http_is_only_for_loopback() -> None:
    with pytest.raises(halocline.Invalid, match="https://"):
        halocline.connect("http://node.invalid:7400", "token")


def test_a_client_leaves_a_stalled_node_and_a_dead_one(own_cluster: Cluster) -> None:
    stalled, dead = own_cluster.file["nodes"][:2]
    clients = [
        halocline.connect(node["url"], token=own_cluster.file["token"]) for node in (stalled, dead)
    ]
    # More than one read may carry, and more than a socket's buffers hold.
    values = np.arange(10_000_000).reshape(100, -1)
    clients[0].put("counts", values, ["t", "x"])
    os.kill(dead["pid"], signal.SIGKILL)
    pause(stalled["pid"])
    try:
        for client in clients:
            assert_same(client["counts"].read(), values)
            assert stalled["url"] not in repr(client)
            assert dead["url"] not in repr(client)
        again = clients[0].put("again", values[:20], ["t", "x"])
        assert_same(run(again.cumsum("t")).read(), values[:20].cumsum(0))
    finally:
        os.kill(stalled["pid"], signal.SIGCONT)

    own_cluster.run("down", "--dir", own_cluster.dir)
    with pytest.raises(halocline.Unavailable, match="no node answers"):
        halocline.connect(own_cluster.dir)


def test_a_node_that_stalls_a_read_is_left_by_every_call(own_cluster: Cluster) -> None:
    stalled = own_cluster.file["nodes"][0]
    client = halocline.connect(stalled["url"], token=own_cluster.file["token"])
    array = client.put("counts", [1, 2])
    pause(stalled["pid"])
    try:
        assert array.read().tolist() == [1, 2]
        assert stalled["url"] not in repr(client)
    finally:
        os.kill(stalled["pid"], signal.SIGCONT)


def test_a_closed_client_waits_for_a_cluster_that_is_restarting(own_cluster: Cluster) -> None:
    with halocline.connect(own_cluster.dir, timeout=300) as client:
        array = client.put("counts", [1, 2])
    own_cluster.run("down")
    with ThreadPoolExecutor() as pool:
        # This thread can start the cluster only if the one that waits has let go of the GIL.
        reading = pool.submit(array.read)
        assert not wait([reading], timeout=1).done
        own_cluster.run("up")
        assert reading.result().tolist() == [1, 2]


@pytest.mark.parametrize("name", [".", ".."])
def test_dots_do_not_lead_to_another_route(client: halocline.Client, name: str) -> None:
    for call in (client.open, client.versions, client.delete):
        with pytest.raises(halocline.Invalid, match="start with"):
            call(name)


@pytest.mark.parametrize("mebibytes", [91, 128])
def test_a_refusal_is_heard_before_the_request_is_all_sent(
    client: halocline.Client, mebibytes: int
) -> None:
    first = repr(client)
    plan = client.put(fresh(), [1]).assign_attrs(note="x" * (mebibytes << 20))
    for _ in range(10):
        with pytest.raises(halocline.Invalid, match="past the limit"):
            plan.submit(fresh())
        assert repr(client) == first
