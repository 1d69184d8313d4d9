"""Which of a function's names are still needed at each place where its paths meet."""

from __future__ import annotations

import ast
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import TypeAlias

Function: TypeAlias = ast.FunctionDef | ast.Lambda
Live: TypeAlias = frozenset[str]
COMPREHENSIONS = (ast.ListComp, ast.GeneratorExp, ast.SetComp, ast.DictComp)


def _own_nodes(node: ast.AST) -> Iterator[ast.AST]:
    """In order, without going into those that have names of their own."""
    for child in ast.iter_child_nodes(node):
        yield child
        if not isinstance(child, (ast.FunctionDef, ast.Lambda, *COMPREHENSIONS)):
            yield from _own_nodes(child)


@lru_cache(maxsize=4096)
def assigned(node: ast.AST) -> tuple[str, ...]:
    names: list[str | None] = []
    for it in _own_nodes(node):
        if isinstance(it, ast.Name) and not isinstance(it.ctx, ast.Load):
            names.append(it.id)
        elif isinstance(it, ast.arg):
            names.append(it.arg)
        elif isinstance(it, ast.FunctionDef | ast.ExceptHandler):
            names.append(it.name)
        elif isinstance(it, ast.alias):
            names.append(it.asname or it.name.partition(".")[0])
    declared = {name for it in _own_nodes(node) if isinstance(it, ast.Global) for name in it.names}
    return tuple(dict.fromkeys(it for it in names if it and it not in declared))


def _read(*nodes: ast.AST | None) -> Live:
    found = (it for node in nodes if node for it in ast.walk(node) if isinstance(it, ast.Name))
    return frozenset(it.id for it in found if isinstance(it.ctx, ast.Load))


@dataclass(frozen=True)
class _Exits:
    """What is needed after a `break`, after a `continue`, and everywhere."""

    broken: Live
    continued: Live
    always: Live


class Liveness:
    """Names are listed in the order in which the function first assigns them."""

    def __init__(self, function: Function) -> None:
        self.names = assigned(function)
        #: After a statement, at the head of a loop, and at the start of a `try`'s handlers.
        self.after: dict[ast.AST, tuple[str, ...]] = {}
        self.inside: dict[ast.AST, tuple[str, ...]] = {}
        if isinstance(function, ast.FunctionDef):
            nested = (it for it in _own_nodes(function) if isinstance(it, Function))
            nothing: Live = frozenset()
            self._before(function.body, nothing, _Exits(nothing, nothing, _read(*nested)))

    def _listed(self, live: Live) -> tuple[str, ...]:
        return tuple(it for it in self.names if it in live)

    def _before(self, body: Sequence[ast.stmt], live: Live, exits: _Exits) -> Live:
        live |= exits.always
        for node in reversed(body):
            self.after[node] = self._listed(live)
            live = self._before_one(node, live, exits) | exits.always
        return live

    def _before_one(self, node: ast.stmt, live: Live, exits: _Exits) -> Live:
        match node:
            case ast.If(test, yes, no):
                return _read(test) | self._before(yes, live, exits) | self._before(no, live, exits)
            case ast.For() | ast.While():
                is_for = isinstance(node, ast.For)
                own = node.target if isinstance(node, ast.For) else node.test
                head = self._before(node.orelse, live, exits) | _read(own)
                for _ in range(2):
                    turn = self._before(node.body, head, _Exits(live, head, exits.always))
                    head |= turn - _bound(own) if is_for else turn
                self.inside[node] = self._listed(head)
                return head | _read(getattr(node, "iter", None))
            case ast.Try(body, handlers, orelse):
                caught = exits.always.union(
                    *(self._before(it.body, live, exits) for it in handlers)
                )
                self.inside[node] = self._listed(caught)
                inner = _Exits(exits.broken, exits.continued, caught)
                return self._before(body, self._before(orelse, live, exits), inner)
            case ast.With(items, body):
                return _read(*items) | self._before(body, live, exits)
            case ast.Break():
                return exits.broken
            case ast.Continue():
                return exits.continued
            case ast.Return() | ast.Raise():
                return _read(node)
            case ast.Assign(targets):
                return live.difference(*map(_bound, targets)) | _read(node)
            case ast.AugAssign(ast.Name(name)):
                return live | _read(node) | {name}
        return live | _read(node)


def _bound(target: ast.AST) -> Live:
    found = (it for it in ast.walk(target) if isinstance(it, ast.Name))
    return frozenset(it.id for it in found if isinstance(it.ctx, ast.Store))


liveness = lru_cache(maxsize=1024)(Liveness)
