"""Saving a plan: writing its file, and saying what it will not follow as its arrays grow."""

from __future__ import annotations

import os
import re
import shutil
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING
from uuid import uuid4

from ._graph import Step
from ._select import Copied, label

if TYPE_CHECKING:
    from .plan import Plan

#: How the client writes a date object. Nobody types a date like this.
INSTANT = re.compile(r".*T.*\.\d{9}")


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


def warn_of_fixed_times(plan: Plan) -> None:
    """Says which times were copied from an array that the saved plan will read anew at each run."""
    for step in plan._step.walk():
        if step.op != "sel" or step.subject is None or not _is_followed(step.subject):
            continue
        for dim, at in step.arguments["ranges"].items():
            for message in _fixed_ends(plan._plan(step.subject), dim, at):
                warnings.warn(message, stacklevel=3)


def _is_followed(step: Step) -> bool:
    return any(it.stored and not it.is_numbered for it in step.walk())


def _fixed_ends(subject: Plan, dim: str, at: object) -> Iterator[str]:
    """A message for each end of a selection that came from a DataArray or is the last time."""
    coord = subject[dim]
    is_time = coord.dtype.kind in "MO" or "time" in dim.lower()
    ends = at if isinstance(at, dict) else {"only": at}
    for end, written in ends.items() if is_time else ():
        is_typed = isinstance(written, str) and not INSTANT.fullmatch(written)
        if isinstance(written, Copied) or (not is_typed and written == label(coord[-1])):
            shown = re.sub(r"(T00:00:00)?\.0{9}$", "", str(written))
            yield (
                f"the label {dim}={shown} is now fixed in the saved plan, so every run selects by "
                f"it, however the array grows; to count from the latest {dim}, write "
                f"isel({dim}={_by_index(subject, dim, end, written)}), or to keep this label, type "
                "it as text"
            )


def _by_index(subject: Plan, dim: str, end: str, written: object) -> str:
    """The same place as an index from the end, or else an example of one."""
    index = subject[dim].to_index()
    places = (back for back in range(1, len(index) + 1) if label(index[-back]) == written)
    back = next(places, 1)
    if end == "only":
        return str(-back)
    return f"slice({-back}, None)" if end == "start" else f"slice(None, {1 - back or None})"
