"""Every cluster that a release has stored still opens, and takes new work."""

import json
import tarfile
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from careless_bucket import careless
from stored_cluster import ARCHIVES, NODES, reserved, running
from stored_nights import DAYS, LEVELLED, RECIPES, SEA, levelled
from stored_work import WHOLE, offer_files


def unpack(archive: Path, folder: Path) -> None:
    with tarfile.open(archive) as tar:
        tar.extractall(folder, filter="data")


def assert_whole(array: halocline.Array, cells: xr.DataArray) -> None:
    """It has these cells and labels, and three good copies of each brick."""
    xr.testing.assert_equal(array.to_xarray().load(), cells)
    found = array.verify()
    assert found["copies_good"] == 3 * found["bricks"] > 0


@pytest.mark.parametrize("name", sorted(path.name for path in ARCHIVES.glob("*.xz")))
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
        assert json.loads(path.read_text())["formats"]["catalog"] > old["formats"]["catalog"]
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


@pytest.mark.parametrize("name", sorted(path.name for path in ARCHIVES.glob("running/*.xz")))
def test_an_upgrade_finishes_a_job_and_fails_an_import(name: str, tmp_path: Path) -> None:
    unpack(ARCHIVES / "running" / name, tmp_path)
    files = [xr.load_dataset(path)["sst"] for path in sorted(tmp_path.glob("files/*/*.nc"))]
    with (
        careless() as bucket,
        running(tmp_path / "lab", "--locations", offer_files(tmp_path, bucket)) as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        heat = client.job(3).result(timeout=120)
        xr.testing.assert_equal(heat.to_xarray().load(), WHOLE.cumsum("time"))
        with pytest.raises(halocline.JobFailed, match="start the import again"):
            client.job(2).result(timeout=120)
        again = client.import_files("packed", "s3://sea/*.nc").result(timeout=120)
        xr.testing.assert_equal(again.to_xarray().load(), xr.concat(files, "time"))


@pytest.mark.parametrize("name", sorted(path.name for path in ARCHIVES.glob("nights/*.xz")))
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
        cluster.run("status", "--wait", "--wait-healthy", "--timeout", "3m")
        for version, days in enumerate([*DAYS, len(SEA)], start=1):
            assert_whole(client[f"sst@{version}"], SEA[:days])
            for output, recipe in RECIPES.items():
                assert_whole(client[f"{output}@{version}"], recipe.expected(SEA[:days]))
        assert not any(node["suspicion"] for node in client.status()["nodes"])
    assert not any("damaged" in log.read_text() for log in cluster.dir.glob("*.log"))
