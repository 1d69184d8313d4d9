"""What a user of xarray may type that plans lack, and what to tell them."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from functools import wraps
from typing import Any

from ._strict import Strict, flag
from .errors import Invalid

ELSEWHERE = "for the rest of xarray, use compute(), or to_xarray() on a stored array"

#: What to use in place of some of xarray's methods.
INSTEAD = {
    name: advice
    for names, advice in {
        "combine_first": "use fillna",
        "construct reduce": (
            "for any weighted sum of neighbours, use stencil, and to pool days, give window= to a "
            "group's quantile"
        ),
        "map apply": "groups take operators, as in groups - groups.mean()",
        "persist": "submit(NAME).result() stores a result on the cluster",
        "copy": "a plan never changes, so it needs no copy",
    }.items()
    for name in names.split()
}

#: Keywords that xarray and NumPy pass round: the values that are taken, and advice for any other.
KEYWORDS: dict[str, tuple[tuple[object, ...], str]] = {
    "axis": ((None,), "give the dimension's name"),
    "keepdims": ((False,), "the result broadcasts by name without it"),
    "dtype": ((None,), "use astype"),
    "out": ((None,), "a plan never changes"),
    "copy": ((True, False), "a plan never changes"),
    "drop": ((False,), "select a range with sel or isel"),
    "skipna": ((None,), "a missing cell makes the result missing; use fillna first"),
}
#: The methods with no `skipna` of their own that always leave missing cells out.
SKIPPING = {"sum", "mean", "min", "max", "count", "var", "std", "sum_of_weights"}
SKIPPING |= {"cummax", "cummin", "smooth", "argmax", "argmin", "idxmax", "idxmin", "polyfit"}
SKIPPING |= {"cumidxmax", "cumidxmin"}


class Familiar(Strict):
    """Gives a class's methods xarray's usual keywords, and explains what it lacks."""

    def __init_subclass__(cls) -> None:
        for name, method in list(vars(cls).items()):
            if inspect.isfunction(method) and not name.startswith("_"):
                setattr(cls, name, _with_keywords(method))
        super().__init_subclass__()

    def _lacks(self, name: str, what: str = "method") -> AttributeError:
        advice = INSTEAD.get(name, ELSEWHERE)
        return AttributeError(f"this {type(self).__name__} has no {what} {name!r}; {advice}")

    def __getattr__(self, name: str) -> Any:
        raise self._lacks(name)


def _with_keywords(method: Callable[..., Any]) -> Callable[..., Any]:
    code = method.__code__
    if code.co_flags & inspect.CO_VARKEYWORDS:
        return method
    own = code.co_varnames[1 : code.co_argcount + code.co_kwonlyargcount]
    gives_plan = method.__annotations__.get("return") == "Plan"
    keywords = dict(KEYWORDS)
    if method.__name__ in SKIPPING:
        keywords["skipna"] = ((None, True), "missing cells are skipped")
    elif method.__name__ in ("any", "all"):
        keywords["skipna"] = ((None, False), "a missing cell counts as true; use fillna first")

    @wraps(method)
    def checked(self: Any, *arguments: Any, **named: Any) -> Any:
        keeps_attrs = named.pop("keep_attrs", None) if gives_plan else None
        for name in named.keys() - own:
            value = named.pop(name)
            taken, advice = keywords.get(name, ((), f"it takes {', '.join(own) or 'no arguments'}"))
            if not any(value is it for it in taken):
                raise Invalid(f"{method.__name__} does not take {name}={value!r:.40}; {advice}")
        result = method(self, *arguments, **named)
        if keeps_attrs is None:
            return result
        if not flag("keep_attrs", keeps_attrs):
            return result.drop_attrs()
        return result._then("keep_attrs", of=vars(self).get("_subject", self)._step)

    return checked
