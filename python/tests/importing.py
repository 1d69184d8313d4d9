"""What the tests of imports share: a cluster that may read a folder, and ways to import from it."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import halocline
from conftest import Cluster, started
from support import fresh, location

#: What comes before a path, for the client to read it and for the nodes to.
READERS = ["", "file://"]


@dataclass
class Importer:
    """A cluster, its client, and a folder that its nodes may read and write."""

    cluster: Cluster
    client: halocline.Client
    folder: Path

    def path(self, ending: str = "") -> Path:
        """A path in the folder that no other test uses."""
        return self.folder / f"{fresh()}{ending}"

    def load(self, source: object, *flags: object) -> halocline.Array:
        """Imports to a new name."""
        self.cluster.run("import", source, name := fresh(), *flags)
        return self.client[name]

    def refusal(self, source: object, *flags: object, name: str | None = None) -> str:
        """Why an import is refused. It must be."""
        done = self.cluster.run("import", source, name or fresh(), *flags, check=False)
        assert done.returncode == 1, done.stdout + done.stderr
        return " ".join(done.stderr.split())


@contextmanager
def importer(folder: Path, locations: str = "") -> Iterator[Importer]:
    """Starts a cluster that may use `folder`, and any further `locations`."""
    own = location(folder, write=True)
    (folder / "locations.toml").write_text(own + locations)
    with (
        started(folder / "cluster", "--locations", folder / "locations.toml") as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        yield Importer(cluster, client, folder)
