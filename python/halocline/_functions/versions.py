"""Which function of ours stands in for each of Python's, NumPy's and SciPy's."""

from __future__ import annotations

import importlib
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, reduce
from typing import Any, TypeVar

T = TypeVar("T")
ELSEWHERE = "Write it as a loop, or use it on compute() or to_xarray()"
#: By dotted name. The methods of values are under "ndarray", "list", "dict" and "str".
VERSIONS: dict[str, Any] = {}


@dataclass(frozen=True)
class Primitive:
    """A function that is not translated, but is called with values and writes the program."""

    work: Callable[..., Any]

    def __call__(self, *given: Any, **named: Any) -> Any:
        return self.work(*given, **named)


def version(*names: str) -> Callable[[T], T]:
    """Makes a function of the library, or a primitive, stand in for those of these names."""

    def register(function: T) -> T:
        VERSIONS.update(dict.fromkeys(names, function))
        return function

    return register


def primitive(*names: str) -> Callable[[Callable[..., Any]], Primitive]:
    return lambda work: version(*names)(Primitive(work))


@cache
def _loaded() -> dict[str, Any]:
    importlib.import_module(".library", __package__)
    return VERSIONS


def named(name: str) -> Any:
    return _loaded().get(name)


@cache
def _homes() -> dict[str, str]:
    """The module of each name. Nothing is imported, so SciPy need not be installed."""
    nested = ("scipy.", "numpy.linalg.", "numpy.fft.", "numpy.ma.")
    return {name: ".".join(name.split(".")[: 1 + name.startswith(nested)]) for name in _loaded()}


@cache
def _by_object(modules: tuple[str, ...]) -> dict[object, tuple[str, Any]]:
    found: dict[object, tuple[str, Any]] = {}
    for name, home in _homes().items():
        if home in modules:
            path = name.removeprefix(f"{home}.").split(".")
            own = vars(sys.modules[home]).get(path[0])
            own = reduce(lambda it, part: getattr(it, part, None), path[1:], own)
            if own is not None:
                found.setdefault(own, (name.removeprefix("builtins."), VERSIONS[name]))
    return found


def find(function: object) -> tuple[str, Any] | None:
    """The name of a function that has a version, and that version."""
    modules = tuple(it for it in _modules() if sys.modules.get(it))
    found = _by_object(modules)
    try:
        return found.get(function)
    except TypeError:
        return None


@cache
def _modules() -> list[str]:
    return sorted(set(_homes().values()))
