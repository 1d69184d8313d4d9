"""Known issues in trying out a backup."""

import shutil
import time
from pathlib import Path

import pytest

from test_restoring import Site


@pytest.mark.xfail(
    reason="the engine's calls name a node and no history, so repair reads from the live nodes",
    raises=pytest.fail.Exception,
    strict=False,
)
def test_an_incomplete_backup_takes_nothing_from_the_live_cluster(tmp_path: Path) -> None:
    live, drill = Site(tmp_path / "live"), Site(tmp_path / "drill")
    drill.keys = live.keys
    try:
        live.start(*range(5))
        for index in range(12):
            live.put(f"sst{index}")
        live.stop()
        for node in range(3):
            shutil.copytree(
                live.data(node), drill.data(node), ignore=shutil.ignore_patterns("*.*.*")
            )
        live.start(*range(5))
        drill.put_back(*range(3))
        drill.start(*range(3))
        drill.restore()
        for _ in range(40):
            if any(drill.folder.glob("data*/shards/*/*")):
                pytest.fail("it has shards that were in no backup")
            time.sleep(0.5)
    finally:
        live.stop()
        drill.stop()
