"""SciPy's regressions, correlations, moments and tests."""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from ..primitives.python import refuse
from ..primitives.whole import along, ascending, counted, floating, ordering, ranked, reduced
from ..versions import version
from .order import line_ranks, present, run_lengths, run_starts
from .special import normal_below, normal_quantile, student_below


@dataclass
class Regression:
    _fields = ("slope", "intercept", "rvalue", "pvalue", "stderr")

    slope: Any
    intercept: Any
    rvalue: Any
    pvalue: Any
    stderr: Any
    intercept_stderr: Any


class Significance(NamedTuple):
    statistic: Any
    pvalue: Any

    @property
    def correlation(self) -> Any:
        return self.statistic


class Slopes(NamedTuple):
    slope: Any
    intercept: Any
    low_slope: Any
    high_slope: Any


def _chance(below: Any, statistic: Any, alternative: Any) -> Any:
    """A p-value, from a distribution that is symmetric about zero."""
    at = {"two-sided": -abs(statistic), "less": statistic, "greater": -statistic}[alternative]
    return np.float64(below(np.float64(at)) * (2 if alternative == "two-sided" else 1))


def _student_chance(t: Any, freedom: Any, alternative: Any) -> Any:
    return _chance(lambda at: student_below(np.float64(freedom), at), t, alternative)


def _by_policy(line: Any, nan_policy: Any) -> Any:
    if nan_policy == "raise" and np.isnan(line).any():
        raise ValueError("the input has NaNs")
    skips = {"omit": True, "raise": False, "propagate": False}[nan_policy]
    return np.float64(present(line) if skips else line)


def _paired(x: Any, y: Any, *, nan_policy: Any = "propagate") -> Any:
    if len(x) != len(y):
        raise ValueError("the two series differ in length")
    if nan_policy != "omit":
        return _by_policy(x, nan_policy), _by_policy(y, nan_policy)
    is_kept = ~(np.isnan(x) | np.isnan(y))
    return np.float64(x[is_kept]), np.float64(y[is_kept])


def _products(x: Any, y: Any) -> Any:
    """The sums of squares and products about the means."""
    x_mean, y_mean = np.mean(x), np.mean(y)
    xx, xy, yy = np.float64(0), np.float64(0), np.float64(0)
    for place in range(len(x)):
        a, b = x[place] - x_mean, y[place] - y_mean
        xx, xy, yy = xx + a * a, xy + a * b, yy + b * b
    return xx, xy, yy, x_mean, y_mean


def _correlation_chance(r: Any, count: Any, alternative: Any) -> Any:
    return _student_chance(r * np.sqrt((count - 2) / ((1 - r) * (1 + r))), count - 2, alternative)


@version("scipy.stats.linregress")
def _linregress(
    x: Any, y: Any, alternative: Any = "two-sided", *, axis: Any = 0, nan_policy: Any = "propagate"
) -> Any:
    def regression(first: Any, second: Any) -> Any:
        x, y = _paired(first, second, nan_policy=nan_policy)
        count = len(x)
        xx, xy, yy, x_mean, y_mean = _products(x, y)
        slope, r = xy / xx, np.clip(xy / np.sqrt(xx * yy), -1, 1)
        chance, error = (
            _correlation_chance(r, count, alternative),
            np.sqrt((1 - r * r) * yy / xx / (count - 2)),
        )
        if count <= 2:
            chance = error = np.float64(np.nan)
        spread, own = np.sqrt(xx / count + x_mean**2), floating(first, second)
        found = (slope, y_mean - slope * x_mean, r, chance, error, error * spread)
        return Regression(*[own(it) for it in found])

    return reduced(regression, (np.asarray(x), np.asarray(y)), axis)


def _pearson(x: Any, y: Any) -> Any:
    xx, xy, yy, _, _ = _products(x, y)
    is_flat = len(x) < 2 or np.all(x == x[0]) or np.all(y == y[0])
    return np.float64(np.nan) if is_flat else np.clip(xy / np.sqrt(xx * yy), -1, 1)


@version("scipy.stats.pearsonr")
def _pearsonr(x: Any, y: Any, *, alternative: Any = "two-sided", axis: Any = 0) -> Any:
    def correlation(first: Any, second: Any) -> Any:
        if len(first) < 2:
            raise ValueError("a correlation needs two values")
        r, own = _pearson(*_paired(first, second)), floating(first, second)
        if len(first) == 2:
            return Significance(own(np.rint(r)), own(r * 0 + 1))
        return Significance(own(r), own(_correlation_chance(r, len(first), alternative)))

    return reduced(correlation, (np.asarray(x), np.asarray(y)), axis)


def _lines(*given: Any) -> Any:
    if any(np.ndim(it) != 1 for it in given):
        refuse("arrays of several dimensions; pass vectorize=True")
    return [np.asarray(it) for it in given]


@version("scipy.stats.spearmanr")
def _spearmanr(
    a: Any, b: Any, axis: Any = 0, nan_policy: Any = "propagate", alternative: Any = "two-sided"
) -> Any:
    first, second = _lines(a, b)
    if nan_policy == "omit":
        # If there is a NaN to omit, then SciPy omits infinities too.
        has_nan = np.isnan(first).any() | np.isnan(second).any()
        first = np.where(has_nan & np.isinf(first), np.nan, first)
        second = np.where(has_nan & np.isinf(second), np.nan, second)
    x, y = _paired(first, second, nan_policy=nan_policy)
    r = (
        np.float64(np.nan)
        if np.isnan(x).any() or np.isnan(y).any()
        else _pearson(line_ranks(x), line_ranks(y))
    )
    return Significance(r, _correlation_chance(r, len(x), alternative))


def _ties(line: Any) -> Any:
    """The size of each group of equal values."""
    return np.float64(run_lengths(run_starts(ascending(line))))


def _score(x: Any, y: Any) -> Any:
    """Concordant pairs less discordant ones, counted with a Fenwick tree of the ranks of `y`."""
    ranks, order = np.int64(line_ranks(y, "dense")), ordering(x)
    tree, score, entered = np.zeros(len(x) + 1, int), 0, 0

    def up_to(rank: Any) -> Any:
        total = 0
        while rank > 0:
            total, rank = total + int(tree[rank]), rank & (rank - 1)
        return total

    for place in range(len(x)):
        while x[order[entered]] < x[order[place]]:
            rank = int(ranks[order[entered]])
            while rank < len(tree):
                tree[rank] += 1
                rank += rank & -rank
            entered += 1
        rank = int(ranks[order[place]])
        score += up_to(rank - 1) + up_to(rank) - entered
    return score


def _few_inversions(count: Any, most: Any) -> Any:
    """The chance that a random order has at most so many pairs the wrong way round."""
    chances = np.zeros(most + 1)
    chances[0] = 1
    for size in range(2, count + 1):
        totals = np.cumsum(chances)
        chances[:] = totals / size
        chances[size:] -= totals[: max(len(totals) - size, 0)] / size
    return chances.sum()


@version("scipy.stats.kendalltau")
def _kendalltau(
    x: Any,
    y: Any,
    *,
    nan_policy: Any = "propagate",
    method: Any = "auto",
    variant: Any = "b",
    alternative: Any = "two-sided",
    axis: Any = None,
) -> Any:
    def correlation(first: Any, second: Any) -> Any:
        x, y = _paired(first, second, nan_policy=nan_policy)
        n, t, u = len(x), _ties(x), _ties(y)
        if len(t) < 2 or len(u) < 2 or np.isnan(x).any() or np.isnan(y).any():
            return Significance(np.float64(np.nan), np.float64(np.nan))
        score, pairs, groups = _score(x, y), n * (n - 1) // 2, min(len(t), len(u))
        x_tied, y_tied = np.sum(t * (t - 1)) / 2, np.sum(u * (u - 1)) / 2
        scales = {
            "b": np.sqrt(pairs - x_tied) * np.sqrt(pairs - y_tied),
            "c": n * n * (groups - 1) / groups / 2,
        }
        tau, fewer = np.clip(score / scales[variant], -1, 1), (pairs - abs(score)) // 2
        if method == "exact" and x_tied + y_tied:
            raise ValueError("the exact method takes no ties")
        if {
            "exact": True,
            "asymptotic": False,
            "auto": not x_tied + y_tied and (n <= 33 or fewer <= 1),
        }[method]:
            counts = {
                "two-sided": fewer,
                "greater": (pairs - score) // 2,
                "less": (pairs + score) // 2,
            }
            chance = _few_inversions(n, counts[alternative]) * (
                2 if alternative == "two-sided" else 1
            )
            return Significance(tau, np.minimum(chance, 1))
        variance = (
            _spread(n) - np.sum(_spread(t)) - np.sum(_spread(u))
        ) / 18 + x_tied * y_tied / pairs
        variance += (
            np.sum(t * (t - 1) * (t - 2)) * np.sum(u * (u - 1) * (u - 2)) / (18.0 * pairs * (n - 2))
        )
        return Significance(tau, _chance(normal_below, score / np.sqrt(variance), alternative))

    def narrowed(first: Any, second: Any) -> Any:
        return Significance(*[floating(first, second)(it) for it in correlation(first, second)])

    return reduced(narrowed, (np.asarray(x), np.asarray(y)), axis)


def _spread(count: Any) -> Any:
    """Eighteen times the variance of Kendall's score among so many values."""
    return count * (count - 1.0) * (2 * count + 5)


@version("scipy.stats.theilslopes", "scipy.stats.mstats.theilslopes")
def _theilslopes(
    y: Any,
    x: Any = None,
    alpha: Any = 0.95,
    method: Any = "separate",
    *,
    axis: Any = None,
    nan_policy: Any = "propagate",
) -> Any:
    def estimate(first: Any, second: Any = None) -> Any:
        x, y = _paired(
            counted(len(first)) if second is None else second, first, nan_policy=nan_policy
        )
        slopes, count = np.zeros(len(x) * (len(x) - 1) // 2), 0
        for i in range(len(x)):
            for j in range(i):
                if x[i] != x[j]:
                    slopes[count] = (y[i] - y[j]) / (x[i] - x[j])
                    count += 1
        own = floating(first) if second is None else floating(first, second)
        if count == 0 or np.isnan(x).any() or np.isnan(y).any():
            return Slopes(*(own(np.nan),) * 4)
        slope = np.median(slopes[:count])
        intercept = {
            "separate": np.median(y) - slope * np.median(x),
            "joint": np.median(y - slope * x),
        }[method]
        variance = (_spread(len(x)) - np.sum(_spread(_ties(x))) - np.sum(_spread(_ties(y)))) / 18
        reach = -normal_quantile(np.float64(min(alpha, 1 - alpha) / 2)) * np.sqrt(variance)
        if math.isnan(reach):
            return Slopes(own(slope), own(intercept), own(np.nan), own(np.nan))
        low = ranked(slopes[:count], max(round((count - reach) / 2) - 1, 0))[0]
        high = ranked(slopes[:count], min(round((count + reach) / 2), count - 1))[0]
        return Slopes(own(slope), own(intercept), own(low), own(high))

    return reduced(estimate, np.asarray(y) if x is None else (np.asarray(y), np.asarray(x)), axis)


@version("scipy.stats.zscore")
def _zscore(a: Any, axis: Any = 0, ddof: Any = 0, nan_policy: Any = "propagate") -> Any:
    def scores(line: Any) -> Any:
        values = _by_policy(line, nan_policy)
        spread = np.std(values, ddof=ddof) if _varies(values) else np.float64(np.nan)
        return floating(line)((line - np.mean(values)) / spread)

    return along(scores, np.asarray(a), axis)


def _varies(values: Any) -> Any:
    return np.any(values[1:] != values[:-1])


def _describing(work: Any, a: Any, axis: Any, nan_policy: Any) -> Any:
    return reduced(
        lambda line: floating(line)(work(_by_policy(line, nan_policy))), np.asarray(a), axis
    )


def _standard_moment(values: Any, order: Any) -> Any:
    rest = values - np.mean(values)
    return (
        np.mean(rest**order) / np.mean(rest**2) ** (order / 2)
        if _varies(values)
        else np.float64(np.nan)
    )


@version("scipy.stats.skew")
def _skew(a: Any, axis: Any = 0, bias: Any = True, nan_policy: Any = "propagate") -> Any:
    def skew(values: Any) -> Any:
        n = len(values)
        return _standard_moment(values, 3) * (
            1.0 if bias or n <= 2 else math.sqrt(n * (n - 1)) / (n - 2)
        )

    return _describing(skew, a, axis, nan_policy)


@version("scipy.stats.kurtosis")
def _kurtosis(
    a: Any, axis: Any = 0, fisher: Any = True, bias: Any = True, nan_policy: Any = "propagate"
) -> Any:
    def kurtosis(values: Any) -> Any:
        n, excess = len(values), _standard_moment(values, 4) - 3
        if not bias and n > 3:
            excess = ((n + 1) * excess + 6) * (n - 1) / ((n - 2) * (n - 3))
        return excess if fisher else excess + 3

    return _describing(kurtosis, a, axis, nan_policy)


@version("scipy.stats.sem")
def _sem(a: Any, axis: Any = 0, ddof: Any = 1, nan_policy: Any = "propagate") -> Any:
    return _describing(lambda it: np.std(it, ddof=ddof) / math.sqrt(len(it)), a, axis, nan_policy)


@version("scipy.stats.iqr")
def _iqr(x: Any, axis: Any = None, rng: Any = (25, 75), *, nan_policy: Any = "propagate") -> Any:
    return _describing(lambda it: np.ptp(np.percentile(it, rng)), x, axis, nan_policy)


@version("scipy.stats.gmean")
def _gmean(a: Any, axis: Any = 0, *, nan_policy: Any = "propagate") -> Any:
    return _describing(lambda it: np.exp(np.mean(np.log(it))), a, axis, nan_policy)


@version("scipy.stats.median_abs_deviation")
def _median_deviation(
    x: Any, axis: Any = 0, *, scale: Any = 1.0, nan_policy: Any = "propagate"
) -> Any:
    unit = normal_quantile(0.75) if scale == "normal" else scale
    return _describing(lambda it: np.median(np.abs(it - np.median(it))) / unit, x, axis, nan_policy)


@version("scipy.stats.trim_mean")
def _trim_mean(a: Any, proportiontocut: Any, axis: Any = 0) -> Any:
    def mean(values: Any) -> Any:
        count = int(proportiontocut * len(values))
        if 2 * count > len(values):
            raise ValueError("more than all the values would be cut")
        return np.mean(np.sort(values)[count : len(values) - count]) + 0 * np.max(values, initial=0)

    return _describing(mean, a, axis, "propagate")


class Mode(NamedTuple):
    mode: Any
    count: Any


@version("scipy.stats.mode")
def _mode(a: Any, axis: Any = 0, nan_policy: Any = "propagate", keepdims: Any = False) -> Any:
    def mode(line: Any) -> Any:
        values, counts = np.unique(_by_policy(line, nan_policy), return_counts=True)
        if len(values) == 0:
            return Mode(line.dtype.type(np.nan), np.int64(0))
        return Mode(line.dtype.type(values[counts.argmax()]), counts.max())

    return reduced(mode, np.asarray(a), axis, keepdims)


@version("scipy.stats.percentileofscore")
def _percentileofscore(
    a: Any, score: Any, kind: Any = "rank", nan_policy: Any = "propagate"
) -> Any:
    values, at = _by_policy(_lines(a)[0], nan_policy), np.expand_dims(score, -1)
    below, up_to = np.sum(values < at, -1), np.sum(values <= at, -1)
    counts = {
        "rank": below + up_to + (up_to > below),
        "strict": 2 * below,
        "weak": 2 * up_to,
        "mean": below + up_to,
    }
    return np.where(
        np.isnan(score) | np.isnan(values).any(), np.nan, counts[kind] * (50.0 / len(values))
    )


@version("scipy.stats.entropy")
def _entropy(pk: Any, qk: Any = None, base: Any = None, axis: Any = 0) -> Any:
    def entropy(first: Any, second: Any = None) -> Any:
        p = first / np.sum(first, dtype=float)
        if second is None:
            terms = np.where(p < 0, -np.inf, np.where(p == 0, 0, -p * np.log(p)))
        else:
            q = second / np.sum(second, dtype=float)
            terms = np.where((p < 0) | (q < 0), np.inf, np.where(p == 0, 0, p * np.log(p / abs(q))))
            terms = np.where(np.isnan(p) | np.isnan(q), np.nan, terms)
        total = np.sum(terms)
        return floating(first)(total if base is None else total / math.log(base))

    return reduced(
        entropy, np.asarray(pk) if qk is None else (np.asarray(pk), np.asarray(qk)), axis
    )


def _t_test(difference: Any, variance: Any, freedom: Any, alternative: Any, own: Any) -> Any:
    t = difference / np.sqrt(variance)
    return Significance(own(t), own(_student_chance(t, freedom, alternative)))


@version("scipy.stats.ttest_1samp")
def _ttest_1samp(
    a: Any,
    popmean: Any,
    axis: Any = 0,
    nan_policy: Any = "propagate",
    alternative: Any = "two-sided",
) -> Any:
    def test(line: Any) -> Any:
        x = _by_policy(line, nan_policy)
        return _t_test(
            x.mean() - float(popmean),
            x.var(ddof=1) / len(x),
            len(x) - 1,
            alternative,
            floating(line),
        )

    return reduced(test, np.asarray(a), axis)


@version("scipy.stats.ttest_rel")
def _ttest_rel(
    a: Any, b: Any, axis: Any = 0, nan_policy: Any = "propagate", alternative: Any = "two-sided"
) -> Any:
    return _ttest_1samp(np.subtract(a, b), 0, axis, nan_policy, alternative)


@version("scipy.stats.ttest_ind")
def _ttest_ind(
    a: Any,
    b: Any,
    axis: Any = 0,
    equal_var: Any = True,
    nan_policy: Any = "propagate",
    *,
    alternative: Any = "two-sided",
) -> Any:
    def test(first: Any, second: Any) -> Any:
        x, y = _by_policy(first, nan_policy), _by_policy(second, nan_policy)
        m, n = len(x), len(y)
        if equal_var:
            freedom = np.float64(m + n - 2)
            variance = (m * x.var() + n * y.var()) / freedom * (1 / m + 1 / n)
        else:
            p, q = x.var(ddof=1) / m, y.var(ddof=1) / n
            variance = p + q
            freedom = (
                variance**2 / (p * p / (m - 1) + q * q / (n - 1)) if variance else np.float64(1)
            )
        return _t_test(x.mean() - y.mean(), variance, freedom, alternative, floating(first, second))

    return reduced(test, (np.asarray(a), np.asarray(b)), axis)
