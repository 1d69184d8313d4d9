"""`halocline backup` and `restore-backup`, to a folder and to a real S3 server."""

import json
import os
import re
import shutil
import signal
import tarfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import started
from importing import Importer as Site
from storage import BUCKET, Gate, gated, serving
from support import assert_same, location, sea

STORED = Path(__file__).parent / "stored" / "backups"


@contextmanager
def site_at(
    folder: Path, name: str, bucket: str = "", nodes: int = 5, brick_bytes: int = 1 << 17
) -> Iterator[Site]:
    """A cluster that may write in `folder`, apart from `kept` there."""
    own = location(folder, write=True)
    kept = location(folder / "kept")
    (folder / "kept").mkdir(exist_ok=True)
    (locations := folder / f"{name}.toml").write_text(own + kept + bucket)
    flags = ("--locations", locations, "--brick-bytes", brick_bytes, "--copies", min(nodes, 3))
    with (
        started(folder / name, *flags, nodes=nodes) as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        yield Site(cluster, client, folder)


def ask(site: Site, *arguments: object) -> Any:
    return json.loads(site.cluster.run(*arguments, "--json").stdout)


def refusal(site: Site, *arguments: object) -> str:
    done = site.cluster.run(*arguments, check=False)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stderr


def record(site: Site, name: str) -> list[Any]:
    """All that a user can learn of a name's versions, apart from the room that they take."""
    room = dict.fromkeys(["stored_bytes", "rim_bytes", "protection"])
    listed = [it | room for it in ask(site, "versions", name)]
    arrays = site.client.versions(name)
    labels = [repr((it.attrs, it.to_xarray().coords.to_dataset().to_dict())) for it in arrays]
    return [listed, labels, [hash(array.read().tobytes()) for array in arrays]]


def assert_full_copies(site: Site, name: str, copies: int = 3) -> None:
    """What `record` leaves out: a restore gives every version copies, whatever it had."""
    for listed in ask(site, "versions", name):
        array = site.client.open(name, listed["version"])
        assert (listed["protection"], array.protection) == ("copies", "copies")
        assert array.disk_bytes == copies * listed["stored_bytes"] > 0
        found = array.verify()
        assert found["copies_good"] >= copies * found["bricks"]


def test_only_the_nodes_user_can_read_a_backup_in_a_folder(tmp_path: Path) -> None:
    umask = os.umask(0o022)
    try:
        with site_at(tmp_path, "private", nodes=1) as site:
            site.client.put("sst", np.arange(8.0), dims=["x"])
            site.cluster.run("backup", f"file://{tmp_path}/backups")
            site.cluster.run("export", "sst", f"file://{tmp_path}/sst.zarr")
    finally:
        os.umask(umask)
    for name, mode in [("backups", 0o600), ("sst.zarr", 0o644)]:
        files = [path for path in (tmp_path / name).rglob("*") if path.is_file()]
        assert {path.stat().st_mode & 0o777 for path in files} == {mode}


def fill(site: Site) -> None:
    """An archive of another user's, with an append, and computed and removed arrays."""
    token = site.cluster.run("token", "create", "ana").stdout.strip()
    with halocline.connect(site.cluster.file["url"], token) as ana:
        ana.put("sst", sea(200)[:199], chunks={"time": 10, "lat": 20, "lon": 20})
        ana.put("sst", sea(200)[199:], append_dim="time")
    site.client["sst"].isel(time=slice(7, 150)).cumsum("time").submit("heat", ttl="9d").result()
    site.client["sst"].mean("time").submit("mean").result()
    site.client.put("old", np.arange(5), ["x"])
    site.client.delete("old")
    site.cluster.run("chown", "heat", "ana")
    site.cluster.run("quota", "ana", "1GiB")
    site.cluster.run("policy", "--default-ttl", "30d")


NAMES = ["heat", "mean", "old", "sst"]


@pytest.fixture(scope="module")
def old(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    """A cluster that has been backed up to `vault` in its folder."""
    with site_at(tmp_path_factory.mktemp("backups"), "old") as site:
        fill(site)
        site.cluster.run("backup", f"file://{site.folder}/vault")
        yield site


@pytest.fixture(scope="module")
def empty(old: Site) -> Iterator[Site]:
    with site_at(old.folder, "empty") as site:
        yield site


def test_a_restore_brings_back_names_versions_owners_and_bits(old: Site) -> None:
    url = f"file://{old.folder}/vault"
    with site_at(old.folder, "new") as new:
        new.client.put("mean", np.arange(3), ["x"])
        assert 'another array named "mean"' in refusal(new, "restore-backup", url)
        assert [array.name for array in new.client.list()] == ["mean"]
        new.client.delete("mean", purge=True)

        assert ask(new, "restore-backup", url)["versions"] == 5
        for name in ["heat", "old", "sst"]:
            assert record(new, name) == record(old, name)
            assert_full_copies(new, name)
        (mean,) = ask(new, "versions", "mean")
        assert (mean["version"] > 10**12, mean["restored_from"]) == (True, 1)
        assert_same(new.client["mean"].read(), old.client["mean"].read())
        assert [array.name for array in new.client.list()] == ["heat", "mean", "sst"]
        assert re.search(r"heat +ana .* [89]d", new.cluster.run("du").stdout)
        usage = ask(new, "df")
        assert usage["policy"] == ask(old, "df")["policy"]
        assert {it["user"]: it["quota_bytes"] for it in usage["users"]}["ana"] == 1 << 30
        assert usage["bytes"] <= 1.1 * ask(old, "df")["bytes"]
        copies = new.client.verify("sst")
        assert copies["copies_good"] == 3 * copies["bricks"]
        job = next(it for it in new.client.jobs() if it.output == "heat")
        assert "part of a restore" in refusal(new, "resubmit", job.id)

        new.client.put("sst", sea(201)[200:], append_dim="time")
        assert ask(new, "restore-backup", url)["versions_skipped"] == 5
        assert new.client["sst"].shape[0] == 201


def test_a_second_backup_copies_about_what_changed(tmp_path: Path) -> None:
    with site_at(tmp_path, "lab") as site:
        url, data = f"file://{tmp_path}/vault", sea(401)
        site.client.put("sst", data[:400], chunks={"time": 10})
        first = ask(site, "backup", url)
        assert ask(site, "backup", url)["bytes_copied"] == 0
        site.client.put("sst", data[400:], append_dim="time")
        assert 0 < ask(site, "backup", url)["bytes_copied"] < first["bytes_copied"] / 20

        site.client.delete("sst", purge=True)
        site.cluster.run("restore-backup", url, "--backup", first["backup"])
        assert_same(site.client["sst"].read(), data[:400].values)


def test_an_append_that_begins_a_tile_copies_little_if_time_is_last(tmp_path: Path) -> None:
    url, data = f"file://{tmp_path}/vault", sea(385, 100, 200).transpose("lat", "lon", "time")
    with site_at(tmp_path, "lab", nodes=1, brick_bytes=1 << 26) as site:
        site.client.put("sst", data[..., :384], chunks={"time": 512, "lat": 100, "lon": 200})
        first = ask(site, "backup", url)
        site.client.put("sst", data[..., 384:], append_dim="time")
        assert 0 < ask(site, "backup", url)["bytes_copied"] < first["bytes_copied"] / 5


def test_no_record_grows_with_the_plans_of_all_a_names_versions(tmp_path: Path) -> None:
    with site_at(tmp_path, "lab", nodes=1) as site:
        data, largest = sea(2), []
        plan = (site.client.put("sst", data) * data[0].drop_vars("time")).sum(["lat", "lon"])
        for _ in range(3):
            plan.submit("index").result()
            site.cluster.run("backup", f"file://{tmp_path}/vault")
            largest.append(max(it.stat().st_size for it in tmp_path.glob("vault/records/*/*")))
        assert largest[0] > 10_000
        assert largest[2] < 1.1 * largest[0]


def test_a_version_that_an_undo_made_takes_no_room_when_it_is_restored(tmp_path: Path) -> None:
    url = f"file://{tmp_path}/vault"
    with site_at(tmp_path, "old", nodes=1) as old, site_at(tmp_path, "new", nodes=1) as new:
        old.client.put("sst", sea(100))
        old.client.put("sst", sea(1), overwrite=True)
        old.client.restore("sst")
        old.cluster.run("backup", url)
        new.cluster.run("restore-backup", url)
        assert record(new, "sst") == record(old, "sst")
        assert ask(new, "df")["bytes"] <= 1.1 * ask(old, "df")["bytes"]


def test_only_a_dataset_takes_its_variables_too(tmp_path: Path) -> None:
    url, data = f"file://{tmp_path}/vault", sea(5)
    with site_at(tmp_path, "old", nodes=1) as old, site_at(tmp_path, "new", nodes=1) as new:
        old.client.put("sea", data.to_dataset(name="temp"))
        old.client.put("sea.other", data)
        old.cluster.run("backup", url)
        assert ask(new, "restore-backup", url, "--only", "sea", "--check")["names"] == 2
        new.cluster.run("restore-backup", url, "--only", "sea")
        assert [array.name for array in new.client.list()] == ["sea", "sea.temp"]
        assert_same(new.client["sea.temp"].read(), data.values)


@pytest.mark.parametrize("is_purged", [False, True])
def test_an_undo_after_a_restore_does_not_mix_two_writes(tmp_path: Path, is_purged: bool) -> None:
    url = f"file://{tmp_path}/vault"
    with site_at(tmp_path, "old", nodes=1) as old, site_at(tmp_path, "new", nodes=1) as new:
        for run in 1, 2:
            write = (sea(5) * 0 + run).to_dataset(name="temp").assign_attrs(run=run)
            old.client.put("sea", write, overwrite=True)
        if not is_purged:
            old.cluster.run("restore", "sea")
        old.cluster.run("backup", url)
        site = old if is_purged else new
        for name in ["sea", "sea.temp"] * is_purged:
            site.client.delete(name, purge=True)
        site.cluster.run("restore-backup", url)
        assert "restore the right one first" in refusal(site, "restore", "sea")
        site.cluster.run("restore", "sea.temp")
        site.cluster.run("restore", "sea")
        found = site.client.dataset("sea").compute()
        assert found.attrs["run"] == found.temp.max() == (1 if is_purged else 2)
        other = ask(site, "versions", "sea")[1 if is_purged else 0]["version"]
        assert "restore the right one first" in refusal(site, "restore", f"sea@{other}")


def test_an_undo_after_a_numbered_restore_does_not_mix_two_writes(tmp_path: Path) -> None:
    url = f"file://{tmp_path}/vault"
    with site_at(tmp_path, "old", nodes=1) as old, site_at(tmp_path, "new", nodes=1) as new:
        for run in 1, 2:
            write = xr.Dataset({"temp": ("x", [float(run)])}, attrs={"run": run})
            old.client.put("sea", write, overwrite=True)
        old.cluster.run("backup", url)
        new.cluster.run("restore-backup", url)
        for run, is_numbered in (1, False), (2, False), (1, True), (2, False):
            asked = re.search(r"sea@\d+", refusal(new, "restore", "sea"))
            assert asked
            new.cluster.run("restore", f"sea.temp@{run}")
            new.cluster.run("restore", asked[0] if is_numbered else "sea")
            found = new.client.dataset("sea").compute()
            assert found.attrs["run"] == found.temp.item() == run


def test_redoing_an_append_after_a_restore_does_not_pass_for_done(tmp_path: Path) -> None:
    url, data = f"file://{tmp_path}/vault", sea(5).to_dataset(name="temp")
    with site_at(tmp_path, "old", nodes=1) as old, site_at(tmp_path, "new", nodes=1) as new:
        old.client.put("sea", data.isel(time=slice(4)))
        old.client.put("sea", data.isel(time=[4]), append_dim="time")
        old.cluster.run("restore", "sea")
        old.cluster.run("backup", url)
        new.cluster.run("restore-backup", url)
        assert "restore the right one first" in refusal(new, "restore", "sea")
        new.cluster.run("restore", "sea.temp")
        new.cluster.run("restore", "sea")
        assert_same(new.client.dataset("sea")["temp"].read(), data.temp.values)


def test_a_ttl_that_was_asked_for_outlasts_a_restore_and_an_append(old: Site) -> None:
    with site_at(old.folder, "appended") as new:
        new.cluster.run("restore-backup", f"file://{old.folder}/vault", "--only", "heat")
        new.client.put("heat", sea(200)[150:151], append_dim="time")
        assert re.search(r"heat +ana .* [89]d", new.cluster.run("du").stdout)


def flip(path: Path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 0x40
    path.write_bytes(data)


@pytest.mark.parametrize("harm", [flip, Path.unlink, lambda path: path.write_bytes(b"")])
@pytest.mark.parametrize("files", ["packs/*/*", "records/*/*", "backups/*.finished"])
def test_a_damaged_backup_is_refused_before_anything_is_restored(
    old: Site, empty: Site, files: str, harm: Callable[[Path], object]
) -> None:
    shutil.copytree(old.folder / "vault", vault := old.path())
    harm(victim := max(vault.glob(files)))
    message = refusal(empty, "restore-backup", f"file://{vault}")
    if harm is Path.unlink and victim.suffix:
        assert "is unfinished" in message
    else:
        assert f"damaged: file://{victim}" in message
    assert empty.client.jobs() == []


def test_a_later_backup_mends_what_is_missing_or_damaged(old: Site) -> None:
    shutil.copytree(old.folder / "vault", vault := old.path())
    flip(max(vault.glob("packs/*/*")))
    min(vault.glob("packs/*/*")).unlink()
    url, (first,) = f"file://{vault}", vault.glob("backups/*.finished")
    assert "damaged" in refusal(old, "restore-backup", url, "--check")
    (vault / "backups/2-0.begun").touch()
    message = refusal(old, "restore-backup", url, "--check")
    assert re.search(rf"backup 2-0 .* is unfinished.* --backup {first.stem}", message), message
    old.cluster.run("backup", url, "--verify")
    old.cluster.run("restore-backup", url, "--check")
    old.cluster.run("restore-backup", url, "--check", "--backup", first.stem)


def test_only_an_administrator_may_and_only_in_the_allowed_places(old: Site) -> None:
    folder, token = old.folder, old.cluster.run("token", "create", "bo").stdout.strip()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALOCLINE_TOKEN", token)
        for command in ["backup", "restore-backup"]:
            cluster = ["--cluster", old.cluster.file["url"]]
            assert "administrator" in refusal(old, command, f"file://{folder}/vault", *cluster)
    for url, cause in [
        (f"file://{folder}-beside", "in no location"),
        (f"file://{folder}/kept/new", "may only read"),
        (f"file://{folder}", "something other than backups"),
        (f"{folder}/new", "give a file:// or s3:// URL"),
    ]:
        assert cause in refusal(old, "backup", url)
    assert "no backup at" in refusal(old, "restore-backup", f"file://{folder}/none")


def kill_the_driver_and_the_leader(site: Site) -> None:
    """Kills two nodes. A command starts at the first."""
    nodes = site.cluster.file["nodes"]
    url = next(it["url"] for it in site.client.status()["nodes"] if it["leader"])
    second = next((node for node in nodes[1:] if node["url"] == url), nodes[1])
    for node in [nodes[0], second]:
        os.kill(node["pid"], signal.SIGKILL)


def give_parity(site: Site) -> None:
    (job := site.client["sst"].cummax("time").submit("heat", protect="parity")).result()
    assert ask(site, "job", job.id)["protection"].startswith("parity")


def test_parity_is_backed_up_with_two_holders_down_and_restored_on_one_node(tmp_path: Path) -> None:
    url = f"file://{tmp_path}/vault"
    with site_at(tmp_path, "old", nodes=8) as old:
        old.client.put("sst", sea(200), chunks={"time": 10, "lat": 20, "lon": 20})
        give_parity(old)
        before = record(old, "heat")
        kill_the_driver_and_the_leader(old)
        old.cluster.run("backup", url)
    with site_at(tmp_path, "new", nodes=1) as new:
        new.cluster.run("restore-backup", url, "--only", "heat")
        assert [array.name for array in new.client.list()] == ["heat"]
        assert record(new, "heat") == before
        assert_full_copies(new, "heat", copies=1)


def test_both_go_on_through_a_purge_and_the_loss_of_two_nodes(minio: str, tmp_path: Path) -> None:
    """The source has eight nodes and a version with parity, and the new cluster has five."""
    url, gate = f"s3://{BUCKET}/vault", Gate()
    with (
        serving(minio, tmp_path) as storage,
        gated(storage, gate) as slow,
        ThreadPoolExecutor() as pool,
    ):
        bucket = slow.location("vault", write=True)
        with site_at(tmp_path, "old", bucket=bucket, nodes=8) as old:
            fill(old)
            give_parity(old)
            before = [record(old, name) for name in NAMES]
            with gate.shut(b"PUT .*/packs/"):
                backup = pool.submit(ask, old, "backup", url)
                gate.wait_for_a_request()
                old.client["sst"].ffill("time").submit("later").result()
                old.client.delete("sst", purge=True)
                kill_the_driver_and_the_leader(old)
            assert backup.result()["names"] == len(NAMES)

        with site_at(tmp_path, "new", bucket=bucket) as new:
            with gate.shut(b"GET .*/packs/", when=lambda: bool(new.client.jobs())):
                restore = pool.submit(ask, new, "restore-backup", url)
                gate.wait_for_a_request()
                kill_the_driver_and_the_leader(new)
            restore.result()
            assert [record(new, name) for name in NAMES] == before
            new.cluster.run("up")
            new.cluster.run("status", "--wait-healthy", "--timeout=3m")
            for name in NAMES:
                assert_full_copies(new, name)


def test_a_backup_of_format_1_is_restored_and_built_on_and_a_later_format_is_refused(
    tmp_path: Path,
) -> None:
    with tarfile.open(STORED / "format-1.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    with site_at(tmp_path, "lab") as site:
        site.cluster.run("restore-backup", url := f"file://{tmp_path}/vault")
        cells = np.arange(41 * 6, dtype=np.float32).reshape(41, 6) / 8
        assert_same(site.client.open("sst", 1).read(), cells[:40])
        assert_same(site.client["sst"].read(), cells)
        assert_same(site.client["heat"].read(), cells.cumsum(0))
        assert site.client["sst"].attrs["units"] == "degC"

        site.client.put("new", cells + 1, ["time", "x"])
        before = [record(site, name) for name in ["heat", "new", "sst"]]
        packs = len(list(tmp_path.glob("vault/packs/*/*")))
        site.cluster.run("backup", url)
        assert len(list(tmp_path.glob("vault/packs/*/*"))) == packs + 1
    with site_at(tmp_path, "next") as site:
        site.cluster.run("restore-backup", url)
        assert [record(site, name) for name in ["heat", "new", "sst"]] == before
        (tmp_path / "vault" / "halocline-backup").write_text("Halocline backup, format 3\n")
        assert "have format 3" in refusal(site, "restore-backup", url)


@pytest.mark.parametrize(
    "mark", [b"Halocline b\xe1ckup, format 1\n", b"Halocline backup, format 0\n", b"", None]
)
def test_a_damaged_mark_stops_no_restore_and_the_next_backup_mends_it(
    old: Site, mark: bytes | None, tmp_path: Path
) -> None:
    with tarfile.open(STORED / "format-1.tar.xz") as archive:
        archive.extractall(folder := old.folder / tmp_path.name, filter="data")
    url, path = f"file://{folder}/vault", folder / "vault" / "halocline-backup"
    if mark is None:
        path.unlink()
    else:
        path.write_bytes(mark)
    old.cluster.run("restore-backup", url, "--check")
    old.cluster.run("backup", url)
    assert path.read_text() == "Halocline backup, format 1\n"


def test_a_file_that_only_has_the_marks_name_is_left_alone(old: Site) -> None:
    (folder := old.folder / "scripts").mkdir()
    (script := folder / "halocline-backup").write_text("#!/bin/sh\n")
    assert "other than backups" in refusal(old, "backup", f"file://{folder}")
    assert [*folder.iterdir()] == [script]
    (folder / "backups").mkdir()
    (folder / "backups" / "2024-jan.finished").touch()
    assert "other than backups" in refusal(old, "backup", f"file://{folder}")
    assert script.read_text() == "#!/bin/sh\n"


def test_a_later_backup_mends_the_packs_that_a_backup_of_format_1_has_lost(tmp_path: Path) -> None:
    with tarfile.open(STORED / "format-1.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    url, (first,) = f"file://{tmp_path}/vault", tmp_path.glob("vault/backups/*.finished")
    with site_at(tmp_path, "lab") as site:
        site.cluster.run("restore-backup", url)
        shutil.rmtree(tmp_path / "vault" / "packs")
        refusal(site, "restore-backup", url, "--check")
        site.cluster.run("backup", url)
        site.cluster.run("restore-backup", url, "--check", "--backup", first.stem)
