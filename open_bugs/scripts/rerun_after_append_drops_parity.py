"""Trigger: a running total along latitude has parity. A day is appended to its source, and the
plan is run again with the default, `auto`.
Expected: the new version has parity.
Got: it has copies, so it is written out again and takes more disk.
The control asks for parity again.
"""

import xarray
from kit import CONTROL, Cluster, run
from parity_support import np, whole_numbers, with_parity


def main():
    lab = Cluster(8, "--brick-bytes", "64KiB")
    client = lab.connect()
    days = xarray.DataArray(
        whole_numbers(), dims=("time", "lat", "lon"), coords={"time": np.arange(64)}
    )
    client.put("sst", days[:63], chunks=(8, 8, 8))
    before = with_parity(client["sst"].cumsum("lat"), "heat").result()
    client.put("sst", days[63:], append_dim="time")
    job = client["sst"].cumsum("lat").submit("heat", protect="parity" if CONTROL else "auto")
    after = job.result()
    print(f"{job.protection}; disk bytes went from {before.disk_bytes} to {after.disk_bytes}")
    return after.protection != "parity"


run(main)
