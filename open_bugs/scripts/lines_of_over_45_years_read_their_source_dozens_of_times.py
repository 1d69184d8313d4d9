"""Once lines are long enough to be narrowed, the narrowing stage reads and decodes each stored
tile dozens of times.
Trigger: `sst.idxmax("time")` on 17,000 days of float32, which is about the length of the
satellite record.
Expected: the job reads no more than three copies of what `explain` says, which is counted
before compression.
Got: 28.6 GB where that is 6.7 GB, in five times the time. The control has 16,000 days, which
are not narrowed.
"""

import time

from kit import CONTROL, Cluster, run


def main():
    sizes = {"time": 16_000 if CONTROL else 17_000, "lat": 64, "lon": 256}
    plan = Cluster(5).connect().generate("sst", sizes, chunks={"time": 1}).idxmax("time")
    expected, start = (
        3 * sum(stage["bytes_read"] for stage in plan.explain().stages),
        time.monotonic(),
    )
    job = plan.submit("peak")
    job.result(timeout=160)
    got = job.stats["bytes_read"]
    print(
        f"expected at most {expected / 1e9:.1f} GB; it read {got / 1e9:.1f} GB in {time.monotonic() - start:.0f} s"
    )
    return got > expected


run(main)
