"""A dataset is written and read whole, or not at all."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from history.checker.ledger import Violation
from history.checker.report import Report
from history.log import Call

#: The cells of each variable, by its array's name and in the record's order.
_Content = dict[str, bytes]
_DUE = ("overwrites", "appends", "restores", "refused publications", "compared reads")
#: The refusals that a rival, a fault or the end of a batch explains.
_REFUSALS = {"publish": (409, 410)} | dict.fromkeys(["restore", "upload", "part", "finish"], (409,))


def check_datasets(calls: list[Call]) -> Report:
    counts = Counter(f"faults: {call.args['kind']}" for call in calls if call.op == "fault")
    violations = [*_replies(calls, counts)]
    for name in {call.args["name"] for call in calls if call.op == "publish"}:
        violations += _Dataset(name, calls, counts).check()
    violations += [Violation("too-thin", f"no {it}") for it in _DUE if not counts[it]]
    return Report(counts, violations)


def _replies(calls: list[Call], counts: Counter[str]) -> Iterator[Violation]:
    """Each change has one outcome, and a batch's end agrees with that of its publication."""
    outcomes: dict[str, set[int | None]] = defaultdict(set)
    for call in calls:
        key = call.args.get("batch") or call.args.get("request_id", "")
        counts["replies: none"] += call.unknown
        if call.op in ("publish", "restore", "end_batch"):
            outcomes[key] |= set() if call.unknown else {_number(call)}
        if call.op == "publish" and not (call.ok or call.unknown):
            counts["refused publications"] += 1
        if not (call.ok or call.unknown or call.status in _REFUSALS.get(call.op, ())):
            is_read = call.op in ("dataset", "cells")
            yield Violation("lost" if is_read else "unexpected-error", str(call))
    for key, numbers in outcomes.items():
        if len(numbers) != 1:
            yield Violation("outcome-changed" if numbers else "unsettled", f"{key}: {numbers}")


def _number(call: Call) -> int | None:
    """The version of the record that a reply gives."""
    if not call.ok:
        return None
    reply = (call.reply["published"] or {}) if call.op == "end_batch" else call.reply
    number: int | None = reply.get("version" if call.op == "restore" else "record")
    return number


class _Dataset:
    def __init__(self, name: str, calls: list[Call], counts: Counter[str]) -> None:
        self._name, self._calls, self._counts = name, calls, counts
        self._own = [it for it in calls if it.args.get("name") == name]
        self._contents: dict[int, _Content] = {}

    def check(self) -> list[Violation]:
        return [*self._replay(), *self._order(), *self._reads()]

    def _replay(self) -> Iterator[Violation]:
        """Works out each version's cells from what its write sent."""
        uploads = (it for it in self._calls if it.op == "upload")
        sent = {(it.args["batch"], it.args["output"]): it.cells for it in uploads}
        writes: dict[int, Call] = {}
        for call in self._own:
            number = call.op != "dataset" and _number(call)
            if number and writes.setdefault(number, call).args != call.args:
                yield Violation("number-reused", f"{writes[number]} and {call}")
        for number, call in sorted(writes.items()):
            if call.op == "restore":
                self._counts["restores"] += 1
                self._contents[number] = self._contents.get(call.args["version"], {})
                continue
            onto = call.args.get("onto")
            self._counts["appends" if onto else "overwrites"] += 1
            if onto and onto != max(self._contents, default=None):
                yield Violation("not-linearizable", f"it replaced a later version: {call}")
            old = self._contents.get(onto, {}) if onto else {}
            arrays = [f"{self._name}.{it}" for it in call.args["variables"]]
            self._contents[number] = {
                it: old.get(it, b"") + sent[call.args["batch"], it] for it in arrays
            }

    def _order(self) -> Iterator[Violation]:
        """No call finds an older version than one that had ended, or one that nobody had sent."""
        asked: dict[str, float] = {}
        for call in sorted(self._own, key=lambda it: it.start):
            asked.setdefault(call.args.get("request_id", ""), call.start)
        # A write may take effect at any time after its first try.
        events = []
        sent_at: dict[int, float] = {}
        for call in self._own:
            is_open = call.op == "dataset"
            if (number := _number(call)) and not (is_open and "version" in call.args):
                start = call.start if is_open else asked[call.args["request_id"]]
                events += [(start, False, number, call), (call.end, True, number, call)]
                sent_at |= {} if is_open else {number: start}
        newest = 0
        for moment, is_end, number, call in sorted(events, key=lambda it: it[:3]):
            if moment < sent_at.get(number, 0) if is_end else number < newest:
                yield Violation("not-linearizable", f"{newest} had been seen: {call} {call.reply}")
            newest = max(newest, number) if is_end else newest

    def _reads(self) -> Iterator[Violation]:
        """The variables that go with a record have the cells of that record's write."""
        due: dict[tuple[str, int], set[bytes]] = defaultdict(set)
        for call in self._own:
            if call.op == "restore" or not (number := _number(call)):
                continue
            if number not in self._contents or number != call.args.get("version", number):
                yield Violation("uncommitted-visible", f"{call} {call.reply}")
                continue
            content = self._contents[number].items()
            for (array, cells), version in zip(content, call.reply["variables"], strict=False):
                due[array, version].add(cells)
        mixed = (key for key, cells in due.items() if len(cells) > 1)
        yield from (Violation("mixed-read", f"{key} goes with two writes") for key in mixed)
        unread = set(due)
        for call in self._calls:
            key = call.args.get("name", ""), call.args.get("version", 0)
            if call.op == "cells" and call.ok and key in due:
                self._counts["compared reads"] += 1
                unread -= {key} if call.quiet else set()
                if call.cells not in due[key]:
                    yield Violation("wrong-cells", str(call))
        yield from (Violation("lost", f"{key} is unreadable at the end") for key in unread)
