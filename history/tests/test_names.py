"""The linearizability search, against one that tries every order."""

import itertools
import random
from collections import Counter
from collections.abc import Sequence

from history.checker.names import Operation, first_impossible


def _legal(order: Sequence[Operation]) -> bool:
    if any(later.end < earlier.start for earlier, later in itertools.combinations(order, 2)):
        return False
    newest, current = 0, None
    for op in order:
        if op.kind == "commit" and op.version == newest + 1:
            newest = current = op.version
        elif op.kind == "purge" or (op.kind == "delete" and current):
            current = None
        elif op.kind != "read" or op.version != current:
            return False
    return True


def _random_history(rng: random.Random) -> list[Operation]:
    def span() -> tuple[float, float]:
        start = rng.random()
        return start, start + rng.random()

    operations = [Operation("commit", *span(), version) for version in (1, 2)]
    operations += [Operation("read", *span(), rng.choice([None, 1, 2])) for _ in range(2)]
    return operations + [Operation(rng.choice(["delete", "purge"]), *span()) for _ in range(2)]


def test_the_search_agrees_with_brute_force() -> None:
    rng = random.Random(0)
    verdicts: Counter[bool] = Counter()
    for _ in range(500):
        operations = _random_history(rng)
        possible = any(map(_legal, itertools.permutations(operations)))
        assert (first_impossible(operations) is None) == possible, list(map(str, operations))
        verdicts[possible] += 1
    assert min(verdicts[True], verdicts[False]) > 50


def test_two_jobs_cannot_both_replace_the_version_that_they_read() -> None:
    first, second = Operation("commit", 0, 1, 1), Operation("commit", 2, 4, 2, replaces=1)
    lost_update = Operation("commit", 3, 5, 3, replaces=1)
    assert first_impossible([first, second, lost_update]) is lost_update
