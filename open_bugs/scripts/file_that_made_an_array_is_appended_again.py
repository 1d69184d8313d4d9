"""Along a dimension with no times and no key, the file that made the array is appended to it.

Only appended files are remembered. In the control another file makes the array.
"""

import xarray as xr
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    for day in 1, 2:
        xr.Dataset({"u": ("obs", [float(day)])}).to_netcdf(lab.files / f"{day}.nc")
    append = "import", lab.files / "2.nc", "log", "--append-dim=obs"
    lab.cli("import", lab.files / ("1.nc" if CONTROL else "2.nc"), "log").check_returncode()
    for _ in range(2):
        print(lab.cli(*append).stderr)
    print(cells := lab.connect()["log"].read().tolist())
    assert 2 in cells
    return cells.count(2) > 1


run(main)
