"""The rig's figures are only as good as its disk."""

import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import pytest

from .disk import Disk, compile_library
from .usage import require_paced

MIB = 1 << 20
WORK = """
import mmap, os, sys
cells = mmap.mmap(-1, 1 << 20)
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.pwrite(file, cells, 0)
os.pread(file, len(cells), 0)
os.readv(os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), [cells])
"""


@pytest.fixture
def disk(tmp_path: Path) -> Disk:
    return Disk(tmp_path, compile_library(tmp_path))


def work(disk: Disk, name: str, timeout: float = 300) -> None:
    """Writes a MiB, reads it through the page cache, and reads it directly."""
    path = disk.folders[0] / name
    path.parent.mkdir(parents=True, exist_ok=True)
    command = [sys.executable, "-c", WORK, str(path)]
    subprocess.run(command, env=os.environ | disk.environment, check=True, timeout=timeout)


def test_writes_cached_reads_and_direct_reads_share_one_rate(disk: Disk) -> None:
    disk.panel.rate, start = 2 * MIB, time.monotonic()
    work(disk, "shards/brick")
    assert time.monotonic() - start >= 1.5
    assert (disk.panel.written, disk.panel.read, disk.panel.read_directly) == (MIB, 2 * MIB, MIB)


def test_the_catalog_is_not_paced_but_stalls_with_the_disk(disk: Disk) -> None:
    work(disk, "catalog/log")
    assert (disk.panel.written, disk.panel.read) == (0, 0)
    disk.panel.is_stalled = True
    with pytest.raises(subprocess.TimeoutExpired):
        work(disk, "catalog/log", timeout=2)


def test_many_writes_do_not_hide_reads_that_went_round_the_disk() -> None:
    with pytest.raises(SystemExit, match="100 bytes read"):
        require_paced(Counter(read=0, kernel_read=100, written=300, kernel_written=200))
