"""A job that only waits in the queue loses attempts with each lost coordinator, and fails without
having run.
Trigger: ann's job waits behind twelve long ones of hers. Its coordinator is killed and
restarted six times, one node at a time.
Expected: it still waits, just as a running job survives the same losses.
Got: it fails with "this job keeps losing its coordinator, and makes no progress; see whether
the last ran out of memory".
With --control the coordinators that are killed are those of a job that is running, and that job
is watched.
"""

import time

from guards_support import generate, submit, user
from kit import CONTROL, Cluster, run, until


def main():
    lab = Cluster(5)
    ann = user(lab, "ann")
    generate(lab, "sst", time=200, lat=256, lon=256)
    # Repeating the cells makes the jobs long without a large array, and their outputs of all false take no room.
    steps = [
        {"op": "expand_dims", "dim": "member", "size": 3000},
        {"op": "apply", "function": "sin"},
        {"op": "greater", "other": 2},
    ]
    code, _ = submit(
        lab, "sst", [{"op": "fillna", "value": 0}, {"op": "multiply", "other": 0}], "zeros"
    )
    assert until(lambda: lab.http(0, "GET", "/v1/arrays/zeros")[0] == 200)
    jobs = []
    for nth in range(1 if CONTROL else 40):
        code, job = submit(
            lab, "zeros", [{"op": "add", "other": nth}, *steps], f"result{nth}", ann, node=nth % 5
        )
        assert code == 200, job
        jobs.append(job["id"])

    def look():
        answers = (lab.http(node, "GET", f"/v1/jobs/{jobs[-1]}", timeout=3) for node in range(5))
        return next((job for code, job in answers if code == 200), None)

    places = []
    for _ in range(6):
        time.sleep(6)
        job = until(look)
        if job["state"] != "running":
            break
        places.append(job["progress"]["place"])
        node = next(node for node in range(5) if job["coordinator"].endswith(lab.address(node)))
        lab.kill(node)
        assert until(
            lambda: (
                (now := look())
                and (now["coordinator"] != job["coordinator"] or now["state"] != "running")
            ),
            30,
        )
        lab.start(node)
    job = until(look)
    print(
        f"its places in the queue before each kill: {places}; it is now {job['state']}: {job['error']}"
    )
    assert CONTROL or all(places), "the job did not stay in the queue"
    return job["state"] == "failed"


run(main)
