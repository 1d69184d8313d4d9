"""The last phase: settle every doubt, then read back all that should still exist."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from history.log import Call, Json, is_whole, was_thwarted
from history.recorder import inputs
from history.recorder.client import Client, pin
from history.recorder.files import Porter
from history.recorder.grower import BACKWARD, FORWARD, SMOOTH, Grower

_Item = TypeVar("_Item")
_THREADS = 8
_VERIFY_SECONDS_A_MIB = 10
"""A rare output has decades of empty hours, and so tens of thousands of tiny bricks."""


def run(client: Client, patience: float, files: Path | None = None) -> None:
    """Each step may retry for `patience` seconds. What is still in doubt then fails the check."""
    shared, memory = client.shared, client.memory
    shared.quiet = True

    def each(action: Callable[[_Item], object], items: Iterable[_Item]) -> None:
        shared.deadline = shared.now() + patience
        with ThreadPoolExecutor(_THREADS) as pool:
            list(pool.map(action, list(items)))

    def repeat(call: Call) -> None:
        client.call(call.op, call.args, call.cells)

    def end(job: Json) -> None:
        if job["state"] == "running" and job["request"]["kind"] in ("upload", "edit"):
            client.call("cancel", {"id": job["id"]})
        # Asking about ended jobs too shows whether the faults have changed their outcomes.
        client.await_end({**job, "state": "running"})

    def read_name(name: str) -> None:
        client.call("open", {"name": name})
        client.call("versions", {"name": name})

    def read_version(key: tuple[str, int]) -> None:
        args = {"name": key[0], "version": key[1]}
        if (read := client.call("cells", args)).ok:
            client.call("verify", args, grace=_VERIFY_SECONDS_A_MIB * (len(read.cells) >> 20))

    each(_await_repair, [client])
    each(repeat, memory.unsettled.values())
    each(_find_unknown_jobs, [client])
    each(end, memory.jobs.values())
    each(_await_repair, [client])
    each(client.resubmit_job, [job for job in memory.jobs.values() if was_thwarted(job)])
    each(_resubmit_in_peace, [client])
    if files:
        porter = Porter(shared, memory, client.rng)
        each(porter.import_series, [files])
        each(lambda array: porter.export_and_import(files, array), memory.versions(False)[:1])
    each(_grow_in_peace, [Grower(shared, memory, client.rng)])
    each(read_name, {job["output"] for job in memory.jobs.values()})
    each(read_version, memory.arrays)
    client.call("list", {})


def _await_repair(client: Client) -> None:
    while not client.shared.expired():
        status = client.call("status", {})
        if status.ok and is_whole(status.reply):
            return
        time.sleep(0.5)


def _find_unknown_jobs(client: Client) -> None:
    """Looks for jobs that no reply has named, such as a second one for one request id."""
    known = set(client.memory.jobs)
    newest = client.call("jobs", {"limit": 1})
    if known and newest.ok and newest.reply:
        for job in set(range(min(known), newest.reply[0]["id"] + 1)) - known:
            client.call("job", {"id": job, "wait": 0})


def _resubmit_in_peace(client: Client) -> None:
    """With no faults and no rivals, a second run of a job has nothing to compute."""
    schema = {**inputs.schema(client.rng), "dtype": "float64"}
    upload = client.put(client.memory.fresh("array"), schema)
    if upload and upload["result"]:
        steps = [{"op": "cumsum", "dim": "t"}]
        if job := client.submit(upload["result"], steps, client.memory.fresh("array"), reuse=True):
            client.resubmit_job(job)


def _grow_in_peace(grower: Grower) -> None:
    """Writes that a rerun must notice and profit from, a race, and an append sent twice."""
    name = grower.memory.fresh("grown")
    grower.found(name, 100)
    for steps, write in [
        (FORWARD, grower.append),
        (SMOOTH, grower.append),
        # A backward sum keeps only what follows the write, so that stays out of the last bricks.
        (BACKWARD, grower.rewrite_early_days),
    ]:
        if not (before := grower.call("open", {"name": name})).ok:
            return
        grower.rerun(name, steps)
        grower.finish(write(before.reply))
        grower.rerun(name, steps)
    if (last := grower.call("open", {"name": name})).ok:
        for edit in [grower.append(last.reply), grower.append(last.reply)]:
            if (job := grower.finish(edit)) and job["result"]:
                grower.call("labels", pin(job["result"]))
        grower.append(last.reply)
