"""Bugs in owners, restores, times to live and revocation, planted in a real history."""

import copy
from dataclasses import replace

import pytest

from history.log import Call
from history.tests.planting import MAP, SUM, broken, last, sightings

KEPT, BRIEF, ANN = "s0-name0", "s0-name1", "s0-ann"


def test_the_true_history(tended: list[Call]) -> None:
    assert broken(tended) == set()


@pytest.mark.parametrize("op", ["delete", "ttl", "prune"])
def test_a_stranger_who_is_obeyed(tended: list[Call], op: str) -> None:
    for call in tended:
        if call.op == op and call.status == 403:
            call.status, call.reply = 200, {}
    assert broken(tended) == {"not-owner"}


def test_a_commit_by_the_owner_before(tended: list[Call]) -> None:
    for job in sightings(tended, KEPT, "failed"):
        job.update(state="committed", error=None, result={"name": KEPT, "version": 4})
    assert broken(tended) == {"not-owner"}


def test_a_chown_that_is_forgotten(tended: list[Call]) -> None:
    last(tended, "usage", name=KEPT).reply["owner"] = ANN
    assert broken(tended) == {"not-owner"}


def test_a_refusal_that_its_retry_undoes(tended: list[Call]) -> None:
    refused = next(call for call in tended if call.op == "delete" and call.status == 403)
    retry = replace(refused, end=refused.end + 1e-6, status=200, reply={})
    assert broken([*tended, retry]) == {"outcome-changed"}


def test_a_restore_under_the_old_number(tended: list[Call]) -> None:
    for call in tended:
        if call.op == "restore" and call.ok:
            call.reply["version"] = 1
    assert broken(tended) == {"wrong-restore"}


def test_a_restore_of_the_wrong_cells(tended: list[Call]) -> None:
    replaced = last(tended, "cells", name=KEPT, version=2).cells
    last(tended, "cells", name=KEPT, version=3).cells = replaced
    assert broken(tended) == {"wrong-restore"}


def test_a_ttl_that_an_overwrite_inherits(tended: list[Call]) -> None:
    last(tended, "open", name=KEPT).status = 404
    assert broken(tended) == {"vanished"}


def test_an_expiry_before_its_time(tended: list[Call]) -> None:
    for call in tended:
        if call.op == "upload" and call.args["output"] == BRIEF:
            call.args["ttl"] = "3600s"
    assert broken(tended) == {"vanished"}


def test_an_expiry_that_leaves_nothing_to_restore(tended: list[Call]) -> None:
    last(tended, "versions", name=BRIEF).reply["arrays"] = []
    assert broken(tended) == {"vanished"}


def test_an_expired_name_that_returns(tended: list[Call]) -> None:
    opens = [call for call in tended if call.op == "open" and call.args["name"] == BRIEF]
    opens[-1].status, opens[-1].reply = 200, {"version": 1}
    assert broken(tended) == {"wrong-state"}


@pytest.mark.parametrize("op", ["contacts", "zarr_group"])
def test_a_node_that_misses_a_revocation(tended: list[Call], op: str) -> None:
    [call for call in tended if call.op == op][-1].status = 200
    assert broken(tended) == {"revoked-accepted"}


def test_a_revocation_that_takes_other_urls_too(tended: list[Call]) -> None:
    last(tended, "zarr_group").status = 410
    assert broken(tended) == {"shut-out"}


@pytest.mark.parametrize(("op", "output"), [("submit", SUM), ("upload", MAP)])
def test_a_job_that_a_clean_restart_fails(calls: list[Call], op: str, output: str) -> None:
    failed = copy.deepcopy(last(calls, op, output=output))
    failed.quiet, failed.args["request_id"] = False, "another"
    error = {"kind": "unavailable", "message": "?"}
    assert failed.job
    failed.job.update(id=1000, state="failed", result=None, error=error)
    failed.job["unfinished"] = [[[0, 1], [0, 1], [0, 1]]]
    assert broken([*calls, failed]) == set()
    restart = Call("fault", {"kind": "restart"}, 0, failed.end, status=200)
    assert broken([*calls, failed, restart]) == {"failed-in-restart"}
