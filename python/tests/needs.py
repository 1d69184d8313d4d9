"""A pytest plugin for the tests that need something which a machine may lack.

A test declares a need by using the fixture of that name, or with a `needs` mark. If the need is not
met, the test is left out, and the end of the report says so. With `CI=true` it runs anyway, and so
fails, unless the need is not `required_in_ci`. No test may skip itself, but one that shows a known
issue may be marked `xfail`. Run as a program, this file prints what would be left out.
"""

import os
import resource
import shutil
from collections.abc import Generator
from dataclasses import dataclass
from importlib.metadata import version
from importlib.util import find_spec
from pathlib import Path
from typing import TypeVar

import pytest
from packaging.version import Version

MINIO = os.environ.get("MINIO_BIN") or shutil.which("minio")
CHROMIUM = os.environ.get("CHROMIUM_BIN") or next(
    filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None
)
SAMPLES = Path(
    os.environ.get("HALOCLINE_SAMPLES") or Path(__file__).resolve().parents[3] / "shared" / "data"
)
OPEN_FILES = 7000
#: For a case whose expected result comes from NumPy, xarray or zarr, and is wrong in old releases.
NEWEST = pytest.mark.needs("newest_libraries")


@dataclass(frozen=True)
class Need:
    name: str
    met: bool
    #: Which tests are left out without it, and how to supply it.
    advice: str
    required_in_ci: bool = True


NEEDS = [
    Need(
        "minio",
        MINIO is not None,
        "the tests against an S3 server: put minio or micromamba on the PATH, or set MINIO_BIN",
    ),
    Need(
        "chromium",
        CHROMIUM is not None,
        "the dashboard's tests in a browser: put chromium on the PATH, or set CHROMIUM_BIN",
    ),
    Need(
        "many_open_files",
        not 0 < resource.getrlimit(resource.RLIMIT_NOFILE)[1] < OPEN_FILES,
        f"the tests of 5,000 connections: raise `ulimit -Hn` to {OPEN_FILES}",
    ),
    Need(
        "namespaces",
        os.geteuid() == 0 and all(map(shutil.which, ["cc", "nft", "ip", "mkfs.ext4", "ncgen"])),
        "the scripts of open bugs: run as root, with nftables, iproute2, e2fsprogs and netcdf-bin",
    ),
    Need(
        "newest_libraries",
        Version(version("xarray")) >= Version("2026.12"),
        "the cases that old releases of NumPy, xarray and zarr cannot do: use Python 3.12 or later",
        required_in_ci=False,
    ),
    Need(
        "numba",
        find_spec("numba") is not None,
        "the tests against numba, which lags behind NumPy: run scripts/test --oldest",
        required_in_ci=False,
    ),
    # These files belong to others, so they are not in the repository.
    Need(
        "sample_data",
        SAMPLES.is_dir(),
        "the tests on published files: set HALOCLINE_SAMPLES to their folder (docs/testing.md)",
        required_in_ci=False,
    ),
]


def waived() -> list[Need]:
    """The needs whose tests are left out."""
    in_ci = os.environ.get("CI") == "true"
    return [need for need in NEEDS if not need.met and not (in_ci and need.required_in_ci)]


@pytest.fixture(scope="session")
def minio() -> str:
    """The path of the MinIO server."""
    assert MINIO, "there is no minio on the PATH, and MINIO_BIN is not set"
    return MINIO


@pytest.fixture(scope="session")
def chromium() -> str:
    """The path of the browser."""
    assert CHROMIUM, "there is no chromium on the PATH, and CHROMIUM_BIN is not set"
    return CHROMIUM


@pytest.fixture(scope="session")
def many_open_files() -> None:
    """Lets this process open as many files as the system allows."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert not 0 < most < OPEN_FILES, f"only {most} files may be open"
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


@pytest.fixture(scope="session")
def sample_data() -> Path:
    """The folder of published sample files."""
    return SAMPLES


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    missing = {need.name for need in waived()}
    left_out = [item for item in items if missing & _needs_of(item)]
    config.hook.pytest_deselected(items=left_out)
    items[:] = [item for item in items if item not in left_out]


def _needs_of(item: pytest.Item) -> set[str]:
    """The names of a test's fixtures, and those in its `needs` marks."""
    marked = {name for mark in item.iter_markers("needs") for name in mark.args}
    return marked | set(getattr(item, "fixturenames", []))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    return _refuse_skip((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report() -> Generator[None, pytest.CollectReport, pytest.CollectReport]:
    return _refuse_skip((yield))


Report = TypeVar("Report", pytest.TestReport, pytest.CollectReport)


def _refuse_skip(report: Report) -> Report:
    # pytest reports an expected failure as skipped. One that did not run says so in its reason.
    reason = getattr(report, "wasxfail", None)
    if report.skipped and (reason is None or reason.startswith("[NOTRUN]")):
        report.outcome = "failed"
        report.longrepr = f"a test may not skip; declare its need in needs.py: {report.longrepr}"
        # pytest does not count a failure that still bears this attribute.
        vars(report).pop("wasxfail", None)
    return report


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    for need in waived():
        terminalreporter.write_line(f"Left out {need.advice}", yellow=True)


if __name__ == "__main__":
    for need in waived():
        print(need.advice)
