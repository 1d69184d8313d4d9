"""A small cluster that is sealed for a move, and whose nodes have two disks each.

`scripts/make-stored-cluster` runs this file. A sealed cluster may resume at any addresses.
"""

import os
import sys
import tempfile
from pathlib import Path

from servers import Servers
from stored_cluster import ARCHIVES, NODES, pack_folder
from support import sea

SEA = sea(times=24, lats=10, lons=12)
DISKS = "ab"


def start(servers: Servers) -> None:
    for node in range(NODES):
        servers.start(node, DISKS)


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        with Servers(root := Path(name) / "stored", NODES, brick_bytes=1024) as servers:
            os.environ["HALOCLINE_TOKEN"] = servers.token
            start(servers)
            sst = servers.healthy().put("sst", SEA, chunks={"time": 4, "lon": 6})
            sst.cumsum("time", missing="zero").submit("heat").result()
            assert all(servers.shards(f"{node}{disk}") for node in range(NODES) for disk in DISKS)
            servers.healthy()
            servers.run("seal", f"--secrets={root / 'keys'}")
        (root / "keys" / "may-found").unlink(missing_ok=True)
        (root / "token").write_text(servers.token)
        pack_folder(root, archive)


if __name__ == "__main__":
    make(ARCHIVES / "sealed" / f"{sys.argv[1]}.tar.xz")
