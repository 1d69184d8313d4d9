"""Python's loops."""

from __future__ import annotations

import ast
from collections.abc import Callable, Sequence
from dataclasses import replace

from . import arrays, emit, expressions, liveness, ops, sequences, statements, values
from .code import FALSE, ONE, TRUE, ZERO, Atom
from .frames import Frame
from .merging import Head, Meeting
from .numbers import integer
from .values import Items, List, OuterRange, Range, Value


class Loop:
    def __init__(self, frame: Frame, node: ast.For | ast.While) -> None:
        self._frame, self._node, self._end = frame, node, Meeting()
        self._after, self._inside = frame.live.after[node], frame.live.inside[node]
        #: Its hint lists the names whose first values are unlike their later ones.
        self._site = (*emit.writer().position.site, "first turn")

    def write(self) -> None:
        frame, node = self._frame, self._node
        with emit.inside(emit.block(self._end)):
            if isinstance(node, ast.While):
                self._while(node.test)
            else:
                self._for(node.target, values.definite(expressions.value(frame, node.iter)))
                self._finish()
        frame.hold(self._after, self._end.merged())

    def _finish(self) -> None:
        statements.run(self._frame, self._node.orelse)
        self._end.leave(self._frame.held(self._after))

    def _turn(self, go_on: Callable[[], None]) -> None:
        frame = self._frame
        frame.loops.append((lambda: self._end.leave(frame.held(self._after)), go_on))
        try:
            statements.run(frame, self._node.body)
        finally:
            frame.loops.pop()
        go_on()

    def _single_turn(self) -> None:
        later = Meeting()
        with emit.inside(emit.block(later)):
            self._turn(lambda: later.leave(self._frame.held(self._inside)))
        self._frame.hold(self._inside, later.merged())

    def _finish_if(self, is_over: Atom, is_first: bool = False) -> None:
        """`is_first` is for a first turn that is written by itself."""
        names = dict(self._frame.names)
        if is_over != FALSE:
            with emit.when(is_over):
                unlike = emit.writer().hints[self._site] if is_first else ()
                for name in (it for it in unlike if it in self._after):
                    emit.stop(f"the loop has no turns, so {name} is not what it would become")
                self._finish()
        if is_over == TRUE:
            raise emit.Ended
        self._frame.names = names

    def _while(self, test: ast.expr) -> None:
        def is_over() -> Atom:
            return ops.invert(expressions.condition(self._frame, test))

        def write(head: Head, go_on: Callable[[], None]) -> None:
            with emit.forever(head):
                self._finish_if(is_over())
                self._turn(go_on)

        if self._site in emit.writer().hints:
            self._finish_if(is_over(), is_first=True)
            self._single_turn()
        self._repeat(write)

    def _for(self, target: ast.expr, source: Value) -> None:
        frame = self._frame
        if isinstance(source, OuterRange):
            self._over_lines(target, source)
            return
        if (known := sequences.unrolled(source)) is not None:
            for item in known:
                statements.assign(frame, target, item)
                self._single_turn()
                if isinstance(source, List) and len(source.items) != len(known):
                    emit.refuse("a list grows while a loop goes over it", "Loop over a copy")
            return
        items: Items = sequences.items(source)
        turns = source if isinstance(source, Range) else Range(ZERO, items.length, ONE)

        def write(head: Head, go_on: Callable[[], None]) -> None:
            with emit.counting(turns.start, turns.stop, turns.step, head) as place:
                sequences.offer_to_unroll(items.length)
                item = integer(place) if isinstance(source, Range) else items.item(place)
                statements.assign(frame, target, item)
                self._turn(go_on)

        if self._site in emit.writer().hints:
            self._finish_if(ops.equal(items.length, 0), is_first=True)
            statements.assign(frame, target, items.item(ZERO))
            self._single_turn()
            turns = replace(turns, start=ops.add(turns.start, turns.step))
        self._repeat(write)

    def _over_lines(self, target: ast.expr, source: OuterRange) -> None:
        """A program has one line, so this has one turn. No turn may depend on another."""
        own, outers = emit.writer(), tuple(it.outer for it in source.indices)
        dims, waiting = arrays.outer_dims(outers), list(own.arrivals)
        around = [dim for it in own.scopes for dim in it.lines[0]]
        if len({*dims, *around}) < len(dims) + len(around):
            outers[0].refuse("has two loops over")
        if shared := [it for it in liveness.assigned(self._node) if it in self._inside]:
            outers[0].refuse(f"keeps {shared[0]} between the turns of a loop over")
        began, is_finished = own.tick(), False
        with emit.inside(emit.Scope(emit.gap(), parted=began, lines=(dims, began))):
            indices = source.indices
            statements.assign(self._frame, target, indices if source.gives_tuples else indices[0])
            self._single_turn()
            is_finished = True
        if len(own.arrivals) > len(waiting):
            outers[0].refuse("may leave early a loop over")
        if not is_finished:
            raise emit.Ended

    def _repeat(self, write: Callable[[Head, Callable[[], None]], None]) -> None:
        frame, head, hints = self._frame, Head(), emit.writer().hints
        entry, may_change = frame.held(self._inside), liveness.assigned(self._node)

        def go_on() -> None:
            head.arrive(frame.held(self._inside))
            emit.jump("continue", head)

        def write_with(held: Sequence[Value]) -> None:
            # Such as a total that starts as 0, and has arrays added to it.
            pairs = zip(self._inside, entry, held, strict=True)
            unlike = [k for k, old, new in pairs if isinstance(new, values.Conflict) and new != old]
            if unlike and self._site not in hints:
                hints[self._site] = unlike
                raise emit.Restart
            frame.hold(self._inside, held)
            write(head, go_on)

        held = head.run(entry, [it in may_change for it in self._inside], write_with)
        frame.hold(self._inside, held)
