"""A node that cannot reach the storage costs an import some time, and nothing more."""

import fcntl
import os
import signal
import socket
from pathlib import Path

import xarray as xr

import halocline
from careless_bucket import careless
from importing import importer
from storage import BUCKET


def test_the_headers_that_one_node_cannot_read_go_to_another(tmp_path: Path) -> None:
    with careless() as bucket, importer(tmp_path, bucket.location) as site, socket.socket() as shut:
        for year in range(160):
            xr.DataArray([year], {"year": [year]}, name="rain").to_netcdf(tmp_path / "a.nc")
            bucket.objects[f"{year}.nc"] = (tmp_path / "a.nc").read_bytes()
        shut.bind(("127.0.0.1", 0))
        start, _ = bucket.location.rsplit(":", 1)
        (tmp_path / "cut-off.toml").write_text(f'{start}:{shut.getsockname()[1]}"')
        cluster, pid_file = site.cluster, site.cluster.dir / "node4.pid"
        os.kill(int(pid_file.read_text()), signal.SIGKILL)
        with pid_file.open() as held:
            fcntl.flock(held, fcntl.LOCK_SH)
        cluster.run(
            "up", "--dir", cluster.dir, "--only=4", "--locations", tmp_path / "cut-off.toml"
        )
        cluster.run("status", "--wait-healthy")
        for node in [0, 4]:
            url = cluster.file["nodes"][node]["url"]
            with halocline.connect(url, cluster.file["token"]) as client:
                job = client.import_files(f"by{node}", f"s3://{BUCKET}/*.nc", concat_dim="year")
                assert job.result().read().tolist() == list(range(160))
