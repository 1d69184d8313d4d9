"""Whether the user wrote a value out, and so means that very value on every day.

A typed 2020 and the year of an array's last date are the same number. Only the code differs.
"""

import dis
import re
import sys
from collections.abc import Iterable, Iterator
from itertools import pairwise
from types import FrameType
from typing import Any

import numpy as np

#: What a date that is given only in part is filled up with.
START = "0000-01-01T00:00:00.000000000"


def is_typed(value: Any) -> bool:
    """Whether a number or a text is a constant of the calling code."""
    # Python has one object for each small integer, wherever that comes from.
    if isinstance(value, np.number | np.bool_) or (isinstance(value, int) and abs(value) <= 1024):
        # `tail` turns the sign of a count.
        size = abs(np.asarray(value).astype(float))
        return any(isinstance(it, int | float) and abs(it) == size for it in _nearby())
    return any(it is value for frame in _frames() for it in _flat(frame.f_code.co_consts))


def is_typed_date(date: Any, written: str) -> bool:
    """Whether the calling code has the text or the numbers that a date object is made from."""
    if isinstance(date, str):
        return False
    nearby = list(_nearby())
    texts = (it.replace(" ", "T") for it in nearby if isinstance(it, str))
    numbers = (int(it) for it in re.findall(r"\d+", written)[:3])
    return any(it + START[len(it) :] == written for it in texts) or all(
        it in nearby for it in numbers
    )


def _nearby() -> Iterator[object]:
    """The constants in the user's call, and those that the code around it gives names to."""
    for frame in _frames():
        code = list(dis.get_instructions(frame.f_code))
        call = next(it for it in reversed(code) if it.offset <= frame.f_lasti).positions
        lines = range(call.lineno or 0, (call.end_lineno or 0) + 1) if call else range(0)
        for load, after in pairwise(code):
            is_in_call = load.positions is not None and load.positions.lineno in lines
            is_named = after.opname.startswith("STORE_")
            if load.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and (is_in_call or is_named):
                yield from _flat([load.argval])
        if frame.f_globals.get("__package__") != __package__:
            return


def _frames() -> Iterator[FrameType]:
    """The calls under way, from the innermost, without those that are judging a value."""
    frame: FrameType | None = sys._getframe()
    while frame:
        if frame.f_globals.get("__name__") not in (__name__, f"{__package__}._copied"):
            yield frame
        frame = frame.f_back


def _flat(constants: Iterable[object]) -> Iterator[object]:
    for it in constants:
        if isinstance(it, slice):
            yield from (it.start, it.stop)
        elif isinstance(it, tuple | frozenset):
            yield from _flat(it)
        else:
            yield it
