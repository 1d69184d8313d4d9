"""Python's built-in functions, and the methods of lists, dicts and strings."""

from __future__ import annotations

import ast
import collections
import numbers as number_classes
from collections.abc import Mapping
from dataclasses import replace
from functools import cache, partial, reduce
from typing import Any

import numpy as np

from .. import (
    calls,
    decorated,
    emit,
    lists,
    masking,
    members,
    numbers,
    operators,
    ops,
    sequences,
    values,
)
from ..arrays import Array, Outer, OuterIndex
from ..code import FALSE, ONE, TRUE, ZERO, Atom
from ..frames import Closure
from ..kinds import PYTHON_INT, Kind
from ..numbers import Number, boolean, integer
from ..values import UNSET, Items, List, Maybe, Message, Range, Record, Text, Value
from ..versions import Primitive, named, primitive, version


@primitive("builtins.len")
def _length(value: Value) -> Number | Outer:
    if isinstance(value, Items):
        emit.fail(TypeError, "an iterator has no length")
    if isinstance(value, Record) and not hasattr(value.cls, "_fields"):
        if not hasattr(value.cls, "shape"):
            values.unusable(value, "a sequence")
        value = next(iter(value.fields.values()))
    if isinstance(value, Array) and isinstance(value.shape[0], Outer):
        return value.shape[0]
    return integer(sequences.items(value).length)


@primitive("builtins.range", "numba.prange")
def _range(first: Value, stop: Value = UNSET, step: Value = UNSET, /) -> Value:
    outer = first if stop is UNSET else stop if first == integer(ZERO) else None
    if isinstance(outer, Outer) and outer.is_picked == TRUE and step is UNSET:
        return values.OuterRange((OuterIndex(outer),), gives_tuples=False)
    ends = [values.number(it).as_index() for it in (first, stop, step) if it is not UNSET]
    result = Range(*[ZERO, *ends, ONE][len(ends) > 1 :][:3])
    emit.fail_if(ops.equal(result.step, 0), ValueError, "a range's step is zero")
    return result


@primitive("builtins.enumerate")
def _enumerate(iterable: Value, start: Value = None) -> Value:
    first = ZERO if start is None else values.number(start).as_index()
    if _unrolled(iterable) is not None:
        pairs = enumerate(sequences.unpacked(iterable))
        return sequences.iterator((integer(ops.add(first, place)), it) for place, it in pairs)
    own = sequences.items(iterable)
    return Items(own.length, lambda place: (integer(ops.add(first, place)), own.item(place)))


def _unrolled(value: Value) -> Any:
    if isinstance(value := values.definite(value), List) and not emit.rules().is_library:
        value.is_taken = True
    return value.known if isinstance(value, Items) else sequences.listed(value)


@primitive("builtins.zip")
def _zip(*iterables: Value, strict: Value = None) -> Value:
    is_strict = operators.truth(strict)
    known = [_unrolled(it) for it in iterables]
    own = [sequences.items(it) for it in iterables]
    for it in own[1:]:
        is_wrong = ops.both(is_strict, ops.differ(it.length, own[0].length))
        emit.fail_if(is_wrong, ValueError, "zip's arguments differ in length")
    if None not in known:
        return sequences.iterator(zip(*known, strict=False))
    length = reduce(lambda a, b: ops.binary("minimum", a, b), (it.length for it in own))
    return Items(length, lambda place: tuple(it.item(place) for it in own))


@primitive("builtins.reversed")
def _reversed(value: Value) -> Value:
    if (known := _unrolled(value)) is not None:
        return sequences.iterator(known[::-1])
    own = sequences.items(value)
    last = ops.subtract(own.length, 1)
    return Items(own.length, lambda place: own.item(ops.subtract(last, place)))


@primitive("builtins.map")
def _map(function: Value, *iterables: Value) -> Value:
    """Each item is worked out where it is used, by the rules that hold here."""
    own, rules = sequences.items(_zip(*iterables)), emit.rules()

    def item(place: Atom) -> Value:
        given = own.item(place)
        with emit.at(replace(emit.writer().position, rules=rules)):
            return calls.call(function, given)

    return Items(own.length, item)


@primitive()
def ahead(function: Value, item: Value) -> Value:
    """A call that Python makes later, or never."""
    with emit.ahead():
        return calls.call(function, [item])


@primitive()
def once(items: Value) -> Value:
    """An iterator over a list. Python's would be empty the second time, so that is refused."""
    return sequences.items(items)


@primitive("builtins.tuple")
def _tuple(value: Value = ()) -> Value:
    return tuple(sequences.unpacked(value))


@primitive("builtins.dict")
def _dict(**entries: Value) -> Value:
    return values.Dict(entries)


@primitive("builtins.slice")
def _slice(first: Value, stop: Value = UNSET, step: Value = None, /) -> slice:
    return slice(first) if stop is UNSET else slice(first, stop, step)


def _example(value: Value) -> object:
    """An object of the class that a value has in Python."""
    if isinstance(value, Outer | OuterIndex):
        return 0
    examples = {Array: np.empty(0), List: [], Range: range(0), Mapping: {}, Message | Text: ""}
    found = (it for cls, it in examples.items() if isinstance(value, cls))
    if isinstance(value, Record):
        return (tuple if issubclass(value.cls, tuple) else object).__new__(value.cls)
    return next(found, value)


def _number_of(kind: Kind) -> object:
    return kind.dtype.type(0).item() if kind.is_python else kind.dtype.type(0)


@primitive("builtins.isinstance")
def _isinstance(value: Value, classes: Any) -> Value:
    if isinstance(value, Maybe):
        values.check_unmasked(value)
        test = _isinstance(value.value, classes).atom
        return boolean(
            ops.choose(value.is_none, TRUE if isinstance(None, classes) else FALSE, test)
        )
    if isinstance(value, Number):
        return boolean(value.has(lambda kind: isinstance(_number_of(kind), classes)))
    if (
        isinstance(value, Record)
        and not hasattr(value.cls, "_fields")
        and not emit.rules().is_library
    ):
        values.unusable(value, "an object of a known class")
    return values.lifted(isinstance(_example(values.definite(value)), classes))


@primitive("builtins.hasattr")
def _hasattr(value: Value, name: str) -> Value:
    if isinstance(value := values.definite(value), Number):
        return boolean(value.has(lambda kind: hasattr(_number_of(kind), name)))
    if isinstance(value, Record):
        return values.lifted(name in value.fields or hasattr(value.cls, name))
    return values.lifted(hasattr(_example(value), name))


@primitive("numpy.isscalar")
def _isscalar(value: Value) -> Value:
    return _isinstance(value, (number_classes.Number, np.generic, str))


@primitive("builtins.callable")
def _callable(value: Value) -> Value:
    return values.lifted(isinstance(value, Closure | values.Method) or callable(value))


def scalar(value: Value) -> Number:
    """A number, or the only cell of an array."""
    if not isinstance(value := values.definite(value), Array):
        return values.number(value)
    size = value.size("takes one number from all of")
    emit.fail_if(ops.differ(size, 1), TypeError, "an array of ", size, " cells is used as a number")
    return value.at([ZERO] * value.ndim)


@primitive("builtins.float")
def _float(value: Value) -> Value:
    if isinstance(value, str):
        return values.lifted(float(value))
    number = scalar(masking.as_nan(value))
    # Numba leaves a float32 as it is.
    return number if emit.rules().is_numba and number.kind.is_float else numbers.as_float(number)


@primitive("builtins.int")
def _int(value: Value) -> Value:
    return scalar(value).converted(PYTHON_INT)


@primitive("builtins.bool")
def _bool(value: Value) -> Value:
    return boolean(operators.truth(value))


@primitive("builtins.abs")
def _abs(value: Value) -> Value:
    if masking.spreads_over([value]):
        return masking.spread(_abs, [value])
    if isinstance(value := values.definite(value), Number):
        return numbers.unary("abs", value)
    return calls.call(np.abs, [value])


@primitive("ndarray.item")
def _item(value: Value) -> Value:
    return decorated.as_python(scalar(value))


@primitive("builtins.round")
def _round(number: Value, ndigits: Value = None) -> Value:
    number = values.number(number)
    if ndigits is None:
        whole = ops.unary("rint", number.atom) if "float" in number.atom.type else number.atom
        return integer(ops.cast("int64", whole))
    return calls.call(named("builtins.round(x, n)"), [number, ndigits])


def _extreme(name: str, test: ast.cmpop) -> None:
    def work(*given: Value, **options: Value) -> Value:
        if len(given) == 1 or options or not all(isinstance(it, Number | Maybe) for it in given):
            items = given[0] if len(given) == 1 else given
            return calls.call(named(f"builtins.{name}(items)"), [items], options)
        best = values.number(given[0])
        for other in map(values.number, given[1:]):
            is_better = operators.truth(operators.binary(test, other, best))
            best = numbers.one_of([(is_better, other), (ops.invert(is_better), best)])
        return best

    version(f"builtins.{name}")(Primitive(work))


_extreme("min", ast.Lt())
_extreme("max", ast.Gt())


@primitive("list.append")
def _append(items: Value, item: Value) -> None:
    lists.append(_changeable(items), item)


@primitive()
def shorten(items: Value, length: Value) -> None:
    lists.resize(_changeable(items), values.number(length).as_index())


def _changeable(items: Value) -> List:
    return items if isinstance(items, List) else emit.fail(AttributeError, "a tuple cannot change")


@primitive("dict.get")
def _get(entries: Mapping[object, Value], key: Value, default: Value = None) -> Value:
    return entries.get(values.fixed(key, "a dict's key"), default)


@primitive("dict.keys")
def _keys(entries: Mapping[object, Value]) -> Value:
    return values.lifted(tuple(entries))


@primitive("dict.values")
def _values(entries: Mapping[object, Value]) -> Value:
    return tuple(entries.values())


@primitive("dict.items")
def _items(entries: Mapping[object, Value]) -> Value:
    return tuple((values.lifted(key), it) for key, it in entries.items())


@primitive("str.format")
def _format(text: str, *given: Value, **options: Value) -> Message:
    return Message.of([text, *(part for it in (*given, *options.values()) for part in (" ", it))])


@primitive("sys.exit")
def _exit(status: Value = UNSET, /) -> None:
    emit.fail(SystemExit, *(() if status is UNSET else Message.of([status]).parts))


@primitive("warnings.warn")
def _warn(*given: Value, **options: Value) -> None:
    """The cluster has nowhere to show a warning."""


@primitive("warnings.simplefilter", "warnings.filterwarnings", "numpy.seterr")
def _silence(*given: Value, **options: Value) -> None:
    if any(it in ("error", "raise", "call") for it in (*given, *options.values())):
        emit.refuse("warnings cannot be made errors", "Test the values instead")


@primitive()
def refuse(what: Value) -> Any:
    """For the library, where it is asked for something that it lacks."""
    text = "".join(it for it in Message.of([what]).parts if isinstance(it, str))
    emit.refuse(f"the cluster's version does not take {text}", "See docs/functions.md")


@primitive()
def stop(why: str) -> Any:
    emit.stop(why)


@primitive()
def masked_if(is_masked: Value, number: Value) -> Value:
    return Maybe(values.number(number), FALSE, FALSE, operators.truth(is_masked))


@primitive()
def unmasked(value: Value) -> Value:
    """A value that is known not to be `masked` here."""
    return masking.bare(value)


@primitive()
def present(value: Value) -> Value:
    """A value that is known not to be `None` here."""
    return values.definite(value)


@primitive()
def unrolled(count: Value, items: Value) -> Value:
    """`range(count)`, unrolled if it repeats items that only a list of known length can hold."""
    known = sequences.listed(items)
    if known is None or sequences.are_numbers(known):
        return _range(count)
    return (None,) * values.fixed(count, "the length of a list of such things")


@primitive()
def is_listed(value: Value) -> Value:
    """Whether its items are known one by one."""
    return values.lifted(sequences.listed(value) is not None)


@primitive("builtins.type")
def _type(value: Value, /) -> Value:
    if isinstance(value := values.definite(value), Number):
        if len(value.flags) > 1:
            emit.refuse("this number's type differs between paths", "Use isinstance")
        return type(_number_of(value.kind))
    return type(_example(value))


@primitive("builtins.str", "builtins.repr")
def _text(value: Value) -> Value:
    return value if isinstance(value, str) else Message.of([value])


@primitive("builtins.getattr")
def _getattr(value: Value, name: Value, default: Value = UNSET, /) -> Value:
    name = values.fixed(name, "an attribute's name")
    is_there = default is UNSET or values.fixed(_hasattr(value, name), "having an attribute")
    return members.attribute(value, name) if is_there else default


@primitive("collections.namedtuple")
def _namedtuple(typename: Value, field_names: Value) -> Value:
    names = values.fixed(field_names, "the names of fields")
    return _named_tuple_class(typename, names if isinstance(names, str) else tuple(names))


#: The same names give the same class, so that paths which each make one can meet.
_named_tuple_class = cache(collections.namedtuple)


@primitive("numpy.iscomplexobj")
def _is_complex(value: Value) -> Value:
    return values.lifted(isinstance(value, Record) and "imag" in value.fields)


def _register_operators() -> None:
    for op, (_, name) in operators.BINARY.items():
        work = operators.compare if issubclass(op, ast.cmpop) else operators.binary
        version(f"operator.{name}")(Primitive(partial(work, op())))


_register_operators()


@primitive("functools.partial")
def _partial(function: Value, /, *given: Value, **options: Value) -> Value:
    return values.Method(function, values.settled(given), _dict(**options))


@primitive("builtins.pow")
def _pow(base: Value, exp: Value) -> Value:
    return operators.binary(ast.Pow(), base, exp)
