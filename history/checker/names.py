"""Promise 2: each name is a linearizable register, whose version numbers only rise.

The search moves through time with the set of states that the name could be in. Two facts keep that
set small: commits take effect in the order of their numbers, and a read can take effect as soon as
it matches, since it changes nothing.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal, NamedTuple

from history.checker.ledger import Ledger, Violation, replaced_by


@dataclass(frozen=True, eq=False)
class Operation:
    kind: Literal["commit", "read", "delete", "purge"]
    start: float
    end: float
    version: int | None = None
    """The version committed or read. None for a read that found no array."""
    via: str = ""
    replaces: int | None = None
    """For a job that writes the name that it reads, the version that must still be current."""

    def __str__(self) -> str:
        return f"[{self.start:.3f}, {self.end:.3f}] {self.kind} {self.version} {self.via}".strip()


class _State(NamedTuple):
    commits: int
    current: int | None
    early: frozenset[Operation]
    """The open operations that have already taken effect."""


def check(ledger: Ledger) -> Iterator[Violation]:
    for name, operations in _operations(ledger).items():
        if stuck := first_impossible(operations):
            writes = [op for op in operations if op.kind != "read" and op.start <= stuck.end]
            context = "; ".join(map(str, sorted(writes, key=lambda op: op.end)[-6:]))
            yield Violation("not-linearizable", f"{name}: no order allows {stuck}, after {context}")


def first_impossible(operations: list[Operation]) -> Operation | None:
    """The first operation to end that no order of those so far can explain."""
    commits = sorted(
        (op for op in operations if op.kind == "commit"), key=lambda op: op.version or 0
    )
    events = [(op.start, False, op) for op in operations] + [
        (op.end, True, op) for op in operations
    ]
    states = {_State(0, None, frozenset())}
    open_now: set[Operation] = set()
    for _, ends, op in sorted(events, key=lambda event: event[:2]):
        if not ends:
            open_now.add(op)
            continue
        reachable = _reachable(states, open_now, commits)
        states = {s._replace(early=s.early - {op}) for s in reachable if op in s.early}
        open_now.remove(op)
        if not states:
            return op
    return None


def _reachable(
    states: set[_State], open_now: set[Operation], commits: list[Operation]
) -> set[_State]:
    seen: set[_State] = set()
    frontier = list(states)
    while frontier:
        count, current, early = frontier.pop()
        early |= {op for op in open_now if op.kind == "read" and op.version == current}
        if (state := _State(count, current, early)) in seen:
            continue
        seen.add(state)
        waiting = open_now - early
        commit = commits[count] if count < len(commits) else None
        if commit and commit in waiting and commit.replaces in (None, current):
            frontier.append(_State(count + 1, commit.version, early | {commit}))
        # A purge also succeeds on a removed name, whose old versions it drops.
        for kind in ("purge",) if current is None else ("purge", "delete"):
            # Removals of one kind are interchangeable, so the most urgent goes first.
            if alike := [op for op in waiting if op.kind == kind]:
                frontier.append(_State(count, None, early | {min(alike, key=lambda op: op.end)}))
    return seen


def _operations(ledger: Ledger) -> dict[str, list[Operation]]:
    found: dict[str, list[Operation]] = defaultdict(list)
    for (name, version), commit in ledger.commits.items():
        via, replaces = f"by job {commit.job['id']}", replaced_by(commit.job)
        found[name].append(Operation("commit", commit.start, commit.end, version, via, replaces))
    for name, removals in ledger.removals.items():
        found[name] += [
            Operation("purge" if r.purge else "delete", r.start, r.end) for r in removals
        ]
    for call in ledger.calls:
        seen: dict[str, int | None] = {}
        # A retry is given the outcome of whichever attempt arrived first.
        start = ledger.first_sent(call) if "request_id" in call.args else call.start
        if call.op == "list" and call.ok:
            listed = {array["name"]: array["version"] for array in call.reply["arrays"]}
            end = call.reply["next"]
            covered = [name for name in found if end is None or name <= end]
            seen = {name: listed.get(name) for name in [*covered, *filter(ledger.ours, listed)]}
        elif call.edits or (call.op in ("open", "delete", "submit") and "version" not in call.args):
            name = call.args.get("name") or call.args.get("source") or call.args["output"]
            if call.status == 404:
                seen = {name: None}
            elif call.ok and call.op == "open":
                seen = {name: call.reply["version"]}
            elif call.job:
                seen = {name: call.job["request"].get("version")}
        for name, number in seen.items():
            via = f"by {call.op} at {call.node}"
            found[name].append(Operation("read", start, call.end, number, via))
    return found
