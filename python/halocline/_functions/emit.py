"""Writing statements into the program that this thread is translating."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, NoReturn

from ..errors import Unsupported
from .code import FALSE, ONE, TRUE, Atom, Body, Buffer, Part, Site, Statement, Type, Variable

#: Far more than any program may keep, so that a function that is too large is refused quickly.
MOST_STATEMENTS = 400_000
#: Nodes allow a string 1,000 bytes.
LONGEST_TEXT = 250


class Ended(Exception):
    """No line gets past this point, since each has left or failed."""


class Restart(Exception):
    """Something must be translated differently from its start, and `Writer.hints` now says so."""


@dataclass(frozen=True)
class Rules:
    """How a function's numbers behave."""

    is_numba: bool = False
    #: Whether dividing by zero, and the like, raises an error.
    is_strict: bool = True
    is_library: bool = False


@dataclass(frozen=True)
class Position:
    """What is being translated. Within the library, the place is still the user's line."""

    rules: Rules = Rules()
    place: str = ""
    text: str = ""
    site: Site = ()


@dataclass(eq=False)
class Scope:
    body: Body
    label: object = None
    is_loop: bool = False
    #: The clock when some lines last parted from the others here, or else 0.
    parted: int = 0
    #: For a short loop: the hint that unrolls it.
    site: Site | None = None
    #: For a loop over the lines: their dimensions, and the clock when it began.
    lines: tuple[tuple[str, ...], int] = ((), 0)
    #: Results that are at hand.
    known: dict[object, Any] = field(default_factory=dict)
    #: The clock when it began.
    began: int = field(init=False)

    def __post_init__(self) -> None:
        self.began = self.parted


@dataclass
class Writer:
    hints: dict[Site, Any]
    position: Position = Position()
    scopes: list[Scope] = field(default_factory=lambda: [Scope([])])
    clock: int = 0
    #: For each enclosing `try`: goes to its handler, or returns if it has none for this error.
    handlers: list[Callable[[type[BaseException]], None]] = field(default_factory=list)
    #: The ends of paths that have yet to meet.
    arrivals: list[Any] = field(default_factory=list)
    #: The buffers that have become stale, in order.
    spoiled: list[Buffer] = field(default_factory=list)
    #: The table for each array that was frozen, by its identity, with that array.
    frozen: dict[int, tuple[object, Any]] = field(default_factory=dict)
    #: For each time that two buffers became twins, when the younger was made.
    twinned: list[int] = field(default_factory=list)
    last_failure: str = ""

    def tick(self) -> int:
        self.clock += 1
        if self.clock > MOST_STATEMENTS:
            refuse("the function is too large, once its calls are inlined", "Split it in two")
        return self.clock


WRITER: ContextVar[Writer] = ContextVar("writer")
writer = WRITER.get


def rules() -> Rules:
    return writer().position.rules


def refuse(why: str, remedy: str) -> NoReturn:
    own = writer()
    # What differs between a loop's turns may be known once they are written one by one.
    for site in (it.site for it in reversed(own.scopes) if it.site):
        own.hints[site] = True
        raise Restart
    position = own.position
    text = f"`{position.text}`: " if position.text else ""
    raise Unsupported(f"{position.place}: {text}{why}. {remedy}.")


@contextmanager
def at(position: Position) -> Iterator[None]:
    own = writer()
    outer, own.position = own.position, position
    try:
        yield
    finally:
        own.position = outer


def statement(kind: str, *parts: Part, **more: Any) -> Statement:
    own = writer()
    own.tick()
    written = Statement(kind, list(parts), place=own.position.place, **more)
    own.scopes[-1].body.append(written)
    return written


def assign(variable: Variable, value: Part, is_check: bool = False) -> Variable:
    statement("set", value, sets=[variable], is_check=is_check)
    return variable


def remembered(key: object, make: Callable[[], Any], may_change: bool = False) -> Any:
    """An earlier result, if every line here has it. An enclosing loop may change some later."""
    scopes = writer().scopes
    for scope in reversed(scopes):
        if key in scope.known:
            return scope.known[key]
        if may_change and scope.is_loop:
            break
    return scopes[-1].known.setdefault(key, make())


@contextmanager
def inside(scope: Scope) -> Iterator[None]:
    """Writes into a body. If no line reaches its end, then translating goes on after it."""
    scopes = writer().scopes
    scopes.append(scope)
    try:
        with suppress(Ended):
            yield
    finally:
        scopes.pop()


def gap() -> Body:
    """A place for statements that are not yet known."""
    return statement("gap", bodies=[[]]).bodies[0]


def branches(test: Atom) -> tuple[Scope, Scope]:
    yes, no = statement("if", test, bodies=[[], []]).bodies
    return Scope(yes, parted=writer().tick()), Scope(no, parted=writer().tick())


@contextmanager
def when(test: Atom) -> Iterator[None]:
    with inside(branches(test)[0]):
        yield


def block(label: object) -> Scope:
    return Scope(statement("block", bodies=[[]], label=label).bodies[0], label)


@contextmanager
def counting(start: Atom, stop: Atom, step: Atom = ONE, label: object = None) -> Iterator[Variable]:
    counter, label = Variable("int64"), label or object()
    loop = statement("for", start, stop, step, bodies=[[]], sets=[counter], label=label)
    with inside(Scope(loop.bodies[0], label, True, writer().tick())):
        yield counter


@contextmanager
def forever(label: object) -> Iterator[None]:
    loop = statement("while", TRUE, bodies=[[]], label=label)
    with inside(Scope(loop.bodies[0], label, True, writer().tick())):
        yield


def jump(kind: str, label: object) -> NoReturn:
    """Writes `leave` or `continue`."""
    statement(kind, label=label)
    for scope in reversed(writer().scopes):
        scope.parted = writer().clock
        if scope.label is label:
            break
    raise Ended


def is_certain_since(clock: int) -> bool:
    """Whether every line that was running then gets here, and just once."""
    return all(scope.parted <= clock for scope in writer().scopes)


def fail(error: type[BaseException], *message: Part) -> NoReturn:
    own = writer()
    for handler in own.handlers[::-1]:
        handler(error)
    given = (f"{error.__name__}: " if message else error.__name__, *message[:15])
    parts = [it[:LONGEST_TEXT] if isinstance(it, str) else it for it in given]
    statement("raise", *parts)
    text = "".join(it if isinstance(it, str) else str(getattr(it, "value", "…")) for it in parts)
    own.last_failure = f"{own.position.place}: {text}"
    raise Ended


def stop(*message: Part) -> NoReturn:
    """Fails a line on which Python would have gone on, so no `except` catches it."""
    statement("raise", *message)
    writer().last_failure = f"{writer().position.place}: {message[0]}"
    raise Ended


@contextmanager
def ahead() -> Iterator[None]:
    """For work that Python may never reach, so that no `except` around it may catch its errors."""

    def catch(error: type[BaseException]) -> None:
        stop(f"an iterator's item raises {error.__name__}; to catch that, write a for loop")

    handlers = writer().handlers
    count = len(handlers)
    handlers += [catch] * bool(count)
    try:
        yield
    finally:
        del handlers[count:]


def fail_if(test: Atom, error: type[BaseException], *message: Part) -> None:
    if test == TRUE:
        fail(error, *message)
    if test != FALSE:
        with when(test):
            fail(error, *message)


def scratch(type: Type) -> Buffer:
    return Buffer("scratch", type, writer().tick())


def check_fresh(buffer: Buffer) -> None:
    if buffer.is_stale:
        refuse(
            "an array may have been changed through another name, which stands for different "
            "arrays on different paths",
            "Give that name a .copy(), or fill one array on every path",
        )


def make_twins(a: Buffer, b: Buffer) -> bool:
    """Returns whether that is news."""
    if a is b or b in a.twins:
        return False
    a.twins[b] = b.twins[a] = None
    writer().twinned.append(max(a.born, b.born))
    return True


def check_own_line(buffer: Buffer, whole_dims: tuple[str, ...] = ()) -> None:
    """A turn of a loop over the lines may change only its own line, and what it has made."""
    for dims, began in (it.lines for it in writer().scopes):
        is_own = set(dims) <= set(buffer.dims) - set(whole_dims)
        if buffer.born < began and not is_own and buffer.role == "scratch":
            refuse(
                f"the turns of the loop over {' and '.join(dims)} change something that they share",
                "Make it inside the loop, or write the function for one line with vectorize=True",
            )


def change(kind: str, buffer: Buffer, *parts: Part) -> None:
    """Writes a statement that changes a buffer."""
    own = writer()
    if buffer.role in ("input", "table"):
        if buffer.site is None:
            refuse("an array from outside the function cannot be changed", "Change a .copy()")
        own.hints[buffer.site] = True
        raise Restart
    check_fresh(buffer)
    check_own_line(buffer)
    for twin in buffer.twins:
        if not twin.is_stale:
            twin.is_stale = True
            own.spoiled.append(twin)
    buffer.version += 1
    statement(kind, buffer, *parts)
