"""A shift in place drops an array's last step, but that step's file is still refused as a repeat.

The job keeps the record of files, since it keeps the shape. The control cuts the step off instead.
"""

import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    client = lab.connect()
    for day in 1, 2:
        xr.Dataset({"u": ("obs", [float(day)])}).to_netcdf(lab.files / f"{day}.nc")
    append = "import", lab.files / "2.nc", "log", "--append-dim=obs"
    lab.cli("import", lab.files / "1.nc", "log").check_returncode()
    lab.cli(*append).check_returncode()
    log = client["log"]
    (log[:-1] if CONTROL else log.shift(obs=1)).submit("log", overwrite=True).result()
    assert 2 not in client["log"].read()
    print(refusal := lab.cli(*append).stderr)
    return "so nothing was added" in refusal


run(main)
