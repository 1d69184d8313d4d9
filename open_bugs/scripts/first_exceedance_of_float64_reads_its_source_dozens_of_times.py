"""Lines that are computed from a wider type than their own read and decode each stored tile dozens
of times.
Trigger: `(sst > 290).argmax("time")` on 40 years of days in float64. The tiles of each line
have 457 MiB.
Expected: the job reads no more than three copies of what `explain` says, which is counted
before compression.
Got: 50.7 GB where that is 5.7 GB. The control has the same cells in float32.
"""

import time

from kit import CONTROL, Cluster, run

import halocline


def main():
    sst = (
        Cluster(5)
        .connect()
        .generate("made", {"time": 14_610, "lat": 64, "lon": 256}, chunks={"time": 1})
    )
    sst = (
        sst.astype("float32" if CONTROL else "float64")
        .submit("sst", protect="copies")
        .result(timeout=30)
    )
    plan = (sst > 290).argmax("time")
    expected, start = (
        3 * sum(stage["bytes_read"] for stage in plan.explain().stages),
        time.monotonic(),
    )
    job = plan.submit("first")
    try:
        job.result(timeout=140)
    except halocline.JobTimeout:
        print("it still runs after 140 s, and the control takes about 5 s")
        return True
    got = job.stats["bytes_read"]
    print(
        f"expected at most {expected / 1e9:.1f} GB; it read {got / 1e9:.1f} GB in {time.monotonic() - start:.0f} s"
    )
    return got > expected


run(main)
