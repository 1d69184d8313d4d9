"""Open bugs in imports. Each test is expected to fail until its bug is fixed."""

from contextlib import suppress
from pathlib import Path

import netCDF4
import pytest

import halocline
from conftest import Cluster
from support import fresh, sea


@pytest.mark.xfail(reason="nothing in a NetCDF-3 file shows that it is open", strict=True)
def test_a_netcdf3_file_that_is_being_written_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("x", 4)
        file.createVariable("sst", "f4", ("x",))[:2] = 281
        file.sync()
        assert cluster.run("import", path, fresh(), check=False).returncode == 1


@pytest.mark.xfail(reason="a job is held against an archive only as it is submitted", strict=False)
def test_a_job_spares_an_archive_that_is_committed_while_it_runs(client: halocline.Client) -> None:
    name, shape = fresh(), {"dims": ["time", "lat", "lon"], "shape": [512, 256, 256]}
    request = {"request_id": name, "output": name} | shape
    job = client.job(client._session.call("POST", "/v1/generate", request)["id"])
    client.put(name, sea(3, 2, 2), overwrite=True)
    with suppress(halocline.JobFailed):
        job.result()
    assert client[name].shape == (3, 2, 2)
