"""Open bugs in imports. Each test is expected to fail until its bug is fixed."""

from pathlib import Path

import netCDF4
import pytest

from conftest import Cluster
from support import fresh


@pytest.mark.xfail(reason="nothing in a NetCDF-3 file shows that it is open", strict=True)
def test_a_netcdf3_file_that_is_being_written_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("x", 4)
        file.createVariable("sst", "f4", ("x",))[:2] = 281
        file.sync()
        assert cluster.run("import", path, fresh(), check=False).returncode == 1
