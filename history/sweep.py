"""Arrays too large to keep in one history. Each has its own, which is checked and then deleted."""

import itertools
import math
import multiprocessing
import random
import secrets
import shutil
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from time import monotonic, sleep

from history.checker import suspects
from history.checker.ledger import Ledger, Violation
from history.checker.report import Report, check
from history.log import Call, Log, load
from history.recorder.memory import Memory
from history.recorder.session import Shared
from history.recorder.surveyor import Surveyor, odd_schema
from history.recorder.wire import Wire


@dataclass(frozen=True)
class Sweep:
    seconds: float = 60
    surveyors: int = 4
    cells: int = 2_000_000
    seed: int = 0
    patience: float = 180


def sweep(
    wire: Wire,
    folder: Path,
    work: Sweep,
    nemesis: Callable[[Shared], None] | None = None,
    files: Path | None = None,
    miscalculates: bool = False,
) -> Report:
    """Leaves in `folder` the history of each survey that broke a rule."""
    # A survey has its own clock, so all that it can know is that some node may be miscalculating.
    fault = Call("fault", {"kind": "miscalculate", "url": ""}, 0, math.inf, status=200)
    known = [fault] if miscalculates else []
    stop, start = folder / "stop", monotonic()
    with (
        ProcessPoolExecutor(work.surveyors, multiprocessing.get_context("spawn")) as pool,
        closing(Log(folder / "faults.jsonl")) as log,
    ):
        futures = [
            pool.submit(_surveys, wire, stop, work, n, nemesis is None, files, known)
            for n in range(work.surveyors)
        ]
        try:
            if nemesis:
                nemesis(Shared(wire, log, lambda _: None, deadline=math.inf))
            sleep(max(start + work.seconds - monotonic(), 0))
        finally:
            stop.touch()
        reports = [report for future in futures for report in future.result()]
    ledger = Ledger(load(folder / "faults.jsonl"))
    counts = Counter(f"faults: {call.args['kind']}" for call in ledger.faults)
    counts["surveys"] = len(reports)
    counts = sum((report.counts for report in reports), counts)
    violations = [violation for report in reports for violation in report.violations]
    return Report(counts, [*violations, *suspects.check(ledger)])


def _surveys(
    wire: Wire,
    stop: Path,
    work: Sweep,
    surveyor: int,
    quiet: bool,
    files: Path | None,
    faults: list[Call],
) -> list[Report]:
    reports = []
    for turn in itertools.count():
        name = f"{work.seed}-{surveyor}-{turn}"
        path, memory = stop.with_name(f"{name}.jsonl"), Memory(f"s{secrets.token_hex(4)}")
        if stores := files and files / name:
            stores.mkdir()
        with closing(Log(path)) as log:
            shared = Shared(wire, log, memory.observe, work.patience, quiet)
            client = Surveyor(shared, memory, random.Random(name))
            client.survey(odd_schema(client.rng, work.cells), stores)
            shared.deadline = shared.now() + work.patience
            client.read_back()
            report = check([*load(path), *faults], is_recording=False)
            # Only now, since a purge would excuse a version that could not be read.
            shared.deadline = shared.now() + work.patience
            client.purge()
        found = [Violation(v.rule, f"{path.name}: {v.evidence}") for v in report.violations]
        del report.counts["faults: miscalculate"]  # The nemesis's own log counts the real ones.
        reports.append(Report(report.counts, found))
        if not found:
            path.unlink()
        if stores:
            shutil.rmtree(stores)
        if stop.exists():
            break
    return reports
