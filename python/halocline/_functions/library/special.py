"""The error, gamma and beta functions, and their inverses. Each works on one float64."""

import math
from typing import Any

import numpy as np

from ..primitives.cells import special
from ..versions import version

EPSILON = 2.0**-53
TINY = 1e-300
MOST_TERMS = 100_000


def normal_below(x: Any) -> Any:
    return math.erfc(-x * 0.5**0.5) / 2


def erfc_inverse(y: Any) -> Any:
    """From Winitzki's estimate, by Newton's and Halley's method on the logarithm."""
    if not 0 < y < 2:
        return np.inf if y == 0 else -np.inf if y == 2 else np.nan
    if 0.5 < y < 1.5:
        return _small_erf_inverse(1 - y)
    tail = min(y, 2 - y)
    log = math.log(tail * (2 - tail))
    middle = 2 / (math.pi * 0.147) + log / 2
    x = math.sqrt(math.sqrt(middle * middle - log / 0.147) - middle)
    for _ in range(3):
        found = math.erfc(x)
        if found > 0:
            slope = 2 / math.sqrt(math.pi) * math.exp(-x * x) / found
            step = math.log(found / tail) / slope
            x += step / (1 + step * (slope / 2 - x))
    return x if y < 1 else -x


def _small_erf_inverse(y: Any) -> Any:
    x = float(y * math.sqrt(math.pi) / 2)
    for _ in range(3):
        step = (math.erf(x) - y) * math.sqrt(math.pi) / 2 * math.exp(x * x)
        x -= step / (1 + x * step)
    return x


def _erf_inverse(y: Any) -> Any:
    return _small_erf_inverse(y) if abs(y) < 0.5 else math.copysign(erfc_inverse(1 - abs(y)), y)


def normal_quantile(p: Any) -> Any:
    return 0.0 - math.sqrt(2) * erfc_inverse(2 * p)


def digamma(x: Any) -> Any:
    if _is_pole(x):
        return math.copysign(np.inf, -x) if x == 0 else np.nan
    total, at = (-math.pi / math.tan(math.pi * (x % 1)), 1 - x) if x < 0 else (0.0, x)
    while at < 15:
        total, at = total - 1 / at, at + 1
    s = 1 / (at * at)
    series = s * (1 / 12 - s * (1 / 120 - s * (1 / 252 - s * (1 / 240 - s / 132))))
    return total + math.log(at) - 0.5 / at - series


def log_beta(a: Any, b: Any) -> Any:
    return math.lgamma(a) + math.lgamma(b) - math.lgamma(a + b)


def _is_pole(x: Any) -> Any:
    return x <= 0 and x == np.floor(x)


def _off_poles(a: Any, b: Any) -> Any:
    """A factor, and arguments that are no poles of gamma, which give the same beta function."""
    if not (_is_pole(a) or _is_pole(b)):
        return (0.0, 1.0, 1.0) if _is_pole(a + b) else (1.0, a, b)
    other = b if _is_pole(a) else a
    if other == np.floor(other) and a + b < 1:
        sign = -1.0 if other % 2 else 1.0
        return (sign, 1 - a - b, other) if other > 0 else (sign * np.inf, 1.0, 1.0)
    return np.inf, 1.0, 1.0


def _beta(first: Any, second: Any) -> Any:
    factor, a, b = _off_poles(first, second)
    if max(a, b, a + b) < 170:
        return factor * math.gamma(a) / math.gamma(a + b) * math.gamma(b)
    return factor * math.exp(log_beta(a, b))


def _betaln(first: Any, second: Any) -> Any:
    factor, a, b = _off_poles(first, second)
    return math.log(abs(factor)) + log_beta(a, b)


def _fraction(first: Any, term: Any) -> Any:
    """`1 / (first + a1 / (b1 + a2 / ...))`, by Lentz's method. `term(k)` gives each a and b."""
    ahead, behind = 1 / TINY, 1 / float(first)
    value = behind
    for k in range(1, MOST_TERMS):
        a, b = term(k)
        ahead, behind = float(b + a / ahead), float(b + a * behind)
        ahead = ahead if abs(ahead) > TINY else TINY
        behind = 1 / (behind if abs(behind) > TINY else TINY)
        value *= ahead * behind
        if not abs(ahead * behind - 1) > 2 * EPSILON:
            break
    return value


def gamma_tails(a: Any, x: Any) -> Any:
    """The regularized incomplete gamma function, below and above `x`."""
    if not (a >= 0 and x >= 0) or (a == x and x in (0, np.inf)):
        return np.nan, np.nan
    if x == 0 or a == np.inf:
        return 0.0, 1.0
    if a == 0 or x == np.inf:
        return 1.0, 0.0
    factor = math.exp(a * math.log(x) - x - math.lgamma(a))
    if x >= a + 1:
        above = factor * _fraction(x + 1 - a, lambda k: (k * (a - k), x + 2 * k + 1 - a))
        return 1 - above, above
    total = term = float(1 / a)
    for k in range(1, MOST_TERMS):
        term *= float(x / (a + k))
        total += term
        if term < total * EPSILON:
            break
    return min(total * factor, 1.0), max(1 - total * factor, 0.0)


def beta_tails(a: Any, b: Any, x: Any, rest: Any) -> Any:
    """The regularized incomplete beta function, below and above `x`, which is `1 - rest`."""
    if not (a > 0 and b > 0 and x >= 0 and rest >= 0):
        return np.nan, np.nan
    if x == 0 or rest == 0:
        return float(rest == 0), float(x == 0)
    factor = math.exp(a * math.log(x) + b * math.log(rest) - log_beta(a, b))
    is_above = x > (a + 1) / (a + b + 2)
    p, q, at = (b, a, rest) if is_above else (a, b, x)

    def term(k: Any) -> Any:
        m = k // 2
        top = -(p + m) * (p + q + m) if k % 2 else m * (q - m)
        return top * at / ((p + k - 1) * (p + k)), 1.0

    tail = float(factor * _fraction(1.0, term) / p)
    return (1 - tail, tail) if is_above else (tail, 1 - tail)


def _solved(tails: Any, log_slope: Any, below: Any, above: Any, start: Any) -> Any:
    """Where on the real line two tails have these sizes, by Newton's method within brackets."""
    at, low, high, reach = float(start), -np.inf, np.inf, 1.0
    for _ in range(200):
        own_below, own_above = tails(at)
        tail, wanted, sign = (own_below, below, 1) if below < above else (own_above, above, -1)
        excess = sign * math.log(tail / wanted)
        low, high = (low, at) if excess > 0 else (at, high)
        step = float(excess * math.exp(math.log(tail) - log_slope(at)))
        if abs(step) < 1e-9:
            return at - step
        if low < at - step < high and abs(step) < 8 * reach:
            at -= step
        elif math.isinf(high - low):
            at, reach = at - math.copysign(reach, excess), 2 * reach
        else:
            at = (low + high) / 2
    return at


def gamma_quantile(a: Any, below: Any, above: Any) -> Any:
    if not (a > 0 and below >= 0 and above >= 0):
        return np.nan
    if below == 0 or above == 0:
        return 0.0 if below == 0 else np.inf

    def log_slope(at: Any) -> Any:
        return a * at - math.exp(at) - math.lgamma(a)

    return math.exp(
        _solved(lambda at: gamma_tails(a, math.exp(at)), log_slope, below, above, math.log(a))
    )


def beta_odds(a: Any, b: Any, below: Any, above: Any) -> Any:
    """`x / (1 - x)` for a quantile `x`, which is precise at both ends."""
    if not (a > 0 and b > 0 and below >= 0 and above >= 0):
        return np.nan
    if below == 0 or above == 0:
        return 0.0 if below == 0 else np.inf

    def tails(at: Any) -> Any:
        return beta_tails(a, b, _expit(at), _expit(-at))

    def log_slope(at: Any) -> Any:
        return a * math.log(_expit(at)) + b * math.log(_expit(-at)) - log_beta(a, b)

    return math.exp(_solved(tails, log_slope, below, above, math.log(a / b)))


def beta_quantile(a: Any, b: Any, below: Any, above: Any) -> Any:
    return 1 / (1 + 1 / beta_odds(a, b, below, above))


def student_below(freedom: Any, t: Any) -> Any:
    if freedom == np.inf:
        return normal_below(t)
    tail = (
        beta_tails(freedom / 2, 0.5, 1 / (1 + t * t / freedom), 1 / (1 + freedom / (t * t)))[0] / 2
    )
    return tail if t < 0 else 1 - tail


def student_quantile(freedom: Any, p: Any) -> Any:
    if freedom == np.inf:
        return normal_quantile(p)
    tail = min(p, 1 - p)
    return math.copysign(
        math.sqrt(freedom / beta_odds(freedom / 2, 0.5, 2 * tail, 1 - 2 * tail)), p - 0.5
    )


def _expit(x: Any) -> Any:
    return 1 / (1 + math.exp(-x))


def _register(name: str, function: Any) -> None:
    @version(f"scipy.special.{name}")
    def on_cells(*given: Any) -> Any:
        return special(function, *given)


_register("ndtr", normal_below)
_register("ndtri", normal_quantile)
_register("erfinv", _erf_inverse)
_register("erfcinv", erfc_inverse)
_register("digamma", digamma)
_register("gammainc", lambda a, x: gamma_tails(a, x)[0])
_register("gammaincc", lambda a, x: gamma_tails(a, x)[1])
_register("gammaincinv", lambda a, y: gamma_quantile(a, y, 1 - y))
_register("gammainccinv", lambda a, y: gamma_quantile(a, 1 - y, y))
_register("beta", _beta)
_register("betaln", _betaln)
_register("betainc", lambda a, b, x: beta_tails(a, b, x, 1 - x)[0])
_register("betaincc", lambda a, b, x: beta_tails(a, b, x, 1 - x)[1])
_register("betaincinv", lambda a, b, y: beta_quantile(a, b, y, 1 - y))
_register("betainccinv", lambda a, b, y: beta_quantile(a, b, 1 - y, y))
_register("stdtr", student_below)
_register("stdtrit", student_quantile)
_register("expit", _expit)
_register("logit", lambda p: math.log(p / (1 - p)))
_register("xlogy", lambda x, y: 0.0 if x == 0 and not math.isnan(y) else x * math.log(y))
