"""Owners, quotas, times to live, pruning and restoring, as users meet them."""

import json
import re
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from typing import Any

import numpy as np
import pytest

import halocline
from conftest import Cluster
from halocline import Client, Denied, Full, Gone, Invalid, JobFailed, NotFound
from support import assert_same, fresh
from test_http import Http

NOISE = np.random.default_rng(0).random((64, 32, 32))
DIMS = ("time", "y", "x")


def join(cluster: Cluster, admin: Client, user: str) -> Client:
    return halocline.connect(cluster.dir, token=admin.create_token(user))


@pytest.fixture
def who() -> str:
    return fresh()


@pytest.fixture
def ann(cluster: Cluster, client: Client, who: str) -> Iterator[Client]:
    with join(cluster, client, who) as connected:
        yield connected


@pytest.fixture
def bob(cluster: Cluster, client: Client) -> Iterator[Client]:
    with join(cluster, client, "bob") as connected:
        yield connected


def usage_of(client: Client, user: str) -> dict[str, Any]:
    return dict(next(entry for entry in client.usage()["users"] if entry["user"] == user))


def until(is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not is_so():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.1)


def test_anyone_reads_and_only_the_owner_changes(ann: Client, bob: Client, client: Client) -> None:
    name = fresh()
    ann.put(name, NOISE, DIMS)
    job = ann[name].cummax("time").submit(name, overwrite=True)
    peak = job.result().read()
    assert_same(bob[name].cummax("time").submit(fresh()).result().read(), peak)
    attempts: list[Callable[[], object]] = [
        lambda: bob.put(name, NOISE, DIMS),
        lambda: bob.put(name, NOISE[:1], DIMS),
        lambda: bob.put(name, NOISE[:1], append_dim="time"),
        lambda: bob.put(name, NOISE[:1], region={"time": slice(0, 1)}),
        lambda: bob.generate(name, {"time": 4}),
        lambda: bob[name].cumsum("time").submit(name),
        lambda: bob.resubmit(job.id),
        lambda: bob.restore(name),
        lambda: bob.set_ttl(name, "1s"),
        lambda: bob.prune(name, keep=0),
        lambda: bob.delete(name),
        lambda: bob.delete(name, purge=True),
    ]
    for attempt in attempts:
        with pytest.raises(Denied, match="belongs to"):
            attempt()
    assert [array.version for array in bob.versions(name)] == [1, 2]

    with pytest.raises(Denied):
        ann.set_owner(name, "bob")
    client.set_owner(name, "bob")
    with pytest.raises(Denied):
        ann.delete(name)
    assert_same(bob.restore(name).read(), NOISE)


def test_an_upload_takes_parts_only_from_its_user(cluster: Cluster, client: Client) -> None:
    own, other = (Http(cluster.file["url"], client.create_token(fresh())) for _ in range(2))
    name = fresh()
    request = {"request_id": name, "output": name, "dims": ["x"], "shape": [2], "dtype": "uint8"}
    job = own.ok("POST", "/v1/uploads", request)["job"]["id"]
    part, finish = f"/v1/uploads/{job}/parts/0", f"/v1/uploads/{job}/finish"
    hashes = {"hashes": [own.ok("PUT", part, b"\1\2")["hash"]]}
    assert other("PUT", part, b"\3\4")[0] == 403
    assert other("POST", finish, hashes)[0] == 403
    assert other("POST", f"/v1/jobs/{job}/cancel")[0] == 403
    assert own.ok("POST", finish, hashes)["state"] == "committed"
    assert client[name].read().tolist() == [1, 2]


def test_a_quota_refuses_a_job_and_says_what_to_free(ann: Client, client: Client, who: str) -> None:
    name = fresh()
    ann.put(name, NOISE, DIMS)
    source = ann.put(name, 1 - NOISE, DIMS, overwrite=True)
    used = usage_of(ann, who)
    assert 0 < used["retained_bytes"] < used["bytes"]
    client.set_quota(who, used["bytes"] * 5 // 4)
    with pytest.raises(Full, match=r"needs about [\d.]+ KiB.*prune --keep 0` would free [\d.]+ K"):
        (source + 1).submit(fresh())
    assert source.max().compute() == (1 - NOISE).max()

    expected = ann.prune(keep=1, dry_run=True)
    assert (expected["bytes"], len(ann.versions(name))) == (used["retained_bytes"], 2)
    assert ann.prune(keep=1) == expected
    assert_same((source + 1).submit(fresh()).result().read(), 1 - NOISE + 1)


def test_an_open_upload_stays_within_the_quota(cluster: Cluster, client: Client, who: str) -> None:
    http, name = Http(cluster.file["url"], client.create_token(who)), fresh()
    client.set_quota(who, 21_000)
    array = {"dims": ["y", "x"], "shape": [100, 100], "dtype": "uint32"}
    job = http.ok("POST", "/v1/uploads", array | {"request_id": name, "output": name})["job"]["id"]
    part, cells = f"/v1/uploads/{job}/parts/0", np.random.default_rng(0).bytes(40_000)
    assert http("PUT", part, cells)[0] == 507
    assert not list(cluster.dir.glob(f"node*/shards/{job}.*/*"))

    client.set_quota(who, 50_000)
    http.ok("POST", f"/v1/uploads/{job}/finish", {"hashes": [http.ok("PUT", part, cells)["hash"]]})
    assert_same(client[name].read(), np.frombuffer(cells, "<u4").reshape(100, 100))


def test_an_upload_is_judged_by_all_its_parts(ann: Client, client: Client, who: str) -> None:
    cells = np.random.default_rng(0).integers(1 << 32, size=(256, 32, 32), dtype="u4")
    client.set_quota(who, cells.nbytes * 6 // 10)
    with pytest.raises(Full, match="compresses less than expected"):
        ann.put(fresh(), cells, DIMS)
    cells[128:] = 0
    assert_same(ann.put(fresh(), cells, DIMS).read(), cells)


@pytest.mark.parametrize("steps", [4, 64])
def test_an_output_far_above_its_estimate_fails_and_is_reused_once_there_is_room(
    cluster: Cluster, ann: Client, client: Client, who: str, steps: int
) -> None:
    cells = np.random.default_rng(steps).random((steps, 32, 32))
    flat, noise = (client.put(fresh(), it, DIMS, chunks=(4, 32, 32)) for it in (0 * cells, cells))
    client.set_quota(who, cells.nbytes // 2)
    # It is expected to compress like the version that it replaces.
    name = (ann[flat.name] + 1).submit(fresh()).result().name
    job = (ann[noise.name] + 1).submit(name)
    with pytest.raises(JobFailed, match="quota"):
        job.result()
    assert ann[name].version == 1

    # The work outlasts a collection of garbage on each node that has it.
    bait = (noise + 2).submit(fresh())
    client.delete(bait.result().name, purge=True)
    until(lambda: not list(cluster.dir.glob(f"node*/shards/{bait.id}.*")))
    with pytest.raises(Full, match="needs about"):
        job.resubmit()
    client.set_quota(who, "none")
    again = job.resubmit()
    assert_same(again.result().read(), cells + 1)
    # It may be stopped at any moment after it has passed the quota, but only by a finished brick.
    assert again.stats["brick_bytes_written"] < cells.nbytes // 2
    if steps == 4:
        assert (again.stats["bricks_total"], again.stats["chunks_computed"]) == (1, 0)
    else:
        # Four bricks of the eight fit the quota, so a fifth was finished.
        assert again.stats["bricks_total"] == 8
        assert again.stats["chunks_computed"] < again.stats["chunks_total"] / 2


def test_a_running_job_with_parity_is_counted_as_it_is_charged(
    cluster_with_parity: Cluster, who: str
) -> None:
    admin = halocline.connect(cluster_with_parity.dir)
    source = admin.put(fresh(), np.random.default_rng(0).random((512, 64, 64)), DIMS)
    with join(cluster_with_parity, admin, who) as ann:
        job = (ann[source.name] + 1).submit(fresh())
        job.result()
        assert job.stats["brick_bytes_written"] <= usage_of(ann, who)["bytes"] * 1.05


def test_kept_work_cannot_outgrow_the_quota_by_linking_earlier_work(
    cluster: Cluster, ann: Client, client: Client, who: str
) -> None:
    cells = np.random.default_rng(2).random((256, 32, 32))
    source, name = ann[client.put(fresh(), cells, DIMS, chunks=(8, 32, 32)).name], fresh()
    quota = cells.nbytes // 2
    client.set_quota(who, quota)
    for end in 80, 160:
        # The job is expected to compress like the version that it replaces.
        client.put(name, np.zeros((128, 128)), ("y", "x"))
        client.set_owner(name, who)
        plan = source.isel(time=slice(end)).cumsum("x").median("time")
        job = plan.submit(name, overwrite=True)
        job.result()
    assert job.stats["brick_bytes_written"] < quota
    until(lambda: not list(cluster.dir.glob(f"node*/shards/{job.id}.0.*")))


def test_appends_and_reruns_are_charged_what_the_disks_hold(own_cluster: Cluster) -> None:
    admin = halocline.connect(own_cluster.dir)
    first = np.random.default_rng(1).random((200, 64, 64))
    admin.put("a", first, DIMS, chunks=(8, 64, 64))
    admin["a"].cumsum("time").submit("b").result()
    for _ in range(8):
        admin.put("a", first[:1], append_dim="time").cumsum("time").submit("b").result()

    def on_disks() -> int:
        files = (path.stat() for path in own_cluster.dir.glob("node*/shards/*/*"))
        return sum({file.st_ino: file.st_size for file in files}.values())

    def is_charged() -> bool:
        try:
            return abs(on_disks() / (3 * int(admin.usage()["bytes"])) - 1) < 0.05
        except FileNotFoundError:
            return False

    until(is_charged)
    assert admin.usage()["bytes"] < 2 * 2 * first.nbytes
    admin.prune(keep=1)
    assert admin.usage()["retained_bytes"] == 0


def test_the_disks_and_the_policy_bind_jobs(own_cluster: Cluster) -> None:
    admin = halocline.connect(own_cluster.dir)
    admin.put("a", NOISE, DIMS)
    until(lambda: all(node["total_bytes"] for node in admin.status()["nodes"]))
    # Five nodes share one file system.
    capacity = admin.usage()["capacity_bytes"]
    assert capacity == admin.status()["nodes"][0]["total_bytes"]
    vast = {"request_id": "r", "output": "b", "dims": ["x"], "shape": [capacity], "dtype": "uint8"}
    http = Http(own_cluster.file["url"], own_cluster.file["token"])
    status, refusal = http("POST", "/v1/uploads", vast)
    assert (status, "the disks have room for" in refusal["message"]) == (507, True)

    admin.set_policy(default_ttl="7d", max_ttl=timedelta(days=90), default_quota="1GiB")
    with join(own_cluster, admin, "ann") as ann:
        with pytest.raises(Denied, match="for 90d at most"):
            ann["a"].cummax("time").submit("c", ttl="never")
        ann["a"].cummax("time").submit("c").result()
        ann.put("d", NOISE)
        lives = [entry["expires_in_seconds"] for entry in ann.usage_by_array("ann")]
        assert (round(lives[0] / 86400), lives[1]) == (7, None)
        assert usage_of(ann, "ann")["quota_bytes"] == 1 << 30

    admin.set_policy(default_ttl="1d")
    for quota, expected in [("none", None), ("default", 1 << 30)]:
        admin.set_quota("ann", quota)
        assert usage_of(admin, "ann")["quota_bytes"] == expected
    admin.set_policy(default_quota="none")
    assert usage_of(admin, "ann")["quota_bytes"] is None


def test_every_kind_of_output_expires_and_can_be_restored(ann: Client) -> None:
    source = ann.put(fresh(), NOISE, DIMS, ttl="1s")
    names = [
        source.name,
        ann.generate(fresh(), {"time": 4}, ttl=1).name,
        (source + 1).submit(fresh(), ttl=timedelta(seconds=1)).result().name,
    ]
    until(lambda: not any(name in ann for name in names))
    restored = ann.restore(source.name)
    assert restored.version == 2
    ann.prune(keep=0)
    assert_same(ann[source.name].read(), NOISE)
    with pytest.raises(Gone):
        ann.restore(names[1])
    with pytest.raises(NotFound):
        ann.restore(fresh())


@pytest.mark.parametrize("ttl", ["7", "soon", "0s", -1, float("nan"), "1000years"])
def test_a_bad_ttl_is_refused(client: Client, ttl: Any) -> None:
    with pytest.raises(Invalid, match="a ttl is never, or from 1s"):
        client.generate(fresh(), {"time": 4}, ttl=ttl)


def test_the_command_line(cluster: Cluster, client: Client, who: str) -> None:
    def say(*arguments: object) -> str:
        return cluster.run(*arguments).stdout

    name, heat = fresh(), fresh()
    client.create_token(who)
    for seed in range(3):
        say("generate", name, "--shape", "time=8,lat=16", "--seed", seed, "--ttl", "2h")
    say("cumsum", name, heat, "--dim", "time", "--ttl", "3h")
    assert re.search(r"expires +in [23]h", say("info", heat))
    assert say("restore", f"{name}@1") == f"Restored {name}@1 as {name}@4.\n"
    assert say("ttl", heat, "never") == f"{heat} never expires.\n"
    say("chown", name, who)
    say("quota", who, "5GiB")
    assert "Would drop 2 versions of 1 array" in say(
        "prune", "--user", who, "--keep=2", "--dry-run"
    )
    assert "Dropped 3 versions" in say("prune", name, "--keep=0")
    [entry] = json.loads(say("du", "--user", who, "--json"))
    assert (entry["name"], entry["versions"], entry["expires_in_seconds"]) == (name, 1, None)
    assert say("du", "--by", "user", "--user", who).split()[-2:] == ["5.0", "GiB"]
    assert "more would fit" in say("df")
    assert say("policy").split()[-1] == "none"
    for mistake, cause in [((who, "lots"), "a quota is none"), (("nobody", "1GB"), "no user")]:
        assert cause in cluster.run("quota", *mistake, check=False).stderr


def test_variables_that_are_swapped_stay_archives(client: Client) -> None:
    name = fresh()
    u, v, other = (client.put(it, NOISE, dims=DIMS) for it in (f"{name}.u", f"{name}.v", fresh()))
    v.submit(u.name, overwrite=True).result()
    u.submit(v.name, overwrite=True).result()
    for variable in u, v:
        with pytest.raises(halocline.Conflict, match="no job can compute again"):
            (other * 0).submit(variable.name)


def test_a_restore_replaces_an_archive_with_an_output_only_if_told(client: Client) -> None:
    name = fresh()
    (client.put(fresh(), NOISE, dims=DIMS) * 2).submit(name).result()
    client.put(name, NOISE, dims=DIMS)
    with pytest.raises(halocline.Conflict, match="no job can compute again"):
        client.restore(name)
    assert_same(client.restore(name, overwrite=True).read(), NOISE * 2)
