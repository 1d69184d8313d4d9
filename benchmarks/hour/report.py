"""What the clients saw in each period, and whether every promise was kept."""

import json
import math
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

from history.checker.report import check
from history.log import Json, load, was_thwarted

from .clients import HISTORY, LOAD, PERIODS

KINDS = {"small": "Small jobs", "medium": "Larger jobs", "whole": "Whole array", "read": "Reads"}
#: A longer wait for the status counts as a time in which the cluster did not answer.
SILENCE_SECONDS = 5
EXAMPLES = 10


def report(folder: Path) -> bool:
    """Prints it, and says whether all was well."""
    lines = [json.loads(line) for line in (folder / LOAD).read_text().splitlines()]
    start, seconds = lines[0]["at"], lines[0]["sent"]
    marks = [line.split(maxsplit=1) for line in (folder / PERIODS).read_text().splitlines()]
    (_, first), *later = sorted((min(float(at), start + seconds), name) for at, name in marks)
    periods = list(pairwise([(start, first), *later, (start + seconds, "")]))
    columns = [
        "Period",
        "Seconds",
        *KINDS.values(),
        "Failed",
        "New leaders",
        "No margin",
        "Short",
        "Silent",
    ]
    print("Waits are in seconds, as typical / slowest 1% (number). So are the last three columns.")
    print("\n|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    for (begin, name), (end, _) in [*periods, ((start, "all"), (start + seconds, ""))]:
        print("|", " | ".join([name, *_row(lines, begin, end)]), "|")

    errors = [line for line in lines if "error" in line]
    checks = sum(line["kind"] == "check" and "saw" in line for line in lines)
    print(f"\n{checks} outputs were equal to the reference. Errors: {len(errors)}")
    for line in errors[:EXAMPLES]:
        print(f"  {line['kind']} at {line['at'] - start:.1f} s: {line['error']}")
    # The output that is checked last is the one that was made first.
    is_finished = lines[-1]["kind"] == "check" and lines[-1]["sent"].endswith("earlier")
    if not is_finished:
        print("The load did not finish.")
    return _check_history(folder) and is_finished and not errors


def _check_history(folder: Path) -> bool:
    calls = load(folder / HISTORY)
    found = check(calls)
    (folder / "history.txt").write_text(f"{found}\n")
    thwarted = {job["id"]: job for call in calls if (job := call.job) and was_thwarted(job)}
    print(
        f"The history has {len(calls)} calls, and {found.counts['versions checked']} versions were "
        f"checked. Broken rules: {dict(found.broken)}. Jobs that a fault failed: {len(thwarted)}"
    )
    for number, job in list(thwarted.items())[:EXAMPLES]:
        print(f"  job {number}: {job['error']['message']}")
    return not found.violations and not thwarted


def _row(lines: list[Json], begin: float, end: float) -> list[str]:
    """A job or a read belongs to the period in which it was due."""
    due = [line for line in lines if begin <= line["at"] < end]
    waits = [_waits([line for line in due if line["kind"] == kind]) for kind in KINDS]
    failed, spent = sum("error" in line for line in due), _time_in_states(lines, begin, end)
    times = [spent["no margin"], spent["no margin"] + spent["one loss"], spent["silent"]]
    counts = [str(failed), str(sum(begin <= at < end for at in _changes_of_leader(lines)))]
    return [f"{end - begin:.0f}", *waits, *counts, *(f"{it:.1f}" for it in times)]


def _changes_of_leader(lines: list[Json]) -> list[float]:
    seen = (line for line in lines if line["kind"] == "status" and "saw" in line)
    return [
        new["at"] for old, new in pairwise(seen) if old["saw"]["leader"] != new["saw"]["leader"]
    ]


def _waits(lines: list[Json]) -> str:
    """A failure is an endless wait."""
    waits = sorted(math.inf if "error" in line else line["seconds"] for line in lines)
    ranks = (waits[math.ceil(share * len(waits)) - 1] for share in (0.5, 0.99))
    return " / ".join(f"{it:.3g}" for it in ranks) + f" ({len(waits)})" if waits else ""


def _time_in_states(lines: list[Json], begin: float, end: float) -> dict[str, float]:
    """Each status is taken to have held since the one before."""
    spent: dict[str, float] = defaultdict(float)
    for before, line in pairwise(line for line in lines if line["kind"] == "status"):
        since, until = (it["at"] + it["seconds"] for it in (before, line))
        state = "silent"
        if "saw" in line and line["seconds"] < SILENCE_SECONDS:
            state = ("no margin", "one loss", "whole")[line["saw"]["data_losses_tolerable"]]
        spent[state] += max(0, min(until, end) - max(since, begin))
    return spent
