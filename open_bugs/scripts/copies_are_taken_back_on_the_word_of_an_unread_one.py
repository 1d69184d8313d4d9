"""docs/guarantees.md: "A node deletes its bricks only once they are fully protected without it",
and promise 3. This is bug 1.4 in the new step that makes a tripled place of a stripe single
again.
Trigger: a rack of three loses two nodes for good, so some members of stripes get three copies.
One of those copies rots, unseen. The operator moves its machine to the depleted rack, so the
stripe fits again.
Expected: the copy that is to stay is read before the two sound ones are deleted.
Got: the sound ones are deleted, `status` says that two losses are tolerable, and two losses
lose the output.
The control has the same rot, restart and losses, but the machine keeps its rack. Which copy
stays is a matter of chance, so it tries up to six clusters.
"""

import time
from collections import defaultdict

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def attempt(lab):
    cells = np.random.default_rng(0).integers(-500, 500, (64, 96, 96)).astype("float64")
    sst = lab.connect().put("sst", cells, dims=("time", "lat", "lon"), chunks=(8, 8, 8))
    job = sst.cumsum("time").submit("heat", protect="parity")
    assert job.result(timeout=120).protection == "parity"
    lab.erase(3, 6)
    time.sleep(7)
    lab.wait_healthy()

    def holders():
        found = defaultdict(list)
        for node in lab.processes:
            for folder in lab.folder(node).glob(f"shards/{job.id}.*"):
                found[folder.name].append(node)
        return found

    members = {it: nodes for it, nodes in holders().items() if int(it.split(".")[2]) < 1 << 31}
    print(
        sum(len(it) == 3 for it in members.values()), "of", len(members), "shards have three copies"
    )
    node = max(
        (1, 2, 4, 5, 7, 8), key=lambda n: sum(n in it and len(it) == 3 for it in members.values())
    )
    rotten = {}
    for shard in (it for it, nodes in members.items() if node in nodes and len(nodes) == 3):
        path = min(
            (lab.folder(node) / "shards" / shard).glob("[0-9]*"),
            key=lambda it: int(it.name.replace("-", ".").split(".")[0]),
        )
        with open(path, "r+b") as file:
            file.seek(100)
            file.write(b"rot")
        rotten[shard] = path, path.read_bytes()

    lab.stop(node)
    lab.racks = 0
    lab.start(node, "--rack", f"r{node % 3}" if CONTROL else "r0")
    time.sleep(8)
    status = lab.wait_healthy()
    time.sleep(3)
    alone = [
        it
        for it, (path, data) in rotten.items()
        if holders()[it] == [node] and path.read_bytes() == data
    ]
    print(
        f"of {len(rotten)} rotten copies, these are now the only ones: {alone}; losses tolerable: {status['losses_tolerable']}"
    )

    lab.kill(0, next(it for it in range(9) if it % 3 == node % 3 and it != node))
    try:
        return not np.array_equal(
            lab.connect(filter(lab.runs, lab.processes), timeout=10)["heat"].read(), cells.cumsum(0)
        )
    except halocline.HaloclineError as error:
        print(error)
        assert alone
        return True


def main():
    for _ in range(2 if CONTROL else 6):
        lab = Cluster(9, "--brick-bytes", "32KiB", "--dead-after", "6s", racks=3)
        if attempt(lab):
            return True
        lab.kill(*filter(lab.runs, lab.processes))
    return False


run(main)
