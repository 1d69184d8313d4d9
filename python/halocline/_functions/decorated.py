"""Functions inside NumPy's `vectorize` and numba's decorators. Numba is never imported here."""

from __future__ import annotations

import functools
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np

from . import arrays, calls, emit, kinds, masking, members, ops, sequences, shapes, values
from .arrays import Array, Length
from .code import ONE, ZERO
from .frames import Closure
from .kinds import Kind
from .numbers import Number
from .values import Value

Named: TypeAlias = Mapping[str, Value]


def wrapped(function: Any) -> Callable[[Sequence[Value], Named], Value] | None:
    """A way to call it, if it is one of these."""
    if isinstance(function, np.vectorize):
        return functools.partial(_vectorized, function)
    if hasattr(function, "cache_info") and hasattr(function, "__wrapped__"):
        return functools.partial(calls.call, function.__wrapped__)
    ways = {"CPUDispatcher": _compiled, "DUFunc": _of_cells, "GUFunc": _of_lines}
    way = (
        ways.get(type(function).__name__)
        if type(function).__module__.startswith("numba.")
        else None
    )
    return functools.partial(way, function) if way else None


def as_python(number: Number) -> Number:
    """As `item()` gives it, and as `np.vectorize` gives a cell to a function with no signature."""
    kind = number.kind
    return number.converted(Kind("float64" if kind.is_float else kind.type, is_python=True))


def _vectorized(function: Any, given: Sequence[Value], named: Named) -> Value:
    if function.excluded or (function.signature and named):
        emit.refuse("np.vectorize is given excluded or named arguments", "Use functools.partial")
    operands = [sequences.numeric(it) for it in (*given, *named.values())]
    cores = [len(it) for it in _dims(function.signature)[0]] if function.signature else None

    def work(*cells: Value) -> Value:
        cells = cells if cores else tuple(map(as_python, cells))
        result = calls.call(
            function.pyfunc, cells[: len(given)], dict(zip(named, cells[len(given) :], strict=True))
        )
        listed = result if isinstance(result, tuple) else [result]
        results = [members.nan_for_none(it if cores else masking.as_nan(it)) for it in listed]
        if function.otypes:
            results = [
                converted(it, kinds.of_dtype(to))
                for it, to in zip(results, function.otypes, strict=False)
            ]
        return tuple(results) if isinstance(result, tuple) else results[0]

    return shapes.over_lines(work, operands, cores or [0] * len(operands))


def converted(value: Value, kind: Kind) -> Any:
    """A number or an array as one of NumPy's of this type. An array that has it is not copied."""
    value = sequences.numeric(value)
    if isinstance(value, Array) and value.kind == kind:
        return value
    return arrays.mapped(lambda it: it.converted(kind), value)


def _dims(signature: str) -> tuple[list[list[str]], list[list[str]]]:
    inputs, outputs = (
        [re.findall(r"\w+", it) for it in re.findall(r"\(.*?\)", side)]
        for side in signature.split("->")
    )
    return inputs, outputs


def _closure(function: Any, rules: emit.Rules) -> Closure:
    found = calls.readable(function, rules)
    return found or emit.refuse("numba's function has no Python source", "Pass the plain function")


def _inlined(closure: Closure, given: Sequence[Value], named: Named) -> Value:
    return calls.inline(closure, given, named).merged()


def _kind(declared: Any) -> Kind:
    return kinds.of_dtype(getattr(declared, "dtype", declared))


def _matching(signatures: Sequence[Any], given: Sequence[Value]) -> Any:
    """The first of the declared signatures that can take these arguments without loss."""

    def fits(value: Array | Number, declared: Any) -> bool:
        if value.kind.is_python:
            return value.kind.rank <= _kind(declared).rank
        return bool(np.can_cast(value.kind.name, _kind(declared).name))

    for signature in signatures:
        if len(signature.args) >= len(given) and all(map(fits, given, signature.args)):
            return signature
    types = ", ".join(it.kind.name for it in given)
    return emit.refuse(f"none of the function's signatures takes {types}", "Add one, or use astype")


def _compiled(function: Any, given: Sequence[Value], named: Named) -> Value:
    options = function.targetoptions
    if options.get("forceobj"):
        return calls.call(function.py_func, given, named)
    if function.locals:
        emit.refuse("numba's option `locals` is not followed", "Convert the values in the function")
    is_strict = options.get("error_model") != "numpy" and (
        emit.rules().is_strict or not emit.rules().is_numba
    )
    closure = _closure(function.py_func, emit.Rules(is_numba=True, is_strict=is_strict))
    returns = None
    if not function._can_compile:
        ordered = [it.arg for it in closure.node.args.args][len(given) :]
        given = [
            sequences.numeric(it) for it in (*given, *(named[k] for k in ordered if k in named))
        ]
        signatures = function.nopython_signatures
        exact = [it for it in signatures if [*map(_kind, it.args)] == [v.kind.numpy for v in given]]
        signature = (
            (exact or signatures)[0]
            if exact or len(signatures) == 1
            else _matching(signatures, given)
        )
        given, named = list(map(converted, given, map(_kind, signature.args))), {}
        returns = signature.return_type
    result = _inlined(closure, given, named)
    if isinstance(result, Number) and returns is not None:
        result = result.converted(_kind(returns))
    if isinstance(result, Number) and not emit.rules().is_numba and emit.writer().position.site:
        # Python gets one of its own numbers back.
        return as_python(result)
    return result


def _of_cells(function: Any, given: Sequence[Value], named: Named) -> Value:
    _check_plain(named)
    closure = _closure(function._dispatcher.py_func, emit.Rules(is_numba=True, is_strict=False))
    operands = [sequences.numeric(it) for it in given]
    signature = (
        _matching(list(function._dispatcher.overloads), operands) if function._frozen else None
    )

    def work(*cells: Number) -> Number:
        declared = (
            [_kind(it) for it in signature.args] if signature else [it.kind.numpy for it in cells]
        )
        result = values.number(_inlined(closure, list(map(Number.converted, cells, declared)), {}))
        return result.converted(_kind(signature.return_type) if signature else result.kind.numpy)

    return values.settled(arrays.mapped(work, *operands))


def _of_lines(function: Any, given: Sequence[Value], named: Named) -> Value:
    _check_plain(named)
    builder = function.gufunc_builder
    inputs, outputs = _dims(builder.signature)
    if len(given) != len(inputs) or function.is_dynamic:
        emit.refuse(
            "guvectorize needs a list of types, and the call must pass just its inputs",
            'Declare them, as in guvectorize(["(float64[:], float64[:])"], "(n)->(n)")',
        )
    closure = _closure(builder.py_func, emit.Rules(is_numba=True, is_strict=False))
    operands = [sequences.numeric(it) for it in given]
    declared = _matching(builder._sigs, operands).args
    if any(len(arrays.shape_of(it)) < len(dims) for it, dims in zip(operands, inputs, strict=True)):
        emit.fail(ValueError, f"an argument has too few dimensions for {builder.signature}")

    def work(*lines: Array | Number) -> Value:
        sizes: dict[str, Length] = {}
        arguments = []
        for line, dims, type in zip(lines, inputs, declared, strict=False):
            for dim, length in zip(dims, arrays.shape_of(line), strict=True):
                first = arrays.extent(sizes.setdefault(dim, length))
                is_wrong = ops.differ(first, arrays.inner(length, "runs along"))
                emit.fail_if(is_wrong, ValueError, f"the arguments disagree on the length {dim}")
            line = converted(line, _kind(type))  # noqa: PLW2901
            arguments.append(sequences.array(line) if hasattr(type, "ndim") else line)
        results = [
            arrays.allocated(_kind(type), tuple(sizes[it] for it in dims) or (ONE,))
            for dims, type in zip(outputs, declared[len(inputs) :], strict=True)
        ]
        _inlined(closure, [*arguments, *results], {})
        found = tuple(
            it if dims else it.at([ZERO]) for it, dims in zip(results, outputs, strict=True)
        )
        return found if len(found) != 1 else found[0]

    return shapes.over_lines(work, operands, [len(it) for it in inputs])


def _check_plain(named: Named) -> None:
    if named:
        emit.refuse(f"a ufunc is given {next(iter(named))}", "Pass only its operands, in order")
