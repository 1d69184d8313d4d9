"""Python's operators, on any values."""

from __future__ import annotations

import ast
import operator
from collections.abc import Mapping
from functools import partial

import numpy as np

from . import (
    arrays,
    calls,
    emit,
    lists,
    masking,
    merging,
    numbers,
    ops,
    sequences,
    values,
    versions,
)
from .arrays import Array, Outer, OuterIndex, View
from .code import FALSE, TRUE, Atom
from .numbers import Number, boolean
from .values import Items, List, Maybe, Message, Range, Record, Text, Value

#: The name of each operator in a program, and in Python's `operator`.
BINARY: dict[type, tuple[str, str]] = {
    ast.Add: ("add", "add"),
    ast.Sub: ("subtract", "sub"),
    ast.Mult: ("multiply", "mul"),
    ast.Div: ("divide", "truediv"),
    ast.FloorDiv: ("floor_divide", "floordiv"),
    ast.Mod: ("remainder", "mod"),
    ast.Pow: ("power", "pow"),
    ast.MatMult: ("matmul", "matmul"),
    ast.BitAnd: ("and", "and_"),
    ast.BitOr: ("or", "or_"),
    ast.BitXor: ("xor", "xor"),
    ast.LShift: ("left_shift", "lshift"),
    ast.RShift: ("right_shift", "rshift"),
    ast.Eq: ("equal", "eq"),
    ast.NotEq: ("not_equal", "ne"),
    ast.Lt: ("less", "lt"),
    ast.LtE: ("less_equal", "le"),
    ast.Gt: ("greater", "gt"),
    ast.GtE: ("greater_equal", "ge"),
}
UNARY = {ast.USub: "negative", ast.UAdd: "positive", ast.Invert: "invert"}
#: These do not take `masked`, which is a float.
OF_INTEGERS = (ast.BitAnd, ast.BitOr, ast.BitXor, ast.LShift, ast.RShift, ast.Invert)


def _is_numpy(value: Value) -> bool:
    return isinstance(value, Array) or (
        isinstance(value, Number) and not any(it.is_python for it in value.flags)
    )


def binary(op: ast.operator | ast.cmpop, left: Value, right: Value) -> Value:
    if not isinstance(op, OF_INTEGERS) and masking.spreads_over([left, right]):
        return masking.spread(partial(binary, op), [left, right])
    left, right = values.definite(left), values.definite(right)
    name, method = BINARY[type(op)]
    if isinstance(left, Number) and isinstance(right, Number) and name != "matmul":
        return numbers.binary(name, left, right)
    if isinstance(left, Outer) and isinstance(right, Outer) and name == "multiply":
        return arrays.count((left, right), "counts along")
    for one, other, special in ((left, right, f"__{method}__"), (right, left, f"__r{method}__")):
        if isinstance(one, Record) and not issubclass(one.cls, tuple) and special in vars(one.cls):
            return calls.call(getattr(one.cls, special), [one, other])
    if name == "matmul":
        return calls.call(np.matmul, [left, right])
    if isinstance(left, str | Message) and name in ("add", "remainder"):
        try:
            return getattr(operator, method)(values.known(left), values.known(right))
        except values.Unknown:
            return Message.of([left, " " * (name == "remainder"), right])
    is_joined = name == "add" and type(left) is type(right)
    is_repeated = name == "multiply" and not any(isinstance(it, Array) for it in (left, right))
    if isinstance(left, tuple) and is_joined:
        return left + right
    if isinstance(left, List) and is_joined:
        return calls.call(versions.named("list.__add__"), [left, right])
    for one, count in ((left, right), (right, left)) if is_repeated else ():
        if isinstance(one, tuple):
            return one * values.fixed(count, "a tuple's length")
        if isinstance(one, List):
            return calls.call(versions.named("list.__mul__"), [one, count])
    if not (_is_numpy(left) or _is_numpy(right)):
        values.unusable(right if isinstance(left, Number) else left, "an operand of this operator")
    operands = map(sequences.numeric, (left, right))
    return arrays.mapped(lambda a, b: numbers.binary(name, a, b, is_ufunc=True), *operands)


def in_place(op: ast.operator, left: Value, right: Value) -> Value:
    if masking.spreads_over([left, right]) and not masking.bare(left).array:
        return binary(op, left, right)
    left = values.definite(left)
    if isinstance(left, List):
        if not isinstance(op, ast.Add):
            emit.refuse("a list can only be added to in place", "Assign the result to its name")
        calls.call(versions.named("list.extend"), [left, right])
        return left
    result = binary(op, left, right)
    if isinstance(left, Record) and any(isinstance(it, Array) for it in left.fields.values()):
        calls.call(getattr(left.cls, "__setitem__", None), [left, ..., result])
        return left
    if not isinstance(left, Array):
        return result
    if not isinstance(result, Array) or not np.can_cast(
        result.kind.name, left.kind.name, "same_kind"
    ):
        emit.fail(TypeError, f"{values.described(result)} cannot be put in {left.kind.name}")
    target = arrays.stored(left)
    is_apart = not isinstance(right, Array) or target.buffer not in right.sources()
    arrays.fill(
        target,
        result,
        is_aligned=is_apart and isinstance(left, View) and not isinstance(op, ast.MatMult),
    )
    return target


def unary(op: ast.unaryop, operand: Value) -> Value:
    if not isinstance(op, OF_INTEGERS) and masking.spreads_over([operand]):
        return masking.spread(partial(unary, op), [operand])
    operand, name = values.definite(operand), UNARY[type(op)]
    if isinstance(operand, Record):
        return calls.call(getattr(np, name), [operand])
    if isinstance(operand, Array):
        return arrays.mapped(lambda it: numbers.unary(name, it, is_ufunc=True), operand)
    return numbers.unary(name, values.number(operand))


def truth(value: Value) -> Atom:
    if isinstance(value, Maybe):
        found = merging.chosen(
            ops.either(value.is_none, value.is_masked),
            lambda: boolean(FALSE),
            lambda: boolean(truth(value.value)),
        )
        return values.number(found).atom
    if isinstance(value := values.definite(value), Number):
        return value.truth
    if isinstance(value, Array):
        return arrays.truth(value)
    if isinstance(value, List | Range):
        return ops.differ(sequences.items(value).length, 0)
    if isinstance(value, Outer | OuterIndex | Record | Items | Message | Text) or hasattr(
        value, "__array__"
    ):
        values.unusable(value, "a condition")
    return TRUE if value else FALSE


def compare(op: ast.cmpop, left: Value, right: Value) -> Value:
    if isinstance(op, ast.Is | ast.IsNot):
        found = _identical(left, right)
        return boolean(found if isinstance(op, ast.Is) else ops.invert(found))
    if isinstance(op, ast.In | ast.NotIn):
        found = _contains(values.definite(right), left)
        return boolean(found if isinstance(op, ast.In) else ops.invert(found))
    if isinstance(op, ast.Eq | ast.NotEq) and (equal := _equal(left, right)):
        return boolean(equal if isinstance(op, ast.Eq) else ops.invert(equal))
    return binary(op, left, right)


def _equal(left: Value, right: Value) -> Atom | None:
    """Whether two values are equal, unless that is a matter of numbers or arrays."""
    pair = [it.value if isinstance(it, Maybe) else it for it in (left, right)]
    if any(isinstance(it, Array | Record) for it in pair) or all(
        isinstance(it, Number) for it in pair
    ):
        return None
    if left is None or right is None:
        return _identical(left, right)
    left, right = values.definite(left), values.definite(right)
    if isinstance(left, str | Text) and isinstance(right, str | Text):
        own, other = Text.of(left).flags, Text.of(right).flags
        return ops.either(*(ops.both(it, other.get(text, FALSE)) for text, it in own.items()))
    if isinstance(left, tuple) and isinstance(right, tuple):
        if len(left) != len(right):
            return FALSE
        return ops.both(*(truth(compare(ast.Eq(), *it)) for it in zip(left, right, strict=True)))
    if isinstance(left, Outer) and left == right:
        return TRUE
    if any(isinstance(it, Number) for it in pair) and any(isinstance(it, str) for it in pair):
        return FALSE
    for it in (left, right):
        if isinstance(it, Outer | OuterIndex) or (
            hasattr(it, "__array__") and not isinstance(it, type)
        ):
            values.unusable(it, "an operand of this operator")
    if isinstance(left, List) and isinstance(right, List) and not right.columns and not right.items:
        return ops.equal(lists.length(left), 0)
    a, b = values.fixed((left, right), "things that are not numbers, to be compared,")
    return TRUE if a == b else FALSE


def _identical(left: Value, right: Value) -> Atom:
    for one, other in ((left, right), (right, left)):
        if one is np.ma.masked and other is not one:
            return masking.flag(other)
        if one is None:
            return other.is_none if isinstance(other, Maybe) else TRUE if other is None else FALSE
    for one, other in ((left, right), (right, left)):
        if isinstance(one, Number) and one in (boolean(TRUE), boolean(FALSE)):
            if not isinstance(other := values.definite(other), Number):
                return FALSE
            is_bool = other.has(lambda it: it.is_bool and (it.is_python or emit.rules().is_numba))
            return ops.both(is_bool, ops.equal(other.truth, one.atom))
    own = [
        isinstance(values.definite(it), Number | Array | List | Text | Record | tuple)
        for it in (left, right)
    ]
    if all(own):
        emit.refuse("`is` depends on where Python keeps a value", "Use ==, or np.isnan for NaN")
    return TRUE if left is right else FALSE


def _contains(whole: Value, item: Value) -> Atom:
    if isinstance(whole, Mapping | str) or (
        isinstance(whole, set | frozenset) and isinstance(item, str)
    ):
        return TRUE if values.fixed(item, "a key") in whole else FALSE
    if isinstance(whole, set | frozenset):
        whole = values.lifted(tuple(sorted(whole, key=repr)))
    if isinstance(whole, Array):
        return truth(calls.call(np.any, [binary(ast.Eq(), whole, item)]))
    if (known := sequences.listed(whole)) is None:
        return truth(calls.call(versions.named("list.count"), [whole, item]))
    if any(isinstance(it, Number) and numbers.tested("isnan", it) == TRUE for it in known):
        emit.refuse("whether NaN is in a sequence depends on where Python keeps it", "Use np.isnan")
    return ops.either(*(truth(compare(ast.Eq(), item, it)) for it in known))
