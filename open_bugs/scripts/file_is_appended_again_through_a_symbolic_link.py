"""Along a dimension with no times and no key, a file is appended again through a symbolic link.

A file is known by the name that it was given. The control gives the same name twice.
"""

import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    for day in 1, 2:
        xr.Dataset({"u": ("obs", [float(day)])}).to_netcdf(lab.files / f"{day}.nc")
    (lab.files / "latest.nc").symlink_to("2.nc")
    lab.cli("import", lab.files / "1.nc", "log").check_returncode()
    for name in "2.nc", "2.nc" if CONTROL else "latest.nc":
        print(lab.cli("import", lab.files / name, "log", "--append-dim=obs").stderr)
    print(cells := lab.connect()["log"].read().tolist())
    assert 2 in cells
    return cells.count(2) > 1


run(main)
