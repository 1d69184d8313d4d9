"""What the scripts about the analysis steps share."""

from pathlib import Path

import numpy as np
import xarray as xr

#: What docs/known-issues.md says to leave to spare, beyond `--memory`.
SPARE_MIB = 250


def overruns(lab, memory_mib, work):
    """Whether some node holds more than its memory and what is to spare, while `work` runs."""
    for process in lab.processes.values():
        Path(f"/proc/{process.pid}/clear_refs").write_text("5")
    work()
    peaks = [lab.peak_mib(node) for node in lab.processes]
    print(f"the nodes' peaks in MiB: {peaks}; allowed: {memory_mib} + {SPARE_MIB}")
    return max(peaks) > memory_mib + SPARE_MIB


def six_days(lab, as_digits):
    """Imports a NetCDF file of 10, 12, ..., 20 at noon from 29 January 2000, dated as `cdo -a` or as `cdo -r` would."""
    digits = [20000129.5, 20000130.5, 20000131.5, 20000201.5, 20000202.5, 20000203.5]
    times, units = (
        (digits, "day as %Y%m%d.%f")
        if as_digits
        else (np.arange(6) + 28.5, "days since 2000-01-01")
    )
    time = ("time", times, {"units": units, "calendar": "proleptic_gregorian"})
    xr.Dataset({"sst": ("time", 10.0 + 2 * np.arange(6))}, {"time": time}).to_netcdf(
        lab.files / "sst.nc"
    )
    return lab.connect().import_files("sst", f"file://{lab.files}/sst.nc").result(timeout=60)
