"""Using a package only if the caller's program does, since it is optional or slow to import."""

import sys
from importlib import import_module
from types import ModuleType


def imported(name: str) -> ModuleType | None:
    """The module, if its import has begun. This waits for another thread to finish that."""
    return import_module(name) if sys.modules.get(name) else None
