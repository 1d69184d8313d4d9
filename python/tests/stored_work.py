"""A small cluster that a release was killed on while an import and a job ran.

`scripts/make-stored-cluster` runs this file. The import reads from a mock bucket, since a copy of a
local file never has the state that an import has pinned.
"""

import os
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import halocline
from careless_bucket import Careless, careless
from stored_cluster import ARCHIVES, NODES, PORT, pack, running
from support import sea, write_series

WHOLE = sea(times=24, lats=10, lons=12)


def offer_files(folder: Path, bucket: Careless) -> Path:
    """Puts the archive's files in the bucket, and gives a list of locations that names it."""
    bucket.objects.update({path.name: path.read_bytes() for path in folder.glob("files/*/*.nc")})
    (locations := folder / "locations.toml").write_text(bucket.location)
    return locations


def make(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name, careless() as bucket:
        (files := Path(name) / "stored" / "files").mkdir(parents=True)
        write_series(files, WHOLE, steps=12)
        locations, killed = offer_files(files.parent, bucket), threading.Event()
        flags = f"--nodes {NODES} --port {PORT} --brick-bytes 4KiB --threads 2"
        with running(files.parent / "lab", *flags.split(), "--locations", locations) as cluster:
            client, pids = (
                halocline.connect(cluster.dir),
                [it["pid"] for it in cluster.file["nodes"]],
            )
            heat = client.put("sst", WHOLE, chunks={"time": 4}).cumsum("time", missing="zero")
            bucket.before_read = lambda _: time.sleep(0.2)
            client.import_files("packed", "s3://sea/*.nc")
            bucket.before_read = lambda _: killed.wait(10)
            heat.submit("heat")
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            killed.set()
        logs = "".join(log.read_text() for log in cluster.dir.glob("*.log"))
        assert logs.count("job ended") == 1, "the job ended too soon; run this again"
        locations.unlink()
        settings = cluster.dir / "up.json"
        settings.write_text(settings.read_text().replace(str(locations), locations.name))
        pack(cluster, archive)


if __name__ == "__main__":
    make(ARCHIVES / "running" / f"{sys.argv[1]}.tar.xz")
