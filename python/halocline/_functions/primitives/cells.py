"""Functions of each cell: NumPy's ufuncs, and those of `math`."""

from __future__ import annotations

import math
from collections.abc import Callable
from functools import partial

import numpy as np

from .. import arrays, calls, decorated, emit, kinds, masking, numbers, ops, sequences, values
from ..code import FALSE, Atom
from ..kinds import BOOL, FLOAT64, PYTHON_INT
from ..numbers import Number
from ..values import Value
from ..versions import Primitive, named, primitive, version
from .python import scalar

#: NumPy's names, which programs use too.
OF_ONE_FLOAT = ("exp", "exp2", "expm1", "log", "log2", "log10", "log1p", "sqrt", "cbrt", "rint")
TRIGONOMETRY = tuple(
    f"{inverse}{name}{hyperbolic}"
    for name in ("sin", "cos", "tan")
    for inverse in ("", "arc")
    for hyperbolic in ("", "h")
)
OF_TWO_FLOATS = ("arctan2", "hypot", "copysign", "nextafter")
OPERATORS = ("add", "subtract", "multiply", "divide", "floor_divide", "remainder", "fmod", "power")
#: Where `math` takes an infinite result for an overflow. Elsewhere it is a bad argument.
OVERFLOWS = ("exp", "exp2", "expm1", "sinh", "cosh", "hypot", "power", "gamma", "lgamma")


def _ufunc(name: str, work: Callable[..., Number], count: int) -> None:
    def apply(*given: Value, dtype: Value = None) -> Value:
        if len(given) != count:
            emit.refuse(f"{name} takes just its {count} operands", "Assign its result")
        operands = [sequences.numeric(it) for it in given]
        if dtype is not None:
            operands = [decorated.converted(it, kinds.of_dtype(dtype)) for it in operands]
        return arrays.mapped(work, *operands)

    version(name)(Primitive(apply))


def _whole(name: str, x: Number) -> Number:
    """An integer stays one, as in NumPy 2.1 and later."""
    if x.kind.is_float or emit.rules().is_numba:
        return numbers.of_floats(name, x)
    return x.converted(x.kind.numpy)


def _sign(x: Number) -> Number:
    if x.kind.is_float:
        return numbers.of_floats("sign", x)
    whole = ops.cast("int64", x.atom)
    return Number.of(ops.binary("minimum", ops.binary("maximum", whole, -1), 1), x.kind.numpy)


def _scaled(factor: float, x: Number) -> Number:
    kind = kinds.floating(x.kind)
    return Number.of(ops.multiply(x.converted(kind).atom, factor), kind)


def _logical(name: str, *given: Number) -> Number:
    tests = [it.truth for it in given]
    return Number.of(ops.binary(name, *tests) if name != "not" else ops.invert(*tests), BOOL)


def _ignoring_nan(name: str, a: Number, b: Number) -> Number:
    both = numbers.binary(name, a, b, is_ufunc=True)
    kept = ops.choose(numbers.tested("isnan", b), a.converted(both.kind).atom, both.atom)
    atom = ops.choose(numbers.tested("isnan", a), b.converted(both.kind).atom, kept)
    return Number.of(atom, both.kind)


def _tested(name: str, kind: kinds.Kind, x: Value) -> Number:
    return Number.of(numbers.tested(name, scalar(masking.as_nan(x))), kind)


def _register_ufuncs() -> None:
    for name in (*OF_ONE_FLOAT, *TRIGONOMETRY, *OF_TWO_FLOATS):
        _ufunc(f"numpy.{name}", partial(numbers.of_floats, name), 1 + (name in OF_TWO_FLOATS))
    for name in (*OPERATORS, *ops.COMPARISONS, *numbers.SHIFTS, "minimum", "maximum"):
        _ufunc(f"numpy.{name}", partial(numbers.binary, name, is_ufunc=True), 2)
    for name in numbers.BITWISE:
        _ufunc(f"numpy.bitwise_{name}", partial(numbers.binary, name, is_ufunc=True), 2)
    for name in (*numbers.BITWISE, "not"):
        _ufunc(f"numpy.logical_{name}", partial(_logical, name), 1 + (name != "not"))
    for name in ("negative", "positive", "abs", "invert"):
        _ufunc(f"numpy.{name}", partial(numbers.unary, name, is_ufunc=True), 1)
    for name in ("floor", "ceil", "trunc"):
        _ufunc(f"numpy.{name}", partial(_whole, name), 1)
    for name in ("isnan", "isinf", "isfinite"):
        _ufunc(f"numpy.{name}", partial(_tested, name, BOOL), 1)
        version(f"math.{name}")(Primitive(partial(_tested, name, kinds.PYTHON_BOOL)))
    for name in ("min", "max"):
        _ufunc(f"numpy.f{name}", partial(_ignoring_nan, f"{name}imum"), 2)
    for names, factor in (("deg2rad radians", math.pi / 180), ("rad2deg degrees", 180 / math.pi)):
        for name in names.split():
            _ufunc(f"numpy.{name}", partial(_scaled, factor), 1)
    _ufunc("numpy.fabs", partial(numbers.of_floats, "abs"), 1)
    _ufunc("numpy.sign", _sign, 1)
    for name in ("erf", "erfc", "gamma", "gammaln", "j0", "j1", "y0", "y1"):
        _ufunc(f"scipy.special.{name}", partial(_special, name.replace("gammaln", "lgamma")), 1)


def _special(name: str, x: Number) -> Number:
    return numbers.of_floats(name, x if x.kind.is_float else x.converted(FLOAT64))


def _math(name: str, *given: Value) -> Number:
    """Python raises an error where NumPy gives NaN or an infinity. Numba does not."""
    rules, operands = emit.rules(), [scalar(masking.as_nan(it)) for it in given]
    if len(operands) != 1 + (name in (*OF_TWO_FLOATS, "power", "fmod")):
        emit.refuse("the cluster's version takes another number of arguments", "Use NumPy's")
    is_narrow = rules.is_numba and all(it.kind == kinds.FLOAT32 for it in operands)
    floats = [it.converted(kinds.FLOAT32 if is_narrow else FLOAT64) for it in operands]
    if name in ("power", "fmod"):
        result = numbers.binary(name, floats[0], floats[1], is_ufunc=True)
    else:
        result = numbers.of_floats(name, *floats)
    if rules.is_numba:
        return result
    is_odd = ops.invert(ops.unary("isfinite", result.atom))
    is_safe = name in ("abs", "arctan", "arctan2", "tanh", "erf", "erfc", "copysign", "nextafter")
    if rules.is_strict and not is_safe and is_odd != FALSE:
        with emit.when(is_odd):
            atoms = [it.atom for it in floats]
            had_nan = ops.either(*(ops.unary("isnan", it) for it in atoms))
            is_new_nan = ops.both(ops.unary("isnan", result.atom), ops.invert(had_nan))
            were_finite = ops.both(*(ops.unary("isfinite", it) for it in atoms))
            is_pole = ops.equal(atoms[0], 0) if name in OVERFLOWS else were_finite
            is_bad = ops.either(is_new_nan, ops.both(were_finite, is_pole))
            emit.fail_if(is_bad, ValueError, f"math's {name} does not take ", atoms[0])
            emit.fail_if(were_finite, OverflowError, f"math's {name} overflows at ", atoms[0])
    return numbers.as_float(result)


def _to_integer(name: str, x: Value) -> Number:
    number = scalar(x)
    whole = ops.unary(name, number.atom) if "float" in number.atom.type else number.atom
    return Number.of(ops.cast("int64", whole), PYTHON_INT)


def _register_math() -> None:
    names = {it.replace("arc", "a"): it for it in (*OF_ONE_FLOAT, *TRIGONOMETRY, *OF_TWO_FLOATS)}
    names |= {it: it for it in ("erf", "erfc", "gamma", "lgamma", "fmod")}
    for name, own in (names | {"fabs": "abs", "pow": "power"}).items():
        if name not in ("rint", "log"):
            version(f"math.{name}")(Primitive(partial(_math, own)))
    for name in ("floor", "ceil", "trunc"):
        version(f"math.{name}")(Primitive(partial(_to_integer, name)))


_register_ufuncs()
_register_math()


@primitive("math.log")
def _log(x: Value, base: Value = None, /) -> Number:
    log = _math("log", x)
    return log if base is None else numbers.binary("divide", log, _math("log", base))


@primitive("numpy.where", "xarray.where")
def _where(condition: Value, x: Value = None, y: Value = None, /) -> Value:
    if x is None and y is None:
        return calls.call(np.nonzero, [condition])

    if any(isinstance(it, values.Record) for it in (x, y)):
        return calls.call(named("numpy.where(complex)"), [condition, x, y])

    def work(test: Number, yes: Number, no: Number) -> Number:
        def chosen(kind: kinds.Kind, _: object, atoms: list[Atom]) -> Number:
            return Number.of(ops.wrap(kind.name, ops.choose(test.truth, *atoms)), kind)

        if emit.rules().is_numba:
            return numbers.by_kind((yes, no), lambda *both: kinds.widest(both), chosen)
        return numbers.by_kind((yes, no), lambda *both: kinds.common(both, True), chosen)

    return arrays.mapped(work, *map(sequences.numeric, (condition, x, y)))


@primitive()
def each_cell(function: Value, *given: Value) -> Value:
    """A function of numbers, on arrays. It is inlined once, since the result is stored."""

    def work(*cells: Number) -> Number:
        return values.number(calls.call(function, cells))

    return values.settled(arrays.mapped(work, *map(sequences.numeric, given)))


@primitive()
def special(function: Value, *given: Value) -> Value:
    """The same, in float64. As in SciPy, the result is float32 if that is all that was given."""
    operands = [sequences.numeric(it) for it in given]
    kind = kinds.common((it.kind for it in operands), is_ufunc=True)
    result = each_cell(function, *(decorated.converted(it, FLOAT64) for it in operands))
    return decorated.converted(result, kind if kind.is_float else FLOAT64)
