"""Refuses what Python would otherwise accept and then ignore or misread."""

from __future__ import annotations

import inspect
import re
from collections.abc import Callable, Iterable, Mapping
from functools import wraps
from typing import Any, NoReturn

import numpy as np

from .errors import Invalid

#: What to do in place of assigning to an attribute.
INSTEAD = {
    "attrs": "use assign_attrs or drop_attrs, which give a new plan",
    "coords": "use assign_coords or drop_vars, which give a new plan",
    "name": "give the name to submit",
    "values": "use where or fillna, which give a new plan",
}
#: A parameter takes True and False only if its annotation has one of these names.
TAKES_BOOL = {"bool", "Any", "Operand"}


class ReadOnly:
    """An object whose public attributes cannot be set, since nothing would read them."""

    def __setattr__(self, name: str, value: object) -> None:
        if not name.startswith("_"):
            self._refuse_change(name)
        super().__setattr__(name, value)

    def __delattr__(self, name: str) -> None:
        self._refuse_change(name)

    def _refuse_change(self, name: str) -> NoReturn:
        advice = INSTEAD.get(name, "give arguments to its methods instead")
        raise Invalid(f"{name!r} of this {type(self).__name__} cannot be changed; {advice}")


class Strict(ReadOnly):
    """Checks the arguments of each public method against its annotations.

    A `bool` parameter refuses other values, such as the text "no", which would count as true. Any
    other refuses True and False, which would count as 1 and 0.
    """

    def __init_subclass__(cls) -> None:
        for name, method in list(vars(cls).items()):
            if inspect.isfunction(method) and not name.startswith("_"):
                setattr(cls, name, _with_checks(method))


def flag(name: str, value: object) -> bool:
    """The value of an argument that is true or false."""
    if not (isinstance(value, int | np.integer | np.bool_) and value in (0, 1)):
        raise Invalid(f"{name} is True or False, not {value!r:.40}")
    return bool(value)


def _with_checks(method: Callable[..., Any]) -> Callable[..., Any]:
    parameters = list(inspect.signature(method).parameters.values())[1:]
    in_order = [it for it in parameters if it.kind <= it.POSITIONAL_OR_KEYWORD]
    by_name = {
        it.name: it for it in parameters if it.kind in (it.POSITIONAL_OR_KEYWORD, it.KEYWORD_ONLY)
    }
    rest = next((it for it in parameters if it.kind is it.VAR_KEYWORD), None)
    types = {it.name: set(re.findall(r"\w+", _annotation(it))) for it in parameters}

    def check(parameter: inspect.Parameter | None, name: str, value: object) -> object:
        if parameter is None or "P" in types[parameter.name]:
            return value  # Python refuses it, or it is passed on to the user's function.
        allowed = types[parameter.name]
        if allowed <= {"bool", "None"} and not (value is None and "None" in allowed):
            return flag(name, value)
        if isinstance(value, bool | np.bool_) and allowed.isdisjoint(TAKES_BOOL):
            raise Invalid(f"{method.__name__} does not take {value} for {name}")
        return value

    @wraps(method)
    def checked(self: object, /, *arguments: Any, **named: Any) -> Any:
        if rest and in_order and types[in_order[0].name] & {"Mapping", "Indexers"}:
            first = arguments[0] if arguments else named.get(in_order[0].name)
            first = first if arguments or in_order[0].name in by_name else None
            _check_mapping(method.__name__, first, named.keys() - by_name.keys())
        given = [check(it, it.name, value) for it, value in zip(in_order, arguments, strict=False)]
        named = {name: check(by_name.get(name, rest), name, it) for name, it in named.items()}
        return method(self, *given, *arguments[len(given) :], **named)

    return checked


def _check_mapping(call: str, first: object, keywords: Iterable[str]) -> None:
    """For a method that takes its entries as a mapping, as keywords, or both."""
    if isinstance(first, int | float | np.number | list | tuple):
        raise Invalid(f"{call} takes keywords or a mapping, as in time=3, and not {first!r:.40}")
    if isinstance(first, Mapping) and (twice := [it for it in keywords if it in first]):
        raise Invalid(f"{twice[0]!r} is given twice, in the mapping and as a keyword")


def _annotation(parameter: inspect.Parameter) -> str:
    given = parameter.annotation
    return given if isinstance(given, str) else inspect.formatannotation(given)
