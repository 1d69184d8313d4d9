"""The limits on the tests themselves: `hangs.py` and `scripts/within`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support import assert_same_bytes

ROOT = Path(__file__).parents[2]
CASES = """
import ctypes, os, subprocess, time
from concurrent.futures import ThreadPoolExecutor
import pytest

def test_thread():
    with ThreadPoolExecutor() as pool:
        pool.submit(time.sleep, 600)

def test_child():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        child.wait()

def test_fork():
    os.fork()
    time.sleep(600)

def test_native():
    ctypes.PyDLL(None).sleep(600)

@pytest.fixture
def stuck():
    yield
    time.sleep(600)

def test_teardown_after_a_failure(stuck):
    assert False

def test_large_difference():
    assert bytes(range(256)) * 4096 == bytes(range(255, -1, -1)) * 4096
"""


def run_case(folder: Path, name: str, seconds: int) -> subprocess.CompletedProcess[str]:
    """Runs one of `CASES` as CI would, but with a lower limit."""
    (folder / "test_it.py").write_text(CASES)
    flags = ["-c", ROOT / "pyproject.toml", "--rootdir", folder, "-o", f"hang_seconds={seconds}"]
    # Without a folder of its own, it would first delete what earlier runs of the suite have left.
    flags += ["--basetemp", folder / "temp", "-n", 1, "--dist", "loadfile"]
    return subprocess.run(
        [sys.executable, "-m", "pytest", *map(str, flags), f"test_it.py::test_{name}"],
        cwd=folder,
        env=os.environ | {"CI": "true"},
        capture_output=True,
        text=True,
        check=False,
        timeout=300,
    )


@pytest.mark.parametrize("name", ["thread", "child", "fork", "native", "teardown_after_a_failure"])
def test_a_hang_fails_and_shows_where_it_was(tmp_path: Path, name: str) -> None:
    done = run_case(tmp_path, name, seconds=3)
    assert done.returncode == 1
    assert f"FAILED test_it.py::test_{name}" in done.stdout
    assert done.stderr.count("Timeout (0:00:03)") == 1
    assert 'test_it.py", line' in done.stderr


def test_a_large_difference_is_not_diffed(tmp_path: Path) -> None:
    assert "At index 0 diff" in run_case(tmp_path, "large_difference", seconds=120).stdout


@pytest.mark.parametrize(("limit", "end", "status"), [("0", "exit 3", 3), ("3s", "wait", 124)])
def test_nothing_outlives_a_command(limit: str, end: str, status: int) -> None:
    command = [ROOT / "scripts/within", limit, "sh", "-c", f"setsid sleep 600 & {end}"]
    # The output ends only when the sleeper has gone too.
    done = subprocess.run(list(map(str, command)), capture_output=True, check=False, timeout=300)
    assert done.returncode == status


def test_a_difference_in_bytes_is_placed_and_counted() -> None:
    with pytest.raises(
        AssertionError, match=r"2 of 4 bytes differ\. From byte 1: 62 63 64, not 78"
    ):
        assert_same_bytes(b"abcd", b"axcy")
