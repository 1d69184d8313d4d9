"""Lists. One that changes in a loop or a branch lives in buffers."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any, NoReturn, TypeAlias

from . import arrays, emit, kinds, ops, values
from .arrays import Outer, View
from .code import ONE, TRUE, ZERO, Atom, Buffer, Constant
from .kinds import Kind
from .numbers import Number
from .values import Column, Lines, List, Value

#: What a list's items are like: a set of the kinds of a number, the kind of a line, or a tuple.
Layout: TypeAlias = Any
EMPTY: Layout = frozenset()


def made(items: Sequence[Value]) -> List:
    own = emit.writer()
    site = (*own.position.site, "list")
    if site not in own.hints:
        return List((site,), own.tick(), [values.settled(it) for it in items])
    result = List((site,), own.tick(), columns=columns(own.hints[site]))
    for buffer in buffers(result.columns):
        emit.change("allocate", buffer, ZERO)
    for item in items:
        append(result, item)
    return result


def columns(layout: Layout) -> Any:
    if isinstance(layout, tuple):
        return tuple(map(columns, layout))
    if isinstance(layout, Kind):
        return Lines(layout, emit.scratch(layout.type), emit.scratch("int64"))
    return Column(tuple(sorted(layout)), emit.scratch(kinds.holder(layout)), emit.scratch("int64"))


def _leaves(columns: Any) -> list[Column | Lines]:
    return (
        [it for own in columns for it in _leaves(own)] if isinstance(columns, tuple) else [columns]
    )


def _by_item(column: Column | Lines) -> list[Buffer]:
    """Its buffers that have a cell for each item."""
    return [column.ends] if isinstance(column, Lines) else [column.cells, column.tags]


def buffers(columns: Any) -> Iterator[Buffer]:
    for it in _leaves(columns):
        yield from dict.fromkeys([*_by_item(it), it.cells])


def layout_of(value: Value) -> Layout | None:
    """Of an item, or of some columns. None if no column can hold it."""
    if isinstance(value, tuple) and value:
        inner = tuple(map(layout_of, value))
        return None if None in inner else inner
    if isinstance(value, Number | Column):
        return frozenset(value.flags if isinstance(value, Number) else value.kinds)
    is_line = isinstance(value, View) and [type(it) is Outer for it in value.shape] == [False]
    return value.kind if is_line or isinstance(value, Lines) else None


def covering(layouts: Sequence[Layout | None]) -> Layout | None:
    given = [it for it in layouts if it != EMPTY]
    if all(isinstance(it, frozenset) for it in given):
        return EMPTY.union(*given)
    lines = [it for it in given if isinstance(it, Kind)]
    if len(lines) == len(given) and (len(set(lines)) == 1 or all(it.is_float for it in lines)):
        return kinds.widest(lines)
    tuples = [it for it in given if isinstance(it, tuple)]
    if len(tuples) < len(given) or len(set(map(len, tuples))) > 1:
        return None
    inner = tuple(map(covering, zip(*tuples, strict=True)))
    return None if None in inner else inner


def contents(it: List) -> Layout | None:
    return covering([layout_of(item) for item in ([it.columns] if it.columns else it.items)])


def move_to_columns(lists: Sequence[List], layout: Layout) -> NoReturn:
    hints = emit.writer().hints
    for site in (site for it in lists for site in it.sites):
        hints[site] = covering([layout, hints.get(site, EMPTY)]) or layout
    raise emit.Restart


def unroll(it: List) -> None:
    """Starts again if the list's items could be known one by one."""
    hints = emit.writer().hints
    if any(site not in hints for site in it.loops):
        hints |= dict.fromkeys(it.loops, True)
        for site in it.sites:
            hints.pop(site, None)
        raise emit.Restart


def _prepare(it: List, *items: Value) -> None:
    """Makes sure that the list can be changed here, and can take these items."""
    if not it.sites:
        emit.refuse("a list from outside the function cannot be changed", "Change list(it) instead")
    if it.columns is None and emit.is_certain_since(it.born):
        return
    layout = covering([contents(it), *map(layout_of, items)])
    if layout is None:
        emit.refuse(
            "a list that changes in a loop or a branch can hold only numbers, 1-D arrays or tuples",
            "Fill the rows of np.empty((rows, length)) instead",
        )
    if it.columns is None or layout != contents(it):
        move_to_columns([it], layout)


def length(it: List) -> Atom:
    if it.columns is None:
        return ops.constant("int64", len(it.items))
    return ops.length(next(buffers(it.columns)))


def item(columns: Any, place: Atom) -> Value:
    if isinstance(columns, tuple):
        return tuple(item(it, place) for it in columns)
    if isinstance(columns, Lines):
        start = _start(columns, place)
        length = ops.subtract(ops.load(columns.ends, place), start)
        return View(columns.kind, (length,), columns.cells, start, (ONE,))
    if not columns.kinds:
        emit.fail(IndexError, "the list is empty")
    atom = ops.load(columns.cells, place)
    if len(columns.kinds) == 1:
        return Number(atom, {columns.kinds[0]: TRUE})
    tag = ops.load(columns.tags, place)
    return Number(atom, {kind: ops.equal(tag, k) for k, kind in enumerate(columns.kinds)})


def _start(lines: Lines, place: Atom) -> Atom:
    before = ops.load(lines.ends, ops.binary("maximum", ops.subtract(place, 1), 0))
    return ops.choose(ops.equal(place, 0), 0, before)


def _append_line(lines: Lines, place: Atom, line: View) -> None:
    """It goes after all that the list ever held, since names may still stand for those."""
    start = ops.length(lines.cells)
    with emit.when(ops.differ(start, _start(lines, place))):
        emit.stop("an array is appended to a list that has lost some; make a new list")
    end = ops.add(start, arrays.extent(line.shape[0]))
    # No cell that has a twin is changed.
    twins, lines.cells.twins = lines.cells.twins, {}
    emit.change("resize", lines.cells, end)
    arrays.fill(View(lines.kind, line.shape, lines.cells, start, (ONE,)), line)
    emit.change("store", lines.ends, place, end)
    lines.cells.twins = twins
    for it in (line.buffer, *line.buffer.twins):
        emit.make_twins(lines.cells, it)


def _store(columns: Any, place: Atom, value: Value) -> None:
    if isinstance(columns, tuple):
        for column, it in zip(columns, value, strict=True):
            _store(column, place, it)
        return
    if isinstance(columns, Lines):
        _append_line(columns, place, value)
        return
    tag: Atom = ZERO
    for kind, flag in value.flags.items():
        tag = ops.choose(flag, columns.kinds.index(kind), tag)
    emit.change("store", columns.cells, place, ops.cast(columns.cells.type, value.atom))
    emit.change("store", columns.tags, place, tag)


def resize(it: List, count: Atom) -> None:
    if it.is_taken:
        it.born = -1
    _prepare(it)
    if it.columns is None:
        del it.items[values.known_atom(count) :]
    for buffer in (own for column in _leaves(it.columns or ()) for own in _by_item(column)):
        emit.change("resize", buffer, count)


def append(it: List, value: Value) -> None:
    value = values.settled(value)
    _prepare(it, value)
    if it.columns is None:
        it.items.append(value)
        return
    it.loops |= {
        scope.site for scope in emit.writer().scopes if scope.site and scope.parted > it.born
    }
    place = length(it)
    resize(it, ops.add(place, 1))
    _store(it.columns, place, value)


def put(it: List, index: Atom, value: Value) -> None:
    value, place = values.settled(value), ops.index(index, length(it), "a list")
    if it.is_taken or not isinstance(place, Constant):
        it.born = -1
    _prepare(it, value)
    if it.columns is None:
        it.items[values.known_atom(place)] = value
        return
    if any(isinstance(column, Lines) for column in _leaves(it.columns)):
        emit.refuse("an array in a list is replaced in a loop or a branch", "Use a 2-D array")
    _store(it.columns, place, value)
