"""A calculation as a graph of steps, and as the list of steps that the API takes."""

from __future__ import annotations

import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from ._session import Json
from .errors import Invalid

if TYPE_CHECKING:
    from ._copied import Copy

#: A longer description loses its start.
LETTERS = 400


@dataclass(frozen=True, eq=False, repr=False)
class Step:
    """One step, with the step that it acts on. Any of its arguments may be a `Step` too."""

    op: str
    arguments: Json
    subject: Step | None = None
    #: How it would be typed. It is made once, since walking every path can take for ever.
    text: str = ""
    #: For `open`: what the cluster says of the version, and whether the user gave its number.
    stored: Json = field(default_factory=dict)
    is_numbered: bool = False
    #: Whether it only checks what later steps rely on. Only a saved plan needs that.
    is_guard: bool = False
    #: Those of its arguments that were taken from some array's times.
    copies: tuple[Copy, ...] = ()

    @classmethod
    def open(cls, stored: Json, is_numbered: bool) -> Step:
        name, version = stored["name"], stored["version"]
        arguments = {"source": name, "version": version}
        return cls("open", arguments, None, f"{name}@{version}", stored, is_numbered)

    def then(self, op: str, arguments: Json) -> Step:
        text = f"{self.text}.{op}({', '.join(_shown(arguments))})"
        return Step(op, arguments, self, text if len(text) <= LETTERS else f"…{text[-LETTERS:]}")

    def guarded(self, op: str, arguments: Json) -> Step:
        return Step(op, arguments, self, self.text, is_guard=True)

    def inputs(self) -> list[Step]:
        """Its subject is last, so that it is usually the step before in a list."""
        return [it for it in (*self.arguments.values(), self.subject) if isinstance(it, Step)]

    def chain(self) -> list[Step]:
        """From its first subject, which has none, to itself, without any guards."""
        steps = [self]
        while steps[-1].subject:
            steps.append(steps[-1].subject)
        return [step for step in reversed(steps) if not step.is_guard]

    def walk(self) -> Iterator[Step]:
        """Every step that it needs, once, after that step's inputs."""
        seen, stack = {self}, [self]
        while stack:
            if waiting := [it for it in stack[-1].inputs() if it not in seen]:
                seen.add(waiting[0])
                stack.append(waiting[0])
            else:
                yield stack.pop()

    def followed(self) -> set[tuple[str, int]]:
        """The names and versions of the arrays that a saved plan reads anew at each run."""
        opened = (it.stored for it in self.walk() if it.stored and not it.is_numbered)
        return {(it["name"], it["version"]) for it in opened}

    def source(self) -> Step:
        """The stored array that it starts from, or else the first that it meets."""
        first = self.chain()[0]
        return first if first.stored else next(it for it in self.walk() if it.stored)

    def __repr__(self) -> str:
        return self.text


def request(last: Step, follow: bool = False, checks: Sequence[Step] = ()) -> Json:
    """The API's `source`, `version` and `steps`. Steps that are equal are listed once.

    With `follow`, an array that was opened by name alone has no version, and so is the current one.
    `checks` are guards that are listed first, though `last` does not need them.
    """
    steps = list(dict.fromkeys(step for end in (*checks, last) for step in end.walk()))
    if follow:
        _check_followed(steps)
    forms: dict[Step, Json] = {}
    first: dict[str, Step] = {}
    same: dict[Step | None, Step] = {}
    for step in steps:
        if step.is_guard and not follow:
            same[step] = same[step.subject]
            continue
        form = {"op": step.op, **step.arguments}
        if follow and step.stored and not step.is_numbered:
            del form["version"]
        forms[step] = {k: same[it] if isinstance(it, Step) else it for k, it in form.items()}
        key = json.dumps([same.get(step.subject), forms[step]], default=_identity)
        same[step] = first.setdefault(key, step)

    current = source = same[last.source()]
    listed: list[Json] = []
    places: dict[Step, int] = {}

    def add(step: Step, form: Json) -> None:
        nonlocal current
        current = step
        places.setdefault(step, len(listed))
        listed.append(form)

    def turn_to(step: Step) -> None:
        if step is not current:
            add(step, {"op": "recall", "step": places[step]} if step in places else forms[step])

    # An array or some values are listed only when a step needs them.
    for step in (it for it in first.values() if it.subject):
        operands = {k: it for k, it in forms[step].items() if isinstance(it, Step)}
        for operand in operands.values():
            if operand not in places:
                add(operand, forms[operand])
        turn_to(same[step.subject])
        add(step, forms[step] | {k: {"step": places[it]} for k, it in operands.items()})
    turn_to(same[last])
    return {k: it for k, it in forms[source].items() if k != "op"} | {"steps": listed}


def _identity(value: object) -> object:
    return {"is": id(value)} if isinstance(value, Step) else repr(value)


def _check_followed(steps: list[Step]) -> None:
    versions: dict[str, int] = {}
    for stored in (it.stored for it in steps if it.stored and not it.is_numbered):
        name, version = stored["name"], stored["version"]
        if versions.setdefault(name, version) != version:
            raise Invalid(
                f"the plan reads versions {versions[name]} and {version} of {name}, and only one "
                f'can be the current one; open the other by number, as "{name}@{version}"'
            )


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
        elif value is not None and value is not False:
            yield f"{name}={value!r}"
