"""The library's versions of NumPy's and SciPy's functions, against the originals."""

import math

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view
from scipy import integrate, interpolate, ndimage, optimize, signal, special, stats

from functions import assert_as_in_python, run, series
from needs import NEWEST

pytestmark = NEWEST
B, A = signal.butter(3, 0.3)
SOS = signal.butter(3, 0.3, output="sos")
WEIGHTS = np.array([1.0, 3.0, 2.0, 0.5])

#: These give NumPy's bits.
EXACT = [
    lambda x, y: (
        np.lexsort((y, np.floor(x / 3))),
        np.extract(x > 1, y),
        x.reshape(3, 4).diagonal(1),
        np.array(list(np.ndindex(2, 3))),
    ),
    lambda x, y: (
        *np.histogram2d(x, y, 3),
        np.histogram2d(x, y, [[0, 1, 4], [-2, 3, 9]])[0],
        math.comb(len(x), 5),
    ),
    lambda x, y: np.array(
        sorted(zip(np.nan_to_num(x) // 3, np.nan_to_num(y), strict=True), reverse=True)
    ),
    lambda x, y: (
        *np.split(x, 3),
        *np.array_split(x, [2, 7]),
        np.array_split(y, 5)[1],
        np.trim_zeros(x > 2),
    ),
    lambda x, y: (
        np.piecewise(x, [x < 0, x > 3], [0, lambda it: it * 2, 1]),
        *np.unravel_index(x.argmax(), (3, 4)),
    ),
    lambda x, y: (
        np.union1d(x, y),
        np.intersect1d(x, y),
        np.setdiff1d(x, y),
        np.fromiter((-it for it in x), float),
    ),
    lambda x, y: (
        *ndimage.label(x > 2),
        signal.argrelmax(x)[0],
        signal.argrelextrema(x, np.less_equal, order=2)[0],
    ),
    lambda x, y: (x + y, x - 2, 3 * y, x / y, x // y, x % y, -x, abs(x), x**2, x + 0.1),
    lambda x, y: (x > y, x == 2, (x > 0) & (y > 0), ~(x < 1) | (y != 1), np.logical_xor(x, y)),
    lambda x, y: (x[1:], x[:-1], x[::-1], x[2:9:3], x[8:2:-2], x[-20:20], x[5:2], x[-3:], x[::2]),
    lambda x, y: (x[x > 1], y[x > y], x[[0, 3, -1]], x[np.arange(3) * 2], x[None, :3], x[..., 2]),
    lambda x, y: (x[:, None] * y[:3], x.reshape(3, -1).T[1], x.reshape(2, 3, 2)[:, [0, 2], 1]),
    lambda x, y: (x.reshape(3, 4)[[0, 2], [1, 3]], x.reshape(2, 3, 2)[[0, 1], :, [1, 0]]),
    lambda x, y: (
        x.reshape(3, 4)[x[:3] > 0],
        x.reshape(3, 4)[:, y[:4] > 1],
        x.reshape(3, 4).T.ravel(),
    ),
    lambda x, y: (np.where(x > 0, x, 0), np.where(x > y, 1, 0.5), np.where(x > 1)[0], np.sign(x)),
    lambda x, y: (np.minimum(x, y), np.maximum(x, 1), np.fmin(x, y), np.fmax(x, 0), x.clip(0, 3)),
    lambda x, y: (
        np.floor(x),
        np.ceil(x),
        np.round(x, 1),
        np.round(x, -1),
        np.fmod(x, 2),
        np.square(x),
    ),
    lambda x, y: (
        np.isnan(x),
        np.isfinite(x),
        np.nan_to_num(x),
        np.isclose(x, y, 0.5),
        np.isin(x, [1, 2]),
    ),
    lambda x, y: (
        np.select([x > 3, x > 0], [x, y], -1),
        np.heaviside(x, 0.5),
        np.signbit(np.abs(x)),
    ),
    lambda x, y: (x.min(), x.max(), np.ptp(x), x.argmin(), x.argmax(), x.any(), (x > -5).all()),
    lambda x, y: (
        np.nanmin(x),
        np.nanmax(x),
        np.nanargmin(x),
        np.nanargmax(x),
        np.count_nonzero(x),
    ),
    lambda x, y: (
        x.cumsum(),
        np.cumprod(x),
        np.nancumsum(x),
        np.maximum.accumulate(x),
        np.add.reduce(x > 0),
    ),
    lambda x, y: (
        x.reshape(3, 4).max(0),
        x.reshape(3, 4).argmin(axis=1, keepdims=True),
        x.reshape(3, 4).cumsum(0),
    ),
    lambda x, y: (
        np.sort(x),
        np.argsort(x, kind="stable"),
        np.sort(x.reshape(3, 4), 0),
        np.flatnonzero(x > 1),
    ),
    lambda x, y: np.unique(np.floor(x), return_index=True, return_inverse=True, return_counts=True),
    lambda x, y: (
        np.searchsorted(np.sort(x), y),
        np.searchsorted(np.sort(x), 2, "right"),
        np.digitize(x, [0, 1, 4]),
    ),
    lambda x, y: (np.digitize(x, [4, 1, 0], right=True), np.bincount(x > 2), np.argwhere(x > 3)),
    lambda x, y: (
        *np.histogram(x, 4),
        np.histogram(x, [0, 1, 5])[0],
        np.histogram(x, 3, (0, 6))[0],
    ),
    lambda x, y: (
        np.concatenate([x, y[:2]]),
        np.append(x, 1),
        np.hstack([0, x]),
        np.r_[x, 0.5],
        np.vstack([x, y]),
    ),
    lambda x, y: (
        np.stack([x, y], 1),
        np.column_stack([x, y]),
        np.array([x[0], 1, y[1]]),
        np.array([x, y]),
    ),
    lambda x, y: (
        np.insert(x, 2, 7),
        np.delete(x, [1, -1]),
        np.roll(x, 3),
        np.flip(x),
        np.tile(x[:2], (2, 2)),
    ),
    lambda x, y: (
        np.repeat(x, 2),
        np.repeat(x[:3], [0, 2, 1]),
        np.take(x, [2, 1]),
        np.outer(x[:2], y),
    ),
    lambda x, y: (
        np.pad(x, 2),
        np.pad(x, (1, 14), "reflect"),
        np.pad(x, 13, "symmetric"),
        np.pad(x, 2, "wrap"),
    ),
    lambda x, y: (
        np.pad(x.reshape(3, 4), ((0, 1), (2, 0)), "edge"),
        sliding_window_view(x, 3),
        np.diag(x[:3]),
    ),
    lambda x, y: (
        np.diff(x),
        np.diff(x, 2),
        np.diff(x > 0),
        np.diff(x, prepend=0),
        np.ediff1d(x, to_begin=0),
    ),
    lambda x, y: (
        np.zeros_like(x),
        np.full_like(x, 2),
        np.ones((2, 2)),
        np.full(2, x[0]),
        np.eye(2, 3),
    ),
    lambda x, y: (
        np.arange(len(x)),
        np.arange(9, 1, -3),
        np.arange(0.1, 1, 0.2),
        np.linspace(0, 1, len(x)),
    ),
    lambda x, y: (
        *np.triu_indices(4, 1),
        np.triu(np.subtract.outer(x, y)),
        *np.meshgrid(x[:2], y[:3]),
    ),
    lambda x, y: (
        np.apply_along_axis(np.diff, 0, x.reshape(3, 4)),
        np.squeeze(x[None]),
        np.swapaxes(x.reshape(2, 3, 2), 0, 2),
    ),
    lambda x, y: (
        np.median(x),
        np.nanmedian(x),
        np.median(x[1:]),
        np.median(x.reshape(3, 4), axis=0),
    ),
    lambda x, y: (
        stats.rankdata(x),
        stats.rankdata(x, nan_policy="omit"),
        stats.rankdata(x, "min"),
        stats.rankdata(x, "dense"),
    ),
    lambda x, y: (
        signal.find_peaks(x)[0],
        signal.find_peaks(x, 3)[0],
        signal.find_peaks(x, prominence=4)[0],
    ),
    lambda x, y: (
        min(x),
        max(x),
        sum(x, x[0]),
        any(x > 5),
        all(x),
        max(x[0], y[0], x[1]),
        len(x),
        min(y, key=abs),
    ),
]
#: These add up in another order, or use another library of mathematics.
CLOSE = [
    lambda x, y: (
        np.einsum("...i,...i->...", x.reshape(3, 4), y[:4]),
        np.einsum("ij,jk", x.reshape(3, 4), y.reshape(4, 3)),
    ),
    lambda x, y: (
        np.sum(x, where=x > 0),
        x.mean(where=y > 0),
        stats.entropy(abs(x)),
        stats.norm(1, scale=2).cdf(x),
    ),
    lambda x, y: (
        np.real(np.fft.fft(x[:2])),
        np.imag(np.where(y > 0, x * 1j, 2)),
        signal.lfilter(*signal.butter(1, np.array([1, 2]) / 5, "band"), x),
    ),
    lambda x, y: (
        stats.gmean(abs(x)),
        stats.median_abs_deviation(x, scale="normal"),
        stats.trim_mean(x, 0.2),
    ),
    lambda x, y: (
        np.exp(x),
        np.log(x),
        np.sin(x),
        np.tanh(x),
        np.arctan2(x, y),
        np.hypot(x, y),
        x**3,
        abs(x) ** 0.3,
    ),
    lambda x, y: (
        np.sqrt(x),
        np.deg2rad(x),
        np.log10(x),
        np.logaddexp(x, y),
        np.sinc(x),
        np.unwrap(x),
    ),
    lambda x, y: (
        x.sum(),
        x.mean(),
        x.std(),
        x.var(ddof=1),
        x[:4].prod(),
        np.average(x, weights=y * y + 1),
    ),
    lambda x, y: (
        np.nansum(x),
        np.nanmean(x),
        np.nanstd(x),
        np.nanvar(x, ddof=1),
        x[x > 50].mean(),
    ),
    lambda x, y: (
        x.reshape(3, 4).mean(0),
        x.reshape(2, 3, 2).sum((0, 2)),
        x.reshape(3, 4).std(-1, keepdims=True),
    ),
    lambda x, y: (
        np.quantile(x, 0.3),
        np.percentile(x, [0, 45, 100]),
        np.nanpercentile(x, 90),
        np.nanquantile(x, [0.1]),
    ),
    lambda x, y: tuple(
        np.quantile(x, 0.37, method=it)
        for it in ("lower", "higher", "nearest", "midpoint", "hazen", "weibull")
    ),
    lambda x, y: np.quantile(x.reshape(3, 4), [0.2, 0.5], axis=1),
    lambda x, y: (
        np.gradient(x),
        np.gradient(x, 2.0, edge_order=2),
        np.gradient(x, np.arange(12.0) ** 2, edge_order=2),
    ),
    lambda x, y: (
        np.trapezoid(x),
        np.trapezoid(x, y),
        integrate.cumulative_trapezoid(x, y, initial=0),
    ),
    lambda x, y: (
        np.interp(x, np.arange(12), y),
        np.interp(2.5, np.arange(12), y, -1, 9),
        np.interp(x, [0, 1, 3], y[:3], period=4),
    ),
    lambda x, y: interpolate.interp1d(np.arange(12)[::-1], y, fill_value="extrapolate")(x + 0.25),
    lambda x, y: interpolate.interp1d(np.arange(12), y, "nearest", bounds_error=False)(x),
    lambda x, y: tuple(
        f(x, y[:4], it) for it in ("full", "same", "valid") for f in (np.convolve, np.correlate)
    ),
    lambda x, y: (
        np.convolve(x[:4], y, "same"),
        np.correlate(x[:4], y, "same"),
        np.correlate(x[:3], y, "valid"),
    ),
    lambda x, y: (
        x @ y,
        x.reshape(3, 4) @ y.reshape(4, 3),
        np.dot(y[:3], x.reshape(3, 4)),
        np.linalg.norm(x),
    ),
    lambda x, y: (
        np.cov(x, y),
        np.cov(x),
        np.corrcoef(x, y),
        np.cov(x.reshape(4, 3), rowvar=False, bias=True),
    ),
    lambda x, y: (np.polyval([1, 2, 3], x), np.poly1d(x[:3])(y), np.polyder(x)),
    lambda x, y: (
        signal.detrend(x),
        signal.detrend(x, type="constant"),
        signal.detrend(x.reshape(3, 4), axis=0),
    ),
    lambda x, y: (
        signal.lfilter(B, A, x),
        signal.lfilter(WEIGHTS, 1, x),
        signal.lfilter_zi(B, A),
        signal.sosfilt(SOS, x),
    ),
    lambda x, y: signal.lfilter(B, A, x, zi=np.ones(3)),
    lambda x, y: (
        signal.filtfilt(B, A, np.r_[x, y]),
        signal.filtfilt(B, A, x, padtype="even", padlen=4),
        signal.sosfiltfilt(SOS, np.r_[x, y]),
    ),
    lambda x, y: signal.filtfilt(*signal.butter(2, [0.1, 0.4], "band"), np.r_[x, y]),
    lambda x, y: (
        ndimage.uniform_filter1d(x / 1, 4),
        ndimage.gaussian_filter1d(x / 1, 1.5),
        ndimage.convolve1d(x / 1, WEIGHTS, mode="mirror"),
    ),
    lambda x, y: (
        np.fft.irfft(np.fft.rfft(x) * np.conj(np.fft.rfft(y))),
        np.fft.irfft(np.fft.rfft(x[1:]), 11, norm="ortho"),
    ),
    lambda x, y: (
        np.fft.ifft(np.fft.fft(x, 43) * 1j).imag,
        np.abs(signal.hilbert(x)),
        np.hanning(len(x)),
    ),
    lambda x, y: (*signal.welch(x, 2.0, nperseg=6), *signal.periodogram(x[1:])),
    lambda x, y: (
        stats.zscore(x),
        stats.skew(x),
        stats.kurtosis(x, bias=False),
        stats.sem(x, nan_policy="omit"),
        stats.iqr(x),
    ),
    lambda x, y: (stats.percentileofscore(x, 2), stats.percentileofscore(x, y, "weak")),
    lambda x, y: (
        *stats.linregress(x, y),
        stats.linregress(np.arange(12), y, "less").intercept_stderr,
    ),
    lambda x, y: (*stats.linregress(x[:4], y[:4]), *stats.linregress(x, y, nan_policy="omit")),
    lambda x, y: (
        *stats.pearsonr(x, y),
        *stats.spearmanr(x, y),
        stats.spearmanr(x, y, alternative="less").pvalue,
    ),
    lambda x, y: (
        *stats.kendalltau(x, y),
        *stats.kendalltau(x, y, variant="c", method="asymptotic"),
    ),
    lambda x, y: (*stats.kendalltau(np.arange(12), y, alternative="greater", nan_policy="omit"),),
    lambda x, y: (*stats.theilslopes(y), *stats.theilslopes(y, x, 0.8, "joint")),
    lambda x, y: (
        *stats.ttest_ind(x, y),
        *stats.ttest_ind(x, y[:7], equal_var=False),
        *stats.ttest_rel(x, y),
        *stats.ttest_1samp(x, 1),
    ),
    lambda x, y: (*stats.norm.fit(x), *stats.gamma.fit(abs(x) + 0.1, floc=0)),
    lambda x, y: optimize.brentq(
        lambda t, c: math.exp(t) - c, -5, 5, args=(float(x[0]),), xtol=1e-15
    ),
]
#: What these make of a NaN is an accident of their method, so their lines have no gaps.
SOLVED = [
    lambda x, y: (
        np.ma.masked_where(x < 0, y).mean(),
        np.ma.median(np.ma.array(x, mask=y < 0)),
        np.ma.masked_invalid(np.log(x)).filled(0),
    ),
    lambda x, y: (
        np.ma.corrcoef(np.ma.masked_invalid(np.log(x)), np.ma.masked_where(y < 0, y))[0, 1],
        np.linalg.matrix_rank(np.outer(x, y)),
    ),
    lambda x, y: (signal.medfilt(x, 5), ndimage.median_filter(x, 4), *stats.mode(np.floor(x))),
    lambda x, y: (
        np.fft.rfft(x).real,
        np.fft.rfft(x).imag,
        abs(np.fft.fft(x, 7)),
        np.fft.rfftfreq(9, 2),
        np.fft.fftshift(np.fft.fftfreq(5)),
    ),
    lambda x, y: (
        np.polyfit(x, y, 1),
        np.polyfit(np.arange(12) + 1990, y, 2),
        np.polyfit(x, y, 2, w=abs(y) + 1),
    ),
    lambda x, y: (
        *np.polyfit(x, y, 1, cov=True),
        *np.polyfit(x, y, 2, full=True)[:2],
        np.polyfit(x[:2], y[:2], 3),
    ),
    lambda x, y: np.polyfit(np.arange(4), x.reshape(4, 3), 1),
    lambda x, y: (
        *np.linalg.lstsq(x.reshape(4, 3), y[:4])[:2],
        np.linalg.lstsq(np.ones((12, 2)), y)[0],
    ),
    lambda x, y: (
        np.linalg.solve(x[:9].reshape(3, 3), y[:3]),
        np.linalg.inv(x[:4].reshape(2, 2)),
        np.linalg.det(x[:9].reshape(3, 3)),
    ),
    lambda x, y: (signal.savgol_filter(x, 5, 2), signal.savgol_filter(x, 7, 1, mode="mirror")),
]
TYPES = [np.float64, np.float32, np.int32]


def cases(functions):
    return [pytest.param(it, id=f"line{it.__code__.co_firstlineno}") for it in functions]


@pytest.mark.parametrize("function", cases(EXACT))
def test_exact_functions_give_numpys_bits(function):
    for dtype in TYPES:
        assert_as_in_python(function, series(dtype), series(dtype, seed=1))


@pytest.mark.parametrize("function", cases(CLOSE))
def test_other_functions_agree_to_rounding(function):
    for dtype in TYPES:
        assert_as_in_python(function, series(dtype), series(dtype, seed=1), tolerance=1000)


@pytest.mark.parametrize("function", cases(SOLVED))
def test_solutions_agree_to_rounding(function):
    for dtype in (np.float64, np.int32):
        x, y = series(dtype, gaps=False), series(dtype, seed=1, gaps=False)
        assert_as_in_python(function, x, y, tolerance=1e7)


SHAPES = [0.0, 1e-3, 0.3, 0.5, 1.0, 2.5, 7.0, 40.0, 900.0, -1.0, np.nan]
SHARES = [0.0, 1e-30, 1e-8, 0.02, 0.3, 0.5, 0.77, 0.999, 1 - 1e-9, 1.0, -0.1, 1.5, np.nan]
REALS = [*SHAPES, -30.0, -6.5, -0.2, 1e-12, 26.0, np.inf, -np.inf]
POSITIVE = SHAPES[1:-2]
#: Each function, with the values of each of its arguments.
OF_CELLS = [
    *((it, REALS) for it in (special.erf, special.erfc, special.ndtr, special.expit)),
    *((it, SHARES) for it in (special.ndtri, special.erfinv, special.erfcinv, special.logit)),
    *((it, [*POSITIVE, -0.2, -6.5]) for it in (special.gamma, special.gammaln, special.digamma)),
    *((it, SHAPES, [*SHAPES, np.inf]) for it in (special.gammainc, special.gammaincc)),
    *((it, POSITIVE[1:], SHARES) for it in (special.gammaincinv, special.gammainccinv)),
    *((it, POSITIVE, POSITIVE) for it in (special.beta, special.betaln, special.xlogy)),
    *((it, POSITIVE[1:], POSITIVE[1:], SHARES) for it in (special.betainc, special.betaincinv)),
    (special.stdtr, POSITIVE, REALS),
    *(
        (getattr(stats.norm, it), REALS, [0.0, 2.0], [1.0, 0.5, -1.0])
        for it in ("pdf", "cdf", "sf")
    ),
    *((getattr(stats.norm, it), SHARES) for it in ("ppf", "isf")),
    *(
        (getattr(family, it), values, *[[0.5, 1.0, 4.0, 30.0]] * family.numargs)
        for family in (
            stats.t,
            stats.gamma,
            stats.chi2,
            stats.beta,
            stats.f,
            stats.gumbel_r,
            stats.lognorm,
            stats.expon,
            stats.weibull_min,
        )
        for names, values in (
            ("pdf cdf sf", [-1.0, 0.01, 0.4, 3.0, 50.0]),
            ("ppf isf", SHARES[3:8]),
        )
        for it in names.split()
    ),
    *(
        (getattr(family, it), [-9.0, 0.1, 0.9, 9.0], [-0.3, 0.0, 0.2])
        for family in (stats.genextreme, stats.genpareto)
        for it in ("pdf", "cdf", "ppf")
    ),
]


@pytest.mark.parametrize("case", OF_CELLS, ids=lambda it: it[0].__name__)
def test_special_functions_agree_with_scipys(case):
    function, *values = case
    cells = [it.ravel() for it in np.meshgrid(*values)]
    (found,) = run(function, *cells, is_vectorized=False)
    with np.errstate(all="ignore"):
        np.testing.assert_allclose(found, function(*cells), rtol=2e-11, atol=1e-300)


@pytest.mark.parametrize("length", [1, 2, 6, 17, 64, 360, 365, 1009, 2018])
def test_transforms_of_any_length_agree_with_numpys(length):
    def spectrum(x):
        found = np.fft.rfft(x)
        return np.r_[found.real, found.imag], np.fft.irfft(found, len(x))

    assert_as_in_python(spectrum, series(float, 3, length, gaps=False), tolerance=100)


def test_kendalls_tau_of_long_lines_agrees_with_scipys():
    x, y = (series(float, 3, 300, seed, gaps=False) for seed in (0, 1))
    assert_as_in_python(lambda x, y: tuple(stats.kendalltau(x, y)), x, y, tolerance=1000)


@pytest.mark.parametrize("shape", [(40,), (1, 9), (13, 1), (17, 23), (5, 8, 7)], ids=str)
def test_regions_and_distances_are_scipys(shape):
    rank = len(shape)
    spacings, askew = (0.3, 2.0, 1.1)[:rank], np.arange(3**rank).reshape((3,) * rank) % 2 == 0

    def regions(cells):
        mask = cells.reshape(shape)
        return (
            *ndimage.label(mask),
            *ndimage.label(mask.T, ndimage.generate_binary_structure(rank, 2)),
            *ndimage.label(mask, structure=askew),
            ndimage.distance_transform_edt(mask),
        )

    def distances(cells):
        mask = cells.reshape(shape)
        return tuple(ndimage.distance_transform_edt(mask, it) for it in (spacings, 25))

    cover = np.linspace(0, 1, 41)[:, None]
    masks = np.random.default_rng(0).random((len(cover), math.prod(shape))) < cover
    assert_as_in_python(regions, masks)
    assert_as_in_python(distances, np.where(masks, np.nan, 0), tolerance=10)
