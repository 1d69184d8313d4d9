"""docs/protection.md: `disk_bytes` is what a version's copies take on all disks together.
docs/space.md lists all that takes more, and this is not among it.
Trigger: one node rounds wrongly during a cumsum. Its wrong totals spoil the first attempt, and
the job starts again and commits the right cells.
Expected: once the cluster has settled, the output takes about its `disk_bytes`.
Got: it takes up to two thirds more. The sound nodes keep the first attempt's bricks in the
committed shards' folders, where nothing counts or deletes them while the version lasts.
The waste varies by chance, so up to five clusters are tried. The control has no faulty node.
"""

import time

from engine_support import DIMS, np, suspects
from kit import ALWAYS, CONTROL, Cluster, run, until
from parity_support import bytes_on_disks


def leaves_bricks():
    lab = Cluster(7, "--brick-bytes", "256KiB", "--scrub-interval", "10s")
    cells = np.random.default_rng(0).random((4096, 16, 32))
    sst = lab.connect(range(5)).put("sst", cells, dims=DIMS, chunks=(8, 16, 32))
    lab.fault(6, round_ppm=0 if CONTROL else ALWAYS)
    job = sst.cumsum("time").submit("heat", protect="copies")
    heat = job.result(timeout=60)
    lab.fault(6, round_ppm=0)
    assert CONTROL or suspects(lab)
    lab.wait_healthy()
    time.sleep(5)
    is_tidy = until(lambda: bytes_on_disks(lab, [job.id]) < 1.1 * heat.disk_bytes, 25)
    print(f"disk_bytes is {heat.disk_bytes}, and the disks hold {bytes_on_disks(lab, [job.id])}")
    lab.erase(*lab.processes)
    return not is_tidy


run(lambda: any(leaves_bricks() for _ in range(1 if CONTROL else 5)))
