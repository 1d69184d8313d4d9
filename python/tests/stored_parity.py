"""A small cluster whose outputs have parity, and whose arrays have rims.

`scripts/make-stored-cluster` runs this file. One output has outlived three of the eight nodes, so
some of its places are tripled. Another was rerun after an append, so its bricks share tiles.
"""

import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

import halocline
from conftest import Cluster
from stored_cluster import ARCHIVES, PORT, pack, running, settle
from support import sea, wait

NODES = 8
#: The last day is left for later releases to append.
SEA = sea(times=23, lats=8, lons=24)
STORED = SEA[:-1]
#: What each version with parity holds.
STRIPED = {
    "tripled": STORED[:-1].ffill("time"),
    "heat@1": STORED[:-1].cumsum("time"),
    "heat@2": STORED.cumsum("time"),
}


def folders(lab: Path, job: halocline.Job) -> Counter[str]:
    """How many nodes have each of a job's shards."""
    return Counter(path.name for path in lab.glob(f"node*/shards/{job.id}.*"))


def triple_places(cluster: Cluster, client: halocline.Client, job: halocline.Job) -> None:
    """Shrinks the cluster until a job's stripes no longer fit, and grows it again."""
    singles = [shard for shard, nodes in folders(cluster.dir, job).items() if nodes == 1]
    for node in cluster.file["nodes"][-3:]:
        os.kill(node["pid"], signal.SIGKILL)
        wait(lambda: bool(client.status()["dead_nodes"]))
        settle(cluster)
        cluster.run("node", "remove", node["url"])
        settle(cluster)
        shutil.rmtree(node["dir"])
    assert any(folders(cluster.dir, job)[shard] == 3 for shard in singles)
    cluster.run("up", "--dead-after", "5m")
    settle(cluster)


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        lab = Path(name) / "stored" / "lab"
        flags = f"--nodes {NODES} --port {PORT + 10} --brick-bytes 512B --threads 2 --rims always"
        with running(lab, *flags.split(), "--dead-after", "5s") as cluster:
            client = halocline.connect(lab)
            sst = client.put("sst", STORED[:-1], chunks={"time": 8, "lat": 4, "lon": 4})
            (job := sst.ffill("time").submit("tripled", protect="parity")).result()
            triple_places(cluster, client, job)
            for version in [sst, client.put("sst", STORED[-1:], append_dim="time")]:
                total = version.cumsum("time", missing="zero")
                heat = total.submit("heat", protect="parity", trust_checks_within="7d").result()
            # An output gains its rims from its first stencil.
            heat.smooth(("lat", "lon")).max().submit("peak").result()
            assert all(client[version].protection == "parity" for version in STRIPED)
            settle(cluster)
        assert any(lab.glob("node*/shards/*/rim-*"))
        pack(cluster, archive)


if __name__ == "__main__":
    make(ARCHIVES / "parity" / f"{sys.argv[1]}.tar.xz")
