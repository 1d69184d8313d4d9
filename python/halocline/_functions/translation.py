"""A whole program: a function, called on one line of its inputs as xarray would call it."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from .._session import Json
from ..errors import Unsupported
from . import arrays, calls, decorated, emit, kinds, masking, members, ops, sequences, values
from .arrays import Array, Length, Outer, View
from .code import ONE, ZERO, Atom, Buffer, Constant, Site
from .kinds import Kind
from .merging import Arrival, Meeting
from .numbers import Number
from .program import Port, as_json
from .tidy import tidied
from .values import Value

#: What joins the name of an excluded dimension to that of its array.
OF = " of "


@dataclass(frozen=True)
class Input:
    """An argument that the cluster supplies."""

    name: str
    dtype: np.dtype[Any]
    core_dims: tuple[str, ...]
    #: Which of the call's other dimensions it has.
    other_dims: frozenset[str] = frozenset()
    #: Whether another argument is the same array.
    is_repeated: bool = False


@dataclass(frozen=True)
class Plain:
    """An argument that the function gets as it is, even if it is vectorized."""

    value: object


@dataclass(frozen=True)
class Call:
    function: Any
    #: Each is an `Input`, or else an object that is the same for all lines.
    arguments: Sequence[object]
    kwargs: Mapping[str, object]
    #: The core dimensions of each output.
    outputs: Sequence[tuple[str, ...]]
    #: Unless the function is vectorized: the dimensions that it sees before the core dimensions.
    other_dims: Sequence[str] | None = None
    dtypes: Sequence[Any] | None = None
    #: The lengths that the program may rely on.
    sizes: Mapping[str, int] = field(default_factory=dict)
    #: Whether there are as many outputs as the function returns, all like the one that is listed.
    is_open: bool = False
    name: str = ""

    @property
    def inputs(self) -> list[Input]:
        return [it for it in self.arguments if isinstance(it, Input)]


@dataclass(frozen=True)
class Translation:
    program: Json
    dtypes: list[np.dtype[Any]]
    #: The lengths of the dimensions that only outputs have.
    sizes: dict[str, int]


def translate(call: Call) -> Translation:
    has_cores = any(call.outputs) or any(it.core_dims for it in call.inputs)
    if call.other_dims is not None or has_cores or call.is_open:
        return _translated(call, as_python=False)
    # NumPy's `vectorize` then passes Python's numbers, but learns the types with its own.
    dtypes = call.dtypes or _translated(call, as_python=False).dtypes
    return _translated(replace(call, dtypes=dtypes), as_python=True)


def _translated(call: Call, as_python: bool) -> Translation:
    hints: dict[Site, Any] = {}
    while True:
        with _writing(call, hints) as writer, suppress(emit.Restart):
            try:
                return _Writing(call, as_python).finished()
            except RecursionError:
                emit.refuse("the function nests too deeply", "Give names to some of its parts")
            except emit.Ended:
                raise Unsupported(f"{writer.last_failure}, for every line") from None


def name_of(function: object) -> str:
    function = getattr(function, "func", function)
    return str(getattr(function, "__name__", type(function).__name__))


@contextmanager
def _writing(call: Call, hints: dict[Site, Any]) -> Iterator[emit.Writer]:
    token = emit.WRITER.set(
        emit.Writer(hints, emit.Position(place=call.name or name_of(call.function)))
    )
    try:
        yield emit.writer()
    finally:
        emit.WRITER.reset(token)


class _Writing:
    def __init__(self, call: Call, as_python: bool) -> None:
        self._call, self._as_python = call, as_python
        given = [dim for it in call.inputs for dim in it.core_dims]
        self._dims = list(dict.fromkeys([*given, *(dim for it in call.outputs for dim in it)]))
        self._new = {it: call.sizes.get(it) for it in self._dims if it not in given}
        self._inputs: list[Port] = []
        self._lengths = {
            dim: Constant("int64", call.sizes[dim])
            if dim in call.sizes
            else ops.written("int64", "size", k)
            for k, dim in enumerate(self._dims)
        }

    def finished(self) -> Translation:
        call = self._call
        given = [self._argument(it) for it in call.arguments]
        named = {name: values.lifted(it) for name, it in call.kwargs.items()}
        # Each `return` stores its own results, so they need not be alike.
        if closure := calls.readable(call.function):
            end = calls.inline(closure, given, named)
        else:
            (end := Meeting()).arrive(calls.call(call.function, given, named))
        returns: list[tuple[Arrival, Sequence[Value]]] = []
        arrivals = end.taken()
        if call.is_open and arrivals:
            count = max(len(sequences.listed(it.value) or [None]) for it in arrivals)
            call = self._call = replace(call, outputs=[*call.outputs] * count)
        for arrival in arrivals:
            with arrival.resumed():
                returns.append((arrival, self._results(arrival.value)))
        if not returns:
            raise emit.Ended
        types = [self._type(k, [it[k] for _, it in returns]) for k in range(len(call.outputs))]
        outputs = [
            Port(f"output {k + 1}", Buffer("output", kind.type), tuple(map(self._dims.index, dims)))
            for k, (kind, dims) in enumerate(zip(types, call.outputs, strict=True))
        ]
        for arrival, results in returns:
            with arrival.resumed():
                for port, kind, result in zip(outputs, types, results, strict=True):
                    shape = tuple(self._lengths[self._dims[it]] for it in port.dims)
                    target = View.whole(kind, shape, port.buffer)
                    _store(target, result, may_wrap=call.other_dims is None)
        if unknown := [dim.partition(OF)[0] for dim, size in self._new.items() if size is None]:
            emit.refuse(
                f"the length of the new dimension {unknown[0]} is not known before the job",
                f'Pass output_sizes={{"{unknown[0]}": ...}}',
            )
        body = tidied(emit.writer().scopes[0].body)
        sizes = {dim: size for dim, size in self._new.items() if size is not None}
        program = as_json(body, self._dims, self._inputs, outputs)
        return Translation(program, [it.dtype for it in types], sizes)

    def _argument(self, given: object) -> Value:
        if isinstance(given, Plain):
            return values.lifted(given.value)
        if not isinstance(given, Input):
            value = values.lifted(given)
            if self._call.other_dims is not None or not isinstance(value, Number):
                return value
            return (
                decorated.as_python(value) if self._as_python else value.converted(value.kind.numpy)
            )
        if given.dtype.kind in "mM":
            if self._as_python:
                emit.refuse("np.vectorize would pass dates as other things", "Pass numbers")
            return values.times(
                self._argument(replace(given, dtype=np.dtype("int64"))), given.dtype
            )
        kind, site = kinds.of_dtype(given.dtype), ("input", len(self._inputs))
        buffer = Buffer("input", kind.type, site=site)
        self._inputs.append(Port(given.name, buffer, tuple(map(self._dims.index, given.core_dims))))
        lead: list[Length] = []
        for dim in self._call.other_dims or ():
            # xarray adds no axis before the first that an argument has.
            lead += [Outer((dim,))] if dim in given.other_dims else [ONE] * bool(lead)
        view = View.whole(kind, (*lead, *(self._lengths[it] for it in given.core_dims)), buffer)
        if not view.ndim:
            return decorated.as_python(view.at([])) if self._as_python else view.at([])
        if not emit.writer().hints.get(site):
            return view
        if given.other_dims != frozenset(self._call.other_dims or given.other_dims):
            emit.refuse(f"it changes {given.name}, which several lines share", "Change a .copy()")
        if given.is_repeated:
            emit.refuse(f"it changes {given.name}, which is passed twice", "Change a .copy()")
        return arrays.copied(view)

    def _results(self, returned: Value) -> Sequence[Value]:
        count = len(self._call.outputs)
        if count > 1:
            returned = values.definite(returned)
            if (
                not isinstance(returned, tuple | values.Record)
                and self._call.other_dims is not None
            ):
                emit.refuse(f"it gives {values.described(returned)}", f"Return a tuple of {count}")
        is_tuple = count > 1 or (self._call.is_open and isinstance(returned, tuple))
        found = sequences.unpacked(returned, count) if is_tuple else [returned]
        return [self._result(it, dims) for it, dims in zip(found, self._call.outputs, strict=True)]

    def _result(self, returned: Value, dims: Sequence[str]) -> Array | Number:
        """One line's part of an output."""
        if returned is not None and not dims and sequences.listed(returned) is not None:
            emit.refuse(
                f"it gives {values.described(returned)} for one cell",
                "List each output in output_core_dims, as in [[], []]",
            )
        returned = returned if dims else masking.as_nan(returned)
        result: Array | Number = sequences.numeric(members.nan_for_none(returned))
        shape, lead = (
            arrays.shape_of(result),
            tuple(Outer((it,)) for it in self._call.other_dims or ()),
        )
        is_whole = self._call.other_dims is not None
        is_wrong = shape[: len(lead)] != lead or len(shape) != len(lead) + len(dims)
        is_wrong |= any(isinstance(it, Outer) for it in shape[len(lead) :])
        if is_wrong and (is_whole or len(shape) > max(len(dims), 1)):
            names = ", ".join([*(it.name for it in lead), *dims])
            emit.refuse(
                f"it gives {values.described(result)}, where the dimensions ({names}) are expected",
                "Check output_core_dims" + ", or pass vectorize=True" * is_whole,
            )
        for dim, length in zip(dims[::-1], shape[::-1], strict=False):
            if self._new.get(dim, 0) is None and isinstance(length, Constant):
                self._new[dim] = length.value
        return result

    def _type(self, place: int, results: Sequence[Array | Number]) -> Kind:
        """Unless it is given: one that holds what any path gives. NaN fits any float."""
        real = [it for it in results if not (isinstance(it, Number) and _is_nan(it.atom))]
        given = (
            it for own in real for it in (own.flags if isinstance(own, Number) else [own.kind])
        )
        found = kinds.widest(kinds.INT64 if it == kinds.UINT64 else it for it in given)
        found = found if found.is_float or len(real) == len(results) else kinds.FLOAT64
        if self._call.dtypes is None:
            return found
        wanted = kinds.of_dtype(self._call.dtypes[place])
        if self._call.other_dims is not None and found.rank > wanted.rank:
            emit.refuse(f"it gives {found.name}, and not {wanted.name}", "Correct output_dtypes")
        return wanted


def _is_nan(atom: Atom) -> bool:
    return isinstance(atom, Constant) and atom.value != atom.value


def _store(target: View, result: Array | Number, may_wrap: bool) -> None:
    """As NumPy's `vectorize` does, it spreads one number over a line, but no shorter array."""
    shape = [it for it in arrays.shape_of(result) if not isinstance(it, Outer)]
    for own, wanted in zip(shape[::-1], (*target.shape[::-1], ONE), strict=False):
        is_wrong = ops.differ(own, arrays.extent(wanted))
        emit.fail_if(
            is_wrong, ValueError, "it gives ", own, " cells, and not ", arrays.extent(wanted)
        )
    if isinstance(result, Number):
        arrays.fill(target, result)
        return
    with arrays.every(target.shape) as index:
        whole = [*[ZERO] * result.ndim, *index][-result.ndim :]
        cell = result.at(whole)
        target.put(
            index, cell.converted(target.kind).atom if may_wrap else cell.stored_as(target.kind)
        )
