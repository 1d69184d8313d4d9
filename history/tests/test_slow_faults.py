"""A run for each of the remaining faults. They are in a file of their own to run in parallel."""

from pathlib import Path

import pytest

from history.tests.faulting import ALONE, check_run


@pytest.mark.parametrize("kind", ALONE)
def test_promises_hold_through_a_fault(binary: str, tmp_path: Path, kind: str) -> None:
    check_run(binary, tmp_path, (kind,))
