"""What a resubmit owes in the quiet phase, for a job that ran while nodes failed."""

import pytest

from history.log import Call
from history.tests.planting import broken, last, sightings


@pytest.mark.parametrize(
    ("kind", "is_later", "rules"),
    [("black-out", True, {"no-reuse"}), ("erase", False, {"no-reuse"}), ("erase", True, set())],
)
def test_no_reuse_is_excused_only_if_files_have_gone_since(
    calls: list[Call], kind: str, is_later: bool, rules: set[str]
) -> None:
    resubmit = last(calls, "resubmit")
    output = resubmit.reply["output"]
    first = last(calls, "submit", output=output)
    for call in calls:
        if call.args.get("request_id") == first.args["request_id"]:
            call.quiet = False
    for job in sightings(calls, output, "committed"):
        job["stats"]["chunks_reused"] = 0
    fault = Call("fault", {"kind": kind}, 0, resubmit.start if is_later else 0, status=200)
    assert broken([*calls, fault]) == rules


@pytest.mark.parametrize(
    ("kind", "is_cut", "bricks", "rules"),
    [
        ("black-out", True, 1, set()),
        ("black-out", True, 0, {"no-reuse"}),
        ("black-out", True, 999, {"no-reuse"}),
        ("black-out", False, 1, {"no-reuse"}),
        ("kill", True, 1, {"no-reuse"}),
    ],
)
def test_a_piece_of_a_chunk_is_enough_only_during_a_black_out(
    calls: list[Call], kind: str, is_cut: bool, bricks: int, rules: set[str]
) -> None:
    resubmit = last(calls, "resubmit")
    for job in sightings(calls, resubmit.reply["output"], "committed"):
        job["stats"] |= {"chunks_reused": 0, "bricks_reused": bricks, "bricks_total": 1000}
        chunks = job["result"]["chunks"]
        job["result"]["brick_shape"] = [1] * len(chunks) if is_cut else chunks
    fault = Call("fault", {"kind": kind}, 0, resubmit.end, status=200)
    assert broken([*calls, fault]) & {"no-reuse"} == rules
