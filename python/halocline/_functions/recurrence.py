"""A step with state, as a function of whole lines."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import reduce

from . import arrays, calls, emit, kinds, sequences, values
from .arrays import View
from .code import ZERO, Variable
from .kinds import Kind
from .numbers import Number
from .values import Value
from .versions import Primitive


def along_lines(step: Value, count: int) -> Primitive:
    """It takes `count` states, and then the step's arguments, of which some are lines."""

    def recur(*given: Value, **named: Value) -> tuple[View, ...]:
        first, rest = [values.number(it) for it in given[:count]], given[count:]
        lines = [it for it in rest if isinstance(it, View) and it.buffer.role == "input"]
        length = arrays.extent(lines[0].shape[0])

        def stepped(states: Sequence[Number], place: Variable) -> list[Number]:
            cells = [it.at([place]) if any(it is line for line in lines) else it for it in rest]
            result = values.definite(calls.call(step, [*states, *cells], named))
            found = [values.number(it) for it in sequences.listed(result) or [result]]
            if len(found) < count:
                emit.refuse(f"it gives {len(found)} of {count} states", "Return each new state")
            return found

        types = _lasting(stepped, [it.kind for it in first])
        results = tuple(arrays.allocated(it, (length,)) for it in types)
        held = [
            emit.assign(Variable(k.type), it.stored_as(k))
            for it, k in zip(first, types, strict=False)
        ]
        with emit.counting(ZERO, length) as place:
            old = [emit.assign(Variable(it.type), it) for it in held]
            new = stepped(list(map(Number.of, old, types)), place)
            atoms = [it.stored_as(kind) for it, kind in zip(new, types, strict=True)]
            for result, atom in zip(results, atoms, strict=True):
                result.put([place], atom)
            for variable, atom in zip(held, atoms, strict=False):
                emit.assign(variable, atom)
        return results

    return Primitive(recur)


def _lasting(
    stepped: Callable[[Sequence[Number], Variable], list[Number]], states: list[Kind]
) -> list[Kind]:
    """The type of each result. A state's is one that a step keeps, so a run can resume from it."""
    while True:
        unknown = [Number.of(Variable(it.type), it) for it in states]
        found = arrays.tried(lambda unknown=unknown: stepped(unknown, Variable("int64")))  # type: ignore[misc]
        if found is None:
            raise emit.Ended
        types = [_holding(it) for it in found]
        wider = list(map(kinds.promoted, states, types))
        wider = [it.numpy for it in wider] if wider == states else wider
        if wider == states:
            return [*states, *(it.numpy for it in types[len(states) :])]
        states = wider


def _holding(number: Number) -> Kind:
    """Python's own integers would wrap round in a narrow type that another path gives."""
    kind = reduce(kinds.promoted, number.flags)
    is_mixed = kinds.PYTHON_INT in number.flags and not kind.is_python
    return kinds.INT64 if is_mixed and not kind.is_float else kind
