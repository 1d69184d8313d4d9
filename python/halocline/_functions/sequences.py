"""What tuples, lists, ranges and arrays have in common: items, a length, and becoming an array."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from . import arrays, emit, kinds, lists, masking, merging, ops, shapes, values
from .arrays import Array, Formula, Index, View
from .code import ONE, ZERO, Atom, Constant
from .kinds import FLOAT64, INT64, Kind
from .numbers import Number, integer, one_of
from .values import Items, List, Range, Record, Value

#: A loop over more known numbers than this is unrolled only if it must be.
FEW_ITEMS = 8
MOST_UNROLLED = 400


def count(start: Atom, stop: Atom, step: Atom) -> Atom:
    """The length of a range."""
    if step == ONE:
        return ops.binary("maximum", ops.subtract(stop, start), 0)
    short = ops.binary("floor_divide", ops.subtract(start, stop), step)
    return ops.binary("maximum", ops.unary("negative", short), 0)


def listed(value: Value) -> Sequence[Value] | None:
    """Its items, if they are known one by one."""
    if isinstance(value, Record) and hasattr(value.cls, "_fields"):
        return [value.fields[name] for name in value.cls._fields]
    if isinstance(value, List) and value.columns is None:
        return list(value.items)
    if isinstance(value, Mapping | str):
        return [values.lifted(it) for it in value]
    return value if isinstance(value, tuple) else None


def are_numbers(known: Sequence[Value]) -> bool:
    """Whether they are all numbers, or all tuples of equally many."""
    layout = lists.covering([lists.layout_of(it) for it in known])
    return all(
        isinstance(it, frozenset) for it in (layout if isinstance(layout, tuple) else [layout])
    )


def unrolled(value: Value) -> Sequence[Value] | None:
    """Its items, if a loop over it is to be written once for each."""
    own = emit.writer()
    if isinstance(value, List) and not emit.rules().is_library:
        value.is_taken = True
    if own.hints.get((*own.position.site, "unrolled")):
        return unpacked(value)
    known = value.known if isinstance(value, Items) else listed(value)
    if known is None or (len(known) > FEW_ITEMS and are_numbers(known)):
        return None
    return unpacked(value)


def iterator(known: Iterable[Value]) -> Value:
    """One over items that are known one by one. The library uses none twice."""
    found = tuple(known)
    if emit.rules().is_library:
        return found
    return replace(items(found := values.settled(found)), known=found)


def offer_to_unroll(length: Atom) -> None:
    """Notes that the loop which has just begun can be unrolled, if anything in it is refused."""
    own = emit.writer()
    if isinstance(length, Constant) and length.value <= MOST_UNROLLED:
        own.scopes[-1].site = (*own.position.site, "unrolled")


def items(value: Value) -> Items:
    value = values.definite(value)
    # The library changes no array that it is given.
    value = value if emit.rules().is_library else values.settled(value)
    if (known := listed(value)) is not None:
        return Items(ops.constant("int64", len(known)), lambda place: among(known, place))
    if isinstance(value, Items):
        loops = (it for it in emit.writer().scopes if it.is_loop)
        if value.is_used or any(it.began > value.born for it in loops):
            emit.refuse("an iterator is used twice", "Make it again, or make a list of it")
        value.is_used = True
        return value
    if isinstance(value, Range):
        start, step = value.start, value.step
        length = count(start, value.stop, step)
        return Items(length, lambda place: integer(ops.add(start, ops.multiply(place, step))))
    if isinstance(value, Array):
        return Items(
            arrays.inner(value.shape[0], "counts along"), lambda i: shapes.part(value, [i])
        )
    if isinstance(value, List):
        length = lists.length(value)

        def item(place: Atom) -> Value:
            with emit.when(ops.differ(lists.length(value), length)):
                emit.statement("raise", "a list changes its length while a loop goes over it")
            return lists.item(value.columns, place)

        return Items(length, item)
    if isinstance(value, Number):
        emit.fail(TypeError, "a number has no length or items")
    return values.unusable(value, "a sequence")


def among(known: Sequence[Value], place: Atom) -> Value:
    """The item at a place that is known to be inside."""
    if not known:
        emit.fail(IndexError, "the sequence is empty")
    if isinstance(place, Constant) or len(known) == 1:
        return known[place.value if isinstance(place, Constant) else 0]
    if all(isinstance(it, Number) for it in known):
        if not all(isinstance(it.atom, Constant) and len(it.flags) == 1 for it in known):
            return one_of([(ops.equal(place, k), it) for k, it in enumerate(known)])
        return one_of(
            [_constants(known, place, kind) for kind in sorted({it.kind for it in known})]
        )
    half = len(known) // 2
    return merging.chosen(
        ops.less(place, half),
        lambda: among(known[:half], place),
        lambda: among(known[half:], ops.subtract(place, half)),
    )


def _constants(known: Sequence[Value], place: Atom, kind: Kind) -> tuple[Atom, Number]:
    """Whether the constant at a place has some kind, and its value if so."""
    has = arrays.table(np.array([it.kind == kind for it in known]))
    cells = arrays.table(
        np.array([it.atom.value if it.kind == kind else 0 for it in known], kind.name)
    )
    return has.at([place]).atom, Number.of(cells.at([place]).atom, kind)


def unpacked(value: Value, wanted: int | None = None) -> Sequence[Value]:
    """Its items one by one, which needs their number."""
    value = values.definite(value)
    found = listed(value)
    if found is None:
        own = items(value)
        if wanted is None and not isinstance(own.length, Constant):
            if isinstance(value, List):
                lists.unroll(value)
            emit.refuse("the number of these items is not known before the job", "Use a loop")
        wanted = values.known_atom(own.length) if wanted is None else wanted
        is_wrong = ops.differ(own.length, wanted)
        emit.fail_if(is_wrong, ValueError, own.length, f" values are unpacked, not {wanted}")
        return [own.item(ops.constant("int64", place)) for place in range(wanted)]
    if wanted not in (None, len(found)):
        emit.fail(ValueError, f"{len(found)} values are unpacked, not {wanted}")
    return found


def visit(value: Value, work: Callable[[Value], None]) -> None:
    """Does some work for each item. The work may assign no names that outlast it."""
    if (known := unrolled(values.definite(value))) is not None:
        for it in known:
            work(it)
        return
    own = items(value)
    with emit.counting(ZERO, own.length) as place:
        offer_to_unroll(own.length)
        work(own.item(place))


def numeric(value: Value, if_empty: Kind = FLOAT64) -> Any:
    """A number or an array, which is made if the value is some other sequence."""
    value = values.definite(value)
    if isinstance(value, Number | Array):
        return value
    if isinstance(value, Range):
        own = items(value)
        return Formula((own.length,), lambda index: own.item(index[0]), [], INT64)
    if isinstance(value, List) and value.columns:
        return _of_columns(value, if_empty)
    if isinstance(value, Mapping | str) or (known := listed(value)) is None:
        return values.unusable(value, "a number or an array")
    rows = [numeric(masking.as_nan(it), if_empty) for it in known]
    kind = kinds.widest(it.kind for it in rows) if rows else if_empty
    try:
        cells = np.array(values.known(tuple(rows)), kind.name)
    except (values.Unknown, ValueError):
        return _stacked(rows, kind)
    return arrays.table(cells, (*emit.writer().position.site, "array"))


def array(value: Value) -> Array:
    """With at least one dimension."""
    found = numeric(value)
    return (
        found
        if isinstance(found, Array)
        else Formula((ONE,), lambda _: found, [], found.kind.numpy)
    )


def _stacked(rows: Sequence[Array | Number], kind: Kind) -> View:
    shape = arrays.shape_of(rows[0])
    for other in map(arrays.shape_of, rows[1:]):
        if len(other) != len(shape):
            emit.fail(ValueError, "an array is made from items of unlike shapes")
        arrays.check_fits(other, shape)
        arrays.check_fits(shape, other)
    result = arrays.allocated(kind, (ops.constant("int64", len(rows)), *shape))
    for place, row in enumerate(rows):
        with arrays.every(shape) as index:
            cell = arrays.cell(row, index, shape).converted(kind)
            result.put([ops.constant("int64", place), *index], cell.atom)
    return result


def _of_columns(given: List, if_empty: Kind) -> Array:
    if isinstance(lines := given.columns, values.Lines):
        rows = lists.length(given)
        length = ops.binary("floor_divide", ops.length(lines.cells), ops.binary("maximum", rows, 1))
        with emit.counting(ZERO, rows) as row:
            is_uneven = ops.differ(ops.load(lines.ends, row), ops.multiply(ops.add(row, 1), length))
            emit.fail_if(is_uneven, ValueError, "an array is made from items of unlike lengths")
        return arrays.copied(View.whole(lines.kind, (rows, length), lines.cells))
    columns = given.columns if isinstance(given.columns, tuple) else (given.columns,)
    if not all(isinstance(it, values.Column) for it in columns):
        emit.refuse("an array is made from tuples of more than numbers", "Append flat tuples")
    possible = [kind for it in columns for kind in it.kinds]
    shape = (lists.length(given), ops.constant("int64", len(columns)))

    def cell(index: Index) -> Value:
        return among([lists.item(it, index[0]) for it in columns], index[-1])

    kind = kinds.widest(possible) if possible else if_empty
    return arrays.copied(Formula(shape[: 1 + isinstance(given.columns, tuple)], cell, [], kind))
