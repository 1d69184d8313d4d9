"""Python's expressions."""

from __future__ import annotations

import ast
from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import replace

from ..errors import Unsupported
from . import (
    calls,
    dimensionless,
    emit,
    lists,
    members,
    merging,
    operators,
    ops,
    sequences,
    statements,
    values,
)
from .code import FALSE, TRUE, Atom
from .frames import Closure, Frame
from .liveness import Function
from .numbers import boolean
from .values import UNSET, List, Message, Value

REMEDIES = {
    ast.NamedExpr: "Assign it on a line of its own",
    ast.GeneratorExp: "Use a list comprehension",
    ast.Yield: "Return a list",
}
CHANGING_METHODS = ("pop", "append", "extend", "insert", "clear", "reverse", "sort", "fill")


def value(frame: Frame, node: ast.expr) -> Value:
    if isinstance(node, ast.Constant):
        return values.lifted(node.value)
    with frame.at(node):
        result = _value(frame, node)
        return values.definite(result) if isinstance(result, values.Conflict) else result


def _value(frame: Frame, node: ast.expr) -> Value:
    match node:
        case ast.Name(name):
            return frame.find(name)
        case ast.Attribute(owner, name):
            return members.attribute(value(frame, owner), name)
        case ast.Subscript(owner, key):
            name = (
                owner.id
                if isinstance(owner, ast.Name) and not emit.rules().is_library
                else "an array"
            )
            return members.get(value(frame, owner), value(frame, key), name)
        case ast.Slice(start, stop, step):
            return slice(*(it and value(frame, it) for it in (start, stop, step)))
        case ast.Tuple(parts):
            return tuple(_spread(frame, parts))
        case ast.List(parts):
            return lists.made(_spread(frame, parts))
        case ast.Set(parts):
            return frozenset(values.fixed(tuple(_spread(frame, parts)), "a set's items"))
        case ast.Dict(keys, items) if None not in keys:
            names = values.fixed(tuple(value(frame, it) for it in keys if it), "a dict's keys")
            return values.Dict(dict(zip(names, _spread(frame, items), strict=True)))
        case ast.NamedExpr(target, given) if frame.scope is emit.writer().scopes[-1]:
            statements.assign(frame, target, value(frame, given))
            return frame.find(target.id)
        case ast.ListComp():
            return _comprehension(frame, node)
        case ast.BinOp():
            return _chain(frame, node)
        case ast.UnaryOp(ast.Not(), operand):
            return boolean(ops.invert(condition(frame, operand)))
        case ast.UnaryOp(op, operand):
            return operators.unary(op, value(frame, operand))
        case ast.BoolOp(op, [first, *rest]):
            return _short_circuit(frame, isinstance(op, ast.And), value(frame, first), rest)
        case ast.Compare(left, tests, rights):
            return _compared(frame, value(frame, left), tests, rights)
        case ast.IfExp(test, yes, no):
            chosen = condition(frame, test)
            return merging.chosen(chosen, lambda: value(frame, yes), lambda: value(frame, no))
        case ast.Call():
            return _call(frame, node)
        case ast.Lambda():
            return closure(frame, node, frame.closure.name)
        case ast.JoinedStr(parts):
            return Message.of(
                value(frame, getattr(it, "value", it))
                if isinstance(it, ast.FormattedValue)
                else value(frame, it)
                for it in parts
            )
    remedy = REMEDIES.get(type(node), "Use numbers, tuples, lists and NumPy arrays")
    return emit.refuse("this expression cannot run on the cluster", remedy)


def condition(frame: Frame, node: ast.expr) -> Atom:
    """Only the truth of an expression, so that the operands of `and` and `or` need not be alike."""
    if not isinstance(node, ast.BoolOp):
        found = value(frame, node)
        with frame.at(node):
            return operators.truth(found)
    result = condition(frame, node.values[0])
    is_and = isinstance(node.op, ast.And)
    for operand in node.values[1:]:
        later: Value = merging.chosen(
            result if is_and else ops.invert(result),
            lambda operand=operand: boolean(condition(frame, operand)),  # type: ignore[misc]
            lambda: boolean(FALSE if is_and else TRUE),
        )
        result = later.atom
    return result


def _chain(frame: Frame, node: ast.BinOp) -> Value:
    """Goes along a long sum without recursing."""
    chain = [node]
    while isinstance(chain[-1].left, ast.BinOp):
        chain.append(chain[-1].left)
    result = value(frame, chain[-1].left)
    for link in reversed(chain):
        right = value(frame, link.right)
        with frame.at(link):
            result = operators.binary(link.op, result, right)
    return result


def _short_circuit(frame: Frame, is_and: bool, left: Value, rest: Sequence[ast.expr]) -> Value:
    if not rest:
        return left
    goes_on = operators.truth(left) if is_and else ops.invert(operators.truth(left))
    return merging.chosen(
        goes_on,
        lambda: _short_circuit(frame, is_and, value(frame, rest[0]), rest[1:]),
        lambda: left,
    )


def _compared(
    frame: Frame, left: Value, tests: Sequence[ast.cmpop], rights: Sequence[ast.expr]
) -> Value:
    right = value(frame, rights[0])
    result = operators.compare(tests[0], left, right)
    if len(tests) == 1:
        return result
    return merging.chosen(
        operators.truth(result),
        lambda: _compared(frame, right, tests[1:], rights[1:]),
        lambda: result,
    )


def _spread(frame: Frame, nodes: Sequence[ast.expr]) -> list[Value]:
    found: list[Value] = []
    for node in nodes:
        if isinstance(node, ast.Starred):
            found += sequences.unpacked(value(frame, node.value))
        elif isinstance(node, ast.GeneratorExp):
            with frame.at(node):
                found.append(_comprehension(frame, node))
        else:
            found.append(value(frame, node))
    return found


def _call(frame: Frame, node: ast.Call) -> Value:
    function = value(frame, node.func)
    if function is print:
        for argument in (*node.args, *(it.value for it in node.keywords)):
            _printed(frame, argument)
        return None
    match node:
        case ast.Call(_, [ast.GeneratorExp() as items, *rest], []) if any(
            function is it for it in (next, any, all)
        ):
            return _searched(frame, function, items, _spread(frame, rest))
    has_generator = any(isinstance(it, ast.GeneratorExp) for it in node.args)
    with emit.ahead() if has_generator and _may_stop_early(function) else nullcontext():
        given = _spread(frame, node.args)
    named: dict[str, Value] = {}
    for keyword in node.keywords:
        found = value(frame, keyword.value)
        if not keyword.arg and not isinstance(found, Mapping):
            values.unusable(found, "keyword arguments")
        named |= {keyword.arg: found} if keyword.arg else dict(found)
    result = calls.call(function, given, named)
    return result if emit.rules().is_library else dimensionless.marked(function, given, result)


def _may_stop_early(function: Value) -> bool:
    """Whether it may leave some of a generator's items unused."""
    if found := calls.readable(function):
        return not found.rules.is_library
    return any(function is it for it in (zip, enumerate, map, filter))


def _printed(frame: Frame, node: ast.expr) -> None:
    """Works out an argument for its effects. One that cannot run is left out, if it has none."""
    own = emit.writer()
    site = (*own.position.site, node, "left out")
    if site in own.hints:
        return
    try:
        _spread(frame, [node])
    except Unsupported:
        for it in ast.walk(node):
            if isinstance(it, ast.NamedExpr) or getattr(it, "attr", None) in CHANGING_METHODS:
                raise
        own.hints[site] = True
        raise emit.Restart from None


def _searched(frame: Frame, function: Value, node: ast.GeneratorExp, rest: list[Value]) -> Value:
    """`next`, `any` or `all`. Items after the one that decides it are not worked out."""
    end = merging.Meeting()

    def take(item: Value) -> None:
        if function is next:
            end.leave(values.settled(item))
        test = operators.truth(item)
        decides = test if function is any else ops.invert(test)
        merging.chosen(decides, lambda: end.leave(values.lifted(function is any)), lambda: None)

    with emit.inside(emit.block(end)):
        with frame.at(node):
            _generate(frame, node, take)
        if function is next and not rest:
            emit.fail(StopIteration)
        end.leave(values.settled(rest[0]) if rest else values.lifted(function is all))
    return end.merged()


def _comprehension(frame: Frame, node: ast.ListComp | ast.GeneratorExp) -> List:
    result = lists.made([])
    _generate(frame, node, lambda item: lists.append(result, item))
    return result


def _generate(
    frame: Frame, node: ast.ListComp | ast.GeneratorExp, take: Callable[[Value], None]
) -> None:
    inner = replace(frame, names=dict(frame.names), scope=None)

    def visit(loops: Sequence[ast.comprehension]) -> None:
        if not loops:
            take(value(inner, node.elt))
            return

        def passing(tests: Sequence[ast.expr]) -> None:
            if not tests:
                visit(loops[1:])
                return
            merging.chosen(condition(inner, tests[0]), lambda: passing(tests[1:]), lambda: None)

        def each(item: Value) -> None:
            statements.assign(inner, loops[0].target, item)
            passing(loops[0].ifs)

        source = value(inner, loops[0].iter)
        with inner.at(loops[0].iter):
            sequences.visit(source, each)

    visit(node.generators)


def closure(frame: Frame, node: Function, name: str) -> Closure:
    given = node.args
    ordered = [*given.posonlyargs, *given.args]
    pairs = [*zip(ordered[::-1], given.defaults[::-1], strict=False)]
    defaults = {
        parameter.arg: values.settled(value(frame, it))
        for parameter, it in (*pairs, *zip(given.kwonlyargs, given.kw_defaults, strict=True))
        if it
    }
    return Closure(node, name, frame.closure.rules, lambda it: defaults.get(it, UNSET), frame.find)
