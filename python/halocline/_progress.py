"""A line that says how far a job has come, for a person who waits at a terminal or a notebook."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ._session import Json

#: A job that ends sooner shows nothing.
TICK_SECONDS = 1.0


def is_watched() -> bool:
    shell = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
    return shell is not None or (sys.stderr is not None and sys.stderr.isatty())


def words(progress: Json) -> str:
    if progress["place"]:
        return f"waiting, at place {progress['place']:,} in the queue"
    done = f"{progress['bricks_done']:,} of {progress['bricks_total']:,} bricks done"
    stage = f" in stage {progress['stage'] + 1} of {progress['stages']}"
    return f"running, with {done}{stage * (progress['stages'] > 1)}"


@contextmanager
def progress_line() -> Iterator[Callable[[Json], None]]:
    """Gives a function that shows a running job's record. The line is erased afterwards."""
    width = 0

    def show(record: Json) -> None:
        nonlocal width
        if is_watched():
            text = f"Job {record['id']}: {words(record['progress'])}".ljust(width)
            width = len(text)
            print(f"\r{text}", end="", file=sys.stderr, flush=True)

    try:
        yield show
    finally:
        if width:
            print(f"\r{' ' * width}\r", end="", file=sys.stderr, flush=True)
