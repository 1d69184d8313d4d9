"""The recorder's plans, the reference and the cluster agree, however odd the source.

A fault run meets odd sources only by chance: a name moves between the drawing of a plan and its
submission, so that the plan runs on an array that it was not made for. Here that is the rule.
"""

import math
import os
import random
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from history import reference
from history.checker.report import check
from history.faults.cluster import Cluster, running
from history.log import STEPS, Json, Log, load
from history.recorder import inputs
from history.recorder.client import Client, pin
from history.recorder.memory import Memory
from history.recorder.plans import dummy
from history.recorder.session import Shared

_RESHAPING = ["open", "values", "rename", "drop_vars", "isel+drop", "subtract+by", "mean+by"]
_MOST_CELLS = 5000
SCHEMA: Json = {"dims": inputs.DIMS, "shape": [3, 2, 4], "chunks": [2, 1, 3], "dtype": "float32"}
SCHEMA["labels"] = inputs.labels(np.array([0, 1, 400]))


class Breeder(Client):
    """Runs plans on outputs of outputs. Its requests depend on its seed alone."""

    def __init__(self, shared: Shared, memory: Memory, path: Path) -> None:
        super().__init__(shared, memory, random.Random(0))
        self._path = path

    def breed(self, plans: int) -> None:
        for _ in range(4):
            shape = [self.rng.choice([3, 12]), self.rng.randint(2, 3), self.rng.randint(2, 3)]
            self.put(self.output(), inputs.schema(self.rng) | {"shape": shape})
        for _ in range(plans):
            source = self.known_array()
            steps = self.steps(source)
            assert steps is not None
            self.submit(source, steps, self.output(), reuse=True)
            # By name, so that the cluster is free to refuse.
            args = {"source": self.known_array()["name"], "steps": steps, "wait": 1}
            self.follow(self.request("submit", args | {"output": self.output()}))

    def make(self, source: Json | None = None, *steps: Json) -> Json:
        """The output of some steps, or with no source an upload."""
        name = self.output()
        job = self.submit(source, list(steps), name, True) if source else self.put(name, SCHEMA)
        assert job
        assert job["result"], job
        return dict(job["result"])

    def checked(self) -> int:
        """Finds that no rule is broken, and says how many versions that covers."""
        for array in self.memory.versions(grown=False):
            self.call("labels", pin(array))
            self.call("cells", pin(array))
        report = check(load(self._path), is_recording=False)
        assert not report.violations, str(report)
        return report.counts["versions checked"]

    def refusal(self, source: Json, *steps: Json) -> str:
        args = {"source": source["name"], "steps": steps, "output": self.output(), "wait": 0}
        call = self.request("submit", args)
        assert call.status == 400, call
        return str(call.reply["message"])

    def known_array(self, anytime: bool = False) -> Json:
        """Each list of dimensions is as likely as any other."""
        arrays = self.memory.versions(grown=False)
        arrays = [it for it in arrays if it["dims"] and math.prod(it["shape"]) <= _MOST_CELLS]
        dims = self.rng.choice(sorted({tuple(it["dims"]) for it in arrays}))
        return self.rng.choice([it for it in arrays if tuple(it["dims"]) == dims])

    def next_kind(self) -> str:
        return self.rng.choice(self.rng.choice([STEPS, _RESHAPING]))

    def output(self) -> str:
        return self.memory.fresh("array")

    def _pick_node(self, among: object) -> str:
        """Draws nothing, since how often a job is polled depends on the clock."""
        return self.shared.wire.urls[0]


@pytest.fixture(scope="module")
def cluster(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with running(binary, tmp_path_factory.mktemp("lineages") / "cluster", nodes=5) as cluster:
        yield cluster


@pytest.fixture
def breeder(cluster: Cluster, tmp_path: Path) -> Iterator[Breeder]:
    path, memory = tmp_path / "history", Memory(f"b{os.urandom(6).hex()}")
    with closing(Log(path)) as log:
        shared = Shared(cluster.wire(), log, memory.observe, deadline=math.inf, quiet=True)
        yield Breeder(shared, memory, path)


@pytest.mark.parametrize("seed", range(int(os.environ.get("HISTORY_LINEAGES", "2"))))
def test_plans_on_outputs_of_outputs_have_the_cells_of_the_reference(
    breeder: Breeder, seed: int
) -> None:
    breeder.rng.seed(seed)
    breeder.breed(plans=40)
    assert breeder.checked() >= 30


def values(dim: str, *data: int) -> Json:
    return {"op": "values", "dims": [dim], "shape": [len(data)], "dtype": "int16", "data": data}


def opening(array: Json) -> Json:
    return {"op": "open", "source": array["name"], "version": array["version"]}


def plus(step: int) -> Json:
    return {"op": "add", "other": {"step": step}}


def without(dim: str) -> Json:
    return {"op": "isel", "ranges": {dim: 0}}


def test_operands_are_broadcast_although_none_has_every_dimension(breeder: Breeder) -> None:
    sea = breeder.make()
    breeder.make(sea, without("x"), opening(sea), without("t"), plus(0))
    breeder.make(sea, without("y"), values("y", 1, 2, 3), plus(0))
    breeder.make(sea, without("y"), values("y", 1, 2), values("z", 3, 4, 5), plus(1), plus(0))
    assert breeder.checked() == 4


def test_both_refuse_an_output_of_values_alone(breeder: Breeder) -> None:
    sea, steps = breeder.make(), [values("y", 1, 2), values("z", 3, 4, 5), plus(0)]
    assert "cannot be the result" in breeder.refusal(sea, *steps)
    with pytest.raises(reference.Refused):
        reference.run(dummy(sea, {}), steps)


@pytest.mark.parametrize("dims", [["t"], ["t", "month"]], ids="-".join)
def test_both_refuse_groups_that_have_the_name_of_a_dimension(
    breeder: Breeder, dims: list[str]
) -> None:
    sea, step = breeder.make(), {"op": "sum", "dims": dims, "by": "t.month"}
    both = breeder.make(sea, {"op": "mean", "by": "t.month"}, opening(sea), plus(0))
    assert both["dims"] == ["t", "y", "x", "month"]
    assert 'already has a dimension "month"' in breeder.refusal(both, step)
    with pytest.raises(reference.Refused):
        reference.apply(dummy(both, breeder.call("labels", pin(both)).reply), step)


def test_the_date_that_an_index_leaves_can_be_dropped(breeder: Breeder) -> None:
    day = breeder.make(breeder.make(), without("t"))
    breeder.make(day, {"op": "drop_vars", "names": ["t"]})
    assert breeder.checked() == 3


@pytest.mark.parametrize("part", ["day", "year", "hour"])
def test_a_slope_can_be_taken_by_the_groups_of_a_table(breeder: Breeder, part: str) -> None:
    sea, by = breeder.make(), {"by": f"t.{part}"}
    anomaly = breeder.make(sea, {"op": "mean"} | by, opening(sea), plus(0) | by)
    breeder.make(anomaly, without("x"), {"op": "differentiate", "coord": part})
    assert breeder.checked() == 3


def test_dates_that_did_not_always_come_first_can_grow(breeder: Breeder) -> None:
    sea, daily = breeder.make(), {"op": "max", "by": "t.D"}
    turned = breeder.make(sea, without("x"), opening(sea), without("t"), without("y"), plus(0))
    first_again = breeder.make(turned, without("x"))
    assert (turned["dims"], first_again["dims"]) == (["x", "t", "y"], ["t", "y"])
    assert breeder.make(first_again, daily)["shape"] == [401, 2]
    assert breeder.checked() == 4
