"""A calculation as a graph of steps, and as the list of steps that the API takes."""

from __future__ import annotations

import copy
import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from ._session import Json

#: A longer description loses its start.
LETTERS = 400


@dataclass(frozen=True, eq=False, repr=False)
class Step:
    """One step, with the step that it acts on. Its arguments may hold other steps, at any depth."""

    op: str
    arguments: Json
    subject: Step | None = None
    #: How it would be typed. It is made once, since walking every path can take for ever.
    text: str = ""
    #: For `open` of one version: what the cluster says of it, and whether the user gave its number.
    stored: Json = field(default_factory=dict)
    is_numbered: bool = False
    #: Whether it needs the latest version of some array, and so may give another result each time.
    is_latest: bool = False
    #: What has been read of such a result, as the arguments of `expect`. Every request checks it.
    facts: Json = field(default_factory=dict)
    #: The dimensions of the arrays that it needs, and others that the cluster has accepted.
    dims: set[str] = field(default_factory=set)

    @classmethod
    def open(cls, stored: Json, is_numbered: bool) -> Step:
        name, version = stored["name"], stored["version"]
        arguments = {"source": name, "version": version}
        return cls(
            "open",
            arguments,
            None,
            f"{name}@{version}",
            stored,
            is_numbered,
            dims=set(stored["dims"]),
        )

    @classmethod
    def latest(cls, name: str) -> Step:
        return cls(
            "open", {"source": name, "version": None}, None, f"{name}@latest", is_latest=True
        )

    def then(self, op: str, arguments: Json) -> Step:
        text = f"{self.text}.{op}({', '.join(_shown(arguments))})"
        text = text if len(text) <= LETTERS else f"…{text[-LETTERS:]}"
        inputs = _steps_in([self, arguments])
        is_latest, dims = any(it.is_latest for it in inputs), {d for it in inputs for d in it.dims}
        return Step(op, arguments, self, text, is_latest=is_latest, dims=dims)

    def unknown_dims(self) -> set[str]:
        """The dimensions that it acts on and that may be misspelt."""
        given = self.arguments
        named = [given.get("dim"), *(it for k in ("dims", "ranges") for it in given.get(k) or ())]
        return {it for it in named if isinstance(it, str)} - self.dims

    def inputs(self) -> list[Step]:
        """Its subject is last, so that it is usually the step before in a list."""
        return _steps_in([self.arguments, self.subject])

    def chain(self) -> list[Step]:
        """From its first subject, which has none, to itself."""
        steps = [self]
        while steps[-1].subject:
            steps.append(steps[-1].subject)
        return steps[::-1]

    def walk(self) -> Iterator[Step]:
        """Every step that it needs, once, after that step's inputs."""
        seen, stack = {self}, [self]
        while stack:
            if waiting := [it for it in stack[-1].inputs() if it not in seen]:
                seen.add(waiting[0])
                stack.append(waiting[0])
            else:
                yield stack.pop()

    def source(self) -> Step:
        """The stored array that it starts from, or else the first that it meets."""
        first = self.chain()[0]
        return first if first.op == "open" else next(it for it in self.walk() if it.op == "open")

    def __repr__(self) -> str:
        return self.text


def request(last: Step) -> Json:
    """The API's `source`, `version` and `steps`. Steps that are equal are listed once."""
    forms: dict[Step, Json] = {}
    first: dict[str, Step] = {}
    same: dict[Step | None, Step] = {}
    checks: dict[Step, list[Json]] = {}
    for step in last.walk():
        form = {"op": step.op, **step.arguments}
        forms[step] = _replaced(form, same.get)
        key = json.dumps([same.get(step.subject), forms[step]], default=_identity)
        same[step] = first.setdefault(key, step)
        # Another thread may be adding to the facts.
        if facts := {kind: copy.copy(it) for kind, it in step.facts.copy().items()}:
            checks.setdefault(same[step], []).append({"op": "expect", **facts})

    current = source = same[last.source()]
    listed: list[Json] = checks.pop(source, [])
    places: dict[Step, int] = {}

    def add(step: Step, form: Json) -> None:
        nonlocal current
        current = step
        places.setdefault(step, len(listed))
        listed.extend([form, *checks.pop(step, [])])

    def turn_to(step: Step) -> None:
        if step is not current:
            add(step, {"op": "recall", "step": places[step]} if step in places else forms[step])

    # An array or some values are listed only when a step needs them.
    for step in (it for it in first.values() if it.subject):
        for operand in _steps_in(forms[step]):
            if operand not in places:
                add(operand, forms[operand])
        turn_to(same[step.subject])
        add(step, _replaced(forms[step], lambda it: {"step": places[it]}))
    turn_to(same[last])
    return {k: it for k, it in forms[source].items() if k != "op"} | {"steps": listed}


def _replaced(value: object, replace: Callable[[Step], object]) -> Any:
    """JSON, with something else for each step in it."""
    if isinstance(value, dict):
        return {name: _replaced(it, replace) for name, it in value.items()}
    if isinstance(value, list):
        return [_replaced(it, replace) for it in value]
    return replace(value) if isinstance(value, Step) else value


def _steps_in(value: object) -> list[Step]:
    found: list[Step] = []
    _replaced(value, found.append)
    return found


def _identity(value: object) -> object:
    return {"is": id(value)} if isinstance(value, Step) else repr(value)


def _shown(arguments: Json) -> Iterator[str]:
    for name, value in arguments.items():
        if name == "ranges":
            for dim, at in value.items():
                is_range = isinstance(at, dict)
                yield (
                    f"{dim}={at.get('start', '')}:{at.get('stop', '')}"
                    if is_range
                    else f"{dim}={at}"
                )
        elif value is not None and value is not False and repr(value) != "[]":
            yield f"{name}={value!r}"
