"""A write happens once, and its caller is told the truth, even if a reply is lost."""

import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from halocline._session import route
from relay import Relay
from support import fresh, location, pause


def relayed(cluster: Cluster, loses: Callable[[], object], timeout: float = 30) -> halocline.Client:
    relay = Relay(cluster.file["nodes"][0]["url"], loses)
    return halocline.connect(relay.url, cluster.file["token"], timeout)


def signal_all(cluster: Cluster, number: int) -> None:
    for node in cluster.file["nodes"]:
        pause(node["pid"]) if number == signal.SIGSTOP else os.kill(node["pid"], number)


@contextmanager
def paused(cluster: Cluster) -> Iterator[None]:
    signal_all(cluster, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(cluster, signal.SIGCONT)


def test_a_request_id_with_another_body_is_refused(client: halocline.Client) -> None:
    source, output = client.put(fresh(), [3.0, 1, 2], dims=["time"]), fresh()
    request = {"request_id": output, "source": source.name, "output": output}

    def post(op: str) -> int:
        body = request | {"steps": [{"op": op, "dim": "time"}]}
        return int(client._session.call("POST", route("jobs"), body)["id"])

    first = post("cumsum")
    with pytest.raises(halocline.Conflict, match=f"belongs to job {first}"):
        post("cummax")
    assert post("cumsum") == first


def test_a_lost_reply_makes_no_second_token_and_hides_no_revocation(
    cluster: Cluster, client: halocline.Client
) -> None:
    user, array = fresh(), client.put(fresh(), [1.0])
    token = relayed(cluster, lambda: client.tokens(user)).create_token(user)
    assert len(made := client.tokens(user)) == 1
    assert array.name in halocline.connect(cluster.dir, token)
    assert relayed(cluster, lambda: not client.tokens(user)).revoke_tokens(user=user) == made

    relayed(cluster, lambda: client.urls(name=array.name))[array.name].zarr_url()
    (url,) = client.urls(name=array.name)
    ended = relayed(cluster, lambda: not client.urls(name=array.name)).revoke_urls(name=array.name)
    assert [it["id"] for it in ended] == [url["id"]]


def test_a_late_copy_of_a_revocation_spares_a_later_token(client: halocline.Client) -> None:
    user = fresh()
    target = route("tokens", user=user, request_id=user)
    client.create_token(user)
    ended = client._session.call("DELETE", target)
    client.create_token(user)
    assert client._session.call("DELETE", target) == ended
    assert len(client.tokens(user)) == 1


def test_a_late_copy_of_a_request_for_a_url_does_not_revive_it(client: halocline.Client) -> None:
    name = client.put(fresh(), [1.0]).name
    target = route("arrays", name, "url", request_id=name)
    first = client._session.call("POST", target, {})
    client.revoke_urls(name=name)
    assert client._session.call("POST", target, {})["path"] == first["path"]
    assert not client.urls(name=name)


@pytest.mark.parametrize("call", ["put", "submit"])
def test_a_write_with_no_answer_says_that_it_may_have_committed(
    own_cluster: Cluster, call: str
) -> None:
    admin, once = halocline.connect(own_cluster.dir), threading.Lock()
    admin.put("log", np.zeros((1, 2)), dims=["time", "x"])

    def loses() -> bool:
        if once.locked():
            return True
        is_done = admin["log"].version > 1 if call == "put" else len(admin.jobs()) > 1
        if is_done and once.acquire(blocking=False):
            signal_all(own_cluster, signal.SIGSTOP)
        return is_done

    user = relayed(own_cluster, loses, timeout=4)
    writes: dict[str, Callable[[], object]] = {
        "put": lambda: user.put("log", np.ones((1, 2)), append_dim="time"),
        "submit": lambda: user["log"].cumsum("time").submit("total"),
    }
    try:
        with pytest.raises(halocline.Unavailable, match=r"may have (been )?committed"):
            writes[call]()
    finally:
        signal_all(own_cluster, signal.SIGCONT)


@pytest.mark.parametrize("is_rebuilt", [False, True])
@pytest.mark.parametrize("by_nodes", [False, True])
def test_the_same_import_after_a_crash_appends_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, by_nodes: bool, is_rebuilt: bool
) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (files := tmp_path / "files").mkdir()
    (tmp_path / "places.toml").write_text(location(files))
    xr.DataArray(np.ones((1, 2)), dims=["time", "x"], name="log").to_netcdf(files / "new.nc")
    command = ["import", f"{'file://' * by_nodes}{files}/new.nc", "log", "--append-dim", "time"]
    with started(tmp_path / "cluster", "--locations", tmp_path / "places.toml") as cluster:
        client, runs = halocline.connect(cluster.dir), list[subprocess.Popen[bytes]]()
        client.put("log", np.zeros((2, 2)), dims=["time", "x"])

        def crashes() -> bool:
            if has_committed := client["log"].version > 1:
                runs[0].kill()
            return has_committed

        relay = Relay(cluster.file["nodes"][0]["url"], crashes)
        env = os.environ | {
            "HALOCLINE_CLUSTER": relay.url,
            "HALOCLINE_TOKEN": cluster.file["token"],
        }
        runs.append(subprocess.Popen([cluster.run("--version").args[0], *command], env=env))
        assert runs[0].wait() == -signal.SIGKILL
        if is_rebuilt:
            client.put("log", np.zeros((3, 2)), dims=["time", "x"], overwrite=True)
        else:
            again = cluster.run(*command, check=not by_nodes)
            assert "earlier run of this command" in again.stdout + again.stderr
            assert "cells of this file" in cluster.run(*command, check=False).stderr
            assert client["log"].shape == (3, 2)
        # It is a new append once the cells are gone, or if the user asks for them twice.
        cluster.run(*command, *([] if is_rebuilt else ["--key=none"]))
        assert client["log"].shape == (4, 2)


def test_imported_regions_that_race_are_all_written(tmp_path: Path) -> None:
    (files := tmp_path / "files").mkdir()
    (tmp_path / "places.toml").write_text(location(files))
    sst = xr.DataArray(np.zeros((4, 200, 200)), {"time": range(4)}, ["time", "y", "x"], "sst")
    for day in range(4):
        (sst[day : day + 1] + 1).to_netcdf(files / f"{day}.nc")
    with started(tmp_path / "cluster", "--locations", tmp_path / "places.toml") as cluster:
        client = halocline.connect(cluster.dir)
        client.put("sst", sst)

        def write(day: int) -> object:
            return client.import_files("sst", f"file://{files}/{day}.nc", region="auto").result()

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write, range(4)))
        assert client["sst"].read().all()


def test_all_who_wait_for_a_lost_append_meet_in_one_new_job(tmp_path: Path) -> None:
    (files := tmp_path / "files").mkdir()
    (tmp_path / "places.toml").write_text(location(files))
    step = xr.DataArray(np.ones((1, 600, 600)), dims=["time", "y", "x"], name="log")
    step.to_netcdf(files / "new.nc")
    with started(tmp_path / "cluster", "--locations", tmp_path / "places.toml") as cluster:
        client = halocline.connect(cluster.dir)
        client.put("log", step)

        def append(_: int) -> halocline.Job:
            return client.import_files(
                "log", f"file://{files}/new.nc", append_dim="time", key="none"
            )

        with ThreadPoolExecutor(8) as pool:
            jobs = list(pool.map(append, range(4)))
            list(pool.map(halocline.Job.result, jobs + pickle.loads(pickle.dumps(jobs))))
        assert client["log"].shape[0] == 5


def test_a_refused_call_keeps_trying_for_its_whole_timeout(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    cluster.run("up", "--dir", cluster.dir, "--nodes", 9)
    try:
        client = halocline.connect(cluster.dir, timeout=20)
        voters = {node["url"] for node in client.status()["nodes"] if node["voter"]}
        shape = {"dims": ["x"], "shape": [1], "dtype": "uint8"}
        for name in (fresh() for _ in range(100)):
            request = {"request_id": name, "output": name} | shape
            upload = client._session.call("POST", route("uploads"), request)
            if not (holders := set(upload["parts"][0]["keepers"])) <= voters:
                break
        sent = client._session.send_part(upload, upload["parts"][0], None, np.ones(1, "uint8"))
        client._session.finish_upload(upload["job"]["id"], [sent])
        array = client[name]
        for node in cluster.file["nodes"]:
            if node["url"] in holders:
                os.kill(node["pid"], signal.SIGKILL)
        start = time.monotonic()
        with pytest.raises(halocline.Unavailable):
            array.read()
        assert time.monotonic() - start >= 20
    finally:
        cluster.run("down", "--dir", cluster.dir, check=False)


WAITER = """
import signal, sys, halocline, numpy
signal.signal(signal.SIGINT, signal.default_int_handler)
client = halocline.connect(sys.argv[1], timeout=3600)
lazy = client["sst"].to_xarray()
print(flush=True)
while True:
    if sys.argv[2] == "read":
        lazy.isel(time=[0, 30, 60]).values
    else:
        client.put("copy", lazy, overwrite=True)
"""


@pytest.mark.parametrize("call", ["read", "put"])
def test_ctrl_c_ends_a_call_that_waits_on_threads(own_cluster: Cluster, call: str) -> None:
    halocline.connect(own_cluster.dir).generate("sst", {"time": 64, "lat": 256, "lon": 256})
    env = os.environ | {"PYTHONPATH": str(Path(halocline.__file__).parents[1])}
    command = [sys.executable, "-c", WAITER, str(own_cluster.dir), call]
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE) as user:
        try:
            assert user.stdout
            assert user.stdout.readline()
            time.sleep(1)
            with paused(own_cluster):
                time.sleep(1)
                user.send_signal(signal.SIGINT)
                assert user.wait(60) == -signal.SIGINT
        finally:
            user.kill()
