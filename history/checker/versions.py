"""Promise 3: a version exists from its commit until it is purged, and at no other time."""

import math
from collections.abc import Iterator

from history.checker.ledger import Key, Ledger, Violation, key_of, opened_by, replaced_by
from history.log import Call, Json, is_whole

_FIXED = ("dims", "shape", "dtype", "chunks", "grid_origin", "made_by", "created_ms")


def check(ledger: Ledger, must_verify: bool) -> Iterator[Violation]:
    status: Json | None = None
    read_back: set[Key | None] = set()
    verified: set[Key | None] = set()
    for call in ledger.calls:
        key = ledger.subject(call)
        if call.ok:
            yield from _shown(ledger, call)
        elif not call.unknown and (rule := _wrongly_refused(ledger, call, key)):
            yield Violation(rule, str(call))
        if call.op == "versions" and call.status in (200, 404):
            yield from _listed(ledger, call)
        if call.op == "status" and call.ok:
            status = call.reply
        if call.op == "cells" and call.ok and call.quiet and "box" not in call.args:
            read_back.add(key)
        if call.op == "verify" and call.ok:
            verified.add(key)
            yield from _copies(call, status)
    survivors = read_back & verified if must_verify else read_back
    for key, commit in ledger.commits.items():
        if key not in survivors and not ledger.maybe_purged(key, math.inf):
            yield Violation("lost", f"{key}, of job {commit.job['id']}, is unreadable at the end")


def _shown(ledger: Ledger, call: Call) -> Iterator[Violation]:
    """Only a committed job makes a version, which never changes and does not outlive a purge."""
    arrays: list[Json] = []
    if call.op in ("open", "list", "versions"):
        arrays = [call.reply] if call.op == "open" else call.reply["arrays"]
    elif call.op in ("cells", "url", "labels", "parts"):
        arrays = [call.args]
    elif call.op == "export":
        arrays = [{"name": call.args["source"], "version": call.args["version"]}]
    for array in (array for array in arrays if ledger.ours(array["name"])):
        key = key_of(array)
        commit = ledger.commits.get(key)
        if commit is None or call.end < commit.start:
            yield Violation("uncommitted-visible", f"no job had committed {key}: {call}")
        elif ledger.surely_purged(key, call.start):
            yield Violation("purged-visible", f"{key} had been purged: {call}")
        elif any(array[field] != commit.job["result"][field] for field in array.keys() & _FIXED):
            yield Violation("number-reused", f"{commit.job['result']} became {array}: {call}")


def _listed(ledger: Ledger, call: Call) -> Iterator[Violation]:
    page = call.reply if call.ok else {"arrays": [], "next": None}
    listed, end = {key_of(array) for array in page["arrays"]}, float(page["next"] or "inf")
    for key, commit in ledger.commits.items():
        due = key[0] == call.args["name"] and key[1] <= end and commit.end < call.start
        if due and key not in listed and not ledger.maybe_purged(key, call.end):
            yield Violation("lost", f"{key} is left out of {call}")


def _wrongly_refused(ledger: Ledger, call: Call, key: Key | None) -> str | None:
    """The rule that a refusal breaks, if any. Those of a bare name are judged in `names`."""
    job = ledger.jobs.get(call.args.get("id", -1))
    request = job["request"] if job and call.op == "resubmit" else call.args
    if job and call.op == "resubmit":
        key = job["request"].get("source"), job["request"].get("version")
    if call.status == 410 and any(ledger.maybe_purged(k, call.end) for k in opened_by(request)):
        return None
    if job and call.op == "resubmit" and call.status == 409 and "--overwrite" in str(call.reply):
        return None if _may_have_met_archive(ledger, call, job) else "unexpected-error"
    if key:
        if call.status == 410:
            return None if ledger.maybe_purged(key, call.end) else "lost"
        if call.status == 404:
            return "chunk-404" if call.op == "zarr_chunk" else "lost"
    elif call.op in ("part", "finish"):
        if call.status in (400, 409) and job and job["state"] != "running":
            return None
    elif call.edits and call.status == 400:
        return None  # Judged in `edits`.
    elif (call.edits or call.op == "submit") and call.status == 410:
        # The version that it had just chosen to start from must have been purged under it.
        name = call.args.get("source") or call.args["output"]
        if ledger.purged_while_current(name, ledger.first_sent(call), call.end):
            return None
    elif call.op == "remove" and call.status == 409:
        return None  # A node that has just been killed may still count as alive.
    elif job and call.status == 404:
        return "lost"
    elif call.status == 404 or (call.op == "submit" and call.status == 400):
        return None  # The name may have moved to an array that the steps do not fit.
    return "unexpected-error"


def _may_have_met_archive(ledger: Ledger, resubmit: Call, parent: Json) -> bool:
    """Whether a resubmit can have met cells under its output's name that no job can make again.

    They must have been written after its parent was submitted, and have been current during the
    resubmit.
    """
    name, sent = parent["output"], ledger.first_sent(resubmit)
    starter = ledger.starters.get(parent["id"])
    submitted = ledger.first_sent(starter) if starter else 0.0
    commits = {key[1]: commit for key, commit in ledger.commits.items() if key[0] == name}
    oldest = max((number for number, commit in commits.items() if commit.end < sent), default=0)
    return any(
        is_archive(ledger, commit.job)
        for number, commit in commits.items()
        if number >= oldest and commit.start <= resubmit.end and commit.end >= submitted
        if not any(r.start > commit.end and r.end < sent for r in ledger.removals[name])
    )


def is_archive(ledger: Ledger, job: Json) -> bool:
    """Whether a job's cells came from outside the cluster, or changed such cells in place."""
    if job["request"]["kind"] in ("upload", "import", "edit"):
        return True
    base = replaced_by(job)
    changed = None if base is None else ledger.commits.get((job["output"], base))
    return changed is not None and is_archive(ledger, changed.job)


def _copies(call: Call, status: Json | None) -> Iterator[Violation]:
    found = call.reply
    if found["bricks_lost"]:
        yield Violation("lost", f"{found}: {call}")
    elif status and is_whole(status) and found["copies_good"] < found["bricks"] * status["copies"]:
        yield Violation("not-repaired", f"status says that repair is done, but {found}: {call}")
