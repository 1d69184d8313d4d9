"""A history, indexed by request, job and version."""

from collections import defaultdict
from dataclasses import dataclass

from history.log import STARTS_JOB, Call, Json

Key = tuple[str, int]
"""A name and a version number."""


@dataclass(frozen=True)
class Violation:
    rule: str
    evidence: str


@dataclass(frozen=True)
class Commit:
    """A version, and the span of time within which it must have appeared."""

    job: Json
    start: float
    end: float


@dataclass(frozen=True)
class Removal:
    name: str
    purge: bool
    start: float
    end: float


def key_of(array: Json) -> Key:
    return array["name"], array["version"]


def source_of(job: Json) -> Key | None:
    """The version that a job computes from, or that a write starts from."""
    request = job["request"]
    return (
        (request.get("source", job["output"]), request["version"]) if "version" in request else None
    )


def opened_by(request: Json) -> list[Key]:
    """The versions that a request's steps open. The recorder names each, and no name twice."""
    return [(s["source"], s["version"]) for s in request.get("steps", []) if s["op"] == "open"]


def replaced_by(job: Json) -> int | None:
    """For a job that writes a name that it reads, the version that must still be current."""
    sources = [source_of(job), *opened_by(job["request"])]
    return next((key[1] for key in sources if key and key[0] == job["output"]), None)


class Ledger:
    def __init__(self, calls: list[Call]) -> None:
        self.calls = sorted(calls, key=lambda call: call.end)
        self.attempts: dict[str, list[Call]] = defaultdict(list)
        """The calls that carried each request id."""
        self.sightings: dict[int, list[tuple[Call, Json]]] = defaultdict(list)
        self.starters: dict[int, Call] = {}
        """For each job, the first reply to its request that named it."""
        self.grants: dict[str, Key] = {}
        self._finish_sent: dict[int, float] = {}
        outputs = [call.args["output"] for call in calls if "output" in call.args]
        self.prefix = outputs[0].split("-")[0] + "-" if outputs else ""
        for call in self.calls:
            self._index(call)
        self.jobs = {job: self.ending(job)[1] for job in self.sightings}
        self.commits = {
            key_of(job["result"]): self._commit(job) for job in self.jobs.values() if job["result"]
        }
        self.faults = [call for call in self.calls if call.op == "fault"]
        self.removals: dict[str, list[Removal]] = defaultdict(list)
        for attempts in self.attempts.values():
            if done := next((call for call in attempts if call.op == "delete" and call.ok), None):
                name, purge = done.args["name"], done.args["purge"] == "true"
                self.removals[name].append(Removal(name, purge, self.first_sent(done), done.end))

    def ours(self, name: str) -> bool:
        """Others may use the cluster too, under other names."""
        return name.startswith(self.prefix)

    def first_sent(self, call: Call) -> float:
        return min(attempt.start for attempt in self.attempts[call.args["request_id"]])

    def in_peace(self, call: Call) -> bool:
        """Whether a request was first sent when the faults were over."""
        return all(attempt.quiet for attempt in self.attempts[call.args["request_id"]])

    def miscalculations(self, start: float, end: float) -> list[Call]:
        """The `miscalculate` faults that overlap a span. Each lasts until its node is cleared."""
        overlapping = (fault for fault in self.faults if fault.start <= end and start <= fault.end)
        return [fault for fault in overlapping if fault.args["kind"] == "miscalculate"]

    def may_have_dropped_work(self, start: float, end: float) -> bool:
        """Whether a node that miscalculated can have been named or cleared within a span."""
        spans = (span for it in self.miscalculations(start, end) for span in self._changes(it))
        return any(after <= end and start <= before for after, before in spans)

    def _changes(self, fault: Call) -> list[tuple[float, float]]:
        """The spans in which `status` shows a fault's node to have been named, and cleared."""

        def names_it(status: Call) -> bool:
            return any(
                n["suspicion"] and n["url"] == fault.args["url"] for n in status.reply["nodes"]
            )

        statuses = [call for call in self.calls if call.op == "status" and call.ok]
        during = [call for call in statuses if fault.start <= call.end and call.start <= fault.end]
        if not (naming := list(filter(names_it, during))):
            return []
        unnamed = max([fault.start, *(it.start for it in during if it.end < naming[0].start)])
        return [(unnamed, naming[0].end), (naming[-1].start, fault.end)]

    def ending(self, job: int) -> tuple[Call, Json]:
        """The first sighting of a job's outcome, or the last one if it never ended."""
        seen = self.sightings[job]
        return next((pair for pair in seen if pair[1]["state"] != "running"), seen[-1])

    def original(self, job: int) -> Call | None:
        """The request that said what a job is to compute, looking through resubmits."""
        call = self.starters.get(job)
        return self.original(call.args["id"]) if call and call.op == "resubmit" else call

    def subject(self, call: Call) -> Key | None:
        """The one version that a call asks for, if it does."""
        if "path" in call.args:
            return self.grants[call.args["path"]]
        if "version" in call.args:
            return call.args.get("name") or call.args["source"], call.args["version"]
        return None

    def maybe_purged(self, key: Key, by: float) -> bool:
        commit = self.commits.get(key)
        born = commit.start if commit else 0.0
        return any(r.purge and r.start <= by and r.end >= born for r in self.removals[key[0]])

    def purged_while_current(self, name: str, start: float, end: float) -> bool:
        """Whether a version could have been current within a span, and then purged within it."""
        commits = {key[1]: commit for key, commit in self.commits.items() if key[0] == name}
        oldest = max(
            (number for number, commit in commits.items() if commit.end < start), default=0
        )
        removals = self.removals[name]
        return any(
            r.purge and r.start <= end and r.end >= max(start, commit.start)
            for number, commit in commits.items()
            if number >= oldest and commit.start <= end
            if not any(r.start > commit.end and r.end < start for r in removals)
            for r in removals
        )

    def surely_purged(self, key: Key, by: float) -> bool:
        born = self.commits[key].end
        return any(r.purge and r.start > born and r.end < by for r in self.removals[key[0]])

    def _index(self, call: Call) -> None:
        if "request_id" in call.args:
            self.attempts[call.args["request_id"]].append(call)
        if (job := call.job) and self.ours(job["output"]):
            self.sightings[job["id"]].append((call, job))
            if call.op in STARTS_JOB:
                self.starters.setdefault(job["id"], call)
        if call.op == "url" and call.ok:
            self.grants[call.reply["path"]] = key_of(call.args)
        if call.op == "finish":
            upload = call.args["id"]
            self._finish_sent[upload] = min(call.start, self._finish_sent.get(upload, call.start))

    def _commit(self, job: Json) -> Commit:
        starter = self.starters.get(job["id"])
        start = self._finish_sent.get(job["id"], self.first_sent(starter) if starter else 0.0)
        return Commit(job, start, self.ending(job["id"])[0].end)
