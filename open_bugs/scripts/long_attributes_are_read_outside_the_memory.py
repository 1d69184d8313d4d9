"""An import takes about 70 bytes outside `--memory` for each number in a NetCDF file's attributes.

That includes the variables which it does not import. In the control those have short attributes.
"""

import netCDF4
import numpy as np
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(1, "--copies", 1, "--memory", "64MiB")
    with netCDF4.Dataset(path := lab.files / "a.nc", "w") as file:
        file.createDimension("x", 4)
        file.createVariable("sst", "f4", ["x"])[:] = 1
        for number in range(20):
            other = file.createVariable(f"other{number}", "f4", ["x"])
            other[:], other.table = 1, np.ones(2 if CONTROL else 200_000, "i1")
    done = lab.cli("import", f"file://{path}", "sst", "--variable", "sst")
    assert done.returncode == 0, done.stderr
    print(f"a file of {path.stat().st_size >> 10} KiB took the node to {lab.peak_mib(0)} MiB")
    return lab.peak_mib(0) > 64 + 100


run(main)
