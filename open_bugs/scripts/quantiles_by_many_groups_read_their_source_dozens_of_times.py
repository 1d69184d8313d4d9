"""A region's daily thresholds over 30 years read the source dozens of times, and take ten times
the work of 0.4.0.

The control groups by month. The verdict goes by bytes read, so load does not matter.
"""

from pathlib import Path

from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    cpu = lambda: (
        sum(
            sum(map(int, Path(f"/proc/{it.pid}/stat").read_text().split()[13:15]))
            for it in lab.processes.values()
        )
        / 100
    )
    x = lab.connect().generate("a", {"time": 10958, "lat": 30, "lon": 40}, {"time": 1})
    by = "time.month" if CONTROL else "time.dayofyear"
    plans = {
        "mean, for scale": x.mean("time"),
        "median": x.groupby(by).median(...),
        "threshold": x.isel(lat=slice(10), lon=slice(10)).groupby(by).quantile(0.9, ..., window=11),
    }
    read = []
    for name, plan in plans.items():
        before, job = cpu(), plan.submit("b", overwrite=True)
        job.result(timeout=50)
        read.append(job.stats["bytes_read"])
        print(
            f"{name}: read {read[-1] >> 20} MiB in {cpu() - before:.1f} s of CPU; explain says",
            sum(it["bytes_read"] for it in plan.explain().stages) >> 20,
            "MiB",
        )
    return max(read) > 8 * read[0]


run(main)
