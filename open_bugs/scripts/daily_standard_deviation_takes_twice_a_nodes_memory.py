"""A standard deviation by day of the year takes over twice each node's `--memory`.
Trigger: `sst.groupby("time.dayofyear").std()` on ten years of days at one degree, with
`--memory 256MiB`. One job, no fault.
Expected: no node holds more than that and the 250 MiB that docs/known-issues.md says to leave
to spare.
Got: nearly 600 MiB. The control groups by month.
"""

from analysis_support import overruns
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5, "--memory", "256MiB")
    sst = lab.connect().generate("sst", {"time": 3653, "lat": 180, "lon": 360}, chunks={"time": 1})
    spread = sst.groupby("time.month" if CONTROL else "time.dayofyear").std()
    return overruns(lab, 256, lambda: spread.submit("spread").result(timeout=150))


run(main)
