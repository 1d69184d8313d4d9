"""Bugs in jobs with several sources, in imports and in exports, planted in a real history."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from history import reference
from history.checker.ledger import Ledger, key_of
from history.log import Call
from history.tests.planting import ANOMALY, LESS, MAP, SEA, broken, last, serve, sightings, version


def test_a_table_from_the_version_before(calls: list[Call]) -> None:
    stale = reference.run(version(calls, SEA, 1), ANOMALY, lambda _: version(calls, MAP, 1))
    serve(calls, LESS, 1, stale.last.cells)
    assert broken(calls) == {"wrong-cells"}


def test_a_window_that_stops_at_a_chunk_edge(calls: list[Call]) -> None:
    plan = reference.run(version(calls, SEA, 2), ANOMALY, lambda _: version(calls, MAP, 1))
    anomaly = plan.results[-2]
    tail = reference.apply(replace(anomaly, cells=anomaly.cells[5:], coords={}), ANOMALY[-1])
    serve(calls, LESS, 1, np.concatenate([plan.last.cells[:5], tail.cells]))
    assert broken(calls) == {"wrong-cells"}


def test_a_table_that_is_looked_up_one_group_late(calls: list[Call]) -> None:
    late = [ANOMALY[0], {"op": "shift", "dim": "day", "by": 1}, *copy.deepcopy(ANOMALY[1:])]
    late[3]["other"] = {"step": 1}
    plan = reference.run(version(calls, SEA, 2), late, lambda _: version(calls, MAP, 1))
    serve(calls, LESS, 1, plan.last.cells)
    assert broken(calls) == {"wrong-cells"}


def test_replicas_that_disagree(calls: list[Call]) -> None:
    for job in sightings(calls, LESS, "committed"):
        job["stats"]["disagreements"] = 1
    assert broken(calls) == {"disagreed"}


@pytest.mark.parametrize("in_peace", [False, True])
def test_only_a_fault_explains_a_job_that_gives_up(calls: list[Call], in_peace: bool) -> None:
    submit = copy.deepcopy(last(calls, "submit", output=LESS))
    submit.quiet, submit.args["request_id"] = in_peace, "p-another"
    submit.reply |= {"id": 10**6, "state": "failed", "result": None, "unfinished": [[[0, 1]] * 3]}
    submit.reply["error"] = {"kind": "unavailable", "message": "no replica answered"}
    assert broken([*calls, submit]) == ({"failed-in-peace"} if in_peace else set())


def test_a_second_source_that_is_gone_with_no_purge(calls: list[Call]) -> None:
    refused = copy.deepcopy(last(calls, "submit", output=LESS))
    refused.status, refused.args["request_id"] = 410, "p-another"
    assert broken([*calls, refused]) == {"lost"}


def test_a_source_that_is_gone_although_its_name_is_not(calls: list[Call]) -> None:
    refused = copy.deepcopy(last(calls, "submit", output=LESS))
    refused.status, refused.args["request_id"] = 410, "p-another"
    del refused.args["version"]
    assert broken([*calls, refused]) == {"unexpected-error"}


@pytest.mark.parametrize("was_removed", [False, True])
def test_only_a_purge_of_a_current_version_explains_a_write_whose_base_is_gone(
    calls: list[Call], was_removed: bool
) -> None:
    write, now = copy.deepcopy(next(call for call in calls if call.edits)), calls[-1].end
    write.status, write.start, write.end, write.args["request_id"] = 410, now + 3, now + 4, "p-a"
    name = write.args["output"]
    for start, purge in [(now + 1, "false")] * was_removed + [(now + 3, "true")]:
        args = {"name": name, "purge": purge, "request_id": f"p-{purge}"}
        calls.append(Call("delete", args, start, start + 1, status=200, reply={}))
    assert broken([*calls, write]) == ({"unexpected-error"} if was_removed else set())


@pytest.mark.parametrize("kind", ["file", "export"])
def test_a_store_whose_last_chunk_is_missing(calls: list[Call], kind: str) -> None:
    url = last(calls, kind).args["url"]
    started = next(c for c in calls if c.op == "import" and c.ok and url in c.args["sources"])
    key = key_of(Ledger(calls).jobs[started.reply["id"]]["result"])
    cells = version(calls, *key).cells
    cells[-2:] = 0
    serve(calls, *key, cells)
    assert broken(calls) == {"wrong-cells"}


def miscalculation(url: str, start: float, end: float) -> Call:
    return Call("fault", {"kind": "miscalculate", "url": url}, start, end, status=200)


def test_a_disagreement_is_excused_only_while_a_node_miscalculates(calls: list[Call]) -> None:
    for job in sightings(calls, LESS, "committed"):
        job["stats"]["disagreements"] = 1
    submit = last(calls, "submit", output=LESS)
    assert broken([*calls, miscalculation("", submit.start, submit.end)]) == set()
    assert broken([*calls, miscalculation("", 0, 0)]) == {"disagreed"}


def test_a_sound_node_that_is_named(calls: list[Call]) -> None:
    status = last(calls, "status")
    named, other = status.reply["nodes"][:2]
    named["suspicion"] = {"job": None, "set_aside": True}
    assert broken(calls) == {"wrongly-suspected"}
    for url, rules in [(named["url"], set()), (other["url"], {"wrongly-suspected"})]:
        assert broken([*calls, miscalculation(url, status.start, status.end)]) == rules


@pytest.mark.parametrize(
    ("seen", "rules"),
    [
        pytest.param({"before": False, "after": False}, {"no-reuse"}, id="never named"),
        pytest.param({"after": False, "later": True}, {"no-reuse"}, id="named afterwards"),
        pytest.param({"before": False, "after": True}, set(), id="named meanwhile"),
        pytest.param({"before": True}, set(), id="perhaps cleared meanwhile"),
        pytest.param({"before": True, "after": True}, {"no-reuse"}, id="named throughout"),
    ],
)
def test_no_reuse_is_excused_only_by_a_named_node(
    calls: list[Call], seen: dict[str, bool], rules: set[str]
) -> None:
    """A node miscalculates throughout. `seen` says whether it is named in each look at `status`."""
    resubmit, status = last(calls, "resubmit"), last(calls, "status")
    for job in sightings(calls, resubmit.reply["output"], "committed"):
        job["stats"]["chunks_reused"] = 0
    ended = max(call.end for call in calls)
    times = {"before": 0, "after": ended + 1, "later": ended + 2}
    planted = [miscalculation(status.reply["nodes"][0]["url"], 0, ended + 3)]
    for when, is_named in seen.items():
        look = replace(copy.deepcopy(status), start=times[when], end=times[when])
        look.reply["nodes"][0]["suspicion"] = {"job": None, "set_aside": True} if is_named else None
        planted.append(look)
    others = [call for call in calls if call.op != "status"]
    assert broken([*others, *planted]) == rules
