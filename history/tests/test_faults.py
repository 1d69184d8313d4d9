"""Short runs on real processes. Between them they have every kind of fault."""

from pathlib import Path

import pytest

from history.checker.coverage import LARGE_PATHS
from history.checker.report import Report, check
from history.faults.cluster import running
from history.faults.nemesis import EVERY_KIND, KINDS, Nemesis
from history.log import load
from history.recorder.run import Load, record

pytestmark = pytest.mark.faults

#: The kinds that share a run.
TOGETHER = {
    "faults": KINDS,
    "moves": ("add", "drain"),
    "removals": ("undrain", "remove-dead"),
    "rot": ("rot",),
}
#: All the others, which have a run each.
ALONE = [kind for kind in EVERY_KIND if all(kind not in kinds for kinds in TOGETHER.values())]


def check_run(
    binary: str,
    folder: Path,
    kinds: tuple[str, ...],
    as_if_large: bool = False,
    parity: bool = False,
) -> Report:
    """Every kind must fire, and no rule may be broken."""
    work = Load(seconds=0, writers=5, readers=2, growers=2)
    with running(
        binary, folder / "cluster", 7, kinds=kinds, as_if_large=as_if_large, parity=parity
    ) as cluster:
        nemesis = Nemesis(cluster, kinds, work)
        record(cluster.wire(), folder / "history", work, [nemesis], cluster.files)
    calls = load(folder / "history")
    report = check(calls)
    assert not report.violations, str(report)
    assert all(report.counts[f"faults: {kind}"] for kind in kinds)
    assert report.counts["files rotted" if "rot" in kinds else "replies: none"] > 0
    assert bool(report.counts["jobs: with parity"]) == parity
    faults = [call.args for call in calls if call.op == "fault"]
    assert all(fault["named"] for fault in faults if fault["kind"] == "miscalculate")
    return report


@pytest.mark.parametrize("kinds", TOGETHER.values(), ids=list(TOGETHER))
def test_promises_hold_while_nodes_fail(
    binary: str, tmp_path: Path, kinds: tuple[str, ...]
) -> None:
    check_run(binary, tmp_path, kinds)


@pytest.mark.parametrize("kind", ALONE)
def test_promises_hold_through_a_fault(binary: str, tmp_path: Path, kind: str) -> None:
    check_run(binary, tmp_path, (kind,))


def test_promises_hold_on_the_paths_of_large_jobs(binary: str, tmp_path: Path) -> None:
    report = check_run(binary, tmp_path, ("kill", "pause", "erase"), as_if_large=True)
    assert all(report.counts[f"jobs: with {path}"] for path in LARGE_PATHS), str(report)


@pytest.mark.parametrize("kinds", [("erase", "kill-all", "drain"), ("rot",)], ids="-".join)
def test_promises_hold_with_parity(binary: str, tmp_path: Path, kinds: tuple[str, ...]) -> None:
    check_run(binary, tmp_path, kinds, as_if_large=True, parity=True)
