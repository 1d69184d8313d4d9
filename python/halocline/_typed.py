"""Whether the user wrote a value out, and so means that very value on every day.

A typed 2020 and the year of an array's last date are the same number. Only the code differs.
"""

import dis
import re
import sys
from collections.abc import Iterable, Iterator
from itertools import pairwise
from types import CodeType, FrameType
from typing import Any

import numpy as np

#: What a date that is given only in part is filled up with.
START = "00000101000000000000000"
#: The instructions that use a name.
NAMES = ("LOAD_FAST", "LOAD_NAME", "LOAD_GLOBAL", "LOAD_DEREF")
CONSTANTS = ("LOAD_CONST", "LOAD_SMALL_INT")


def is_typed(value: Any) -> bool:
    """Whether a number or a text is a constant of the calling code."""
    # Python has one object for each small integer, wherever that comes from.
    if isinstance(value, np.number | np.bool_) or (isinstance(value, int) and abs(value) <= 1024):
        # `tail` turns the sign of a count.
        number = float(value)
        return any(isinstance(it, int | float) and it in (number, abs(number)) for it in _nearby())
    return any(it is value for frame in _frames() for it in _flat(frame.f_code.co_consts))


def is_typed_date(date: Any, written: str) -> bool:
    """Whether the calling code has the text or the numbers that a date object is made from."""
    if isinstance(date, str):
        return False
    nearby = list(_nearby())
    texts = (digits(it) for it in nearby if isinstance(it, str))
    if any(it + START[len(it) :] == digits(written) for it in texts):
        return True
    return all(int(it) in nearby for it in re.findall(r"\d+", written)[:3])


def digits(date: str) -> str:
    """A date without whatever stands between its parts."""
    return re.sub(r"\D", "", date)


def _nearby() -> Iterator[object]:
    """The constants in the calls under way, in what defines the names they use, and in defaults."""
    names: set[object] = set()
    is_outer = False
    for frame in _own_frames():
        code = list(dis.get_instructions(frame.f_code))
        call = next(it for it in reversed(code) if it.offset <= frame.f_lasti)
        lines = set(_lines(call))
        used = (it for it in code if it.opname.startswith(NAMES) and _lines(it).start in lines)
        names.update(it for it in _flat(it.argval for it in used) if not _is_ours(frame, str(it)))
        for value, after in pairwise(code):
            if after.opname.startswith("STORE_") and not names.isdisjoint(_flat([after.argval])):
                lines.update(_lines(value) if value.opname in CONSTANTS or not is_outer else ())
            elif isinstance(after.argval, CodeType) and names & set(after.argval.co_varnames):
                yield from _flat([value.argval] if value.opname in CONSTANTS else [])
        loads = (it for it in code if it.opname in CONSTANTS)
        yield from _flat(it.argval for it in loads if _lines(it).start in lines)
        if frame.f_globals.get("__package__") != __package__:
            is_outer = True
        elif not is_outer:
            names.clear()


def _is_ours(frame: FrameType, name: str) -> bool:
    """Whether a name stands for a plan or a client, whose definition is not that of a value."""
    value = frame.f_locals.get(name, frame.f_globals.get(name))
    return type(value).__module__.startswith(f"{__package__}.")


def _lines(instruction: dis.Instruction) -> range:
    at = instruction.positions
    return range(at.lineno, at.end_lineno + 1) if at and at.lineno and at.end_lineno else range(0)


def _own_frames() -> Iterator[FrameType]:
    """The calls in this package, and in the module that is using it."""
    module = None
    for frame in _frames():
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        if module is None and package not in (__package__, "numpy", "pandas", "xarray"):
            module = frame.f_globals
        if package == __package__ or frame.f_globals is module:
            yield frame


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
