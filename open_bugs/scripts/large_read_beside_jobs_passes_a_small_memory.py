"""A read of 64 MiB beside a few jobs takes a node past `--memory 64MiB` and the program's 100 MiB.

An answer is charged at most a quarter of `--memory`, and is never refused. The control reads 4 MiB.
"""

from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(1, "--copies", 1, "--memory", "64MiB", threads=4)
    sst = lab.connect().generate("sst", {"time": 16, "lat": 1024, "lon": 1024})
    plans = [
        sst.cumsum("time"),
        sst.smooth(("lat", "lon"), passes=4),
        sst.median("time"),
        sst.rolling(time=9).mean(),
        sst.std("lon"),
        sst.transpose("lon", "lat", "time"),
    ]
    jobs = [plan.submit(f"out{number}") for number, plan in enumerate(plans)]
    path = f"/v1/arrays/sst/cells?version=1&box=0:{1 if CONTROL else 16},0:1024,0:1024"
    for _ in range(3):
        assert lab.http(0, "GET", path, timeout=120)[0] == 200
    for job in jobs:
        job.result(timeout=120)
    print(f"the node took {lab.peak_mib(0)} MiB")
    return lab.peak_mib(0) > 64 + 100


run(main)
