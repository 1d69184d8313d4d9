"""Attributes and subscripts, of any values."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from types import FunctionType

import numpy as np

from . import (
    arrays,
    calls,
    emit,
    indexing,
    lists,
    masking,
    merging,
    ops,
    sequences,
    shapes,
    values,
    versions,
)
from .arrays import Array, Outer
from .numbers import Number, integer
from .values import Items, List, Message, Method, Range, Record, Value


def attribute(owner: Value, name: str) -> Value:
    owner = values.definite(owner)
    if isinstance(owner, Array | Number):
        return _of_array(owner, name)
    if isinstance(owner, Record):
        if name in owner.fields:
            return owner.fields[name]
        found = vars(owner.cls).get(name)
        if isinstance(found, property):
            return calls.call(found.fget, [owner])
        if isinstance(found, FunctionType):
            return Method(found, (owner,))
    elif isinstance(owner, List | tuple | Mapping | str):
        family = (
            "dict" if isinstance(owner, Mapping) else "str" if isinstance(owner, str) else "list"
        )
        if found := versions.named(f"{family}.{name}"):
            return Method(found, (owner,))
        if family == "str" and hasattr(owner, name):
            return getattr(owner, name)
    elif isinstance(owner, Range) and name in vars(owner):
        return integer(getattr(owner, name))
    elif emit.rules().is_numba and name in _fields(owner):
        return values.lifted(owner[name])
    elif not isinstance(
        owner, Outer | arrays.OuterIndex | Range | Items | Message | Method | values.Text
    ):
        try:
            found = getattr(owner, name)
        except AttributeError as cause:
            emit.fail(AttributeError, str(cause))
        return values.lifted(found)
    return emit.refuse(f"on the cluster, {values.described(owner)} has no {name}", "Do without it")


def _fields(value: Value) -> tuple[str, ...]:
    """Those of one item of a structured array, such as a model's parameters."""
    return value.dtype.names or () if isinstance(value, np.void) else ()


def _of_array(owner: Array | Number, name: str) -> Value:
    shape = arrays.shape_of(owner)
    match name:
        case "shape":
            return tuple(it if isinstance(it, Outer) else integer(it) for it in shape)
        case "ndim":
            return values.lifted(len(shape))
        case "size":
            size = arrays.count(shape, "counts along")
            return size if isinstance(size, Outer) else integer(size)
        case "dtype":
            return owner.kind.dtype
        case "T" if isinstance(owner, Array):
            return shapes.arranged(owner, range(len(shape))[::-1])
        case "T" | "real":
            return owner
        case "imag":
            return calls.call(np.zeros_like, [owner])
        case "flat":
            return calls.call(np.ravel, [owner])
    if found := versions.named(f"ndarray.{name}"):
        return Method(found, (owner,))
    if not any(hasattr(it, name) for it in (np.ndarray, np.float64, int)):
        emit.fail(
            AttributeError, f"the function gets NumPy arrays and numbers, which have no {name}"
        )
    return emit.refuse(f"on the cluster, an array has no {name}", versions.ELSEWHERE)


def get(owner: Value, key: Value, name: str) -> Value:
    owner = values.definite(owner)
    if isinstance(owner, Array):
        return indexing.get(owner, key, name)
    if isinstance(owner, Number) and (key is ... or key == ()):
        return owner
    if isinstance(owner, Record) and not hasattr(owner.cls, "_fields"):
        return calls.call(attribute(owner, "__getitem__"), [key])
    if isinstance(owner, Mapping):
        if (known := values.fixed(key, "a dict's key")) not in owner:
            emit.fail(KeyError, repr(known))
        return owner[known]
    if fields := _fields(owner):
        if (field := values.fixed(key, "a record's field")) not in fields:
            emit.refuse(f"the record has no field {field!r}", f"Use one of {', '.join(fields)}")
        return values.lifted(owner[field])
    if owner is np.r_:
        return calls.call(versions.named("numpy.r_[]"), key if isinstance(key, tuple) else [key])
    listed = sequences.listed(owner)
    if isinstance(key, slice):
        return _slice(owner, listed, key)
    index = values.number(key).as_index()
    if isinstance(owner, List) and owner.columns:
        return lists.item(owner.columns, ops.index(index, lists.length(owner), name))
    if isinstance(owner, Items):
        emit.fail(TypeError, "an iterator takes no index")
    items = sequences.items(owner)
    return items.item(ops.index(index, items.length, name))


def _slice(owner: Value, listed: Sequence[Value] | None, key: slice) -> Value:
    if isinstance(owner, str):
        return owner[values.fixed(key, "a slice of a string")]
    try:
        known = values.known(key)
    except values.Unknown:
        listed = None
    if listed is not None:
        return lists.made(listed[known]) if isinstance(owner, List) else tuple(listed[known])
    if not isinstance(owner, List):
        values.unusable(owner, "something to slice by these ends")
    ends = map(integer, indexing.bounds(key, lists.length(owner)))
    return calls.call(versions.named("list.__getitem__"), [owner, *ends])


def put(owner: Value, key: Value, value: Value, name: str) -> None:
    owner = values.definite(owner)
    if isinstance(owner, Array):
        if owner.kind.is_float:
            parts = key if isinstance(key, tuple) else (key,)
            is_cell = len(parts) == owner.ndim and all(isinstance(it, Number) for it in parts)
            value = nan_for_none(masking.as_nan(value) if is_cell else value)
        indexing.put(arrays.stored(owner), key, sequences.numeric(value), name)
    elif isinstance(owner, Record) and not hasattr(owner.cls, "_fields"):
        calls.call(attribute(owner, "__setitem__"), [key, value])
    elif isinstance(owner, List) and not isinstance(key, slice):
        lists.put(owner, values.number(key).as_index(), value)
    elif isinstance(owner, values.Dict) and emit.is_certain_since(owner.born):
        owner[values.fixed(key, "a dict's key")] = values.settled(value)
    else:
        emit.refuse(f"this part of {values.described(owner)} cannot be assigned", "Use an array")


def nan_for_none(value: Value) -> Value:
    """NumPy stores `None` as NaN."""
    nan = values.lifted(np.nan)
    if isinstance(value, values.Maybe):
        values.check_unmasked(value)
        return merging.chosen(value.is_none, lambda: nan, lambda: value.value)
    return nan if value is None else value
