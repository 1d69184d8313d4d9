"""What a command or a call says that it has done, it has done, and no more."""

import os
import shutil
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from halocline._session import Json, route
from importing import Importer, importer
from support import fresh


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("reports")) as running:
        yield running


def test_an_append_whose_first_request_never_arrived_reports_its_commit(
    site: Importer, cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    events = xr.DataArray([1.0], dims="event", name="v")
    name, path = site.client.put(fresh(), events).name, site.path(".nc")
    append = "import", f"file://{path}", name, "--append-dim", "event"
    for own in site.cluster, cluster:
        assert own.run(*append, check=False).returncode == 1
    # Neither cluster's note takes the place of the other's.
    assert len(list(tmp_path.glob("halocline/import-*"))) == 2
    events.to_netcdf(path)
    site.cluster.run(*append)
    assert site.client[name].shape == (2,)


def test_a_command_fails_if_its_output_is_lost(site: Importer) -> None:
    command = [
        os.environ.get("HALOCLINE_BIN", "halocline"),
        "token",
        "create",
        fresh(),
        "--cluster",
        str(site.cluster.dir),
    ]
    with open("/dev/full", "w") as full:
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, check=False)
    assert (done.returncode, b"output is lost" in done.stderr) == (1, True)


def test_an_upload_refuses_a_fill_that_it_would_not_apply(site: Importer) -> None:
    request = {"request_id": fresh(), "output": fresh(), "dims": ["x"], "shape": [1]}
    labels = {"attrs": {"_FillValue": -999}, "coords": []}
    with pytest.raises(halocline.Invalid, match="cannot apply _FillValue"):
        site.client._session.call(
            "POST", route("uploads"), {**request, "dtype": "int16", "labels": labels}
        )


def test_the_nodes_do_not_export_a_result_that_has_no_name(site: Importer) -> None:
    with pytest.raises(halocline.Invalid, match="only stored arrays"):
        (site.client.put(fresh(), [1.0]) + 1).to_zarr(f"file://{site.path()}")


def test_a_version_is_not_taken_for_purge(site: Importer) -> None:
    name = site.client.put(fresh(), [1.0]).name
    with pytest.raises(halocline.Invalid, match="purge is True or False"):
        site.client.delete(name, 1)  # type: ignore[arg-type]
    assert name in site.client


def test_an_append_that_is_starting_again_is_not_called_failed(site: Importer) -> None:
    committed = (site.client.put(fresh(), [1.0]) + 1).submit(fresh())
    committed.result()
    error = {"kind": "conflict", "message": "another writer came first"}
    lost = committed._record | {"state": "failed", "error": error, "result": None}
    began, asked = threading.Event(), threading.Event()

    def again(_: str) -> Json:
        began.set()
        asked.wait(1)
        return committed._record

    job = halocline.Job(site.client._session, lost, again)
    with ThreadPoolExecutor() as threads:
        threads.submit(job.result)
        assert began.wait(60)
        state = job.state
        asked.set()
    assert state == "committed"


def test_up_does_not_remember_a_certificate_that_it_cannot_read(own_cluster: Cluster) -> None:
    own_cluster.run("down")
    flags = "--tls-cert", own_cluster.dir / "no.pem", "--tls-key", own_cluster.dir / "no.key"
    assert own_cluster.run("up", *flags, check=False).returncode == 1
    own_cluster.run("up")


def test_up_refuses_a_backup_that_was_unpacked_over_its_cluster(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    own_cluster.run("down")
    stamps = [own_cluster.dir / "origin", *own_cluster.dir.glob("*/origin")]
    # Unpacking makes each file that it has anew, with an old date.
    for stamp in stamps:
        os.utime(copy := shutil.copy(stamp, tmp_path / "origin"), (1e9, 1e9))
        os.replace(copy, stamp)
    assert "unpacked over" in own_cluster.run("up", check=False).stderr


def test_bytes_read_counts_what_other_nodes_read_for_a_job(tmp_path: Path) -> None:
    flags = "--brick-bytes", 64 << 10, "--no-compress"
    with (
        started(tmp_path / "cluster", *flags, nodes=12) as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        cells = np.random.default_rng(0).random((256, 64, 64), "f4")
        maps = client.put("maps", cells, dims=["time", "y", "x"], chunks=(1, 64, 64))
        for plan in maps.chunk(time=-1, y=8, x=8), maps.median("time"):
            (job := plan.submit("result")).result()
            # Whatever a node was sent of the source, some disk has read.
            assert job.stats["bytes_read"] >= 0.9 * job.stats["bytes_sent"]
            assert job.stats["bytes_read"] >= 3 * cells.nbytes


def test_generate_offers_no_type_that_it_refuses(cluster: Cluster) -> None:
    assert "float64" not in cluster.run("generate", "--help").stdout
    cluster.run("generate", fresh(), "--shape=time=2", "--dtype=float32")
