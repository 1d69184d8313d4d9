"""Every cluster that a release has stored still opens, and takes new work."""

import json
import shutil
import tarfile
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
import stored_outside
import stored_parity
import stored_patches
import stored_seal
import stored_steps
from careless_bucket import careless
from conftest import Cluster
from servers import Servers
from stored_cluster import ARCHIVES, NODES, reserved, running, settle
from stored_nights import DAYS, LEVELLED, RECIPES, SEA, levelled
from stored_work import WHOLE, offer_files
from support import smoothed, wait


def releases(kind: str = "") -> pytest.MarkDecorator:
    """Runs a test with the `name` of each release's archive of a kind."""
    names = sorted(path.name for path in (ARCHIVES / kind).glob("*.xz"))
    assert names
    return pytest.mark.parametrize("name", names)


def is_earlier(name: str, cluster: Cluster) -> bool:
    """Whether an archive is of an earlier release than the one that runs."""
    return name != cluster.run("--version").stdout.split()[1] + ".tar.xz"


def unpack(archive: Path, folder: Path) -> None:
    with tarfile.open(archive) as tar:
        tar.extractall(folder, filter="data")


def assert_whole(array: halocline.Array, cells: xr.DataArray) -> None:
    """It has these cells and labels, and three good copies of each brick."""
    xr.testing.assert_equal(array.to_xarray().load(), cells)
    found = array.verify()
    assert found["copies_good"] == 3 * found["bricks"] > 0


@releases()
def test_a_stored_cluster_opens(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / name, tmp_path)
    expected = {path.stem: xr.load_dataarray(path) for path in tmp_path.glob("*.nc")}
    tokens = json.loads((tmp_path / "tokens.json").read_text())
    # Each release refuses a folder whose mark has a later format than its own.
    marks = {path: json.loads(path.read_text()) for path in tmp_path.glob("lab/*/format.json")}
    assert len(marks) == NODES
    with running(tmp_path / "lab") as cluster:
        ana = halocline.connect(cluster.dir, token=tokens["ana"])
        assert sorted(ana) == sorted(array for array in expected if "@" not in array)
        for array, cells in expected.items():
            assert_whole(ana[array], cells)
        assert [job.state for job in ana.jobs()] == ["committed"] * 9
        with pytest.raises(halocline.Unauthenticated):
            halocline.connect(cluster.dir, token=tokens["gone"]).status()
        with pytest.raises(halocline.Denied):
            ana.delete("counts")

        night = expected["sst"][-1:]
        night = night.assign_coords(time=night.time + np.timedelta64(1, "D"))
        total = ana.put("sst", night, append_dim="time").cumsum("time", missing="zero")
        longer = xr.concat([expected["sst"], night], "time")
        xr.testing.assert_equal(total.submit("heat").result().to_xarray(), longer.cumsum("time"))
    for path, old in marks.items():
        is_raised = json.loads(path.read_text())["formats"]["catalog"] > old["formats"]["catalog"]
        assert is_raised == is_earlier(name, cluster)
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*.log"))


def test_nodes_that_are_upgraded_too_early_keep_their_formats(tmp_path: Path) -> None:
    def formats() -> dict[Path, bytes]:
        files = [it for it in tmp_path.glob("lab/*/catalog/*") if it.suffix != ".new"]
        marks = {path: path.read_bytes() for path in tmp_path.glob("lab/*/format.json")}
        return marks | {path: path.read_bytes()[:16] for path in files}

    unpack(ARCHIVES / "0.3.0.tar.xz", tmp_path)
    before = formats()
    with reserved(tmp_path / "lab") as cluster:
        for node in range(2):
            cluster.run("up", "--only", node)
        # By then each has opened its log, and saved what it has learnt of the other.
        time.sleep(3)
    assert formats() == before


@releases("running")
def test_an_upgrade_finishes_a_job_and_ends_an_import(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "running" / name, tmp_path)
    files = [xr.load_dataset(path)["sst"] for path in sorted(tmp_path.glob("files/*/*.nc"))]
    with (
        careless() as bucket,
        running(tmp_path / "lab", "--locations", offer_files(tmp_path, bucket)) as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        heat = client.job(3).result(timeout=120)
        xr.testing.assert_equal(heat.to_xarray().load(), WHOLE.cumsum("time"))
        job = client.job(2)
        # Later releases read each file as this one does, so their imports can go on.
        if name < "0.5.0":
            with pytest.raises(halocline.JobFailed, match="start the import again"):
                job.result(timeout=120)
            job = client.import_files("packed", "s3://sea/*.nc")
        packed = job.result(timeout=120)
        xr.testing.assert_equal(packed.to_xarray().load(), xr.concat(files, "time"))


@releases("nights")
def test_nightly_work_goes_on_after_the_upgrade(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "nights" / name, tmp_path)
    jobs = json.loads((tmp_path / "jobs.json").read_text())
    with running(tmp_path / "lab") as cluster, halocline.connect(cluster.dir) as client:
        stored = SEA[: DAYS[-1]]
        assert client.job(jobs["cancelled"]).state == "cancelled"
        for job in [client.job(jobs["running"]), client.resubmit(jobs["cancelled"])]:
            cells = levelled(stored, LEVELLED[job.output])
            xr.testing.assert_equal(job.result(timeout=120).to_xarray().load(), cells)

        sst = client.put("sst", SEA[DAYS[-1] :], append_dim="time")
        for output, recipe in RECIPES.items():
            recipe.plan(sst).submit(output).result()

        # A job may have used a substitute, whose copy is then on its way to the replica.
        settle(cluster)
        for version, days in enumerate([*DAYS, len(SEA)], start=1):
            assert_whole(client[f"sst@{version}"], SEA[:days])
            for output, recipe in RECIPES.items():
                assert_whole(client[f"{output}@{version}"], recipe.expected(SEA[:days]))
        assert not any(node["suspicion"] for node in client.status()["nodes"])
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*.log"))


def assert_striped(client: halocline.Client) -> None:
    """Every version with parity has its cells, and all its bricks and rows are sound."""
    for version, cells in stored_parity.STRIPED.items():
        array = client[version]
        xr.testing.assert_equal(array.to_xarray().load(), cells)
        found = array.verify()
        assert array.protection == "parity"
        assert found["copies_good"] > found["bricks"] > 0
        assert found["copies_damaged"] == found["copies_unreachable"] == 0


@releases("parity")
def test_stored_parity_and_rims_serve_new_work(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "parity" / name, tmp_path)
    with running(tmp_path / "lab") as cluster, halocline.connect(cluster.dir) as client:
        assert_striped(client)
        stored, whole = stored_parity.STORED, stored_parity.SEA
        for source, cells in {"sst": stored, "heat": stored.cumsum("time")}.items():
            job = client[source].smooth(("lat", "lon"), center_weight=2).submit("softer")
            due = smoothed(cells.values, center_weight=2)
            np.testing.assert_array_equal(job.result().read(), due)
            assert job.stats["halos_from_rims"] > 0
        total = client.put("sst", whole[-1:], append_dim="time").cumsum("time", missing="zero")
        xr.testing.assert_equal(total.submit("heat").result().to_xarray(), whole.cumsum("time"))
        assert not any(node["suspicion"] for node in client.status()["nodes"])
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*.log"))


@releases("parity")
def test_stored_parity_does_without_two_nodes_folders(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "parity" / name, tmp_path)
    for node in (gone := {3, 4}):
        shutil.rmtree(tmp_path / "lab" / f"node{node}")
    with reserved(tmp_path / "lab") as cluster:
        for node in sorted(set(range(len(cluster.file["nodes"]))) - gone):
            cluster.run("up", "--only", node)
        with halocline.connect(cluster.dir) as client:
            for version, cells in stored_parity.STRIPED.items():
                xr.testing.assert_equal(client[version].to_xarray().load(), cells)
            cluster.run("up")
            settle(cluster)
            assert_striped(client)


@releases("patches")
def test_an_array_in_patches_is_read_and_smoothed(name: str, tmp_path: Path) -> None:
    def assert_scaled(array: halocline.Array, cells: NDArray[np.float64]) -> None:
        for day, scale in zip(array.read(), stored_patches.SCALES, strict=True):
            assert np.array_equal(day, cells * scale, equal_nan=True)

    unpack(ARCHIVES / "patches" / name, tmp_path)
    with running(tmp_path / "lab") as cluster, halocline.connect(cluster.dir) as client:
        assert_scaled(sst := client["sst"], stored_patches.MAP)
        found = sst.verify()
        assert found["copies_good"] == 3 * found["bricks"] > 0
        job = sst.smooth(("lat", "lon")).submit("softer")
        assert_scaled(job.result(), smoothed(stored_patches.MAP))
        assert job.stats["halos_from_rims"] > 0
        assert not any(node["suspicion"] for node in client.status()["nodes"])
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*.log"))


@releases("steps")
def test_stored_functions_seams_and_lists_go_on(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "steps" / name, tmp_path)
    jobs = json.loads((tmp_path / "jobs.json").read_text())
    whole, nights, recipes = stored_steps.SEA, stored_steps.DAYS, stored_steps.RECIPES
    sources = [(whole[: nights[-1]], recipes), (stored_steps.LONG, stored_steps.WITH_LISTS)]
    with running(tmp_path / "lab") as cluster, halocline.connect(cluster.dir) as client:
        for source, unfinished in sources:
            for output, recipe in unfinished.items():
                found = client.job(jobs[f"running-{output}"]).result(timeout=300).to_xarray()
                due = recipe.expected(levelled(source, stored_steps.LEVELLED))
                xr.testing.assert_allclose(found.load(), due, rtol=0, atol=1e-9)

        client.put("sst", whole[nights[-1] :], append_dim="time")
        for output in recipes:
            cluster.run("run", tmp_path / f"{output}.json", output)
        settle(cluster)
        for version, days in enumerate([*nights, len(whole)], start=1):
            for output, recipe in recipes.items():
                assert_whole(client[f"{output}@{version}"], recipe.expected(whole[:days]))
        assert not any(node["suspicion"] for node in client.status()["nodes"])
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*.log"))


@releases("sealed")
def test_a_sealed_cluster_with_several_disks_resumes(
    name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with Servers(tmp_path, NODES) as servers:
        shutil.rmtree(keys := tmp_path / "keys")
        unpack(ARCHIVES / "sealed" / name, tmp_path)
        servers.token = (tmp_path / "token").read_text()
        monkeypatch.setenv("HALOCLINE_TOKEN", servers.token)
        mixed = servers.tool.run(*servers.command(0, "0a", "1b"), check=False)
        assert "different nodes" in mixed.stderr

        stored_seal.start(servers)
        wait(lambda: all(is_sealed(it, servers.token) for it in servers.addresses))
        assert f"resumed on {NODES} nodes" in servers.run("resume", f"--secrets={keys}")
        with servers.healthy() as client:
            assert_whole(client["sst"], stored_seal.SEA)
            assert_whole(client["heat"], stored_seal.SEA.cumsum("time"))
            assert [node["failed_disks"] for node in client.status()["nodes"]] == [[]] * NODES


def is_sealed(address: str, token: str) -> bool:
    with pytest.raises(halocline.Unavailable) as refusal:
        halocline.connect(f"https://{address}", token=token, timeout=0.5)["sst"]
    return "sealed for a move" in str(refusal.value)


@releases("outside")
def test_a_backup_exports_and_saved_plans_serve_a_new_cluster(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "outside" / name, folder := tmp_path / "stored")
    whole = stored_outside.SEA
    with (
        stored_outside.site(tmp_path / "lab", folder) as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        cluster.run("restore-backup", f"file://{folder}/vault")
        settle(cluster)
        for version, cells in stored_outside.STORED.items():
            assert_whole(client[version], cells)
        for export in stored_outside.EXPORTS:
            cluster.run("import", folder / export, "exported", "--overwrite")
            xr.testing.assert_equal(client["exported"].to_xarray().load(), whole[:-1])
            assert client["exported"].key == client["sst"].key == {"time": ("time",)}
        client.put("sst", whole[-1:], append_dim="time")
        for output, plan in stored_outside.PLANS.items():
            cluster.run("run", folder / f"{output}.json", output)
            xr.testing.assert_allclose(client[output].to_xarray().load(), plan(whole), atol=1e-5)
