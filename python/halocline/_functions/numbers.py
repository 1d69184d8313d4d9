"""Numbers, and arithmetic on them.

In Python a name may hold numbers of different types on different paths, as a total does that
starts as `0` and has float32 cells added to it. The type decides how later results are rounded,
and whether dividing by zero is an error. So a number has a flag for each kind that it may have.
Most flags turn out not to matter, and are then dropped from the program.
"""

from __future__ import annotations

import itertools
import operator
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from . import emit, kinds, ops
from .code import FALSE, TRUE, Atom, Constant
from .kinds import BOOL, FLOAT64, INT64, PYTHON_BOOL, PYTHON_FLOAT, PYTHON_INT, UINT64, Kind

BITWISE = ("and", "or", "xor")
SHIFTS = ("left_shift", "right_shift")
DIVISIONS = ("divide", "floor_divide", "remainder")
#: A constant whole power up to this is a few multiplications.
MOST_FACTORS = 16


@dataclass(frozen=True)
class Number:
    atom: Atom
    #: For each kind that it may have: whether it has.
    flags: dict[Kind, Atom]
    #: If it may stand for an array of no dimensions: the clock when that was made.
    array: int = field(default=0, compare=False)

    @classmethod
    def of(cls, atom: Atom, kind: Kind) -> Number:
        return cls(atom, {kind: TRUE})

    @classmethod
    def constant(cls, value: Any) -> Number:
        if isinstance(value, np.generic):
            kind = kinds.of_dtype(value.dtype)
        elif isinstance(value, bool):
            kind = PYTHON_BOOL
        else:
            kind = PYTHON_FLOAT if isinstance(value, float) else PYTHON_INT
        if kind == PYTHON_INT and not -(2**63) <= value < 2**63:
            emit.refuse("an integer does not fit in 64 bits", "Write it as a float")
        return cls.of(ops.constant(kind.type, value), kind)

    @property
    def kind(self) -> Kind:
        """Its kind, or else a type that holds all that it may have."""
        return next(iter(self.flags)) if len(self.flags) == 1 else kinds.widest(self.flags)

    @property
    def truth(self) -> Atom:
        return ops.cast("bool", self.atom)

    def has(self, test: Callable[[Kind], bool]) -> Atom:
        flags = [flag for kind, flag in self.flags.items() if test(kind)]
        return TRUE if len(flags) == len(self.flags) else ops.either(*flags)

    def converted(self, kind: Kind) -> Number:
        """As by `astype`."""
        if self.flags.keys() <= {kind, kind.numpy}:
            return Number.of(self.atom, kind)
        return _wrapped(kind, TRUE, ops.cast(kind.type, self.atom))

    def stored_as(self, kind: Kind) -> Atom:
        """As by assigning it to a cell, which fails if it does not fit."""
        atom = self.converted(kind).atom
        if kind.rank == 1 and not emit.rules().is_numba and self.flags.keys() != {kind}:
            is_lost = ops.differ(atom, ops.cast("int64", self.atom))
            emit.fail_if(is_lost, OverflowError, self.atom, f" does not fit in {kind.name}")
        return atom

    def as_index(self) -> Atom:
        if all(it.is_float for it in self.flags):
            emit.refuse("a float cannot be an index or a length", "Use int()")
        is_float = self.has(lambda it: it.is_float)
        emit.fail_if(is_float, TypeError, "the float ", self.atom, " is no index or length")
        return ops.cast("int64", self.atom)


def _wrapped(kind: Kind, test: Atom, atom: Atom) -> Number:
    """A result as this kind holds it. The test tells whether it has this kind."""
    if kind == UINT64:
        with emit.when(ops.both(test, ops.less(atom, 0))):
            emit.stop("a uint64, such as a sum of unsigned integers, wraps round; use int() first")
    return Number.of(ops.wrap(kind.name, atom), kind)


def integer(atom: Atom) -> Number:
    return Number.of(atom, PYTHON_INT)


def boolean(atom: Atom) -> Number:
    return Number.of(atom, PYTHON_BOOL)


def one_of(cases: Sequence[tuple[Atom, Number]]) -> Number:
    """The number whose test holds. Just one does."""
    cases = [it for it in cases if it[0] != FALSE]
    if len(cases) == 1:
        return cases[0][1]
    possible = sorted({kind for _, it in cases for kind in it.flags})
    if emit.rules().is_numba:
        possible = [kinds.widest(possible)]
    type = kinds.holder(possible)
    atom = ops.cast(type, cases[-1][1].atom)
    for test, it in cases[-2::-1]:
        atom = ops.choose(test, ops.cast(type, it.atom), atom)
    if len(possible) == 1:
        return Number.of(atom, possible[0])
    flags = {
        kind: ops.either(*(ops.both(test, it.flags.get(kind, FALSE)) for test, it in cases))
        for kind in possible
    }
    return Number(atom, flags)


def by_kind(
    operands: Sequence[Number],
    working: Callable[..., Kind],
    work: Callable[[Kind, Atom, list[Atom]], Number],
) -> Number:
    """Does some work once for each kind that it may be done in, with a test of whether it is."""
    tests: dict[Kind, list[Atom]] = {}
    for choice in itertools.product(*(it.flags.items() for it in operands)):
        kind = working(*(kind for kind, _ in choice))
        tests.setdefault(kind, []).append(ops.both(*(flag for _, flag in choice)))
    cases = []
    for kind, listed in tests.items():
        test = TRUE if len(tests) == 1 else ops.either(*listed)
        # A float that is not meant here might not fit in an integer.
        atoms = [
            ops.choose(test, it.atom, 0) if "float" in it.atom.type and kind.rank < 2 else it.atom
            for it in operands
        ]
        cases.append((test, work(kind, test, [ops.cast(kind.type, it) for it in atoms])))
    return one_of(cases)


def binary(name: str, left: Number, right: Number, is_ufunc: bool = False) -> Number:
    """An operator, or NumPy's function of that name."""
    rules = emit.rules()

    def working(a: Kind, b: Kind) -> Kind:
        kind = kinds.common((a, b), is_ufunc)
        if name in ops.COMPARISONS:
            return Kind("int64", kind.is_python) if kind.rank == 1 else kind
        if name == "divide" and not kind.is_float:
            return Kind("float64", kind.is_python)
        if name == "power" and rules.is_numba and a.is_float and not b.is_float:
            return a.numpy
        if not kind.is_bool or name in BITWISE:
            return kind
        if kind.is_python or (rules.is_numba and not is_ufunc):
            return Kind("int64", kind.is_python)
        return (
            kind if name in ("add", "subtract", "multiply", "minimum", "maximum") else Kind("int8")
        )

    def work(kind: Kind, test: Atom, atoms: list[Atom]) -> Number:
        a, b = atoms
        if name in ops.COMPARISONS:
            return Number.of(ops.binary(name, a, b), PYTHON_BOOL if kind.is_python else BOOL)
        if (kind.is_float and name in (*BITWISE, *SHIFTS)) or (kind, name) == (BOOL, "subtract"):
            emit.fail_if(test, TypeError, f"{name} does not take {kind.name}")
            return Number.of(a, kind)
        if kind.is_bool and name not in BITWISE:
            return Number.of(ops.binary("or" if name in ("add", "maximum") else "and", a, b), kind)
        if kind.rank == 1 and kind.name != "int64":
            for atom in (it for it, n in ((a, left), (b, right)) if PYTHON_INT in n.flags):
                is_lost = ops.both(test, ops.differ(atom, ops.wrap(kind.name, atom)))
                emit.fail_if(is_lost, OverflowError, atom, f" does not fit in {kind.name}")
        is_strict = rules.is_strict and (kind.is_python or (rules.is_numba and not is_ufunc))
        checked = test if is_strict else FALSE
        if name in DIVISIONS and checked != FALSE:
            emit.fail_if(ops.both(checked, ops.equal(b, 0)), ZeroDivisionError, "division by zero")
        if name == "power":
            return _power(kind, test, FALSE if rules.is_numba else checked, a, b, is_ufunc)
        if kind == PYTHON_INT and checked != FALSE:
            return integer(_unbounded(name, checked, a, b))
        return _wrapped(kind, test, ops.binary(name, a, b))

    return by_kind((left, right), working, work)


def _unbounded(name: str, test: Atom, a: Atom, b: Atom) -> Atom:
    """Python's integers have no limit, so ours must fail at theirs."""
    constants = [it.value for it in (a, b) if isinstance(it, Constant)]
    if name in ("add", "subtract", "multiply"):
        if len(constants) == 2:
            return Number.constant(getattr(operator, name[:3])(*constants)).atom
        # A line has too few turns to get there by small steps.
        if name == "multiply" or not any(abs(it) < 2**16 for it in constants):
            return ops.written("int64", f"checked_{name}", a, ops.choose(test, b, 0))
    result = ops.binary(name, a, b)
    if name in SHIFTS:
        emit.fail_if(ops.both(test, ops.less(b, 0)), ValueError, "negative shift count")
    if name == "left_shift":
        _fail_if_huge(ops.both(test, ops.differ(ops.binary("right_shift", result, b), a)))
    return result


def _fail_if_huge(test: Atom) -> None:
    """Python would go on, so no `except` may catch this."""
    if test != FALSE:
        with emit.when(test):
            emit.statement("raise", "an integer is too large for the cluster; use a float")


def _power(kind: Kind, test: Atom, checked: Atom, a: Atom, b: Atom, is_ufunc: bool) -> Number:
    if kind.is_float:
        return Number.of(_float_power(checked, a, b, is_ufunc), kind)
    is_negative = ops.both(test, ops.less(b, 0))
    whole = ops.wrap(kind.name, ops.binary("power", a, ops.binary("maximum", b, 0)))
    if not kind.is_python:
        emit.fail_if(is_negative, ValueError, "an integer has a negative integer power")
        return _wrapped(kind, test, whole) if kind == UINT64 else Number.of(whole, kind)
    real = _float_power(checked, ops.cast("float64", a), ops.cast("float64", b), is_ufunc)
    # Where the result may be a float, a float holds it.
    limit = 2.0**63 if is_negative == FALSE else 2.0**53
    _fail_if_huge(ops.both(checked, ops.binary("greater_equal", ops.unary("abs", real), limit)))
    cases = [
        (is_negative, Number.of(real, PYTHON_FLOAT)),
        (ops.invert(is_negative), integer(whole)),
    ]
    return one_of(cases)


def _float_power(checked: Atom, a: Atom, b: Atom, is_ufunc: bool) -> Atom:
    power = b.value if isinstance(b, Constant) else None
    if power is not None and power in range(1, MOST_FACTORS + 1):
        result = base = a if power == 2 else ops.cast("float64", a)
        for bit in f"{int(power):b}"[1:]:
            result = ops.multiply(result, result, *[base] * int(bit))
        result = ops.cast(a.type, result)
    elif power == 0.5 and is_ufunc:
        result = ops.unary("sqrt", a)
    else:
        result = ops.binary("power", a, b)
    if checked != FALSE:
        is_odd = ops.both(checked, ops.invert(ops.unary("isfinite", result)))
        if is_odd != FALSE:
            with emit.when(ops.both(is_odd, ops.unary("isfinite", a), ops.unary("isfinite", b))):
                emit.fail_if(ops.equal(a, 0), ZeroDivisionError, "zero to a negative power")
                emit.fail_if(ops.unary("isinf", result), OverflowError, "a power is too large")
                emit.statement("raise", "a power of ", a, " is complex; use np.power to get NaN")
    return result


def unary(name: str, number: Number, is_ufunc: bool = False) -> Number:
    """`negative`, `positive`, `abs` or `invert`."""

    def working(kind: Kind) -> Kind:
        if emit.rules().is_numba:
            is_widened = kind.rank == 1 and not is_ufunc and name != "abs"
            return INT64 if is_widened else kind.numpy
        return kind.numpy if is_ufunc else PYTHON_INT if kind == PYTHON_BOOL else kind

    def work(kind: Kind, test: Atom, atoms: list[Atom]) -> Number:
        is_refused = name in ("negative", "positive") if kind.is_bool else name == "invert"
        if is_refused and kind.rank != 1:
            emit.fail_if(test, TypeError, f"{name} does not take {kind.name}")
        elif name != "positive" and (name, kind) != ("abs", BOOL):
            return _wrapped(kind, test, ops.unary(name, atoms[0]))
        return Number.of(atoms[0], kind)

    return by_kind([number], working, work)


def of_floats(name: str, *operands: Number) -> Number:
    """One of NumPy's functions that make floats of their operands, such as `exp`."""

    def work(kind: Kind, _: Atom, atoms: list[Atom]) -> Number:
        is_exact = name in ("sqrt", "floor", "ceil", "trunc", "rint", "abs")
        return Number.of(ops.unary(name, *atoms) if is_exact else ops.call(name, *atoms), kind)

    return by_kind(operands, lambda *given: kinds.floating(kinds.common(given, True)), work)


def tested(name: str, number: Number) -> Atom:
    """`isnan`, `isinf` or `isfinite`."""
    if "float" in number.atom.type:
        return ops.unary(name, number.atom)
    return TRUE if name == "isfinite" else FALSE


def as_float(number: Number) -> Number:
    return number.converted(FLOAT64 if emit.rules().is_numba else PYTHON_FLOAT)
