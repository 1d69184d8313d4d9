"""Each script shows an open bug on real nodes, and so is expected to fail.

A script exits with 1 while its bug exists, 0 once it is fixed, and 2 if its set-up failed.
`--control` leaves out its trigger. A fix brings a quick test of its own, and deletes the script.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("scripts/*.py"))
#: These depend on timing or on a node's peak memory, so no outcome of theirs fails a run.
UNSTEADY = (HERE / "unsteady.txt").read_text().split()


class BugShown(Exception):
    """The script has found what it looks for."""


def case(script: Path) -> object:
    is_steady = script.stem not in UNSTEADY
    outcome = BugShown if is_steady else Exception
    mark = pytest.mark.xfail(reason="an open bug", strict=is_steady, raises=outcome)
    return pytest.param(script, id=script.stem, marks=mark)


def test_only_scripts_are_listed_as_unsteady() -> None:
    assert set(UNSTEADY) <= {script.stem for script in SCRIPTS}


@pytest.mark.needs("namespaces")
@pytest.mark.parametrize("script", [case(it) for it in SCRIPTS])
def test_script(script: Path) -> None:
    binary = os.path.dirname(os.environ.get("HALOCLINE_BIN", sys.executable))
    env = {
        "PATH": os.pathsep.join([binary, os.environ["PATH"]]),
        "PYTHONPATH": os.pathsep.join([str(HERE / "support"), str(HERE.parent / "python")]),
    }
    command = [sys.executable, "-B", str(script)]
    done = subprocess.run(command, env=os.environ | env, timeout=300, check=False)
    if done.returncode == 1:
        raise BugShown
    done.check_returncode()


# With no cases it would be skipped, which no test may be.
if not SCRIPTS:
    del test_script
