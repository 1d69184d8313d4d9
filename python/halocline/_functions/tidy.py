"""Making a written program short: no needless jumps, values or variables."""

from __future__ import annotations

from collections import Counter, defaultdict
from dataclasses import dataclass, replace

from .code import ONE, ZERO, Body, Buffer, Operation, Part, Statement, Variable, leaves, walk
from .ops import constant

#: Nodes allow 32.
DEEPEST_EXPRESSION = 24
JUMPS = ("leave", "continue", "return", "raise")


def tidied(body: Body) -> Body:
    body = _straightened(body, {("return", None)})
    size = None
    while size != (size := sum(1 for _ in walk(body))):
        body = _straightened(_only(body, _needed(body)), {("return", None)})
    _replace_single_cells(body)
    uses = Counter(it for statement in walk(body) for it in statement.reads())
    sets = Counter(it for statement in walk(body) for it in statement.sets)
    return _nested(body, {it for it, count in sets.items() if count == uses[it] == 1})


def _straightened(body: Body, needless: set[tuple[str, object]]) -> Body:
    """Without gaps, the `needless` jumps at its end, and blocks that nothing leaves."""
    flat = _without_gaps(body)
    result: Body = []
    for statement in flat:
        ending = needless if statement is flat[-1] else set()
        if (statement.kind, statement.label) in ending:
            continue
        if statement.kind == "block":
            ending = ending | {("leave", statement.label)}
        elif statement.kind in ("for", "while"):
            ending = {("continue", statement.label)}
        statement.bodies = [_straightened(it, ending) for it in statement.bodies]
        inner = statement.bodies[0] if statement.bodies else []
        if statement.kind == "block" and all(it.label is not statement.label for it in walk(inner)):
            result += inner
        elif statement.kind not in ("if", "for") or any(statement.bodies):
            result.append(statement)
    return result


def _without_gaps(body: Body) -> Body:
    flat: Body = []
    for statement in body:
        flat += _without_gaps(statement.bodies[0]) if statement.kind == "gap" else [statement]
    return flat


def _needed(body: Body) -> set[Statement]:
    """The statements on which an output, a failure or a jump depends."""
    makers: defaultdict[Variable | Buffer, list[Statement]] = defaultdict(list)
    parents: dict[Statement, Statement] = {}
    waiting = []
    for statement in walk(body):
        changed = statement.changed
        for made in [changed] if changed else statement.sets:
            makers[made].append(statement)
        parents |= {inner: statement for it in statement.bodies for inner in it}
        is_output = changed is not None and changed.role == "output"
        if is_output or statement.is_check or statement.kind in (*JUMPS, "while"):
            waiting.append(statement)
    needed = set()
    while waiting:
        if (statement := waiting.pop()) not in needed:
            needed.add(statement)
            waiting += [parents[statement]] if statement in parents else []
            waiting += [maker for it in statement.reads() for maker in makers.pop(it, ())]
    return needed


def _only(body: Body, needed: set[Statement]) -> Body:
    return [
        replace(it, bodies=[_only(inner, needed) for inner in it.bodies])
        for it in body
        if it in needed
    ]


def _replace_single_cells(body: Body) -> None:
    """Scratch of just one cell becomes a variable. A formula of whole arrays has no other."""
    uses: defaultdict[Buffer, list[Statement]] = defaultdict(list)
    for statement in walk(body):
        for it in (statement.changed, *statement.reads()):
            if isinstance(it, Buffer) and it.role == "scratch":
                uses[it].append(statement)
    for buffer, statements in uses.items():
        load = [Operation("load", (buffer, ZERO))]
        forms = {"allocate": [buffer, ONE], "store": [buffer, ZERO], "set": load}
        if all(it.parts[:2] == forms.get(it.kind) for it in statements):
            variable, zero = Variable(buffer.type), constant(buffer.type, 0)
            for use in statements:
                if use.kind == "set":
                    use.parts = [variable]
                else:
                    use.kind, use.sets, use.parts = "set", [variable], use.parts[2:] or [zero]


@dataclass
class _Movable:
    """A value that is used once, and that could still be worked out where it is used."""

    statement: Statement
    reads: set[Variable | Buffer]
    depth: int


def _nested(body: Body, used_once: set[Variable]) -> Body:
    """Moves each value that is used once into the expression that uses it."""
    movable: dict[Variable, _Movable] = {}
    moved = set()

    def filled(part: Part, user: Statement, is_lazy: bool) -> tuple[Part, int]:
        if isinstance(part, Operation):
            is_lazy |= part.name == "choose"
            inner = [filled(it, user, is_lazy) for it in part.parts]
            depth = max(depth for _, depth in inner) + 1
            return Operation(part.name, tuple(it for it, _ in inner)), depth
        found = movable.pop(part, None) if isinstance(part, Variable) else None
        if not found or found.depth >= DEEPEST_EXPRESSION:
            return part, 1
        source = found.statement
        if source.is_check and (is_lazy or source.place != user.place):
            return part, 1
        user.is_check |= source.is_check
        moved.add(source)
        return source.parts[0], found.depth

    for statement in body:
        parts = [filled(it, statement, False) for it in statement.parts]
        statement.parts = [it for it, _ in parts]
        statement.bodies = [_nested(it, used_once) for it in statement.bodies]
        changed = {it for inner in walk([statement]) for it in (inner.changed, *inner.sets)}
        for variable, it in list(movable.items()):
            is_passed = it.statement.is_check and (statement.kind != "set" or statement.is_check)
            if is_passed or not changed.isdisjoint(it.reads):
                del movable[variable]
        if statement.kind == "set" and statement.sets[0] in used_once:
            ((value, depth),) = parts
            movable[statement.sets[0]] = _Movable(statement, set(leaves(value)), depth)
    return [it for it in body if it not in moved]
