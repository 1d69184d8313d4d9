"""SciPy's commonest distributions: `pdf`, `cdf`, `sf`, `ppf` and `isf`."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..primitives.cells import special
from ..primitives.python import refuse
from ..primitives.whole import floating
from ..versions import version
from . import special as functions


def _power(x: Any, exponent: Any) -> Any:
    """The logarithm of a power."""
    return 0.0 if exponent == 0 else exponent * math.log(x)


def _gamma_density(x: Any, a: Any) -> Any:
    return 0.0 if x < 0 else math.exp(_power(x, a - 1) - x - math.lgamma(a))


def _beta_density(x: Any, a: Any, b: Any) -> Any:
    log = _power(x, a - 1) + _power(1 - x, b - 1) - functions.log_beta(a, b)
    return 0.0 if x < 0 or x > 1 else math.exp(log)


def _student_density(x: Any, df: Any) -> Any:
    return math.exp(
        -(df + 1) / 2 * math.log1p(x * x / df) - functions.log_beta(df / 2, 0.5)
    ) / math.sqrt(df)


def _fisher_tails(x: Any, m: Any, n: Any) -> Any:
    odds = np.maximum(x, 0) * m / n
    return functions.beta_tails(m / 2, n / 2, 1 / (1 + 1 / odds), 1 / (1 + odds))


def _fisher_density(x: Any, m: Any, n: Any) -> Any:
    odds = x * m / n
    return (
        0.0 if x < 0 else _beta_density(odds / (1 + odds), m / 2, n / 2) * m / n / (1 + odds) ** 2
    )


def _extreme_rate(x: Any, c: Any) -> Any:
    """Minus the logarithm of the generalized extreme value distribution."""
    return math.exp(-x if c == 0 else math.log1p(np.maximum(-c * x, -1)) / c)


def _extreme_quantile(below: Any, above: Any, c: Any) -> Any:
    return _extreme_quantile_at(math.log(_hazard(above, below)), c)


def _extreme_quantile_at(log_rate: Any, c: Any) -> Any:
    return -log_rate if c == 0 else -math.expm1(c * log_rate) / c


def _hazard(below: Any, above: Any) -> Any:
    """Minus the logarithm of the upper tail."""
    return -math.log(above) if above < below else -math.log1p(-below)


def _by_hazard(hazard: Any) -> Any:
    return -math.expm1(-hazard), math.exp(-hazard)


def _normal_tails(x: Any) -> Any:
    return functions.normal_below(x), functions.normal_below(-x)


def _extreme_density(x: Any, c: Any) -> Any:
    rate = _extreme_rate(x, c)
    return 0.0 if c * x >= 1 or rate == np.inf else rate * math.exp(-rate) / (1 - c * x)


def _symmetric(quantile: Any, below: Any, above: Any) -> Any:
    return quantile(np.minimum(below, above)) * (1 if below < above else -1)


@dataclass
class Frozen:
    """A distribution with its parameters."""

    methods: Any
    given: Any
    named: Any

    def pdf(self, x: Any) -> Any:
        return self.methods["pdf"](x, *self.given, **self.named)

    def cdf(self, x: Any) -> Any:
        return self.methods["cdf"](x, *self.given, **self.named)

    def sf(self, x: Any) -> Any:
        return self.methods["sf"](x, *self.given, **self.named)

    def ppf(self, q: Any) -> Any:
        return self.methods["ppf"](q, *self.given, **self.named)

    def isf(self, q: Any) -> Any:
        return self.methods["isf"](q, *self.given, **self.named)


def _register(name: str, shapes: tuple[str, ...], density: Any, tails: Any, quantile: Any) -> None:
    """Its functions take `x`, or both tails, and then the shapes."""

    def applied(work: Any, x: Any, given: Any, named: Any) -> Any:
        names = (*shapes, "loc", "scale")
        if len(given) > len(names) or any(it not in names[len(given) :] for it in named):
            refuse("these arguments")
        rest = [named.get(it, {"loc": 0, "scale": 1}.get(it)) for it in names[len(given) :]]

        def checked(x: Any, *own: Any) -> Any:
            is_sound = own[-1] > 0 and (
                name in ("genextreme", "genpareto") or all(it > 0 for it in own[:-2])
            )
            return work(x, own[-2], own[-1], own[:-2]) if is_sound else np.nan

        return special(checked, np.asarray(x, float), *given, *rest)

    def inverse(below: Any, above: Any, loc: Any, scale: Any, own: Any) -> Any:
        return quantile(below, above, *own) * scale + loc if below >= 0 and above >= 0 else np.nan

    def offer(method: str, work: Any) -> None:
        @version(f"scipy.stats.{name}.{method}")
        def method_of(x: Any, /, *given: Any, **named: Any) -> Any:
            return applied(work, x, given, named)

        methods[method] = method_of

    @version(f"scipy.stats.{name}")
    def frozen(*given: Any, **named: Any) -> Any:
        return Frozen(methods, given, named)

    methods: dict[str, Any] = {}

    offer("pdf", lambda x, loc, scale, own: density((x - loc) / scale, *own) / scale)
    offer("cdf", lambda x, loc, scale, own: tails((x - loc) / scale, *own)[0])
    offer("sf", lambda x, loc, scale, own: tails((x - loc) / scale, *own)[1])
    offer("ppf", lambda q, loc, scale, own: inverse(q, 1 - q, loc, scale, own))
    offer("isf", lambda q, loc, scale, own: inverse(1 - q, q, loc, scale, own))


_register(
    "norm",
    (),
    lambda x: math.exp(-x * x / 2) / math.sqrt(2 * math.pi),
    _normal_tails,
    lambda below, above: _symmetric(functions.normal_quantile, below, above),
)
_register(
    "t",
    ("df",),
    _student_density,
    lambda x, df: (functions.student_below(df, x), functions.student_below(df, -x)),
    lambda below, above, df: _symmetric(lambda p: functions.student_quantile(df, p), below, above),
)
_register(
    "gamma",
    ("a",),
    _gamma_density,
    lambda x, a: functions.gamma_tails(a, np.maximum(x, 0)),
    lambda below, above, a: functions.gamma_quantile(a, below, above),
)
_register(
    "chi2",
    ("df",),
    lambda x, df: _gamma_density(x / 2, df / 2) / 2,
    lambda x, df: functions.gamma_tails(df / 2, np.maximum(x, 0) / 2),
    lambda below, above, df: 2 * functions.gamma_quantile(df / 2, below, above),
)
_register(
    "beta",
    ("a", "b"),
    _beta_density,
    lambda x, a, b: functions.beta_tails(a, b, np.clip(x, 0, 1), np.clip(1 - x, 0, 1)),
    lambda below, above, a, b: functions.beta_quantile(a, b, below, above),
)
_register(
    "f",
    ("dfn", "dfd"),
    _fisher_density,
    _fisher_tails,
    lambda below, above, m, n: functions.beta_odds(m / 2, n / 2, below, above) * n / m,
)
_register(
    "genextreme",
    ("c",),
    _extreme_density,
    lambda x, c: _by_hazard(_extreme_rate(x, c))[::-1],
    _extreme_quantile,
)
_register(
    "gumbel_r",
    (),
    lambda x: _extreme_density(x, 0),
    lambda x: _by_hazard(math.exp(-x))[::-1],
    lambda below, above: _extreme_quantile(below, above, 0),
)
_register(
    "lognorm",
    ("s",),
    lambda x, s: (
        0.0
        if x <= 0
        else math.exp(-((math.log(x) / s) ** 2) / 2) / (s * x * math.sqrt(2 * math.pi))
    ),
    lambda x, s: _normal_tails(math.log(np.maximum(x, 0)) / s),
    lambda below, above, s: math.exp(s * _symmetric(functions.normal_quantile, below, above)),
)
_register(
    "weibull_min",
    ("c",),
    lambda x, c: 0.0 if x < 0 else c * math.exp(_power(x, c - 1) - x**c),
    lambda x, c: _by_hazard(np.maximum(x, 0) ** c),
    lambda below, above, c: _hazard(below, above) ** (1 / c),
)
_register(
    "expon",
    (),
    lambda x: 0.0 if x < 0 else math.exp(-x),
    lambda x: _by_hazard(np.maximum(x, 0)),
    _hazard,
)
_register(
    "genpareto",
    ("c",),
    lambda x, c: 0.0 if x < 0 or c * x <= -1 else _extreme_rate(x, -c) / (1 + c * x),
    lambda x, c: _by_hazard(-math.log(_extreme_rate(np.maximum(x, 0), -c))),
    lambda below, above, c: _extreme_quantile_at(-_hazard(below, above), -c),
)


def _finite(data: Any) -> Any:
    cells = np.float64(np.ravel(data))
    if not np.isfinite(cells).all():
        raise ValueError("the data have a value that is not finite")
    return cells


@version("scipy.stats.norm.fit")
def _fit_normal(data: Any) -> Any:
    cells = _finite(data)
    return floating(np.asarray(data))(cells.mean()), floating(np.asarray(data))(cells.std())


@version("scipy.stats.gamma.fit")
def _fit_gamma(data: Any, *, floc: Any = None) -> Any:
    """The likeliest shape `a` is where `log(a) - digamma(a)` equals the data's spread."""
    if floc is None:
        refuse("a free location; pass floc=0")
    cells = _finite(data) - floc
    if len(cells) == 0 or (cells <= 0).any():
        raise ValueError("the data must lie above the location")
    spread = np.log(cells.mean()) - np.log(cells).mean()
    if not spread > 0:
        raise ValueError("the data are all equal")
    shape = (3 - spread + np.sqrt((spread - 3) ** 2 + 24 * spread)) / (12 * spread)
    for _ in range(14):
        # That difference is nearly a power of the shape, so each step gains over a digit.
        shape *= ((np.log(shape) - functions.digamma(shape)) / spread) ** 0.93
    return shape, floc, floating(np.asarray(data))(cells.mean() / shape)
