"""Finding the source of a function, and making sure that it is what Python would run."""

from __future__ import annotations
import __future__

import ast
import dis
import inspect
import warnings
from bisect import bisect_left
from collections.abc import Iterator
from functools import lru_cache, partial
from types import CodeType
from typing import Any

from . import emit
from .liveness import Function

#: Instructions that depend on what else was compiled with a function.
INCIDENTAL = ("NOP", "PUSH_NULL", "PRECALL", "EXTENDED_ARG", "RESUME", "NOT_TAKEN")


def tree(code: CodeType) -> Function:
    try:
        text = "".join(inspect.findsource(code)[0])
        module, compiled = _parsed(text, code.co_flags & __future__.annotations.compiler_flag)
    except (OSError, SyntaxError):
        emit.refuse(
            f"the source of {code.co_name} cannot be read",
            "Define it in a file or in a notebook's cell, and not through exec or a pipe",
        )
    start = (code.co_name, code.co_firstlineno)
    twins = [it for it in compiled if (it.co_name, it.co_firstlineno) == start]
    # pytest rewrites the code of a function that has an `assert`.
    is_rewritten = any(name.startswith("@py") for it in _codes(code) for name in it.co_names)
    twin = next((it for it in twins if is_rewritten or _meaning(it) == _meaning(code)), None)
    nodes = [it for it in module if _start(it) == start]
    if twin is None or not nodes:
        emit.refuse(
            f"the source of {code.co_name} has changed since it was defined",
            "Import it or run its cell again",
        )
    return max(nodes, key=lambda it: _closeness(it, twin))


@lru_cache(maxsize=64)
def _parsed(text: str, flags: int) -> tuple[list[Function], list[CodeType]]:
    with warnings.catch_warnings(action="ignore"):
        module = ast.parse(text)
        flags |= ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
        code = compile(module, "", "exec", flags, dont_inherit=True)
    functions = [it for it in ast.walk(module) if isinstance(it, ast.FunctionDef | ast.Lambda)]
    return functions, list(_codes(code))


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for it in code.co_consts:
        if isinstance(it, CodeType):
            yield from _codes(it)


def _start(node: Function) -> tuple[str, int]:
    if isinstance(node, ast.Lambda):
        return "<lambda>", node.lineno
    return node.name, min([node.lineno, *(it.lineno for it in node.decorator_list)])


@lru_cache(maxsize=1024)
def _meaning(code: CodeType) -> tuple[object, ...]:
    steps: list[object] = [code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]]
    bytecode: Any = dis.Bytecode(code)
    kept = [it for it in bytecode if it.opname not in INCIDENTAL]
    # Indenting a line may change only where jumps go, or what a `try` covers.
    place = partial(bisect_left, [it.offset for it in kept])
    steps += [
        (place(it.start), place(it.end), place(it.target)) for it in bytecode.exception_entries
    ]
    for it in kept:
        if isinstance(it.argval, CodeType):
            steps.append(_meaning(it.argval))
        else:
            value = sorted(map(repr, it.argval)) if isinstance(it.argval, frozenset) else it.argval
            name = it.opname.replace("LOAD_METHOD", "LOAD_ATTR")
            steps.append((name, place(it.argval) if it.opcode in dis.hasjrel else repr(value)))
    return tuple(steps)


def _closeness(node: Function, code: CodeType) -> tuple[int, int]:
    """Tells apart the lambdas of a line: by how much of some code is in each, then by depth."""
    body = node.body if isinstance(node, ast.Lambda) else node
    start, end = (body.lineno, body.col_offset), (body.end_lineno or 0, body.end_col_offset or 0)
    spans = [((a or 0, c or 0), (b or 0, d or 0)) for a, b, c, d in code.co_positions()]
    return sum(start <= first and last <= end for first, last in spans), body.col_offset
