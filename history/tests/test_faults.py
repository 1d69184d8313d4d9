"""Runs in which nodes fail, come and go."""

from pathlib import Path

import pytest

from history.tests.faulting import TOGETHER, check_run


@pytest.mark.parametrize("kinds", TOGETHER.values(), ids=list(TOGETHER))
def test_promises_hold_while_nodes_fail(
    binary: str, tmp_path: Path, kinds: tuple[str, ...]
) -> None:
    check_run(binary, tmp_path, kinds)
