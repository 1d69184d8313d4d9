"""A program while it is being written. `docs/internals/programs.md` defines its parts."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias

Type: TypeAlias = Literal["bool", "int64", "float32", "float64"]
#: The positions of the calls that lead to some piece of source, and of that piece.
Site: TypeAlias = tuple[object, ...]


@dataclass(frozen=True, eq=False)
class Constant:
    type: Type
    value: Any

    # By their text, so that NaN equals NaN and -0.0 differs from 0.0.
    def __eq__(self, other: object) -> bool:
        return isinstance(other, Constant) and repr(self) == repr(other)

    def __hash__(self) -> int:
        return hash(repr(self))


@dataclass(eq=False)
class Variable:
    """It is set in one place, unless paths meet in it."""

    type: Type


Atom: TypeAlias = Constant | Variable
TRUE, FALSE = Constant("bool", True), Constant("bool", False)
ZERO, ONE = Constant("int64", 0), Constant("int64", 1)


@dataclass(eq=False)
class Buffer:
    """One of the program's flat arrays."""

    role: Literal["input", "output", "scratch", "table"]
    type: Type
    #: The writer's clock when it was made.
    born: int = 0
    #: A table's cells.
    values: list[Any] = field(default_factory=list)
    #: For an input or a table that the function may change: what must then be made a copy.
    site: Site | None = None
    #: The dimensions along which the lines lie, of those that the function sees it to have.
    dims: tuple[str, ...] = ()
    #: How many statements that change it have been written.
    version: int = 0
    #: Buffers that may be the same array in Python, but were copied where paths met.
    twins: dict[Buffer, None] = field(default_factory=dict)
    #: Whether a twin has been changed, so that Python might see other cells here.
    is_stale: bool = False


@dataclass(frozen=True)
class Operation:
    name: str
    parts: tuple[Part, ...]


#: Strings and whole numbers go into the program as they are.
Part: TypeAlias = Atom | Operation | Buffer | str | int


@dataclass(eq=False)
class Statement:
    kind: str
    parts: list[Part] = field(default_factory=list)
    bodies: list[Body] = field(default_factory=list)
    sets: list[Variable] = field(default_factory=list)
    label: object = None
    place: str = ""
    #: Whether it can fail as the Python would, and so must stay even if its value is not used.
    is_check: bool = False

    @property
    def changed(self) -> Buffer | None:
        """The buffer that it changes."""
        is_change = self.kind in ("store", "allocate", "resize", "sort", "argsort")
        return first if is_change and isinstance(first := self.parts[0], Buffer) else None

    def reads(self) -> Iterator[Variable | Buffer]:
        """What it reads itself, apart from its bodies."""
        for part in self.parts[1 if self.changed else 0 :]:
            yield from leaves(part)


Body: TypeAlias = list[Statement]


def leaves(part: Part) -> Iterator[Variable | Buffer]:
    if isinstance(part, Operation):
        for inner in part.parts:
            yield from leaves(inner)
    elif isinstance(part, Variable | Buffer):
        yield part


def walk(body: Body) -> Iterator[Statement]:
    for statement in body:
        yield statement
        for inner in statement.bodies:
            yield from walk(inner)
