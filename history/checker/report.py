"""Runs every check on a history, and says what it found."""

from collections import Counter
from dataclasses import dataclass

from history.checker import access, coverage, edits, jobs, names, owners, suspects, values, versions
from history.checker.ledger import Ledger, Violation
from history.checker.oracle import Oracle
from history.log import Call

_EXAMPLES = 3


@dataclass(frozen=True)
class Report:
    counts: Counter[str]
    violations: list[Violation]

    @property
    def broken(self) -> Counter[str]:
        return Counter(violation.rule for violation in self.violations)

    def __str__(self) -> str:
        lines = [f"{count:8} {what}" for what, count in sorted(self.counts.items())]
        for rule, count in self.broken.items():
            examples = [v.evidence for v in self.violations if v.rule == rule][:_EXAMPLES]
            lines += [f"\n{rule}: {count}", *(f"  {evidence}" for evidence in examples)]
        lines.append(f"\nFAILED: {dict(self.broken)}" if self.violations else "\nPASSED")
        return "\n".join(lines)


def check(calls: list[Call], is_recording: bool = True) -> Report:
    """A whole recording must also have exercised enough. One survey of a sweep need not."""
    ledger = Ledger([call for call in calls if not call.user])
    stewards = sorted((call for call in calls if call.user), key=lambda call: call.end)
    oracle = Oracle(ledger)
    counts = coverage.count(ledger, oracle)
    violations = [
        *values.check(ledger, oracle),
        *names.check(ledger),
        *versions.check(ledger, must_verify=is_recording),
        *jobs.check(ledger, oracle),
        *suspects.check(ledger),
        *edits.check(ledger, oracle),
        *owners.check(stewards, counts),
        *access.check(stewards, counts),
    ]
    if is_recording:
        violations += [*edits.check_reuse(ledger), *coverage.check(counts)]
    return Report(counts, violations)
