"""A small cluster that a release stores, and that every later one must open.

`scripts/make-stored-cluster` runs this file. The archive holds the nodes' folders, and beside them
what xarray says that each array must be. Its keys and tokens are for these tests alone.
"""

import fcntl
import json
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import xarray as xr

import halocline
from conftest import Cluster
from support import lengthen_log, sea, write_series

ARCHIVES = Path(__file__).parent / "stored"
#: Voters find each other by address, so a stored cluster keeps its ports. Those of a new one start
#: here. Give each release others, so that their tests need not wait for each other.
PORT = 22511
NODES = 5


@contextmanager
def reserved(folder: Path) -> Iterator[Cluster]:
    """Waits until no other test on this machine has a cluster's ports, and stops it afterwards."""
    cluster = Cluster(folder)
    port = urlsplit(cluster.file["nodes"][0]["url"]).port if folder.exists() else PORT
    with (Path(tempfile.gettempdir()) / f"halocline-port-{port}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        try:
            yield cluster
        finally:
            cluster.run("down", check=False)


@contextmanager
def running(folder: Path, *flags: object) -> Iterator[Cluster]:
    """Starts the cluster in a folder."""
    with reserved(folder) as cluster:
        cluster.run("up", *flags)
        settle(cluster)
        yield cluster


def settle(cluster: Cluster) -> None:
    """Waits until every node is up, and nothing is being repaired or moved."""
    cluster.run("status", "--wait", "--wait-healthy", "--timeout", "3m")


def fill(cluster: Cluster, scratch: Path) -> tuple[dict[str, xr.DataArray], dict[str, str]]:
    """Stores arrays of every kind. Gives what each should be, and the users' tokens."""
    admin, whole = halocline.connect(cluster.dir), sea(times=26, lats=10, lons=12)
    tokens = {user: admin.create_token(user) for user in ["ana", "gone"]}
    admin.revoke_tokens(user="gone")
    cluster.run("quota", "ana", "1GiB")
    ana = halocline.connect(cluster.dir, token=tokens["ana"])

    ana.put("sst", whole[:20], chunks={"time": 4, "lon": 6})
    ana.put("sst", whole[20:23], append_dim="time")
    files = write_series(scratch, whole[:8], steps=4)
    cluster.run("import", *files, "packed")
    admin.put("counts", whole.notnull().astype("int16"))
    admin.put("removed", whole[:2])
    admin.delete("removed")
    force_snapshot(cluster, admin)

    sst = ana.put("sst", whole[23:], append_dim="time")
    sst.cumsum("time", missing="zero").submit("heat").result()
    (sst - sst.max("time")).submit("below").result()
    cluster.run("ttl", "below", "30d")
    expected = {
        "sst@1": whole[:20],
        "sst@2": whole[:23],
        "sst": whole,
        "packed": xr.concat([xr.load_dataset(it)["sst"] for it in files], "time"),
        "counts": whole.notnull().astype("int16"),
        "removed@1": whole[:2],
        "heat": whole.cumsum("time"),
        "below": whole - whole.max("time"),
    }
    return expected, tokens


def force_snapshot(cluster: Cluster, client: halocline.Client) -> None:
    """Lengthens the catalog's log, so that the archive has a snapshot and the entries after it."""
    lengthen_log(client)
    client.delete("filler", purge=True)
    while len(list(cluster.dir.glob("node*/catalog/snapshot"))) < NODES:
        time.sleep(0.1)


def disown(member: tarfile.TarInfo) -> tarfile.TarInfo:
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder, lab = Path(name) / "stored", Path(name) / "stored" / "lab"
        flags = f"--nodes {NODES} --port {PORT} --racks 3 --brick-bytes 4KiB --threads 2"
        with running(lab, *flags.split()) as cluster:
            expected, tokens = fill(cluster, Path(name))
            cluster.run("status", "--wait")
        for array, cells in expected.items():
            cells.drop_encoding().rename("cells").to_netcdf(folder / f"{array}.nc")
        (folder / "tokens.json").write_text(json.dumps(tokens))
        pack(cluster, archive)


def pack(cluster: Cluster, archive: Path) -> None:
    """Stores the folder that a stopped cluster's is in, with nothing that names this machine."""
    lab = cluster.dir
    nodes = [it | {"pid": 0, "dir": Path(it["dir"]).name} for it in cluster.file["nodes"]]
    (lab / "cluster.json").write_text(json.dumps(cluster.file | {"nodes": nodes}))
    for path in [*lab.glob("*.log"), *lab.glob("*.pid")]:
        path.unlink()
    pack_folder(lab.parent, archive)


def pack_folder(folder: Path, archive: Path) -> None:
    with tarfile.open(draft := folder.parent / "new", "w:xz", preset=8) as tar:
        tar.add(folder, ".", filter=disown)
    archive.parent.mkdir(exist_ok=True)
    shutil.move(draft, archive)
    print(f"Wrote {archive.stat().st_size} bytes to {archive}.")


if __name__ == "__main__":
    make(ARCHIVES / f"{sys.argv[1]}.tar.xz")
