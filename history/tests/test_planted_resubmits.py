"""Refusals of resubmits, planted in a real history."""

import copy
from dataclasses import replace

import pytest

from history.checker.jobs import _has_cause
from history.checker.ledger import Ledger
from history.checker.oracle import Oracle
from history.log import Call
from history.tests.planting import MAP, SEA, SOFT, SUM, broken, last


@pytest.mark.parametrize(
    ("name", "is_later", "rules"),
    [
        pytest.param(SEA, True, set(), id="an upload took the name afterwards"),
        pytest.param(SEA, False, {"unexpected-error"}, id="the upload came before the job"),
        pytest.param(SOFT, True, {"unexpected-error"}, id="another job took the name"),
        pytest.param("p-unused", True, {"unexpected-error"}, id="nothing has the name"),
    ],
)
@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_resubmit_is_refused_only_for_a_later_archive(
    calls: list[Call], name: str, is_later: bool, is_in_place: bool, rules: set[str]
) -> None:
    """Plants a cancelled job that was to write `name`, and a refused resubmit of it."""
    model, ended = last(calls, "submit", output=SUM), max(call.end for call in calls)
    # It is submitted before all other calls or after them.
    when, number = 0.0 if is_later else ended + 1, max(Ledger(calls).jobs) + 1
    submit = replace(copy.deepcopy(model), start=when, end=when)
    source = name if is_in_place and (name, 1) in Ledger(calls).commits else MAP
    submit.args |= {"output": name, "source": source, "version": 1, "request_id": "planted"}
    submit.reply |= {"id": number, "output": name, "state": "cancelled", "result": None}
    submit.reply["request"] |= {"source": source, "version": 1}
    assert not broken([*calls, submit])
    refusal = {"error": {"kind": "conflict", "message": "replace it with --overwrite"}}
    args = {"id": number, "request_id": "planted again"}
    resubmit = Call("resubmit", args, ended + 2, ended + 2, status=409, reply=refusal)
    assert broken([*calls, submit, resubmit]) == rules


@pytest.mark.parametrize("overlaps_upload", [True, False])
def test_a_resubmit_fails_only_for_an_archive_that_came_while_it_ran(
    calls: list[Call], overlaps_upload: bool
) -> None:
    """Plants a job that replaces an upload, and a resubmit that overlaps that job and fails."""
    ledger, ended = Ledger(calls), max(call.end for call in calls)
    number, version = max(ledger.jobs) + 1, max(key[1] for key in ledger.commits) + 1
    submit = replace(copy.deepcopy(last(calls, "submit", output=SUM)), start=0.0, end=ended + 2)
    submit.args |= {"output": SEA, "source": MAP, "version": 1, "request_id": "planted"}
    submit.reply |= copy.deepcopy(ledger.ending(submit.reply["id"])[1])
    submit.reply |= {"id": number, "output": SEA}
    submit.reply["request"] |= {"source": MAP, "version": 1}
    submit.reply["result"] |= {"name": SEA, "version": version}
    failed = submit.reply | {"id": number + 1, "state": "failed", "result": None}
    failed |= {"error": {"kind": "conflict", "message": "?"}}
    args, start = {"id": number, "request_id": "again"}, 0.0 if overlaps_upload else ended + 1
    resubmit = Call("resubmit", args, start, ended + 3, status=200, reply=failed)
    planted = Ledger([*calls, submit, resubmit])
    assert _has_cause(planted, Oracle(ledger), resubmit, failed) == overlaps_upload
