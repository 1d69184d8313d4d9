"""Saving a plan, for `halocline run`."""

import os
import shutil
from pathlib import Path
from uuid import uuid4

from ._graph import Step
from .errors import Invalid


def check_versions(last: Step) -> None:
    """Refuses a plan unless it says, of each array, which version a later run is to read."""
    for step in last.walk():
        if step.stored and not step.is_numbered:
            name = step.stored["name"]
            raise Invalid(
                f"a saved plan must say which version of {name} it reads; make it from "
                f'client.latest("{name}") to follow the array, or from client["{step}"] to read '
                "this version until it expires, by default a day after the array next changes"
            )


def replace_file(path: str | os.PathLike[str], contents: bytes) -> None:
    """Writes a file whole or not at all, so that a failure leaves the earlier plan as it was."""
    target = Path(path).resolve()
    draft = target.with_name(f".halocline-plan-{uuid4().hex}")
    try:
        mode = 0o600 if target.exists() else 0o666
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.write(contents)
            file.flush()
            os.fsync(file.fileno())
        if target.exists():
            shutil.copymode(target, draft)
        draft.replace(target)
    finally:
        draft.unlink(missing_ok=True)
