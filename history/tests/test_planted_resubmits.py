"""Refusals of resubmits, planted in a real history."""

import copy
from dataclasses import replace

import pytest

from history.checker.ledger import Ledger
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
def test_a_resubmit_is_refused_only_for_a_later_archive(
    calls: list[Call], name: str, is_later: bool, rules: set[str]
) -> None:
    """Plants a cancelled job that was to write `name`, and a refused resubmit of it."""
    model, ended = last(calls, "submit", output=SUM), max(call.end for call in calls)
    # It is submitted before all other calls or after them, and does not read its output name.
    when, number = 0.0 if is_later else ended + 1, max(Ledger(calls).jobs) + 1
    submit = replace(copy.deepcopy(model), start=when, end=when)
    submit.args |= {"output": name, "source": MAP, "version": 1, "request_id": "planted"}
    submit.reply |= {"id": number, "output": name, "state": "cancelled", "result": None}
    submit.reply["request"] |= {"source": MAP, "version": 1}
    assert not broken([*calls, submit])
    refusal = {"error": {"kind": "conflict", "message": "this would drop times that it has now"}}
    args = {"id": number, "request_id": "planted again"}
    resubmit = Call("resubmit", args, ended + 2, ended + 2, status=409, reply=refusal)
    assert broken([*calls, submit, resubmit]) == rules
