"""The program's operations on atoms. Those on constants are worked out at once."""

from __future__ import annotations

import math
from functools import reduce
from typing import Any

import numpy as np

from . import emit
from .code import FALSE, ONE, TRUE, ZERO, Atom, Buffer, Constant, Operation, Part, Type, Variable

COMPARISONS = ("equal", "not_equal", "less", "less_equal", "greater", "greater_equal")
TESTS = (*COMPARISONS, "isnan", "isinf", "isfinite")


def constant(type: Type, value: Any) -> Constant:
    with np.errstate(all="ignore"):
        return Constant(type, np.dtype(type).type(value).item())


def _atom(value: Atom | float, like: Atom | float) -> Atom:
    if isinstance(value, Constant | Variable):
        return value
    return constant(like.type if isinstance(like, Constant | Variable) else "int64", value)


def written(type: Type, name: str, *parts: Part, is_check: bool = False) -> Atom:
    operation = Operation(name, parts)
    result: Atom = emit.remembered(
        operation, lambda: emit.assign(Variable(type), operation, is_check)
    )
    return result


def unary(name: str, x: Atom) -> Atom:
    type: Type = "bool" if name in TESTS else x.type
    return _folded(type, name, x) or written(type, name, x)


def binary(name: str, left: Atom | float, right: Atom | float) -> Atom:
    """A plain number takes the other operand's type."""
    a, b = _atom(left, right), _atom(right, left)
    type: Type = "bool" if name in TESTS else a.type
    return _folded(type, name, a, b) or _shortened(name, a, b) or written(type, name, a, b)


def call(name: str, *atoms: Atom) -> Atom:
    """One of the nodes' functions of floats. Even for constants, this machine's bits may differ."""
    return written(atoms[0].type, "call", name, *atoms)


def _folded(type: Type, name: str, *atoms: Atom) -> Constant | None:
    values = [np.dtype(it.type).type(it.value) for it in atoms if isinstance(it, Constant)]
    if len(values) < len(atoms) or (name == "power" and not float(values[1]).is_integer()):
        return None
    function = getattr(np, f"bitwise_{name}" if name in ("and", "or", "xor") else name)
    with np.errstate(all="ignore"):
        return constant(type, function(*values))


def _shortened(name: str, a: Atom, b: Atom) -> Atom | None:
    if a.type == "bool" and name in ("and", "or"):
        neutral = TRUE if name == "and" else FALSE
        for one, other in ((a, b), (b, a)):
            if isinstance(one, Constant) or one is other:
                return other if one == neutral else one
    if a.type != "int64":
        return None
    if a is b and name in (*COMPARISONS, "subtract", "minimum", "maximum"):
        return a if name.endswith("imum") else binary(name, 0, 0)
    for one, other in ((b, a), (a, b))[: 2 if name in ("add", "multiply") else 1]:
        if (name, one) in (("add", ZERO), ("subtract", ZERO), ("multiply", ONE)):
            return other
        if (name, one) == ("multiply", ZERO):
            return ZERO
    return a if (name, b) == ("floor_divide", ONE) else None


def add(a: Atom | float, b: Atom | float) -> Atom:
    return binary("add", a, b)


def subtract(a: Atom | float, b: Atom | float) -> Atom:
    return binary("subtract", a, b)


def multiply(*factors: Atom | float) -> Atom:
    first = _atom(factors[0], factors[-1]) if factors else ONE
    return reduce(lambda a, b: binary("multiply", a, b), factors[1:], first)


def less(a: Atom | float, b: Atom | float) -> Atom:
    return binary("less", a, b)


def equal(a: Atom | float, b: Atom | float) -> Atom:
    return binary("equal", a, b)


def differ(a: Atom | float, b: Atom | float) -> Atom:
    return binary("not_equal", a, b)


def both(*tests: Atom) -> Atom:
    return reduce(lambda a, b: binary("and", a, b), tests) if tests else TRUE


def either(*tests: Atom) -> Atom:
    return reduce(lambda a, b: binary("or", a, b), tests) if tests else FALSE


def invert(x: Atom) -> Atom:
    return unary("invert", x)


def choose(test: Atom, yes: Atom | float, no: Atom | float) -> Atom:
    a, b = _atom(yes, no), _atom(no, yes)
    if isinstance(test, Constant) or a == b:
        return b if test == FALSE else a
    return test if (a, b) == (TRUE, FALSE) else written(a.type, "choose", test, a, b)


def cast(type: Type, x: Atom) -> Atom:
    if x.type == type:
        return x
    is_check = type == "int64" and x.type != "bool"
    if is_check and (emit.writer().handlers or isinstance(x, Constant)):
        emit.fail_if(unary("isnan", x), ValueError, "cannot convert float NaN to integer")
        is_huge = binary("greater_equal", unary("abs", x), 2.0**63)
        emit.fail_if(is_huge, OverflowError, x, " does not fit in 64 bits")
    if isinstance(x, Constant):
        return constant(type, math.trunc(x.value) if is_check else x.value)
    return written(type, "cast", type, x, is_check=is_check)


def wrap(dtype: str, x: Atom) -> Atom:
    """The low bits of an integer, as a narrower one has them."""
    if x.type != "int64" or dtype in ("int64", "uint64"):
        return x
    if isinstance(x, Constant):
        return constant("int64", np.int64(x.value).astype(dtype))
    return written("int64", "wrap", dtype, x)


def index(i: Atom, length: Atom, name: str) -> Atom:
    """Python's rule for an index, which fails outside the length."""
    is_known = isinstance(i, Constant) and isinstance(length, Constant)
    if is_known or emit.writer().handlers:
        place = choose(less(i, 0), add(i, length), i)
        outside = either(less(place, 0), binary("greater_equal", place, length))
        emit.fail_if(outside, IndexError, "index ", i, f" is outside {name} (length ", length, ")")
        return place
    place = written("int64", "index", i, length, name[:200], is_check=True)
    return i if isinstance(i, Constant) and i.value >= 0 else place


def _read(type: Type, buffer: Buffer, operation: Operation) -> Atom:
    emit.check_fresh(buffer)
    result: Atom = emit.remembered(
        (operation, buffer.version),
        lambda: emit.assign(Variable(type), operation),
        may_change=buffer.role in ("scratch", "output"),
    )
    return result


def load(buffer: Buffer, i: Atom) -> Atom:
    if isinstance(i, Constant) and 0 <= i.value < len(buffer.values) and not buffer.is_stale:
        return constant(buffer.type, buffer.values[i.value])
    return _read(buffer.type, buffer, Operation("load", (buffer, i)))


def length(buffer: Buffer) -> Atom:
    return _read("int64", buffer, Operation("length", (buffer,)))
