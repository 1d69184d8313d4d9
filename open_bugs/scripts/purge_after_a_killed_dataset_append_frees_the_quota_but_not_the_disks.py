"""docs/space.md: `rm NAME --purge` frees "a whole array now", and "The disks have the space back
within seconds". docs/datasets.md: "Drafts count against the quota".
Trigger: a client is killed in the middle of a dataset's append. Its user purges the dataset and
all its variables, and stores it anew. That happens five times.
Expected: the disks have the space back, or at least the user is charged for what stays.
Got: each draft keeps its whole variable, readable by everybody, and is charged only for its new
step. The user has several times the quota on the disks.
The control lets each append end.
"""

import multiprocessing
import time

import numpy as np
import xarray as xr
from kit import CONTROL, Cluster, run

DIMS, QUOTA = ("time", "y", "x"), 40 << 20


def steps(count):
    draw = np.random.default_rng()
    small = {f"v{k}": (DIMS[:1], draw.random(count)) for k in range(12)}
    return xr.Dataset({"temp": (DIMS, draw.random((count, 128, 128)))} | small)


def main():
    lab = Cluster(5, "--brick-bytes", "256KiB")
    token = lab.http(0, "POST", "/v1/tokens", {"user": "ann"})[1]["token"]
    assert lab.cli("quota", "ann", f"{QUOTA}B").returncode == 0
    newest = lambda: lab.http(0, "GET", "/v1/jobs?limit=1")[1][0]["id"]

    def put(count, **options):
        work = lambda: lab.connect(token=token).put("sea", steps(count), **options)
        process = multiprocessing.get_context("fork").Process(target=work)
        process.start()
        return process

    def one_copy():
        files = [
            file.stat() for node in lab.processes for file in lab.folder(node).glob("shards/*/*")
        ]
        return sum({(it.st_dev, it.st_ino): it.st_size for it in files}.values()) // 3

    for turn in range(5):
        (whole := put(192, chunks={"time": 8})).join()
        if whole.exitcode:
            assert turn, "the first write failed"
            break
        before, append = newest(), put(1, append_dim="time")
        while not CONTROL and newest() < before + 2:
            assert append.is_alive()
        CONTROL or append.kill()
        append.join()
        for name in "sea", *(f"sea.{it}" for it in steps(1)):
            assert lab.cli("rm", name, "--purge", token=token).returncode == 0
    time.sleep(15)
    print(lab.cli("du", "--by", "user").stdout)
    print(f"one copy of what is on the disks: {one_copy() >> 20} MiB; the quota: {QUOTA >> 20} MiB")
    draft = lab.http(0, "GET", f"/v1/jobs/{before + 1}")[1]["result"]
    code, cells = lab.http(0, "GET", f"/v1/arrays/{draft['name']}/cells?version={draft['version']}")
    print(f"reading the purged cells as {draft['name']}: {code}, {len(cells)} bytes")
    return one_copy() > 1.1 * QUOTA


run(main)
