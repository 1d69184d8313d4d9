"""Short runs on real processes, with every kind of fault, and with nodes coming and going."""

from pathlib import Path

import pytest

from history.checker.report import check
from history.faults.cluster import running
from history.faults.nemesis import KINDS, Nemesis
from history.log import load
from history.recorder.run import Load, record


@pytest.mark.parametrize(
    "kinds", [KINDS, ("add", "drain"), ("rot",)], ids=["faults", "moves", "rot"]
)
def test_promises_hold_while_nodes_fail(
    binary: str, tmp_path: Path, kinds: tuple[str, ...]
) -> None:
    work = Load(seconds=0, writers=5, readers=2, growers=2)
    with running(binary, tmp_path / "cluster", nodes=7, kinds=kinds) as cluster:
        nemesis = Nemesis(cluster, kinds, work)
        record(cluster.wire(), tmp_path / "history", work, [nemesis], cluster.files)
    report = check(load(tmp_path / "history"))
    assert not report.violations, str(report)
    assert all(report.counts[f"faults: {kind}"] for kind in kinds)
    assert report.counts["files rotted" if "rot" in kinds else "replies: none"] > 0
