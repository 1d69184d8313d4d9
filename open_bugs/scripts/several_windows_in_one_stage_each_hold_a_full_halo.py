"""The limit on a brick's halo is applied to each window, and a stage may have eight.
Trigger: the sum of eight rolling maxima, with windows of 8,000 to 8,700 steps, on 20,000 x 64 x
64 float32. One such window takes 250 MiB.
Expected: with the default of 512 MiB no node passes 512 + 250 MiB, or else the plan is refused.
Got: every node takes about 1.35 GiB.
With --control the plan has only the first window.
"""

from guards_support import Watch, finish, generate, submit, user
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5, "--memory", "512MiB")
    generate(lab, "sst", time=20_000, lat=64, lon=64)
    steps = [{"op": "open", "source": "sst"}]
    for nth in range(1 if CONTROL else 8):
        window = {"op": "rolling", "dim": "time", "window": 8000 + 100 * nth, "fold": "max"}
        steps += [steps[0], window, {"op": "add", "other": {"step": 3 * nth}}]
    steps.append({"op": "isel", "ranges": {"time": {"start": -2000}}})
    watch = Watch(lab)
    code, job = submit(lab, "sst", steps, "records", user(lab, "ann"))
    assert code == 200 or (code == 400 and not CONTROL), job
    outcome = finish(lab, job, 25)["state"] if code == 200 else job
    print(
        f"the job: {outcome}; the nodes' peaks in MiB: {watch.peaks}; killed at 2 GB: {sorted(watch.killed)}"
    )
    return max(watch.peaks) > 512 + 250


run(main)
