"""The totals of a reduction by many groups are in no budget, so each such job adds over 100 MiB to
every node.
Trigger: twelve analysts each run `(sst + i).groupby("time.dayofyear").std()` on 20 years of 64
by 128 cells (228 MiB). There is no fault, and no odd shape.
Expected: the jobs wait for memory, and with the default of 512 MiB no node passes 512 + 250
MiB.
Got: every node passes that within seconds, and they reach 1.3 to 1.8 GiB. Four such jobs reach
1.2 GiB.
With --control the groups are months.
"""

from guards_support import Watch, generate, submit, user
from kit import CONTROL, Cluster, run, until


def main():
    lab = Cluster(5, "--memory", "512MiB")
    generate(lab, "sst", time=7300, lat=64, lon=128)
    watch, by = Watch(lab), "time.month" if CONTROL else "time.dayofyear"
    for nth, token in enumerate([user(lab, f"analyst{nth}") for nth in range(12)]):
        code, job = submit(
            lab,
            "sst",
            [{"op": "add", "other": nth}, {"op": "std", "by": by}],
            f"spread{nth}",
            token,
            node=nth % 5,
        )
        assert code == 200, job
    until(lambda: watch.killed or lab.http(0, "GET", "/v1/jobs?state=running") == (200, []), 40)
    print(f"the nodes' peaks in MiB: {watch.peaks}; killed at 2 GB: {sorted(watch.killed)}")
    return max(watch.peaks) > 512 + 250


run(main)
