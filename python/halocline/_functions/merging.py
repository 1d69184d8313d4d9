"""Where paths meet: after a branch, at the head of a loop, and at a function's end.

What differs between the paths goes into variables and buffers that belong to the meeting, which
each path sets as it ends. So arrays may be copied where Python would share them. Such buffers are
noted as twins, and a function that could tell the difference is refused.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import NoReturn

import numpy as np

from . import arrays, emit, kinds, lists, ops, values
from .arrays import Length, Outer, View
from .code import FALSE, ONE, TRUE, ZERO, Atom, Body, Buffer, Type, Variable
from .kinds import Kind
from .numbers import Number
from .values import UNSET, Conflict, List, Maybe, Range, Record, Text, Value

#: More passes over a loop than the types in it could ever need.
MOST_PASSES = 40


@dataclass
class Arrival:
    meeting: Meeting
    value: Value
    #: Where the path ends.
    gap: Body
    position: emit.Position
    #: How many buffers had become stale by then.
    spoiled: int

    @classmethod
    def here(cls, meeting: Meeting, value: Value) -> Arrival:
        own = emit.writer()
        return cls(meeting, value, emit.gap(), own.position, len(own.spoiled))

    @contextmanager
    def resumed(self) -> Iterator[None]:
        """Writes at the end of the path, where buffers that have since become stale were not."""
        later = [it for it in emit.writer().spoiled[self.spoiled :] if it.is_stale]
        for it in later:
            it.is_stale = False
        with emit.at(self.position), emit.inside(emit.Scope(self.gap, is_loop=True)):
            yield
        for it in later:
            it.is_stale = True


def same(a: Value, b: Value) -> bool:
    if isinstance(a, tuple) and isinstance(b, tuple):
        return len(a) == len(b) and all(map(same, a, b))
    if isinstance(a, Record) and isinstance(b, Record):
        return a.cls is b.cls and all(map(same, a.fields.values(), b.fields.values()))
    if isinstance(a, Maybe) and isinstance(b, Maybe):
        return _absence(a) == _absence(b) and same(a.value, b.value)
    is_plain = isinstance(a, Number | View | Outer | Range | Conflict | Text | str | np.dtype)
    return a is b or (is_plain and type(a) is type(b) and a == b)


def _present(value: Value) -> Value:
    return value.value if isinstance(value, Maybe) else UNSET if value is None else value


def _absence(value: Value) -> tuple[Atom, Atom, Atom]:
    if isinstance(value, Maybe):
        return value.is_none, value.is_unset, value.is_masked
    return TRUE if value is None else FALSE, TRUE if value is UNSET else FALSE, FALSE


class Meeting:
    """The end of some paths. It is also the label of the block or loop that they leave."""

    def __init__(self) -> None:
        self._is_numba = emit.rules().is_numba
        self._own: set[object] = set()
        #: At a loop's head, the clock when the loop began. Buffers made since then do not last.
        self._began: float = float("inf")

    def arrive(self, value: Value) -> None:
        emit.writer().arrivals.append(Arrival.here(self, value))

    def leave(self, value: Value) -> NoReturn:
        self.arrive(value)
        emit.jump("leave", self)

    def is_reached(self) -> bool:
        return any(it.meeting is self for it in emit.writer().arrivals)

    def taken(self) -> list[Arrival]:
        waiting = emit.writer().arrivals
        found = [it for it in waiting if it.meeting is self]
        waiting[:] = [it for it in waiting if it.meeting is not self]
        return found

    def merged(self) -> Value:
        """The value that holds once all paths have met."""
        arrivals = self.taken()
        if not arrivals:
            raise emit.Ended
        result = self._common([it.value for it in arrivals])
        for arrival in arrivals:
            self._move(result, arrival)
        for arrival in arrivals:
            self._note_twins(result, arrival.value)
        return result

    def _common(self, given: Sequence[Value], is_new: bool = False) -> Value:
        """With `is_new`, it has its own variables even for what is the same on all paths."""
        first = given[0]
        if not is_new and all(same(first, it) for it in given):
            return first
        present = [it for it in map(_present, given) if it is not UNSET]
        if any(it is None or it is UNSET or isinstance(it, Maybe) for it in given):
            flags = [
                self._atom(it, "bool", is_new) for it in zip(*map(_absence, given), strict=True)
            ]
            is_new |= _present(first) is UNSET and self._began < float("inf")
            return Maybe(self._common(present, is_new) if present else UNSET, *flags)
        if conflicts := [it for it in given if isinstance(it, Conflict)]:
            return conflicts[0]
        if all(isinstance(it, Number) for it in given):
            return replace(self._number(given, is_new), array=max(it.array for it in given))
        if all(isinstance(it, View) and it.ndim == first.ndim for it in given):
            return self._view(given, is_new)
        if all(isinstance(it, List) for it in given):
            return self._list(given)
        if all(isinstance(it, tuple) and len(it) == len(first) for it in given):
            return tuple(self._common(it, is_new) for it in zip(*given, strict=True))
        if all(isinstance(it, Record) and it.cls is first.cls for it in given):
            fields = self._common([tuple(it.fields.values()) for it in given], is_new)
            return Record(first.cls, dict(zip(first.fields, fields, strict=True)))
        if all(isinstance(it, Range) for it in given):
            ends = zip(*((it.start, it.stop, it.step) for it in given), strict=True)
            return Range(*(self._atom(it, "int64", is_new) for it in ends))
        others = [it for it in given if not same(first, it)]
        if all(isinstance(it, str | Text) for it in given) and (others or isinstance(first, Text)):
            texts = [Text.of(it).flags for it in given]
            tests = {k: [it.get(k, FALSE) for it in texts] for own in texts for k in own}
            return Text({k: self._atom(it, "bool", is_new) for k, it in tests.items()})
        if not others and (isinstance(first, str | np.dtype) or first is UNSET):
            return first
        return _conflict(first, others[0] if others else first)

    def _atom(self, given: Sequence[Atom], type: Type, is_new: bool) -> Atom:
        first = given[0]
        is_same = all(it == first for it in given) and not (is_new and isinstance(first, Variable))
        if first.type == type and (first in self._own or is_same):
            return first
        return self._variable(type)

    def _variable(self, type: Type) -> Variable:
        self._own.add(variable := Variable(type))
        return variable

    def _number(self, given: Sequence[Number], is_new: bool) -> Number:
        possible = sorted({kind for it in given for kind in it.flags})
        possible = [kinds.widest(possible)] if self._is_numba else possible
        atom = self._atom([it.atom for it in given], kinds.holder(possible), is_new)
        if len(possible) == 1:
            return Number.of(atom, possible[0])
        flags = {kind: [it.flags.get(kind, FALSE) for it in given] for kind in possible}
        return Number(atom, {kind: self._atom(it, "bool", is_new) for kind, it in flags.items()})

    def _lasts(self, buffer: Buffer) -> bool:
        return buffer.born < self._began

    def _view(self, given: Sequence[View], is_new: bool) -> View | Conflict:
        first, kind = given[0], kinds.widest(it.kind for it in given)
        for it in given:
            outers = [[n if isinstance(n, Outer) else None for n in v.shape] for v in (first, it)]
            if outers[0] != outers[1] or (it.kind != kind and not it.kind.is_float):
                return _conflict(it, next((v for v in given if v.kind != it.kind), first))
        buffer = first.buffer
        is_shared = all(it.buffer is buffer for it in given) and self._lasts(buffer)
        if not is_shared and (is_new or buffer not in self._own or first.kind != kind):
            self._own.add(buffer := emit.scratch(kind.type))
            buffer.dims = arrays.outer_dims(first.shape)
        shape: list[Length] = []
        for lengths in zip(*(it.shape for it in given), strict=True):
            shape += [
                lengths[0]
                if isinstance(lengths[0], Outer)
                else self._atom(lengths, "int64", is_new)
            ]
        # A copy's other strides are worked out as it is made.
        copy = (ZERO, *(Variable("int64") for _ in first.shape[1:]), ONE)
        layouts = [(it.offset, *it.strides) if it.buffer is buffer else copy for it in given]
        offset, *strides = (
            self._atom(it, "int64", is_new or (buffer is not first.buffer))
            for it in zip(*layouts, strict=True)
        )
        return View(kind, tuple(shape), buffer, offset, tuple(strides))

    def _list(self, given: Sequence[List]) -> Value:
        first = given[0]
        layout = lists.covering([lists.contents(it) for it in given])
        if layout is None or not all(it.sites for it in given):
            if any(it.columns or len(it.items) != len(first.items) for it in given):
                return Conflict("a list of other things on one path than on another")
            items = self._common([tuple(it.items) for it in given], first.born > self._began)
            return first if same(items, tuple(first.items)) else List((), 0, list(items))
        if any(it.columns is None or lists.contents(it) != layout for it in given):
            lists.move_to_columns(given, layout)
        sites = tuple(dict.fromkeys(site for it in given for site in it.sites))
        if first in self._own and first.sites == sites:
            return first
        result = List(sites, emit.writer().tick(), columns=lists.columns(layout))
        self._own |= {result, *lists.buffers(result.columns)}
        return result

    def _pairs(self, target: Value, source: Value) -> Iterator[tuple[Value, Value]]:
        """The atoms, views and buffers of a merged value, each with what one path puts in it."""
        if isinstance(target, Maybe):
            yield from zip(_absence(target), _absence(source), strict=True)
            target, source = target.value, _present(source)
        if source is UNSET:
            return
        if isinstance(target, Number):
            yield target.atom, source.atom
            yield from ((it, source.flags.get(kind, FALSE)) for kind, it in target.flags.items())
        elif isinstance(target, Text):
            yield from ((it, Text.of(source).flags.get(k, FALSE)) for k, it in target.flags.items())
        elif isinstance(target, View):
            yield target, source
        elif isinstance(target, Range):
            yield from zip(vars(target).values(), vars(source).values(), strict=True)
        elif isinstance(target, List) and target.columns:
            yield from zip(
                lists.buffers(target.columns), lists.buffers(source.columns), strict=True
            )
        elif isinstance(target, tuple | Record | List):
            for pair in zip(_members(target), _members(source), strict=True):
                yield from self._pairs(*pair)

    def _move(self, result: Value, arrival: Arrival) -> None:
        """All is read before anything is set, since a loop's variables may swap."""
        with arrival.resumed():
            atoms: list[tuple[Value, Value]] = []
            copies = []
            for target, source in self._pairs(result, arrival.value):
                if isinstance(target, Buffer):
                    if target is not source:
                        copies.append((target, _whole(source), _whole(source).kind))
                elif isinstance(target, View):
                    layout = (source.offset, *source.strides)
                    if target.buffer is not source.buffer:
                        layout = (ZERO, *arrays.c_strides(source.shape))
                        copies.append((target.buffer, source, target.kind))
                    own = (*target.shape, target.offset, *target.strides)
                    atoms += zip(own, (*source.shape, *layout), strict=True)
                else:
                    atoms.append((target, source))
            ready = [arrays.copied(it) if it.buffer in self._own else it for _, it, _ in copies]
            for (buffer, _, kind), source in zip(copies, ready, strict=True):
                twins, buffer.twins, buffer.is_stale = buffer.twins, {}, False
                arrays.copied(arrays.Formula(source.shape, source.at, [], kind), buffer)
                buffer.twins = twins
            changed = [(a, b) for a, b in atoms if a in self._own and a is not b]
            held = [emit.assign(Variable(b.type), b) if b in self._own else b for _, b in changed]
            for (variable, _), atom in zip(changed, held, strict=True):
                emit.assign(variable, ops.cast(variable.type, atom))

    def _note_twins(self, result: Value, source: Value) -> bool:
        """Returns whether any were new."""
        pairs = [
            (a.buffer, b.buffer) if isinstance(a, View) else (a, b)
            for a, b in self._pairs(result, source)
            if isinstance(a, View | Buffer)
        ]
        found = [(a, it) for a, b in pairs if a is not b for it in (b, *b.twins) if self._lasts(it)]
        found = [(a, b) for a, b in found if b not in self._own]
        for (a, a_source), (b, b_source) in itertools.combinations(pairs, 2):
            is_copied = a is not a_source or b is not b_source
            if is_copied and (a_source is b_source or a_source in b_source.twins):
                found.append((a, b))
        for a, b in pairs:
            if a is b and a in self._own:
                emit.check_fresh(a)
        return sum(emit.make_twins(a, b) for a, b in found) > 0


class Head(Meeting):
    """The start of each turn of a loop."""

    def run(
        self, entry: tuple[Value, ...], assigned: Sequence[bool], write: Callable[[Value], None]
    ) -> Value:
        """Writes a loop again and again, until what holds at its head covers each turn's end."""
        own = emit.writer()
        start = Arrival.here(self, entry)
        self._began, place = own.tick(), emit.gap()
        head = tuple(
            replace(it, atom=self._variable(it.atom.type)) if isinstance(it, Number) and may else it
            for it, may in zip(entry, assigned, strict=True)
        )
        for _ in range(MOST_PASSES):
            earlier, spoiled, twinned = list(own.arrivals), len(own.spoiled), len(own.twinned)
            place.clear()
            for it in self._own:
                if isinstance(it, Buffer):
                    it.is_stale = False
            with emit.inside(emit.Scope(place)):
                write(head)
            ends = self.taken()
            wider = self._common([head, *(it.value for it in ends)])
            are_twins_new = [self._note_twins(wider, it.value) for it in (*ends, start)]
            births = (*(it.born for it in own.spoiled[spoiled:]), *own.twinned[twinned:])
            is_spoiled = any(it < self._began for it in births)
            if same(wider, head) and not any(are_twins_new) and not is_spoiled:
                self._begin_buffers(head, start)
                for arrival in (*ends, start):
                    self._move(head, arrival)
                return head
            head, own.arrivals[:] = wider, earlier
        return emit.refuse(
            "the types in this loop keep changing", "Give each name one type before it"
        )

    def _begin_buffers(self, head: Value, start: Arrival) -> None:
        """Those that hold nothing yet are made empty, or the loop's others might reuse them."""
        filled = {getattr(it, "buffer", it) for it, _ in self._pairs(head, start.value)}
        every = [getattr(it, "buffer", it) for it, _ in self._pairs(head, head)]
        with start.resumed():
            for it in every:
                if isinstance(it, Buffer) and it in self._own and it not in filled:
                    emit.statement("allocate", it, ZERO)


def _members(value: tuple[Value, ...] | Record | List) -> Sequence[Value]:
    if isinstance(value, Record):
        return list(value.fields.values())
    return value.items if isinstance(value, List) else value


def _whole(buffer: Buffer) -> View:
    return View.whole(Kind(buffer.type), (ops.length(buffer),), buffer)


def _conflict(a: Value, b: Value) -> Conflict:
    one, other = values.described(a), values.described(b)
    other = "another" if one == other else other
    return Conflict(f"{one} on one path, and {other} on another")


def chosen(test: Atom, yes: Callable[[], Value], no: Callable[[], Value]) -> Value:
    """Works out only one of two values for each line."""
    if test in (TRUE, FALSE):
        return yes() if test == TRUE else no()
    meeting = Meeting()
    for scope, work in zip(emit.branches(test), (yes, no), strict=True):
        with emit.inside(scope):
            meeting.arrive(values.settled(work()))
    return meeting.merged()
