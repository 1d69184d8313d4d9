"""What the clients have learnt so far, from which they choose what to do next."""

import itertools
import threading

from history.log import STARTS_JOB, Call, Json

_RECENT = 40


class Memory:
    def __init__(self, prefix: str) -> None:
        self.prefix = prefix
        self.contended = [f"{prefix}-hot{index}" for index in range(4)]
        self.jobs: dict[int, Json] = {}
        self.arrays: dict[tuple[str, int], Json] = {}
        self.unsettled: dict[str, Call] = {}
        """Requests, by id, that may have taken effect although no reply says so."""
        self._settled: set[str] = set()
        self._serial = itertools.count()
        self._lock = threading.Lock()

    def fresh(self, kind: str) -> str:
        """A name or request id that has never been used."""
        return f"{self.prefix}-{kind}{next(self._serial)}"

    def observe(self, call: Call) -> None:
        with self._lock:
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

    def recent_arrays(self) -> list[Json]:
        with self._lock:
            return list(itertools.islice(reversed(self.arrays.values()), _RECENT))

    def all_arrays(self) -> list[Json]:
        with self._lock:
            return list(self.arrays.values())

    def recent_jobs(self) -> list[Json]:
        with self._lock:
            return list(itertools.islice(reversed(self.jobs.values()), _RECENT))
