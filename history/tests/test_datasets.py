"""Datasets stay whole while nodes fail, and the check of that can fail."""

import copy
from collections.abc import Callable
from pathlib import Path

import pytest

from history.checker.datasets import check_datasets
from history.faults.cluster import running
from history.faults.nemesis import Nemesis
from history.log import Call, load
from history.recorder.publisher import record_datasets
from history.recorder.run import Load


@pytest.mark.faults
@pytest.mark.parametrize(
    "kinds", [("kill", "pause", "kill-all"), ("erase", "roll-back")], ids="-".join
)
def test_datasets_stay_whole_while_nodes_fail(
    binary: str, tmp_path: Path, kinds: tuple[str, ...]
) -> None:
    work = Load(seconds=0, writers=6, readers=2)
    with running(binary, tmp_path / "cluster", 7, kinds=kinds) as cluster:
        record_datasets(cluster.wire(), tmp_path / "history", work, [Nemesis(cluster, kinds, work)])
    report = check_datasets(load(tmp_path / "history"))
    assert not report.violations, str(report)
    assert all(report.counts[f"faults: {kind}"] for kind in kinds)


@pytest.fixture(scope="module")
def calm(binary: str, tmp_path_factory: pytest.TempPathFactory) -> list[Call]:
    """It ends with an overwrite, a race of two appends, a restore, and a read of each version."""
    folder = tmp_path_factory.mktemp("datasets")
    with running(binary, folder / "cluster", 5) as cluster:
        record_datasets(cluster.wire(), folder / "history", Load(seconds=0, writers=1, readers=0))
    return [call for call in load(folder / "history") if not call.unknown]


def of(calls: list[Call], op: str) -> list[Call]:
    return [call for call in calls if call.op == op and call.ok]


def mix_two_writes(calls: list[Call]) -> None:
    first = next(it for it in of(calls, "dataset") if it.args.get("version") == 1)
    first.reply["variables"][0] = of(calls, "publish")[-1].reply["variables"][0]


def double_a_step(calls: list[Call]) -> None:
    of(calls, "cells")[-1].cells *= 2


def open_a_stale_version(calls: list[Call]) -> None:
    del next(it for it in of(calls, "dataset") if it.args.get("version") == 1).args["version"]


def show_a_draft(calls: list[Call]) -> None:
    of(calls, "dataset")[-1].reply["record"] += 1


def publish_a_refused_batch(calls: list[Call]) -> None:
    of(calls, "end_batch")[-1].reply["published"] = {"record": 99}


def append_to_an_old_version(calls: list[Call]) -> None:
    batch = of(calls, "publish")[-1].args["batch"]
    for call in of(calls, "publish"):
        call.args |= {"onto": 1} if call.args["batch"] == batch else {}


def lose_a_variable(calls: list[Call]) -> None:
    of(calls, "cells")[-1].status = 410


def test_a_sound_history_passes(calm: list[Call]) -> None:
    report = check_datasets(calm)
    assert not report.violations, str(report)


@pytest.mark.parametrize(
    ("plant", "rule"),
    [
        (mix_two_writes, "mixed-read"),
        (double_a_step, "wrong-cells"),
        (open_a_stale_version, "not-linearizable"),
        (show_a_draft, "uncommitted-visible"),
        (publish_a_refused_batch, "outcome-changed"),
        (append_to_an_old_version, "not-linearizable"),
        (lose_a_variable, "lost"),
    ],
)
def test_a_planted_bug_breaks_its_rule(
    calm: list[Call], plant: Callable[[list[Call]], None], rule: str
) -> None:
    plant(calls := copy.deepcopy(calm))
    assert rule in check_datasets(calls).broken
