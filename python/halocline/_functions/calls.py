"""Calls. A function is inlined, replaced by our version, or run here if its arguments are known."""

from __future__ import annotations

import ast
import dataclasses
import functools
import inspect
import re
import sys
from collections.abc import Mapping, Sequence
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType

import numpy as np

from . import (
    decorated,
    emit,
    expressions,
    frames,
    kinds,
    masking,
    members,
    source,
    statements,
    values,
    versions,
)
from .frames import Closure, Frame
from .liveness import liveness
from .merging import Meeting
from .numbers import Number
from .values import UNSET, Method, Record, Value
from .versions import Primitive

LIBRARY = f"{__package__}.library"
ROUNDS = (np.round, np.around)
#: Deeper than this, calls are taken to recurse.
DEEPEST_CALL = 40
#: Packages whose functions are not read, since they rest on compiled code.
COMPILED = {"numpy", "scipy", "pandas", "xarray", "dask", "numba", "sklearn", "statsmodels", "gsw"}
#: Those of their modules in which functions only calculate, unless their names are `IMPURE`.
PURE = (
    "math",
    "numpy",
    "scipy.signal",
    "scipy.special",
    "scipy.stats",
    "scipy.fft",
    "scipy.linalg",
)
IMPURE = re.compile(
    "rand|rvs|rng|boot|permut|monte|load|save|file|txt|memmap|set|put|place|fill|sort|resize|^at$"
)


def call(
    function: Value, given: Sequence[Value], named: Mapping[str, Value] | None = None
) -> Value:
    function, named = values.definite(function), named or {}
    if closure := readable(function):
        return inline(closure, given, named).merged()
    if isinstance(function, Primitive):
        return _primitive("this call", function, given, named)
    if isinstance(function, Method):
        return call(function.function, [*function.given, *given], {**function.named, **named})
    if isinstance(function, Record) and "__call__" in vars(function.cls):
        return call(vars(function.cls)["__call__"], [function, *given], named)
    takes_floats = isinstance(function, np.ufunc) and any(it[0] == "d" for it in function.types)
    if takes_floats and not named and masking.spreads_over(given):
        return masking.spread(lambda *numbers: call(function, numbers), given)
    if found := versions.find(function):
        name, own = found
        count = (
            function.nin if isinstance(function, np.ufunc) else 2 if function in ROUNDS else None
        )
        if "out" in named or len(given) - 1 == count:
            return _into(function, given[:count], {"out": given[-1], **named})
        # Python's `sum` adds up rows, and so is not NumPy's.
        first = given[0] if given and function is not sum else None
        if isinstance(first, Record) and name in ("numpy.real", "numpy.imag"):
            return members.attribute(first, name.split(".")[-1])
        if isinstance(first, Record) and (method := vars(first.cls).get(name.split(".")[-1])):
            return call(method.fget if isinstance(method, property) else method, given, named)
        return (
            _primitive(name, own, given, named)
            if isinstance(own, Primitive)
            else call(own, given, named)
        )
    if isinstance(function, functools.partial):
        earlier = {name: values.lifted(it) for name, it in function.keywords.items()}
        return call(function.func, [*values.lifted(function.args), *given], {**earlier, **named})
    if isinstance(function, MethodType) and readable(function.__func__):
        return call(function.__func__, [function.__self__, *given], named)
    if wrapped := decorated.wrapped(function):
        return wrapped(given, named)
    if isinstance(function, type) and (hasattr(function, "_fields") or _is_library(function)):
        return _record(function, given, named)
    if isinstance(function, np.dtype) or type(function).__module__.startswith("numba.core.types"):
        return call(kinds.of_dtype(function).dtype.type, given, named)
    if callable(function) and readable(method := type(function).__call__):
        return call(method, [function, *given], named)
    return _run_here(function, given, named)


def _handed_on(value: Value) -> Value:
    """A function such as `math.sqrt` raises its errors even where the library calls it."""
    rules = emit.rules()
    if rules.is_library or not isinstance(value, BuiltinFunctionType):
        return value

    def work(*given: Value, **named: Value) -> Value:
        with emit.at(dataclasses.replace(emit.writer().position, rules=rules)):
            return call(value, given, named)

    return Primitive(work)


def _into(function: Value, given: Sequence[Value], named: dict[str, Value]) -> Value:
    """One of NumPy's functions with `out`, and perhaps with `where`."""
    target = named.pop("out")
    is_masked = target is not None and isinstance(function, np.ufunc)
    mask = named.pop("where", None) if is_masked else None
    result = call(function, given, named)
    if target is None:
        return result
    result = result if mask is None else call(np.where, [mask, result, target])
    if isinstance(target, Number):
        emit.refuse("`out` has no dimensions", "Use np.where, or leave out vectorize=True")
    members.put(target := values.settled(target), ..., result, "out")
    return target


def _is_library(function: object) -> bool:
    return str(getattr(function, "__module__", "")).startswith(LIBRARY)


def readable(function: Value, rules: emit.Rules | None = None) -> Closure | None:
    """A plain function whose source is to be translated."""
    if isinstance(function, Closure):
        return function
    if not isinstance(function, FunctionType):
        return None
    package = str(function.__globals__.get("__name__")).partition(".")[0]
    is_installed = package in COMPILED or (
        package in sys.stdlib_module_names and package != "__main__"
    )
    if is_installed and not _is_users(function):
        return None
    if _is_library(function):
        rules = emit.Rules(is_strict=False, is_library=True)
    elif rules is None:
        rules = emit.rules() if emit.rules().is_numba else emit.Rules()
    code = function.__code__
    ordered = code.co_varnames[: code.co_argcount][::-1]
    defaults = dict(zip(ordered, (function.__defaults__ or ())[::-1], strict=False))
    defaults |= function.__kwdefaults__ or {}
    return Closure(
        source.tree(code),
        code.co_name,
        rules,
        lambda name: values.lifted(defaults.get(name, UNSET)),
        functools.partial(frames.outside, function),
    )


def _is_users(function: FunctionType) -> bool:
    """A user's module may have the name of one of Python's own, such as `statistics`."""
    package = str(function.__globals__.get("__name__")).partition(".")[0]
    file = function.__code__.co_filename
    return package not in COMPILED and not file.startswith((sys.base_prefix, "<frozen"))


def inline(closure: Closure, given: Sequence[Value], named: Mapping[str, Value]) -> Meeting:
    """Writes a function's body. Its returns have yet to be merged."""
    caller = emit.writer().position
    if len(caller.site) > DEEPEST_CALL:
        emit.refuse("a function may not call itself", "Write it as a loop")
    if closure.rules.is_library:
        given = [_handed_on(it) for it in given]
        named = {name: _handed_on(it) for name, it in named.items()}
    else:
        given = values.settled(tuple(given))
        named = {name: values.settled(it) for name, it in named.items()}
    names = _bound(closure, given, named)
    with emit.at(dataclasses.replace(caller, rules=closure.rules)):
        frame = Frame(closure, liveness(closure.node), names, caller, Meeting())
    with emit.inside(emit.block(frame.end)):
        if isinstance(closure.node, ast.Lambda):
            result = expressions.value(frame, closure.node.body)
        else:
            statements.run(frame, closure.node.body)
            result = None
        with frame.at(closure.node):
            statements.returned(frame, result)
    frame.names = frame.last_names
    frame.is_mixed = sum(it.meeting is frame.end for it in emit.writer().arrivals) > 1
    return frame.end


def _bound(
    closure: Closure, given: Sequence[Value], named: Mapping[str, Value]
) -> dict[str, Value]:
    own = closure.node.args
    ordered = [it.arg for it in (*own.posonlyargs, *own.args)]
    by_name = [it.arg for it in (*own.args, *own.kwonlyargs)]
    names = dict(zip(ordered, given, strict=False))
    others = {name: it for name, it in named.items() if name not in by_name}
    wrong = [f"two values for {name}" for name in named if name in by_name and name in names]
    wrong += [f"no {name}" for name in others if not own.kwarg]
    wrong += [f"only {len(ordered)} arguments"] * (len(given) > len(ordered) and not own.vararg)
    names |= {name: it for name, it in named.items() if name in by_name}
    for name in (*ordered, *by_name):
        if name not in names:
            names[name] = closure.default(name)
            wrong += [f"a value for {name}"] * (names[name] is UNSET)
    if wrong and closure.rules.is_library:
        emit.refuse(f"the cluster's version takes {wrong[0]}", versions.ELSEWHERE)
    if wrong:
        emit.refuse(f"{closure.name} takes {wrong[0]}", "Check the arguments and kwargs")
    names |= {own.vararg.arg: tuple(given[len(ordered) :])} if own.vararg else {}
    return names | ({own.kwarg.arg: others} if own.kwarg else {})


@functools.cache
def _signature(function: Primitive) -> inspect.Signature:
    return inspect.signature(function.work)


def _primitive(
    name: str, function: Primitive, given: Sequence[Value], named: Mapping[str, Value]
) -> Value:
    try:
        _signature(function).bind(*given, **named)
    except TypeError as cause:
        emit.refuse(f"the cluster's version of {name} {cause}", versions.ELSEWHERE)
    return function(*given, **named)


def _record(cls: type, given: Sequence[Value], named: Mapping[str, Value]) -> Record:
    try:
        bound = inspect.signature(cls).bind(*given, **named)
    except TypeError as cause:
        emit.fail(TypeError, f"{cls.__name__}: {cause}")
    defaults = {name: it.default for name, it in bound.signature.parameters.items()}
    own = bound.arguments
    return Record(cls, {k: own[k] if k in own else values.lifted(it) for k, it in defaults.items()})


def _run_here(function: Value, given: Sequence[Value], named: Mapping[str, Value]) -> Value:
    """Such as the design of a filter, which is the same for all lines."""
    if not callable(function):
        values.unusable(function, "a function")
    owner = getattr(function, "__self__", None)
    of = function if owner is None or isinstance(owner, ModuleType) else type(owner)
    home = getattr(of, "__module__", None) or ("numpy" if isinstance(function, np.ufunc) else "")
    name = getattr(function, "__name__", type(function).__name__)
    is_pure = home.startswith(PURE) and not IMPURE.search(name.lower())
    if "random" in home or name == "rvs":
        emit.refuse(
            "three nodes must get the same result, so they draw no random numbers",
            "Draw them before the call, and pass them as an argument",
        )
    try:
        has_closure = any(isinstance(it, Closure) for it in (*given, *named.values()))
        if has_closure or not (is_pure or isinstance(owner, str)):
            raise values.Unknown
        known, options = values.known(tuple(given)), values.known(dict(named))
    except values.Unknown:
        emit.refuse(f"{name} has no version on the cluster", versions.ELSEWHERE)
    try:
        result = function(*known, **options)
    except Exception as cause:  # It is raised on the cluster, by each line that gets here.
        emit.fail(type(cause), str(cause))
    return values.lifted(result, emit.writer().position.site)
