"""What a name or an expression stands for while a function is translated.

It is a `Number`, an `Array`, one of the classes here, a tuple, slice or dict of values, or else a
Python object that is known already, such as `None`, a string, a module or a function.
"""

from __future__ import annotations

import enum
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NoReturn, TypeAlias

import numpy as np

from . import arrays, emit
from .arrays import Array, Formula, Outer, OuterIndex, View
from .code import FALSE, TRUE, Atom, Buffer, Constant, Part, Site
from .kinds import Kind
from .numbers import Number

Value: TypeAlias = Any
#: What a name stands for before it is first assigned.
UNSET = object()


@dataclass(frozen=True)
class Maybe:
    """A value that is `None`, unset or NumPy's `masked` on some paths."""

    value: Value
    is_none: Atom
    is_unset: Atom
    is_masked: Atom = FALSE


@dataclass(frozen=True)
class Conflict:
    """Values that could not be merged. That matters only if the name is used."""

    why: str


@dataclass(frozen=True)
class Record:
    """A named tuple, or an instance of one of the library's classes."""

    cls: type
    fields: dict[str, Value]


@dataclass(frozen=True)
class Range:
    start: Atom
    stop: Atom
    step: Atom


@dataclass(frozen=True)
class OuterRange:
    """`range` of a dimension along which the lines lie, or `np.ndindex` of some."""

    indices: tuple[OuterIndex, ...]
    gives_tuples: bool


@dataclass(eq=False)
class Items:
    """An iterator, such as `zip` gives, whose length the program works out."""

    length: Atom
    item: Callable[[Atom], Value]
    #: Its items, if they are known one by one.
    known: tuple[Value, ...] | None = None
    is_used: bool = False
    born: int = field(default_factory=lambda: emit.writer().tick())


@dataclass(frozen=True)
class Method:
    """A function with its first arguments, as a method or `functools.partial` has them."""

    function: Value
    given: tuple[Value, ...]
    named: Mapping[str, Value] = field(default_factory=dict)


@dataclass(frozen=True)
class Message:
    """A string with numbers in it, which only `raise` can use."""

    parts: tuple[Part, ...]

    @classmethod
    def of(cls, given: Iterable[Value]) -> Message:
        parts: list[Part] = []
        for it in given:
            if isinstance(it, Message | tuple):
                parts += (it if isinstance(it, Message) else cls.of(it)).parts
            else:
                parts += [it.atom if isinstance(it, Number) else it if isinstance(it, str) else "…"]
        return cls(tuple(parts))


@dataclass(frozen=True)
class Text:
    """One of several strings, which can only be compared."""

    flags: dict[str, Atom]

    @classmethod
    def of(cls, value: str | Text) -> Text:
        return value if isinstance(value, Text) else cls({value: TRUE})


@dataclass(frozen=True)
class Lines:
    """Arrays of one dimension in a list, end to end."""

    kind: Kind
    cells: Buffer
    ends: Buffer


@dataclass(frozen=True)
class Column:
    """Numbers in a list. If they have several kinds, then `tags` holds the position of each's."""

    kinds: tuple[Kind, ...]
    cells: Buffer
    tags: Buffer


@dataclass(eq=False)
class List:
    """Its items are known one by one, unless the program changes it. Then they are in columns."""

    #: Where it may have been made. A list from outside the function has none, and cannot change.
    sites: tuple[Site, ...]
    born: int
    items: list[Value] = field(default_factory=list)
    #: A `Column` or `Lines`, or for a list of tuples a tuple of them.
    columns: Any = None
    #: The hints that would unroll the loops in which it has grown.
    loops: set[Site] = field(default_factory=set)
    #: Whether a loop has taken its items one by one, and so would not see them change.
    is_taken: bool = False


class Dict(dict[object, Value]):
    """One that the function has made, and may add to outside loops and branches."""

    def __init__(self, entries: Mapping[Any, Value]) -> None:
        super().__init__({key: settled(it) for key, it in entries.items()})
        self.born = emit.writer().tick()


class Unknown(Exception):
    """A value is not known until the program runs."""


def lifted(given: object, site: Site | None = None) -> Value:
    """A Python object as it is now. With a site, its arrays are the function's own to change."""
    if isinstance(given, enum.Enum) and not isinstance(given, int):
        return given
    if isinstance(given, np.ndarray | np.generic) and given.dtype.kind in "mM":
        own: Any = given
        if np.isnat(own).any() or np.datetime_data(own.dtype)[1] != 1:
            emit.refuse("the cluster has no NaT, nor multiples of a unit", "Use numbers")
        return times(lifted(given.astype(np.int64)), given.dtype)
    if isinstance(given, bool | int | float | np.bool_ | np.integer | np.floating):
        return Number.constant(given)
    if isinstance(given, complex | np.complexfloating):
        from .library.complex import Complex  # noqa: PLC0415 - the library imports this module.

        return Record(Complex, {"real": lifted(given.real), "imag": lifted(given.imag)})
    if type(given) is np.ndarray:
        if given.ndim == 0 or site:
            return arrays.table(given, site) if given.ndim else lifted(given[()])
        frozen = emit.writer().frozen
        if id(given) not in frozen:
            frozen[id(given)] = (given, arrays.table(given))
        return frozen[id(given)][1]
    if isinstance(given, tuple | list):
        items = [lifted(it, site and (*site, place)) for place, it in enumerate(given)]
        if isinstance(given, list):
            return List((), 0, items)
        names = getattr(given, "_fields", None)
        if names is None:
            return tuple(items)
        return Record(type(given), dict(zip(names, items, strict=True)))
    if isinstance(given, range):
        return Range(*(Constant("int64", it) for it in (given.start, given.stop, given.step)))
    if isinstance(given, slice):
        return slice(*map(lifted, (given.start, given.stop, given.step)))
    return _LiftedDict(given) if isinstance(given, dict) else given


def times(counts: Value, dtype: np.dtype[Any]) -> Record:
    from .library.times import Times  # noqa: PLC0415 - the library imports this module.

    return Record(Times, {"counts": counts, "dtype": dtype})


class _LiftedDict(Mapping[object, Value]):
    """Entries that the function never reads may hold anything."""

    def __init__(self, given: Mapping[object, object]) -> None:
        self.given = given

    def __getitem__(self, key: object) -> Value:
        return lifted(self.given[key])

    def __contains__(self, key: object) -> bool:
        return key in self.given

    def get(self, key: object, default: Value = None) -> Value:
        return lifted(self.given[key]) if key in self.given else default

    def __iter__(self) -> Iterator[object]:
        return iter(self.given)

    def __len__(self) -> int:
        return len(self.given)


def known(value: Value) -> Any:
    """The Python object that a value stands for. Raises `Unknown` if only the program can tell."""
    match value:
        case Number(Constant(_, number), flags) if len(flags) == 1:
            return number if value.kind.is_python else value.kind.dtype.type(number)
        case View(buffer=Buffer(role="table", is_stale=False)) if _is_known(value):
            places = np.full([known_atom(it) for it in value.shape], known_atom(value.offset))
            for axis, stride in enumerate(value.strides):
                places += np.indices(places.shape)[axis] * known_atom(stride)
            return np.array(value.buffer.values, value.kind.dtype)[places]
        case tuple():
            return tuple(map(known, value))
        case List(columns=None):
            return list(map(known, value.items))
        case Range():
            return range(*map(known_atom, (value.start, value.stop, value.step)))
        case slice():
            return slice(*map(known, (value.start, value.stop, value.step)))
        case Mapping():
            return {key: known(it) for key, it in value.items()}
        case Number() | Array() | Outer() | List() | Maybe() | Conflict() | Record() | Items():
            raise Unknown
        case Method() | Message() | Text() | OuterIndex() | OuterRange():
            raise Unknown
    return value


def _is_known(view: View) -> bool:
    return all(isinstance(it, Constant) for it in (*view.shape, view.offset, *view.strides))


def known_atom(atom: object) -> Any:
    if not isinstance(atom, Constant):
        raise Unknown
    return atom.value


def fixed(value: Value, what: str) -> Any:
    """A value that must be known before the job runs."""
    try:
        return known(value)
    except Unknown:
        emit.refuse(f"{what} must be the same for all lines", "Give a constant, or use kwargs")


def described(value: Value) -> str:
    if isinstance(value, Array):
        return f"a {value.ndim}-D array of {value.kind.name}"
    if isinstance(value, Record):
        return f"a {value.cls.__name__}"
    if isinstance(value, tuple):
        return f"a tuple of {len(value)}"
    return "None" if value is None else f"a {type(value).__name__.strip('_').lower()}"


def unusable(value: Value, wanted: str) -> NoReturn:
    if isinstance(value, OuterIndex | OuterRange):
        (value if isinstance(value, OuterIndex) else value.indices[0]).outer.refuse("counts along")
    if isinstance(value, Outer):
        value.refuse("uses the length of")
    if value is None:
        emit.fail(TypeError, f"None is used as {wanted}")
    is_labelled = type(value).__module__.split(".")[0] in ("xarray", "pandas")
    remedy = "Use its .values" if is_labelled else "Use numbers, tuples, lists and NumPy arrays"
    emit.refuse(f"{described(value)} cannot be used as {wanted}", remedy)


def check_unmasked(value: Maybe) -> None:
    if value.is_masked != FALSE:
        with emit.when(value.is_masked):
            emit.stop("the cluster cannot use np.ma.masked here; test the array's count() first")


def definite(value: Value) -> Value:
    """Fails where it is `None` or `masked`."""
    if isinstance(value, Maybe):
        check_unmasked(value)
        emit.fail_if(value.is_none, TypeError, "None is used as a number or an array")
        value = value.value
    if isinstance(value, Conflict):
        emit.refuse(f"a value is {value.why}", "Give it one type and shape on every path")
    return value


def number(value: Value) -> Number:
    value = definite(value)
    return value if isinstance(value, Number) else unusable(value, "a number")


def settled(value: Value) -> Value:
    """With its formulas stored, so that it can be given a name."""
    if isinstance(value, Formula):
        return arrays.stored(value)
    if isinstance(value, tuple):
        return tuple(map(settled, value))
    if isinstance(value, Record):
        return Record(value.cls, {name: settled(it) for name, it in value.fields.items()})
    return value


def each_leaf(value: Value, change: Callable[[Any], Value]) -> Value:
    """The same tuples and records, around something else for each number or array."""
    from .sequences import numeric  # noqa: PLC0415 - it imports this module.

    if isinstance(value, tuple):
        return tuple(each_leaf(it, change) for it in value)
    if isinstance(value, Record):
        return Record(value.cls, {name: each_leaf(it, change) for name, it in value.fields.items()})
    return change(numeric(value))
