"""Lists. One that changes in a loop or a branch lives in buffers, and holds numbers or tuples."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any, NoReturn, TypeAlias

from . import emit, kinds, ops, values
from .code import TRUE, ZERO, Atom, Buffer
from .numbers import Number
from .values import Column, List, Value

#: What a list's items are like: the kinds of a number, or a tuple of layouts.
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
    return Column(tuple(sorted(layout)), emit.scratch(kinds.holder(layout)), emit.scratch("int64"))


def buffers(columns: Any) -> Iterator[Buffer]:
    if isinstance(columns, tuple):
        for it in columns:
            yield from buffers(it)
    else:
        yield from (columns.cells, columns.tags)


def layout_of(value: Value) -> Layout | None:
    """Of an item, or of some columns. None if no column can hold it."""
    if isinstance(value, tuple) and value:
        inner = tuple(map(layout_of, value))
        return None if None in inner else inner
    if isinstance(value, Number | Column):
        return frozenset(value.flags if isinstance(value, Number) else value.kinds)
    return None


def covering(layouts: Sequence[Layout | None]) -> Layout | None:
    given = [it for it in layouts if it != EMPTY]
    if all(isinstance(it, frozenset) for it in given):
        return EMPTY.union(*given)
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


def _prepare(it: List, *items: Value) -> None:
    """Makes sure that the list can be changed here, and can take these items."""
    if not it.sites:
        emit.refuse("a list from outside the function cannot be changed", "Change list(it) instead")
    if it.columns is None and emit.is_certain_since(it.born):
        return
    layout = covering([contents(it), *map(layout_of, items)])
    if layout is None:
        emit.refuse(
            "a list that changes in a loop or a branch can hold only numbers, or tuples of them",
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
    if not columns.kinds:
        emit.fail(IndexError, "the list is empty")
    atom = ops.load(columns.cells, place)
    if len(columns.kinds) == 1:
        return Number(atom, {columns.kinds[0]: TRUE})
    tag = ops.load(columns.tags, place)
    return Number(atom, {kind: ops.equal(tag, k) for k, kind in enumerate(columns.kinds)})


def _store(columns: Any, place: Atom, value: Value) -> None:
    if isinstance(columns, tuple):
        for column, it in zip(columns, value, strict=True):
            _store(column, place, it)
        return
    tag: Atom = ZERO
    for kind, flag in value.flags.items():
        tag = ops.choose(flag, columns.kinds.index(kind), tag)
    emit.change("store", columns.cells, place, ops.cast(columns.cells.type, value.atom))
    emit.change("store", columns.tags, place, tag)


def resize(it: List, count: Atom) -> None:
    _prepare(it)
    if it.columns is None:
        del it.items[values.known_atom(count) :]
    for buffer in buffers(it.columns or ()):
        emit.change("resize", buffer, count)


def append(it: List, value: Value) -> None:
    value = values.settled(value)
    _prepare(it, value)
    if it.columns is None:
        it.items.append(value)
        return
    place = length(it)
    resize(it, ops.add(place, 1))
    _store(it.columns, place, value)


def put(it: List, index: Atom, value: Value) -> None:
    value, place = values.settled(value), ops.index(index, length(it), "a list")
    if it.columns is None:
        try:
            known = values.known_atom(place)
        except values.Unknown:
            it.born = -1
        else:
            _prepare(it, value)
            it.items[known] = value
            return
    _prepare(it, value)
    _store(it.columns, place, value)
