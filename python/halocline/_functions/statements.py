"""Python's statements."""

from __future__ import annotations

import ast
import importlib
from collections.abc import Sequence

from . import (
    dimensionless,
    emit,
    expressions,
    liveness,
    loops,
    members,
    operators,
    ops,
    sequences,
    values,
)
from .arrays import View
from .code import FALSE, TRUE, Part
from .frames import Frame
from .merging import Meeting
from .values import UNSET, Message, Value

#: Contexts that only silence warnings, which the cluster never gives.
QUIET = ("errstate", "catch_warnings")
REMEDIES = {
    ast.Global: "Return the value instead",
    ast.Nonlocal: "Return the value instead",
    ast.Match: "Use if and elif",
    ast.ClassDef: "Use a tuple",
    ast.Try: "Leave out `finally`",
}


def run(frame: Frame, body: Sequence[ast.stmt]) -> None:
    for node in body:
        frame.scope = emit.writer().scopes[-1]
        with frame.at(node):
            _statement(frame, node)


def _statement(frame: Frame, node: ast.stmt) -> None:
    match node:
        case ast.Pass() | ast.AnnAssign(value=None):
            pass
        case ast.Expr(value):
            expressions.value(frame, value)
        case ast.Assign(targets, value):
            result = expressions.value(frame, value)
            is_single = len(targets) == 1 and isinstance(targets[0], ast.Subscript)
            result = result if is_single else values.settled(result)
            for target in targets:
                assign(frame, target, result)
        case ast.AnnAssign(target, _, ast.expr() as value):
            assign(frame, target, expressions.value(frame, value))
        case ast.AugAssign(ast.Name(name), op, value):
            old = frame.find(name)
            result = operators.in_place(op, old, expressions.value(frame, value))
            assign(frame, node.target, dimensionless.changed(frame, name, old, result))
        case ast.AugAssign(ast.Subscript(owner, key), op, value):
            whole, at = (values.settled(expressions.value(frame, it)) for it in (owner, key))
            old = members.get(whole, at, ast.unparse(owner))
            new = operators.in_place(op, values.settled(old), expressions.value(frame, value))
            if not (isinstance(whole, View) and getattr(new, "buffer", None) is whole.buffer):
                members.put(whole, at, new, ast.unparse(owner))
        case ast.Return(value):
            returned(frame, expressions.value(frame, value) if value else None)
        case ast.If():
            _branch(frame, node)
        case ast.For() | ast.While():
            loops.Loop(frame, node).write()
        case ast.Break() | ast.Continue():
            frame.loops[-1][isinstance(node, ast.Continue)]()
        case ast.Raise():
            _raise(frame, node)
        case ast.Assert(test, message):
            failed = ops.invert(expressions.condition(frame, test))
            if failed != FALSE:
                with emit.when(failed):
                    emit.fail(AssertionError, *_message(frame, [message] if message else []))
                if failed == TRUE:
                    raise emit.Ended
        case ast.Try(finalbody=[]):
            _attempt(frame, node)
        case ast.With(items, body) if all(_is_quiet(frame, it) for it in items):
            run(frame, body)
        case ast.FunctionDef(name, decorator_list=[]):
            frame.names[name] = expressions.closure(frame, node, name)
        case ast.Import() | ast.ImportFrom(level=0):
            _import(frame, node)
        case ast.Delete(targets) if all(isinstance(it, ast.Name) for it in targets):
            frame.names |= dict.fromkeys(liveness.assigned(node), UNSET)
        case ast.Global(names) if not set(names) & _stored_names(frame):
            pass
        case _:
            remedy = REMEDIES.get(type(node), "Do it before the call")
            emit.refuse("this statement cannot run on the cluster", remedy)


def _stored_names(frame: Frame) -> set[str]:
    names = (it for it in ast.walk(frame.closure.node) if isinstance(it, ast.Name))
    return {it.id for it in names if not isinstance(it.ctx, ast.Load)}


def returned(frame: Frame, value: Value) -> None:
    """A formula stays one if no other path returns."""
    frame.last_names = dict(frame.names)
    if frame.end.is_reached() or emit.writer().scopes[-1].label is not frame.end:
        frame.end.leave(values.settled(value))
    frame.end.arrive(value)
    raise emit.Ended


def assign(frame: Frame, target: ast.expr, value: Value) -> None:
    match target:
        case ast.Name(name):
            frame.names[name] = values.settled(value)
        case ast.Subscript(owner, key):
            whole, at = expressions.value(frame, owner), expressions.value(frame, key)
            members.put(whole, at, value, ast.unparse(owner))
        case ast.Tuple(parts) | ast.List(parts):
            stars = [place for place, it in enumerate(parts) if isinstance(it, ast.Starred)]
            items = list(sequences.unpacked(value, None if stars else len(parts)))
            for star in stars:
                if (stop := len(items) - (len(parts) - star - 1)) < star:
                    emit.fail(ValueError, "too few values are unpacked")
                items[star:stop] = [values.List((), 0, items[star:stop])]
            for part, item in zip(parts, items, strict=True):
                assign(frame, part.value if isinstance(part, ast.Starred) else part, item)
        case _:
            emit.refuse("an attribute cannot be assigned", "Use a name of the function's own")


def _branch(frame: Frame, node: ast.If) -> None:
    test = expressions.condition(frame, node.test)
    if test in (TRUE, FALSE):
        run(frame, node.body if test == TRUE else node.orelse)
        return
    before, live, end = frame.names, frame.live.after[node], Meeting()
    for scope, body in zip(emit.branches(test), (node.body, node.orelse), strict=True):
        frame.names = dict(before)
        with emit.inside(scope):
            run(frame, body)
            end.arrive(frame.held(live))
    frame.hold(live, end.merged())


def _raise(frame: Frame, node: ast.Raise) -> None:
    error, given = (
        (node.exc.func, node.exc.args) if isinstance(node.exc, ast.Call) else (node.exc, [])
    )
    found = expressions.value(frame, error) if error else None
    if found is None or isinstance(found, Message):
        emit.stop("an exception that was caught is raised again")
    if not (isinstance(found, type) and issubclass(found, BaseException)):
        emit.refuse("only a new exception can be raised", 'Write raise ValueError("why")')
    emit.fail(found, *_message(frame, given))


def _message(frame: Frame, nodes: Sequence[ast.expr]) -> list[Part]:
    parts: Sequence[Part] = Message.of(expressions.value(frame, it) for it in nodes).parts
    return list(parts)


def _attempt(frame: Frame, node: ast.Try) -> None:
    """Within it, a failure that a handler would catch goes to that handler instead."""
    live, inside, end = frame.live.after[node], frame.live.inside[node], Meeting()
    starts = [Meeting() for _ in node.handlers]
    types = [
        expressions.value(frame, it.type) if it.type else BaseException for it in node.handlers
    ]

    def catch(error: type[BaseException]) -> None:
        for start, caught in zip(starts, types, strict=True):
            if issubclass(error, caught):
                start.leave(frame.held(inside))

    def attempt(count: int) -> None:
        if count:
            with emit.inside(emit.block(starts[count - 1])):
                attempt(count - 1)
            handler = node.handlers[count - 1]
            frame.hold(inside, starts[count - 1].merged())
            frame.names |= {handler.name: Message(("an exception",))} if handler.name else {}
            run(frame, handler.body)
        else:
            emit.writer().handlers.append(catch)
            try:
                run(frame, node.body)
            finally:
                emit.writer().handlers.pop()
            run(frame, node.orelse)
        end.leave(frame.held(live))

    with emit.inside(emit.block(end)):
        attempt(len(starts))
    frame.hold(live, end.merged())


def _is_quiet(frame: Frame, item: ast.withitem) -> bool:
    call = item.context_expr
    if item.optional_vars or not isinstance(call, ast.Call):
        return False
    context = expressions.value(frame, call.func)
    home, name = getattr(context, "__module__", ""), getattr(context, "__name__", "")
    options = [expressions.value(frame, it.value) for it in call.keywords]
    is_known = name in QUIET and home.partition(".")[0].strip("_") in (
        "numpy",
        "warnings",
        "py_warnings",
    )
    return is_known and all(it not in ("raise", "error", "call") for it in options)


def _import(frame: Frame, node: ast.Import | ast.ImportFrom) -> None:
    for alias in node.names:
        name, names = (
            (alias.name, ()) if isinstance(node, ast.Import) else (node.module, [alias.name])
        )
        try:
            found = __import__(name or "", fromlist=names)
            if names or alias.asname:
                found = getattr(found, alias.name) if names else importlib.import_module(alias.name)
        except (ImportError, AttributeError) as cause:
            emit.fail(ImportError, str(cause))
        frame.names[alias.asname or alias.name.partition(".")[0]] = values.lifted(found)
