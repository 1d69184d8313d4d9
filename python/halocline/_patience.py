"""Ending calls that nobody waits for any more.

Only the main thread sees Ctrl-C. So the Rust client also calls `check` while it waits, on whichever
thread that is.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from .errors import Unavailable

#: How long a call may take that tidies up after an error or a Ctrl-C.
TIDY_SECONDS = 3.0

_REASONS: ContextVar[tuple[Callable[[], bool], ...]] = ContextVar("reasons", default=())


def check() -> None:
    """Raises if this thread's call should end."""
    if any(is_over() for is_over in _REASONS.get()):
        raise Unavailable("no node answered in time")


@contextmanager
def until(is_over: Callable[[], bool]) -> Iterator[None]:
    """Calls in this context, and in copies of it, end once `is_over` says so."""
    outer = _REASONS.set((*_REASONS.get(), is_over))
    try:
        yield
    finally:
        _REASONS.reset(outer)


@contextmanager
def briefly() -> Iterator[None]:
    """Calls in this context end after a few seconds."""
    deadline = time.monotonic() + TIDY_SECONDS
    with until(lambda: time.monotonic() > deadline):
        yield
