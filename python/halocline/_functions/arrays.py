"""Arrays: views of buffers, and formulas, which are worked out only in the loop that uses them."""

from __future__ import annotations

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any, NoReturn, TypeAlias, TypeVar

import numpy as np
from numpy.typing import NDArray

from . import emit, kinds, ops
from .code import FALSE, ONE, TRUE, ZERO, Atom, Buffer, Constant, Site, Variable
from .kinds import Kind
from .numbers import Number

T = TypeVar("T")
#: The nodes' limit on the cells of all tables.
MOST_TABLE_CELLS = 131_072
#: A formula of formulas is stored at this depth, since translating it recurses.
DEEPEST_FORMULA = 24
FEW_CELLS = 4


@dataclass(frozen=True)
class Outer:
    """In place of a length: a dimension along which the lines lie, of which a program sees one.

    A function that is not vectorized gets whole arrays. It can be run line by line only if it
    treats these dimensions cell by cell, so nothing can be learnt of them.
    """

    #: Several, if they have been reshaped into one.
    dims: tuple[str, ...]
    #: After a mask has picked some lines: whether this line is among them.
    is_picked: Atom = TRUE

    @property
    def name(self) -> str:
        return " and ".join(self.dims)

    def refuse(self, what: str) -> NoReturn:
        emit.refuse(
            f"without vectorize=True the function gets whole arrays, and this {what} {self.name}, "
            "which is not a core dimension",
            "Pass vectorize=True if it is meant for one cell or line, or work along axis=-1",
        )


@dataclass(frozen=True)
class OuterIndex:
    """The counter of a loop over the lines, which can only be an index of their dimension."""

    outer: Outer


Length: TypeAlias = Atom | Outer
Shape: TypeAlias = tuple[Length, ...]
Index: TypeAlias = Sequence[Atom]


def extent(length: Length) -> Atom:
    """How many cells a line has along a dimension."""
    return ONE if isinstance(length, Outer) else length


def outer_dims(shape: Shape) -> tuple[str, ...]:
    return tuple(dim for it in shape if isinstance(it, Outer) for dim in it.dims)


def count(shape: Shape, what: str) -> Length:
    """The number of cells, which is unknown but usable if they are just the lines."""
    if outer_dims(shape) and is_one_cell(shape):
        return Outer(outer_dims(shape))
    return ops.multiply(*(inner(it, what) for it in shape))


def inner(length: Length, what: str) -> Atom:
    return length.refuse(what) if isinstance(length, Outer) else length


class Array(ABC):
    kind: Kind
    shape: Shape

    @abstractmethod
    def at(self, index: Index) -> Number:
        """The cell at an index that is known to be inside."""

    @abstractmethod
    def sources(self) -> dict[Buffer, int]:
        """The buffers that it reads, with the versions that it needs."""

    @property
    def ndim(self) -> int:
        return len(self.shape)

    def size(self, what: str) -> Atom:
        return ops.multiply(*(inner(it, what) for it in self.shape))


@dataclass(frozen=True)
class View(Array):
    kind: Kind
    shape: Shape
    buffer: Buffer
    offset: Atom
    strides: tuple[Atom, ...]

    @classmethod
    def whole(cls, kind: Kind, shape: Shape, buffer: Buffer) -> View:
        return cls(kind, shape, buffer, ZERO, c_strides(shape))

    def place(self, index: Index) -> Atom:
        place = self.offset
        for i, stride in zip(index, self.strides, strict=True):
            place = ops.add(place, ops.multiply(i, stride))
        return place

    def at(self, index: Index) -> Number:
        return Number.of(ops.load(self.buffer, self.place(index)), self.kind)

    def put(self, index: Index, atom: Atom) -> None:
        emit.check_own_line(self.buffer, outer_dims(self.shape))
        emit.change("store", self.buffer, self.place(index), atom)

    def sources(self) -> dict[Buffer, int]:
        return {self.buffer: self.buffer.version}


class Formula(Array):
    """It lasts only until the end of a statement. One that gets a name is stored first."""

    def __init__(
        self, shape: Shape, cell: Callable[[Index], Number], reads: Sequence[object], kind: Kind
    ) -> None:
        self.shape, self.kind, self._cell = shape, kind, cell
        self.depth: int = 1 + max((it.depth for it in reads if isinstance(it, Formula)), default=0)
        self._position = emit.writer().position
        self._sources = {
            buffer: version
            for it in reads
            if isinstance(it, Array)
            for buffer, version in it.sources().items()
        }

    def at(self, index: Index) -> Number:
        if any(it.version != version for it, version in self._sources.items()):
            emit.refuse(
                "an array is changed while an expression of it is being worked out",
                "Give that expression a name, on a line of its own",
            )
        with emit.at(self._position):
            return self._cell(index).converted(self.kind)

    def sources(self) -> dict[Buffer, int]:
        return self._sources


def c_strides(shape: Shape) -> tuple[Atom, ...]:
    return tuple(ops.multiply(*map(extent, shape[axis + 1 :])) for axis in range(len(shape)))


@contextmanager
def every(shape: Shape) -> Iterator[list[Atom]]:
    """Loops over all indices, in C order."""
    with ExitStack() as loops:
        index: list[Atom] = []
        for length in shape:
            if isinstance(length, Outer) and length.is_picked != TRUE:
                loops.enter_context(emit.when(length.is_picked))
            is_single = extent(length) == ONE
            index += [
                ZERO if is_single else loops.enter_context(emit.counting(ZERO, extent(length)))
            ]
        yield index


def allocated(kind: Kind, shape: Shape, buffer: Buffer | None = None) -> View:
    """An array of zeros."""
    buffer = buffer or emit.scratch(kind.type)
    buffer.dims = outer_dims(shape)
    emit.change("allocate", buffer, ops.multiply(*map(extent, shape)))
    return View.whole(kind.numpy, shape, buffer)


def copied(array: Array, buffer: Buffer | None = None) -> View:
    copy = allocated(array.kind, array.shape, buffer)
    with every(array.shape) as index:
        copy.put(index, array.at(index).atom)
    return copy


def stored(array: Array) -> View:
    return array if isinstance(array, View) else copied(array)


def table(cells: NDArray[Any], site: Site | None = None) -> View:
    """A constant array. With a site, it is the function's own, and may be changed."""
    if cells.size > MOST_TABLE_CELLS:
        emit.refuse(
            f"an array of {cells.size:,} cells is too large to go with the function",
            "Store it on the cluster, and pass it as an argument",
        )
    kind = kinds.of_dtype(cells.dtype)
    buffer = Buffer("table", kind.type, values=np.ravel(cells).tolist(), site=site)
    view = View.whole(kind, tuple(Constant("int64", it) for it in cells.shape), buffer)
    return copied(view) if site is not None and emit.writer().hints.get(site) else view


def shape_of(value: Array | Number) -> Shape:
    return value.shape if isinstance(value, Array) else ()


def broadcast(*shapes: Shape) -> Shape:
    """The shape of a calculation on arrays of these shapes."""
    result: list[Length] = [ONE] * max(map(len, shapes), default=0)
    for shape in shapes:
        for axis, length in enumerate(shape, len(result) - len(shape)):
            result[axis] = _joined(result[axis], length)
    return tuple(result)


def _joined(a: Length, b: Length) -> Length:
    if a == b or ONE in (a, b):
        return b if a == ONE else a
    if isinstance(a, Outer) or isinstance(b, Outer):
        if not (isinstance(a, Outer) and isinstance(b, Outer) and a.dims == b.dims):
            outer = a if isinstance(a, Outer) else b
            assert isinstance(outer, Outer)
            outer.refuse("matches another dimension with")
        with emit.when(ops.differ(a.is_picked, b.is_picked)):
            emit.statement("raise", "cells that were picked by different masks are combined")
        return a
    is_wrong = ops.both(ops.differ(a, b), ops.differ(a, 1), ops.differ(b, 1))
    emit.fail_if(is_wrong, ValueError, "arrays of lengths ", a, " and ", b, " do not broadcast")
    known = [it for it in (a, b) if isinstance(it, Constant)]
    return known[0] if known else ops.choose(ops.equal(a, 1), b, a)


def check_fits(shape: Shape, target: Shape) -> None:
    """Fails unless an array of one shape can be assigned to one of the other."""
    target = (ONE,) * (len(shape) - len(target)) + target
    for own, wanted in zip(shape[::-1], target[::-1], strict=False):
        if isinstance(own, Outer) and not isinstance(wanted, Outer):
            own.refuse("matches another dimension with")
        if isinstance(own, Outer) or isinstance(wanted, Outer):
            _joined(own, wanted)
        else:
            is_wrong = ops.both(ops.differ(own, wanted), ops.differ(own, 1))
            emit.fail_if(is_wrong, ValueError, own, " cells cannot be put in ", wanted)


def narrowed(index: Index, shape: Shape, own: Shape) -> list[Atom]:
    """An index in some shape, as one in a shape that was broadcast to it."""
    result: list[Atom] = []
    for i, whole, length in zip(index[::-1], shape[::-1], own[::-1], strict=False):
        if extent(length) == ONE:
            result.append(ZERO)
        elif length == whole or isinstance(length, Constant):
            result.append(i)
        else:
            result.append(ops.choose(ops.equal(extent(length), 1), ZERO, i))
    return [ZERO] * (len(own) - len(result)) + result[::-1]


def cell(value: Array | Number, index: Index, shape: Shape) -> Number:
    """The cell of a value that has been broadcast to a shape."""
    return value.at(narrowed(index, shape, value.shape)) if isinstance(value, Array) else value


def mapped(work: Callable[..., Number], *operands: Array | Number) -> Array | Number:
    """A function of numbers, on each cell of some arrays."""
    if not any(isinstance(it, Array) for it in operands):
        return work(*operands)
    shape = broadcast(*map(shape_of, operands))

    def result_at(index: Index) -> Number:
        return work(*(cell(it, index, shape) for it in operands))

    if is_one_cell(shape):
        result = result_at([ZERO] * len(shape))
        return Formula(shape, lambda _: result, [], result.kind.numpy)
    if (cells := _worked_out(result_at, shape, operands)) is not None:
        return table(cells, (*emit.writer().position.site, "cells"))
    unknown = [
        Number.of(Variable(it.kind.type), it.kind) if isinstance(it, Array) else it
        for it in operands
    ]
    # Work that always fails still gives an array, which may be empty.
    found = tried(lambda: work(*unknown))
    formula = Formula(shape, result_at, operands, found.kind.numpy if found else kinds.FLOAT64)
    return formula if formula.depth < DEEPEST_FORMULA else copied(formula)


def _worked_out(
    work: Callable[[Index], Number], shape: Shape, operands: Sequence[Array | Number]
) -> NDArray[Any] | None:
    """A few cells that follow from constants, such as the frequencies for a filter's design."""
    lengths = [it.value for it in shape if isinstance(it, Constant)]
    are_constant = all(
        it.buffer.role == "table"
        if isinstance(it, View)
        else isinstance(getattr(it, "atom", 0), Constant)
        for it in operands
    )
    if not are_constant or len(lengths) < len(shape) or not 0 < math.prod(lengths) <= FEW_CELLS:
        return None
    indices = [[Constant("int64", i) for i in it] for it in np.ndindex(*lengths)]
    found = tried(lambda: [work(it) for it in indices]) or []
    cells = [it.atom.value for it in found if isinstance(it.atom, Constant)]
    return (
        np.array(cells, found[0].kind.name).reshape(lengths) if len(cells) == len(indices) else None
    )


def is_one_cell(shape: Shape) -> bool:
    return all(it == ONE or (isinstance(it, Outer) and it.is_picked == TRUE) for it in shape)


def tried(work: Callable[[], T]) -> T | None:
    """What some work gives, for its type, unless it always fails. What it writes is not kept."""
    own = emit.writer()
    found, arrivals = [], list(own.arrivals)
    with emit.inside(emit.Scope([], is_loop=True, parted=own.tick())):
        found.append(work())
    own.arrivals[:] = arrivals
    return found[0] if found else None


def fill(target: View, value: Array | Number, is_aligned: bool = False) -> None:
    """`target[...] = value`. An aligned value reads, of the target, only the cell that it sets."""
    if isinstance(value, Number):
        atom = value.stored_as(target.kind)
        with every(target.shape) as index:
            target.put(index, atom)
        return
    check_fits(value.shape, target.shape)
    if target.buffer in value.sources() and not is_aligned:
        value = copied(value)
    with every(target.shape) as index:
        target.put(index, cell(value, index, target.shape).converted(target.kind).atom)


def truth(array: Array) -> Atom:
    is_single = ops.equal(array.size("asks for the truth of all of"), 1)
    if is_single == FALSE:
        emit.refuse("an array is neither true nor false", "Use .any() or .all()")
    emit.fail_if(ops.invert(is_single), ValueError, "an array is neither true nor false")
    return array.at([ZERO] * array.ndim).truth
