"""A pytest plugin that makes every test end, and names each failure as it happens.

An exception cannot end a test that waits for a thread or a child, or that is stuck in native code.
So at the limit the interpreter's watchdog, which needs no lock or signal, prints every thread's
stack and ends the process.
"""

import faulthandler
import os
import signal
import sys
from collections.abc import Generator

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addini("hang_seconds", "the limit on a test, and on its teardown", type="int")


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(Watchdog(config))


class Watchdog:
    def __init__(self, config: pytest.Config) -> None:
        self._config = config
        self._seconds: int = config.getini("hang_seconds")
        # While a test runs, the usual descriptor leads to pytest's capture.
        self._stderr = os.dup(sys.stderr.fileno())
        # A forked child holds its worker's pipes open, which would hide the worker's end.
        os.register_at_fork(after_in_child=lambda: signal.alarm(self._seconds))

    def _start(self) -> None:
        faulthandler.dump_traceback_later(self._seconds, exit=True, file=self._stderr)

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_protocol(self) -> Generator[None, object, object]:
        self._start()
        try:
            with pytest.MonkeyPatch.context() as patch:
                # If it sees this, pytest diffs a failed comparison in full: minutes for 64 KiB.
                patch.delenv("CI", raising=False)
                return (yield)
        finally:
            faulthandler.cancel_dump_traceback_later()

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_teardown(self) -> None:
        # pytest stops the watchdog when a test fails.
        self._start()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        # The full report comes at the end, which a run that meets its deadline never reaches.
        if report.failed:
            errors = [line for line in report.longreprtext.splitlines() if line.startswith("E ")]
            lines = ["", f"FAILED {report.nodeid}", *errors[:10]]
            self._config.get_terminal_writer().line("\n".join(line[:300] for line in lines))
