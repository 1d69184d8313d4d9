"""Real clusters for the tests. The binary is `HALOCLINE_BIN`, or else `halocline` on the PATH."""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

import halocline

#: So small that carries and halos cross between nodes even in small arrays.
BRICK_BYTES = 64 << 10

#: In these files the shared cluster gives parity to every output that has enough shards.
WITH_PARITY = {
    "test_analysis.py",
    "test_arithmetic.py",
    "test_calculations.py",
    "test_exports.py",
    "test_operations.py",
    "test_pictures.py",
    "test_plans.py",
    "test_selection.py",
    "test_zarr.py",
}


@dataclass(frozen=True)
class Cluster:
    """A running cluster's folder, and its command line."""

    dir: Path

    @property
    def file(self) -> dict[str, Any]:
        """What `cluster.json` says now."""
        return dict(json.loads((self.dir / "cluster.json").read_text()))

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `halocline` against this cluster. With `check`, it must succeed."""
        binary = os.environ.get("HALOCLINE_BIN") or shutil.which("halocline")
        assert binary, "no halocline binary; run scripts/test, or set HALOCLINE_BIN"
        done = subprocess.run(
            [binary, *map(str, arguments)],
            env=os.environ | {"HALOCLINE_CLUSTER": str(self.dir)},
            capture_output=True,
            text=True,
            check=False,
            timeout=600,
        )
        assert done.returncode == 0 or not check, done.stderr
        return done


@contextmanager
def started(folder: Path, *flags: object, nodes: int = 5) -> Iterator[Cluster]:
    """A cluster which is stopped and erased afterwards."""
    cluster = Cluster(folder)
    try:
        cluster.run("up", "--dir", folder, "--nodes", nodes, *flags)
        yield cluster
    finally:
        cluster.run("down", "--dir", folder, check=False)
        shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(scope="session")
def cluster_with_copies(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with started(tmp_path_factory.mktemp("cluster"), "--brick-bytes", BRICK_BYTES) as running:
        yield running


@pytest.fixture(scope="session")
def cluster_with_parity(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = ("--brick-bytes", BRICK_BYTES, "--striping", "always")
    with started(tmp_path_factory.mktemp("cluster"), *flags, nodes=6) as running:
        yield running


@pytest.fixture(scope="module")
def cluster(request: pytest.FixtureRequest) -> Cluster:
    """The cluster that tests share. They must not harm it."""
    kind = "parity" if request.path.name in WITH_PARITY else "copies"
    shared: Cluster = request.getfixturevalue(f"cluster_with_{kind}")
    return shared


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster with default settings, for a test that harms it."""
    with started(tmp_path / "cluster") as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster: Cluster) -> Iterator[halocline.Client]:
    """The administrator's client of the shared cluster."""
    with halocline.connect(cluster.dir) as connected:
        yield connected
