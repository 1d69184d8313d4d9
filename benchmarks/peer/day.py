"""Replays the lab day that `halocline bench day --save-schedule` wrote.

Dask is given every ease: a small job is one task, which goes before all others and is not synced.
"""

import json
import math
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from distributed import wait

from . import kernels
from .bench import Bench
from .check import check
from .data import sides_of, whole
from .store import Layout, Stored
from .tuned import Job, read

# As in `halocline bench day`: a job that takes longer has failed, and this many are checked.
LONGEST_WAIT = 120
CHECKED = 40
IN_FLIGHT = 4096
RUNS_ALONE = 3
# The first small jobs can be slow, so this many are played beforehand and reported apart.
WARM_UP = 60
SMALL_PRIORITY, MEDIUM_PRIORITY = 2, 1


@dataclass(frozen=True)
class Arrival:
    at: float
    is_small: bool
    job: Job


def replay(bench: Bench, schedule: Path) -> None:
    """Times the whole-array job alone, the small jobs alone, and then all together."""
    earlier = _earlier(bench)
    alone = [_whole(bench) for _ in range(RUNS_ALONE)]
    print("whole-array cumsum, alone:", _seconds(alone), flush=True)

    for phase, count in (("warm-up", WARM_UP), ("alone", None)):
        small = [one for one in _load(schedule, bench.source, earlier) if one.is_small][:count]
        _report(bench, phase, small, _play(bench, small))

    arrivals, is_over = _load(schedule, bench.source, earlier), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        beside = pool.submit(_repeat, bench, is_over)
        try:
            waits = _play(bench, arrivals)
        finally:
            is_over.set()
    print("whole-array cumsum, together:", _seconds(beside.result()), flush=True)
    _report(bench, "together", arrivals, waits)
    earlier.remove()


def _earlier(bench: Bench) -> Stored:
    """A job's output for others to read: the last tenth of the source, filled."""
    job = bench.whole_job("ffill")
    times = job.window[0].stop
    job = replace(job, window=(slice(times * 9 // 10, times), *job.window[1:]))
    bench.time(job)
    return job.output


def _load(schedule: Path, source: Stored, earlier: Stored) -> list[Arrival]:
    arrivals = []
    for entry in json.loads(schedule.read_text()):
        window = tuple(slice(axis["start"], axis["end"]) for axis in entry["window"])
        array = earlier if entry["is_on_earlier"] else source
        job = Job(entry["operation"], array, window, source.sibling(), wrap=False)
        at = entry["at"]["secs"] + entry["at"]["nanos"] / 1e9
        arrivals.append(Arrival(at, entry["is_small"], job))
    return arrivals


def _whole(bench: Bench) -> float:
    job = bench.whole_job("cumsum")
    seconds, _ = bench.time(job)
    job.output.remove()
    return seconds


def _repeat(bench: Bench, is_over: threading.Event) -> list[float]:
    times = []
    while not is_over.is_set():
        times.append(_whole(bench))
    # The last run had the cluster to itself for a while.
    return times[:-1] or times


def _play(bench: Bench, arrivals: list[Arrival]) -> list[float]:
    """Submits each job when it is due, and returns the seconds that each waited from then."""
    start, waits = time.perf_counter(), []
    with ThreadPoolExecutor(IN_FLIGHT) as pool:
        for arrival in arrivals:
            time.sleep(max(0, start + arrival.at - time.perf_counter()))
            waits.append(pool.submit(_one, bench, arrival, start + arrival.at))
    return [waited.result() for waited in waits]


def _one(bench: Bench, arrival: Arrival, due: float) -> float:
    job, client = arrival.job, bench.client
    if arrival.is_small:
        codec = bench.layout.codec
        futures = [client.submit(_small, job, codec, priority=SMALL_PRIORITY, pure=False)]
    else:
        futures = bench.start(job, MEDIUM_PRIORITY)
    try:
        wait(futures, timeout=LONGEST_WAIT)
    except TimeoutError:
        return math.inf
    is_done = all(future.status == "finished" for future in futures)
    return time.perf_counter() - due if is_done else math.inf


def _small(job: Job, codec: str) -> None:
    sides = sides_of(job.window)
    cells = kernels.apply(job.name, read(job, whole(sides)), job.wrap)
    job.output.create(sides, Layout(sides, None, codec, "."))[...] = cells


def _report(bench: Bench, phase: str, arrivals: list[Arrival], waits: list[float]) -> None:
    """Prints the percentiles, checks a sample of the outputs, and removes them all."""
    played = list(zip(arrivals, waits, strict=True))
    for is_small, kind in ((True, "small jobs"), (False, "jobs of 1 to 10%")):
        if ranked := sorted(waited for one, waited in played if one.is_small == is_small):
            ranks = {p: math.ceil(len(ranked) * p / 100) for p in (50, 95, 99, 100)}
            shown = ", ".join(f"p{p} {ranked[rank - 1] * 1e3:.0f}" for p, rank in ranks.items())
            failed = ranked.count(math.inf)
            print(f"{kind}, {phase}: {shown} ms, of {len(ranked)}; {failed} failed", flush=True)
    done = [one.job for one, waited in played if waited < math.inf]
    sample = random.sample(done, min(CHECKED, len(done)))
    bench.client.gather(bench.client.map(check, sample, pure=False))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(Stored.remove, (job.output for job in done)))


def _seconds(times: list[float]) -> str:
    return f"mean {statistics.mean(times):.2f}, max {max(times):.2f} s, of {len(times)}"
