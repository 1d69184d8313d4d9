"""`recur`: a step with states, along one dimension."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import reduce
from typing import Any

import numpy as np

from ..errors import Invalid
from . import arrays, calls, emit, kinds, sequences, values
from .apply import is_labelled, planned, prepared
from .code import Variable
from .kinds import Kind
from .numbers import Number
from .translation import Call, Plain, name_of, translate
from .values import Value
from .versions import Primitive


def recur(
    step: Callable[..., Any],
    *args: Any,
    dim: str,
    init: Any,
    kwargs: Mapping[str, Any] | None = None,
) -> Any:
    """Runs `state = step(state, *cells)` along a dimension, and gives the state after each step.

    >>> def stress(before, today):
    ...     return 0.9 * before + max(today - 3, 0)
    >>> plan = halocline.recur(stress, sst.fillna(0), dim="time", init=0.0)

    Args:
        step: It gets the states, and then a cell of each argument. It returns the new states,
            and perhaps further numbers. With several results, the call gives a tuple of plans.
        *args: Arrays, of which one at least has the dimension, and constants.
        dim: The dimension.
        init: The state before the first step, or a tuple of states. Each is a number, or an array
            without the dimension, such as the last step of an earlier result.
        kwargs: For `step`.
    """
    states = init if isinstance(init, tuple) else (init,)
    lines = [it for it in args if is_labelled(it) and dim in it.dims]
    if not lines or not states or any(is_labelled(it) and dim in it.dims for it in states):
        raise Invalid(f"recur needs an argument that has {dim!r}, and states in init that have not")
    # Python's numbers take the precision of what the step makes of them.
    given = [it if is_labelled(it) else Plain(it) for it in (*args, *states)]
    function, cores = _states_first(step, len(states)), [()] * len(given)
    call = Call(function, given, kwargs or {}, [()], is_open=True, name=name_of(step))
    dtypes = _types(prepared(call, cores)[0], len(states))
    given[len(args) :] = map(_first_state, states, dtypes)
    along = {"dim": dim, "states": len(states)}
    plans = planned(replace(call, arguments=given, dtypes=dtypes), cores, recur=along)
    arrays = (*lines, *args, *states)
    order = list(dict.fromkeys(it for array in arrays for it in getattr(array, "dims", ())))
    results = [it.transpose(*order) for it in plans]
    return tuple(results) if len(results) > 1 else results[0]


def _first_state(state: Any, dtype: np.dtype[Any]) -> Any:
    import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

    try:
        return state.astype(dtype) if is_labelled(state) else xr.DataArray(np.array(state, dtype))
    except OverflowError:
        raise Invalid(f"the step's state is {dtype}, in which {state} does not fit") from None


def _states_first(step: Value, count: int) -> Primitive:
    """A program takes its states last, and the user's step takes them first."""

    def stepped(*given: Value, **named: Value) -> tuple[Number, ...]:
        result = values.definite(calls.call(step, [*given[-count:], *given[:-count]], named))
        found = tuple(values.number(it) for it in sequences.listed(result) or [result])
        if len(found) < count:
            emit.refuse(f"it gives {len(found)} of {count} states", "Return each new state")
        return found

    return Primitive(stepped)


def _types(call: Call, count: int) -> list[np.dtype[Any]]:
    """The type of each result of a step, whose last arguments are its first states."""

    def examples(*given: Value, **named: Value) -> tuple[Number, ...]:
        first = [values.number(it).kind for it in given[-count:]]
        types = _lasting(lambda states: call.function(*given[:-count], *states, **named), first)
        return tuple(Number.constant(it.dtype.type(0)) for it in types)

    return translate(replace(call, function=Primitive(examples))).dtypes


def _lasting(
    stepped: Callable[[Sequence[Number]], Sequence[Number]], states: list[Kind]
) -> list[Kind]:
    """The type of each result. A state's is one that a step keeps, so a run can resume from it."""
    while True:
        unknown = [Number.of(Variable(it.type), it) for it in states]
        found = arrays.tried(lambda unknown=unknown: stepped(unknown))  # type: ignore[misc]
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
