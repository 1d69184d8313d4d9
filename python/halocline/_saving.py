"""Saving a plan: writing its file, and saying what it will not follow as its arrays grow."""

from __future__ import annotations

import base64
import os
import re
import shutil
import warnings
from collections.abc import Container, Iterator
from pathlib import Path
from typing import TYPE_CHECKING
from uuid import uuid4

import numpy as np

from ._copied import Copy
from ._graph import Step
from ._select import Copied, label
from ._session import Json

if TYPE_CHECKING:
    from .plan import Plan

#: How the client writes a date object. Nobody types a date like this.
INSTANT = re.compile(r".*T.*\.\d{9}")
#: A plan has room for few steps, so beyond this many guards it checks whole arrays instead.
MOST_CHECKS = 8


def replace_file(path: str | os.PathLike[str], contents: bytes) -> None:
    """Writes a file whole or not at all, so that a failure leaves the earlier plan as it was."""
    target = Path(path).resolve()
    draft = target.with_name(f".halocline-plan-{uuid4().hex}")
    try:
        with draft.open("xb") as file:
            file.write(contents)
            file.flush()
            os.fsync(file.fileno())
        if target.exists():
            shutil.copymode(target, draft)
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)


def checks_of_times(plan: Plan) -> list[Step]:
    """Guards that refuse a run once the times that the plan's values came from have changed."""
    readings = list(dict.fromkeys(copy.reading for copy in _copies(plan._step)))
    if len(readings) <= MOST_CHECKS:
        return [_check(plan._plan(it.step), [it.name]) for it in readings]
    names = {it.name for it in readings}
    sources = {it.step.source().text: it.step.source() for it in readings}
    return [_check(plan._plan(source), names) for source in sources.values()]


def _copies(last: Step) -> Iterator[Copy]:
    """Many arrays have like times, so a value is put down to the plan's own if it can be."""
    followed, steps = last.followed(), list(last.walk())
    opened = {step.stored["name"] for step in steps if step.stored}
    for step in steps:
        own = [it for it in step.copies if it.reading.step.followed() <= followed]
        sure = [it for it in step.copies if it.is_sure]
        others = [it for it in sure[-1:] if it.reading.step.source().stored["name"] not in opened]
        yield from own if any(it.is_sure for it in own) else own + others


def _check(subject: Plan, names: Container[str]) -> Step:
    """A guard on the lengths and the last labels of some coordinates."""
    coords = [it for it in subject._ask(labels="true")["labels"]["coords"] if it["name"] in names]
    sizes = {dim: subject.sizes[dim] for coord in coords for dim in coord["dims"]}
    return subject._expecting(sizes=sizes, last=[_last_label(it) for it in coords])._step


def _last_label(coord: Json) -> Json:
    attrs = {name: it for name, it in coord["attrs"].items() if name in ("units", "calendar")}
    last = {"name": coord["name"], "dims": [], "attrs": attrs}
    if "text" in coord:
        return last | {"text": coord["text"][-1:]}
    cell = base64.b64decode(coord["data"])[-np.dtype(coord["dtype"]).itemsize :]
    return last | {"dtype": coord["dtype"], "data": base64.b64encode(cell).decode()}


def warn_of_fixed_times(plan: Plan) -> None:
    """Says which times were copied from an array that the saved plan will read anew at each run."""
    messages: list[str] = []
    for step in plan._step.walk():
        if step.op == "sel" and step.subject and step.subject.followed():
            for dim, at in step.arguments["ranges"].items():
                messages += _fixed_ends(plan._plan(step.subject), dim, at)
    guesses = (
        f"{it.guess} seems to be taken from the coordinate {it.reading.name!r}, so the saved plan "
        "will be refused once that changes; if it is meant for every day, type it in the call, or "
        "make the plan with a new client that has not read the times"
        for it in _copies(plan._step)
        if it.guess
    )
    wholes = (
        f"the saved plan holds values of the coordinate {it.reading.name!r}, so it will be refused "
        "once the array has grown"
        for it in _copies(plan._step)
        if it.reading.step.stored
    )
    for message in messages or dict.fromkeys(guesses) or dict.fromkeys(wholes):
        warnings.warn(message, stacklevel=3)


def _fixed_ends(subject: Plan, dim: str, at: object) -> Iterator[str]:
    """A message for each end of a selection that came from a DataArray or is the last time."""
    coord = subject._coord(dim)
    is_time = coord.dtype.kind in "MO" or "time" in dim.lower()
    ends = at if isinstance(at, dict) else {"only": at}
    for end, written in ends.items() if is_time else ():
        is_typed = isinstance(written, str) and not INSTANT.fullmatch(written)
        if isinstance(written, Copied) or (not is_typed and written == label(coord[-1])):
            shown = re.sub(r"(T00:00:00)?\.0{9}$", "", str(written))
            yield (
                f"the label {dim}={shown} is now fixed in the saved plan, so it cannot follow "
                f"the array as that grows; to count from the latest {dim}, write "
                f"isel({dim}={_by_index(subject, dim, end, written)}), or to keep this label, type "
                "it as text"
            )


def _by_index(subject: Plan, dim: str, end: str, written: object) -> str:
    """The same place as an index from the end, or else an example of one."""
    index = subject._coord(dim).to_index()
    places = (back for back in range(1, len(index) + 1) if label(index[-back]) == written)
    back = next(places, 1)
    if end == "only":
        return str(-back)
    return f"slice({-back}, None)" if end == "start" else f"slice(None, {1 - back or None})"
