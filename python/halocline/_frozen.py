"""Dicts and lists that describe a plan. They refuse changes, which could not reach the plan."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, NoReturn

from .errors import Invalid


class _Frozen:
    #: What to do instead.
    advice = ""

    def _refuse(self, *arguments: object, **named: object) -> NoReturn:
        raise Invalid(f"a plan or a stored array cannot be changed in place; {self.advice}")

    __setitem__ = __delitem__ = __ior__ = __iadd__ = __imul__ = _refuse
    clear = pop = popitem = setdefault = update = _refuse
    append = extend = insert = remove = reverse = sort = _refuse


class _FrozenDict(_Frozen, dict[Any, Any]):
    def __reduce__(self) -> tuple[Any, ...]:
        """Copies and pickles are ordinary dicts."""
        return dict, (dict(self),)


class _FrozenList(_Frozen, list[Any]):
    def __reduce__(self) -> tuple[Any, ...]:
        """Copies and pickles are ordinary lists."""
        return list, (list(self),)


def frozen(mapping: Mapping[Any, Any], advice: str = "change a copy()") -> dict[Any, Any]:
    """A copy that refuses every change, at any depth, with this advice."""

    def freeze(value: Any) -> Any:
        copy: _Frozen
        if isinstance(value, Mapping):
            copy = _FrozenDict({key: freeze(item) for key, item in value.items()})
        elif isinstance(value, list):
            copy = _FrozenList(map(freeze, value))
        else:
            return value
        copy.advice = advice
        return copy

    return freeze(mapping)  # type: ignore[no-any-return]
