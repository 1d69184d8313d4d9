"""A written program as the JSON that nodes take."""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from .._session import Json
from .code import Body, Buffer, Constant, Operation, Part, Statement, Variable, walk


@dataclass(frozen=True)
class Port:
    """An input or an output, with the positions of its core dimensions among the program's."""

    name: str
    buffer: Buffer
    dims: tuple[int, ...]

    def json(self) -> Json:
        return {"name": self.name, "type": self.buffer.type, "dims": list(self.dims)}


def as_json(
    body: Body, dims: Sequence[str], inputs: Sequence[Port], outputs: Sequence[Port]
) -> Json:
    """Everything is numbered in order of use, so that names in the source do not matter."""
    arrays, scratch = _shared_scratch(body)
    arrays |= {it.buffer: place for ports in (inputs, outputs) for place, it in enumerate(ports)}
    variables: dict[Variable, int] = {}
    tables: dict[Buffer, int] = {}
    labels: dict[object, int] = {}
    places: dict[str, int] = {}

    def number(numbers: dict[Any, int], key: object) -> int:
        return numbers.setdefault(key, len(numbers))

    def part(it: Part) -> object:
        match it:
            case Constant():
                return [it.type, _number(it.value)]
            case Variable():
                return ["get", number(variables, it)]
            case Buffer():
                return [it.role, number(tables, it) if it.role == "table" else arrays[it]]
            case Operation():
                return [it.name, *map(part, it.parts)]
        return it

    def statements(body: Body, place: str | None) -> list[object]:
        listed: list[object] = []
        for it in body:
            if it.place != place:
                listed.append(["at", number(places, place := it.place)])
            label = [] if it.label is None else [number(labels, it.label)]
            sets = [number(variables, variable) for variable in it.sets]
            parts = [part(inner) for inner in it.parts]
            listed.append(
                [it.kind, *label, *sets, *parts, *(statements(b, place) for b in it.bodies)]
            )
        return listed

    listed = statements(body, None)
    return {
        "dims": list(dims),
        "inputs": [it.json() for it in inputs],
        "outputs": [it.json() for it in outputs],
        "scratch": [{"name": "an array", "type": it} for it in scratch],
        "tables": [
            {"name": "a constant array", "type": it.type, "values": [*map(_number, it.values)]}
            for it in tables
        ],
        "variables": [it.type for it in variables],
        "places": list(places),
        "body": listed,
    }


def _number(value: float) -> object:
    return value if math.isfinite(value) else str(value)


def _shared_scratch(body: Body) -> tuple[dict[Buffer, int], list[str]]:
    """Gives one array to buffers that are never in use together. Returns the arrays' types too."""
    order = {it: place for place, it in enumerate(walk(body))}
    spans: dict[Buffer, tuple[int, int]] = {}
    for statement, place in order.items():
        for it in (statement.changed, *statement.reads()):
            if isinstance(it, Buffer) and it.role == "scratch":
                spans[it] = (spans.get(it, (place,))[0], place)
    for loop in (it for it in order if it.kind in ("for", "while")):
        start, end = order[loop], order[_last(loop)]
        for it, (first, last) in spans.items():
            if (first < start <= last) or (first <= end < last):
                spans[it] = (min(first, start), max(last, end))
    types: list[str] = []
    ends: dict[int, int] = {}
    arrays = {}
    for it, (first, last) in sorted(spans.items(), key=lambda item: item[1]):
        free = (k for k, type in enumerate(types) if type == it.type and ends[k] < first)
        arrays[it] = chosen = next(itertools.chain(free, [len(types)]))
        types[chosen : chosen + 1] = [it.type]
        ends[chosen] = last
    return arrays, types


def _last(statement: Statement) -> Statement:
    inner = [it for body in statement.bodies for it in body]
    return _last(inner[-1]) if inner else statement
