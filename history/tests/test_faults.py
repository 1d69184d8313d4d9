"""A short run on real processes, with every kind of fault."""

from pathlib import Path

from history.checker.report import check
from history.faults.cluster import running
from history.faults.nemesis import KINDS, Nemesis
from history.log import load
from history.recorder.run import Load, record


def test_promises_hold_while_nodes_fail(binary: str, tmp_path: Path) -> None:
    work = Load(seconds=0, writers=5, readers=2)
    with running(binary, tmp_path / "cluster", nodes=7) as cluster:
        record(cluster.wire(), tmp_path / "history", work, [Nemesis(cluster, KINDS, work)])
    report = check(load(tmp_path / "history"))
    assert not report.violations, str(report)
    assert all(report.counts[f"faults: {kind}"] for kind in KINDS)
    assert report.counts["replies: none"] > 0
