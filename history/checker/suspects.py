"""Only a node that miscalculates is named a suspect, and only it explains a disagreement."""

from collections.abc import Iterator

from history.checker.ledger import Ledger, Violation


def check(ledger: Ledger) -> Iterator[Violation]:
    for call in ledger.calls:
        if call.op == "status" and call.ok:
            spoiled = {fault.args["url"] for fault in ledger.miscalculations(call.start, call.end)}
            for node in call.reply["nodes"]:
                if node["suspicion"] and node["url"] not in spoiled:
                    yield Violation("wrongly-suspected", f"{node} is sound: {call}")
    for number, starter in ledger.starters.items():
        seen, job = ledger.ending(number)
        excused = ledger.miscalculations(ledger.first_sent(starter), seen.end)
        if job["stats"].get("disagreements") and not excused:
            yield Violation("disagreed", f"sound machines computed different bricks: {job}")
