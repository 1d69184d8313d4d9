"""Promise 5, and retries: one job for a request, one outcome for a job, and failures explained."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from history.checker.ledger import Key, Ledger, Violation, key_of, replaced_by
from history.checker.oracle import Oracle
from history.checker.versions import is_archive
from history.log import Call, Json, was_thwarted
from history.reference import Array

_SPARE_FILES = {"kill", "pause", "kill-all", "restart", "black-out"}


def check(ledger: Ledger, oracle: Oracle) -> Iterator[Violation]:
    for request, attempts in ledger.attempts.items():
        yield from _request(request, attempts)
    yield from _unique(ledger)
    yield from _through_restarts(ledger)
    for number, job in ledger.jobs.items():
        yield from _outcome(ledger, number)
        starter = ledger.starters.get(number)
        if starter is None:
            yield Violation("request-twice", f"no request's reply names job {number}: {job}")
            continue
        yield from _as_asked(ledger, starter, job)
        if was_thwarted(job) and ledger.in_peace(starter):
            yield Violation("failed-in-peace", f"no node was failing: {job}")
        if job["state"] == "failed":
            yield from _failure(job, oracle.outputs.get(number))
            if job["error"] and not _has_cause(ledger, oracle, starter, job):
                yield Violation("unexplained-failure", f"nothing in the history caused {job}")
        if starter.op == "resubmit" and job["state"] == "committed":
            yield from _reuse(ledger, starter, job)


def _request(request: str, attempts: list[Call]) -> Iterator[Violation]:
    if len(jobs := {call.job["id"] for call in attempts if call.job}) > 1:
        yield Violation("request-twice", f"{request} started jobs {sorted(jobs)}")
    if done := next((call for call in attempts if call.ok), None):
        for call in attempts:
            if not (call.ok or call.unknown):
                yield Violation("outcome-changed", f"one request got both {done} and {call}")
    elif attempts[-1].unknown:
        yield Violation("unsettled", f"no answer, even in the quiet phase: {attempts[-1]}")


def _unique(ledger: Ledger) -> Iterator[Violation]:
    makers: dict[Key, set[int]] = defaultdict(set)
    for number, sightings in ledger.sightings.items():
        requests = {call.args["request_id"] for call, _ in sightings if "request_id" in call.args}
        if len(requests) > 1:
            yield Violation("number-reused", f"job {number} answers {sorted(requests)}")
        for _, job in sightings:
            if job["result"]:
                makers[key_of(job["result"])].add(number)
    for key, jobs in makers.items():
        if len(jobs) > 1:
            yield Violation("number-reused", f"{key} was committed by jobs {sorted(jobs)}")


def _through_restarts(ledger: Ledger) -> Iterator[Violation]:
    """A rolling upgrade is no fault, so it fails no job or upload."""
    spans = [fault for fault in ledger.faults if fault.args["kind"] == "restart"]
    for number, starter in ledger.starters.items():
        seen, job = ledger.ending(number)
        if (job["error"] or {}).get("kind") == "unavailable":
            sent = ledger.first_sent(starter)
            if any(span.start <= sent and seen.end <= span.end for span in spans):
                yield Violation("failed-in-restart", f"nodes were only restarted in turn: {job}")


def _outcome(ledger: Ledger, number: int) -> Iterator[Violation]:
    def outcome(job: Json) -> tuple[str, Key | None]:
        return job["state"], job["result"] and key_of(job["result"])

    first, ended = ledger.ending(number)
    if ended["state"] == "running":
        yield Violation("unsettled", f"job {number} never ended: {ended}")
    if (ended["state"] == "committed") != bool(ended["result"]):
        yield Violation("outcome-changed", f"job {number}'s state and result disagree: {ended}")
    for call, job in ledger.sightings[number]:
        overlaps = job["state"] == "running" and call.start <= first.end
        if outcome(job) != outcome(ended) and not overlaps:
            evidence = f"job {number} was {outcome(ended)} in {first}, but {outcome(job)} in {call}"
            yield Violation("outcome-changed", evidence)
            return


def _as_asked(ledger: Ledger, starter: Call, job: Json) -> Iterator[Violation]:
    asked = starter.args
    if starter.op == "resubmit":
        parent = ledger.jobs[asked["id"]]
        asked = {**parent["request"], "output": parent["output"]}
    got = {**job["request"], "output": (job["result"] or {}).get("name", job["output"])}
    if any(
        got.get(field) != asked[field] for field in asked.keys() & {"output", "source", "version"}
    ):
        yield Violation("wrong-request", f"{starter} became {job}")


def _failure(job: Json, output: Array | None) -> Iterator[Violation]:
    boxes = job["unfinished"]
    if not (job["error"] and boxes):
        yield Violation("unexplained-failure", f"it lacks a cause or unfinished chunks: {job}")
    elif output:
        sides = zip(output.cells.shape, output.chunks, output.origin, strict=True)
        counts = [math.ceil((origin % chunk + length) / chunk) for length, chunk, origin in sides]
        if not all(0 <= a < b <= n for box in boxes for (a, b), n in zip(box, counts, strict=True)):
            yield Violation("unexplained-failure", f"there are only {counts} chunks: {job}")


def _has_cause(ledger: Ledger, oracle: Oracle, starter: Call, job: Json) -> bool:
    """Faults may fail any job, but an overflow or a conflict must have really happened."""
    kind, name, base = job["error"]["kind"], job["output"], replaced_by(job)
    if kind == "invalid":
        return job["id"] not in oracle.outputs
    if kind != "conflict":
        return was_thwarted(job)
    since, ended = ledger.first_sent(starter), ledger.ending(job["id"])[0].end
    if base is not None and (source := ledger.commits.get((name, base))):
        later = (c for key, c in ledger.commits.items() if key[0] == name and key[1] > base)
        if any(commit.start <= ended for commit in later):
            return True
        since = min(since, source.start)
    elif starter.op == "resubmit" and base is None:
        # It has no overwrite, so it spares cells from outside that are committed while it runs.
        rivals = [c for key, c in ledger.commits.items() if key[0] == name and c.start <= ended]
        if any(rival.end >= since and is_archive(ledger, rival.job) for rival in rivals):
            return True
    return any(r.end >= since and r.start <= ended for r in ledger.removals[name])


def _finished_chunks(job: Json) -> int:
    """How many chunks a job that has ended says that it finished."""
    if job["state"] != "committed" and not job["unfinished"]:
        return 0
    boxes = (itertools.product(*(range(*side) for side in box)) for box in job["unfinished"])
    total: int = job["stats"].get("chunks_total", 0)
    return max(total - len(set(itertools.chain(*boxes))), 0)


def owed_reuse(ledger: Ledger, resubmit: Call, job: Json) -> int:
    """The chunks that were known to be finished before a resubmit, and that no purge has freed."""
    seen, parent = ledger.ending(resubmit.args["id"])
    request = ledger.original(parent["id"])
    if request is None or not request.args.get("reuse", True):
        return 0
    sent, ended = ledger.first_sent(request), ledger.ending(job["id"])[0].end
    if ledger.may_have_dropped_work(ledger.first_sent(ledger.starters[parent["id"]]), ended):
        return 0  # Work that may rest on a named node's values is not finished work.
    purged = any(
        r.purge and r.end >= sent and r.start <= ended for r in ledger.removals[job["output"]]
    )
    return 0 if purged or seen.end > ledger.first_sent(resubmit) else _finished_chunks(parent)


def _lacked_pieces(ledger: Ledger, resubmit: Call, job: Json) -> bool:
    """Whether each chunk may have had a piece on three nodes that were all down."""
    start, end = ledger.first_sent(resubmit), ledger.ending(job["id"])[0].end
    during = {it.args["kind"] for it in ledger.faults if it.start < end and start < it.end}
    array, stats = job["result"], job["stats"]
    sides = list(zip(array["brick_shape"], array["chunks"], array["shape"], strict=True))
    is_cut = any(brick < min(chunk, length) for brick, chunk, length in sides)
    chunks_each = math.prod(math.ceil(brick / chunk) for brick, chunk, _ in sides)
    touched: int = (stats["bricks_total"] - stats["bricks_reused"]) * chunks_each
    return "black-out" in during and is_cut and touched >= int(stats["chunks_total"])


def _reuse(ledger: Ledger, resubmit: Call, job: Json) -> Iterator[Violation]:
    owed, reused = owed_reuse(ledger, resubmit, job), job["stats"]["chunks_reused"]
    # A fault may put finished work out of reach, so all of it is owed only in peace.
    first = ledger.starters[resubmit.args["id"]]
    in_peace, sent = first.quiet, ledger.first_sent(first)
    since = {fault.args["kind"] for fault in ledger.faults if fault.end >= sent}
    if ledger.in_peace(resubmit) and not in_peace and since - _SPARE_FILES:
        return  # Nothing repairs a failed job's work, and many disks may have gone since.
    if _lacked_pieces(ledger, resubmit, job) and job["stats"]["bricks_reused"]:
        return
    if reused < (owed if in_peace else min(owed, 1)):
        yield Violation("no-reuse", f"job {job['id']} reused {reused} of {owed} chunks: {resubmit}")
