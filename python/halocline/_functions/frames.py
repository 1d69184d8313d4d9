"""The names of one inlined call."""

from __future__ import annotations

import ast
import builtins
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field, replace
from functools import lru_cache
from types import FunctionType

from . import emit, values
from .code import FALSE
from .liveness import Function, Liveness
from .merging import Meeting
from .values import UNSET, Maybe, Value


@dataclass(frozen=True)
class Closure:
    """A function to inline, with its defaults and a way to find the names that it does not set."""

    node: Function
    name: str
    rules: emit.Rules
    default: Callable[[str], Value]
    outer: Callable[[str], Value]


@dataclass
class Frame:
    closure: Closure
    live: Liveness
    names: dict[str, Value]
    #: Where it was called.
    caller: emit.Position
    end: Meeting
    #: For each enclosing loop: what `break` and `continue` do.
    loops: list[tuple[Callable[[], None], Callable[[], None]]] = field(default_factory=list)
    #: Its names at a `return`, for its closures. They cannot be used if it has several.
    last_names: dict[str, Value] = field(default_factory=dict)
    is_mixed: bool = False
    #: That of the present statement. Only there may an expression assign a name.
    scope: emit.Scope | None = None
    born: int = field(default_factory=lambda: emit.writer().tick())

    def at(self, node: ast.AST) -> AbstractContextManager[None]:
        site, rules = (*self.caller.site, node), self.closure.rules
        if rules.is_library:
            return emit.at(replace(self.caller, rules=rules, site=site))
        place = f"{self.closure.name}, line {getattr(node, 'lineno', 0)}"
        return emit.at(emit.Position(rules, place, _text(node), site))

    def find(self, name: str) -> Value:
        if name not in self.names and name not in self.live.names:
            return self.closure.outer(name)
        if self.is_mixed:
            emit.refuse(f"{name} belongs to a call that has ended", "Pass it as an argument")
        value = self.names.get(name, UNSET)
        message = f"{name} is used before it is assigned"
        if value is UNSET:
            emit.fail(UnboundLocalError, message)
        if isinstance(value, Maybe):
            emit.fail_if(value.is_unset, UnboundLocalError, message)
            if value.value is UNSET or value.is_none == value.is_masked == FALSE:
                return None if value.value is UNSET else value.value
            return Maybe(value.value, value.is_none, FALSE, value.is_masked)
        return value

    def held(self, names: Sequence[str]) -> tuple[Value, ...]:
        return tuple(self.names.get(it, UNSET) for it in names)

    def hold(self, names: Sequence[str], held: Sequence[Value]) -> None:
        self.names = dict(zip(names, held, strict=True))


@lru_cache(maxsize=4096)
def _text(node: ast.AST) -> str:
    """Unparsing a long formula at each of its operators would take too long."""
    length = getattr(node, "end_col_offset", 0) - getattr(node, "col_offset", 0)
    is_long = length > 200 or getattr(node, "end_lineno", 0) > getattr(node, "lineno", 0) + 3
    if is_long and isinstance(node, ast.BinOp | ast.Assign | ast.Return):
        return ""
    text = ast.unparse(node).splitlines()[0]
    return text if len(text) <= 60 else f"{text[:59]}…"


def outside(function: FunctionType, name: str) -> Value:
    """A name from a closure, the globals or the builtins, frozen as it is now."""
    cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
    try:
        found = cells[name].cell_contents if name in cells else function.__globals__[name]
    except (KeyError, ValueError):
        if not hasattr(builtins, name):
            emit.refuse(f"{name} is not defined", "Define it before the call")
        found = getattr(builtins, name)
    return values.lifted(found)
