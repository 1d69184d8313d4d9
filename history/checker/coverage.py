"""Counts what a history exercised. One that is too thin proves nothing, so it fails."""

from collections import Counter
from collections.abc import Iterator

from history.checker.edits import edit_behind, reruns_in_peace
from history.checker.jobs import owed_reuse
from history.checker.ledger import Ledger, Violation
from history.checker.oracle import Oracle
from history.log import NO_REPLY, STEPS, Json, kinds_of

LARGE_PATHS = ("shared_bytes_sent", "halos_from_rims", "bricks_loaded")
"""The stats of work that only large jobs do by default."""
_LEAST = {
    **{f"steps checked: {op}": 1 for op in STEPS},
    "versions checked": 40,
    "versions checked: chains": 3,
    "versions checked: long chains": 1,
    "versions checked: of an earlier output": 3,
    "versions checked: of their own name": 1,
    "versions checked: overwrites": 10,
    "reads checked: cells": 100,
    "reads checked: zarr_chunk": 5,
    "calls: open": 100,
    "calls: cancel": 1,
    "calls: verify": 10,
    "removals": 2,
    "requests: repeated": 5,
    "resubmits: owed reuse": 1,
    "writes: append committed": 3,
    "writes: region committed": 1,
    "writes: committed under load": 3,
    "writes: append failed": 1,
    "writes: refused": 1,
    "reruns: owed reuse": 3,
    **{f"reruns checked, partly reused: {kind}": 1 for kind in ("forward", "backward", "smooth")},
    "names: changes refused to a stranger": 5,
    "names: commits denied": 1,
    "names: restores read": 1,
    "names: seen to expire": 1,
    "names: seen to outlive a lifted ttl": 1,
    "revoked, and refused: token": 1,
    "revoked, and refused: url": 1,
}
_LEAST_WITH_FILES = {"versions checked: imported": 1, "versions checked: exported and imported": 1}


def count(ledger: Ledger, oracle: Oracle) -> Counter[str]:
    counts = Counter(_calls(ledger, oracle))
    counts.update(_jobs(ledger, oracle))
    counts["reruns: owed reuse"] = sum(1 for _ in reruns_in_peace(ledger))
    counts["removals"] = sum(map(len, ledger.removals.values()))
    counts["requests: repeated"] = sum(len(calls) > 1 for calls in ledger.attempts.values())
    return counts


def check(counts: Counter[str]) -> Iterator[Violation]:
    for what, least in (_LEAST | (_LEAST_WITH_FILES if counts["calls: file"] else {})).items():
        if counts[what] < least:
            yield Violation("too-thin", f"{what}: {counts[what]}, and it takes {least}")


def _calls(ledger: Ledger, oracle: Oracle) -> Iterator[str]:
    for call in ledger.calls:
        if call.op == "fault":
            yield f"faults: {call.args['kind']}"
            if "meanwhile" in call.args:
                yield f"faults: {call.args['meanwhile']}, during a change of membership"
            if "also" in call.args:
                yield f"faults: {call.args['also']}, while a node miscalculated"
            yield from ["faults: miscalculate, and named"] if call.args.get("named") else []
            yield from ["files rotted"] * call.args.get("files", 0)
            continue
        yield f"calls: {call.op}"
        if call.op == "file":
            continue
        yield f"replies: {'none' if call.status == NO_REPLY else call.status}"
        if call.edits and call.status == 400:
            yield "writes: refused"
        if call.ok and call.op in ("cells", "zarr_chunk") and (key := ledger.subject(call)):
            yield f"reads {'checked' if oracle.version(key) else 'with no reference'}: {call.op}"


def _jobs(ledger: Ledger, oracle: Oracle) -> Iterator[str]:
    read = {ledger.subject(call) for call in ledger.calls if call.op == "cells" and call.ok}
    exports = {call.args["url"] for call in ledger.calls if call.op == "export"}
    for number, job in ledger.jobs.items():
        cause = f" ({job['error']['kind']})" if job["state"] == "failed" and job["error"] else ""
        yield f"jobs: {job['state']}{cause}"
        events = ("hedges", "stand_ins", "disagreements", *LARGE_PATHS)
        yield from (f"jobs: with {event}" for event in events if job["stats"].get(event))
        if (job.get("protection") or "").startswith("parity"):
            yield "jobs: with parity"
        if len({seen["coordinator"] for _, seen in ledger.sightings[number]} - {None}) > 1:
            yield "jobs: seen to change coordinator"
        starter = ledger.starters.get(number)
        if starter and starter.edits:
            yield f"writes: {'region' if 'region' in starter.args else 'append'} {job['state']}"
            yield from (
                ["writes: committed under load"] if job["result"] and not starter.quiet else []
            )
        if starter and starter.op == "submit" and "version" not in starter.args:
            yield "jobs: that chose their source's version"
        if starter and starter.op == "resubmit" and job["result"]:
            owed = owed_reuse(ledger, starter, job)
            yield from ["resubmits: owed reuse"] if owed else []
    for key, commit in ledger.commits.items():
        if key not in read or not oracle.version(key):
            continue
        request = commit.job["request"]
        steps = [step["op"] for step in request.get("steps", [])]
        source = ledger.commits.get((request.get("source"), request.get("version")))
        traits = {
            "overwrites": key[1] > 1,
            "chains": sum(op not in ("isel", "sel") for op in steps) > 1,
            "long chains": sum(op not in ("isel", "sel", "recall") for op in steps) > 6,
            "of their own name": request.get("source") == key[0],
            "of an earlier output": source and source.job["request"]["kind"] == "derive",
            "with a dropped dimension": len(commit.job["result"]["dims"]) < 3,
            "sums of 20,000 chunks": steps and commit.job["stats"]["chunks_total"] >= 20_000,
        }
        yield "versions checked"
        yield from (f"versions checked: {trait}" for trait, has in traits.items() if has)
        yield from (f"steps checked: {op}" for op in kinds_of(request))
        starter = ledger.starters.get(commit.job["id"])
        if starter and starter.op == "import":
            is_export = starter.args["sources"][0] in exports
            yield f"versions checked: {'exported and ' if is_export else ''}imported"
        stats = commit.job["stats"]
        if (
            steps
            and edit_behind(ledger, commit.job)
            and 0 < stats["chunks_reused"] < stats["chunks_total"]
        ):
            yield f"reruns checked, partly reused: {_kind(request['steps'][-1])}"


def _kind(step: Json) -> str:
    if step.get("dim") != "t":
        return "smooth" if step["op"] == "smooth" else "other"
    return "backward" if step["op"] == "bfill" or step.get("reverse") else "forward"
