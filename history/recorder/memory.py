"""What the clients have learnt so far, from which they choose what to do next."""

import itertools
import threading
from collections import Counter

from history.log import STARTS_JOB, STEPS, Call, Json, kinds_of

_RECENT = 40


class Memory:
    def __init__(self, prefix: str) -> None:
        self.prefix = prefix
        self.contended = [f"{prefix}-hot{index}" for index in range(4)]
        self.archives = [f"{prefix}-grown-{kind}" for kind in ("dated", "plain")]
        self.jobs: dict[int, Json] = {}
        self.arrays: dict[tuple[str, int], Json] = {}
        self.unsettled: dict[str, Call] = {}
        """Requests, by id, that may have taken effect although no reply says so."""
        self.exercised: Counter[str] = Counter(dict.fromkeys(STEPS, 0))
        """For each kind of step, how many versions that it helped to make have been read."""
        self._read: set[tuple[str, int]] = set()
        self._settled: set[str] = set()
        self._serial = itertools.count()
        self._lock = threading.Lock()

    def fresh(self, kind: str) -> str:
        """A name or request id that has never been used."""
        return f"{self.prefix}-{kind}{next(self._serial)}"

    def next_kind(self) -> str:
        """One of the kinds of step that have been exercised least."""
        with self._lock:
            return sorted(STEPS, key=self.exercised.__getitem__)[next(self._serial) % 7]

    def observe(self, call: Call) -> None:
        with self._lock:
            if call.op == "cells" and call.ok:
                key = call.args["name"], call.args["version"]
                if key in self.arrays and key not in self._read:
                    self._read.add(key)
                    self.exercised.update(kinds_of(self.arrays[key]["made_by"]) & set(STEPS))
            if call.op in (*STARTS_JOB, "delete"):
                request = call.args["request_id"]
                if call.ok:
                    self._settled.add(request)
                    self.unsettled.pop(request, None)
                elif call.unknown and request not in self._settled:
                    self.unsettled[request] = call
            if (job := call.job) and job["output"].startswith(self.prefix):
                if self.jobs.get(job["id"], job)["state"] == "running" or job["ended_ms"]:
                    self.jobs[job["id"]] = job
                if array := job["result"]:
                    self.arrays[array["name"], array["version"]] = array

    def versions(self, grown: bool, recent: bool = False) -> list[Json]:
        """The versions of the archives and their outputs, or else of the other arrays."""
        with self._lock:
            found = (a for a in reversed(self.arrays.values()) if ("-grown" in a["name"]) == grown)
            return list(itertools.islice(found, _RECENT if recent else None))

    def has_room(self, array: Json) -> bool:
        """Whether `t` is sure to be able to grow.

        An output keeps the layout of an operand, in which only the first dimension can. So `t`
        must have come first all along, and not just since the ones before it were dropped.
        """
        waiting, seen = [array], set()
        while waiting:
            array = waiting.pop()
            if array["dims"][:1] != ["t"]:
                return False
            made = array["made_by"]
            for it in [made, *made.get("steps", [])]:
                if "source" not in it or (key := (it["source"], it["version"])) in seen:
                    continue
                if key not in self.arrays:
                    return False
                if it is made or "t" in self.arrays[key]["dims"]:
                    seen.add(key)
                    waiting.append(self.arrays[key])
        return True

    def recent_jobs(self) -> list[Json]:
        """Leaves out those on the archives."""
        with self._lock:
            found = (job for job in reversed(self.jobs.values()) if "-grown" not in job["output"])
            return list(itertools.islice(found, _RECENT))
