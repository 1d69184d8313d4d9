"""Filters along a line, and finding its peaks and roots."""

from typing import Any

import numpy as np

from ..primitives.python import refuse, stop
from ..primitives.whole import along, counted, floating
from ..versions import version
from .joining import pad

#: What `np.pad` calls each of the modes of `scipy.ndimage`.
MODES = {
    "reflect": "symmetric",
    "mirror": "reflect",
    "nearest": "edge",
    "wrap": "wrap",
    "constant": "constant",
}


def _normalized(b: Any, a: Any) -> Any:
    """Equally long, and with `a[0]` equal to 1."""
    b, a = np.atleast_1d(np.asarray(b, float)), np.atleast_1d(np.asarray(a, float))
    if a[0] == 0:
        raise ValueError("a filter's first coefficient of feedback is zero")
    count = max(len(a), len(b))
    return pad(b, (0, count - len(b))) / a[0], pad(a, (0, count - len(a))) / a[0], len(a) > 1


def _filtered(terms: Any, line: Any, first: Any) -> Any:
    """By the transposed direct form. Gives the last state too."""
    b, a, has_feedback = terms
    state, result = np.append(np.float64(first), 0.0), np.zeros(len(line))
    for place, value in enumerate(line):
        result[place] = output = state[0] + b[0] * value
        # Without feedback, a NaN lasts only as long as the filter.
        back = output if has_feedback else np.float64(0)
        for k in range(1, len(b)):
            state[k - 1] = state[k] + value * b[k] - back * a[k]
    return result, state[:-1]


@version("scipy.signal.lfilter")
def _lfilter(b: Any, a: Any, x: Any, axis: Any = -1, zi: Any = None) -> Any:
    own, terms = floating(np.asarray(b), np.asarray(a), np.asarray(x)), _normalized(b, a)
    order = len(terms[0]) - 1
    if zi is None:
        return own(
            along(lambda line: _filtered(terms, line, np.zeros(order))[0], np.asarray(x), axis)
        )
    if np.shape(zi)[axis] != order:
        raise ValueError("zi needs a cell for each order of the filter")
    return along(
        lambda line, first: _filtered(terms, line, first), (np.asarray(x), np.asarray(zi)), axis
    )


@version("scipy.signal.lfilter_zi")
def _lfilter_zi(b: Any, a: Any) -> Any:
    """The state that an input of ones leaves as it is."""
    b, a, _ = _normalized(b, a)
    return np.cumsum((b - a * (b.sum() / a.sum()))[:0:-1])[::-1]


def _both_ways(run: Any, line: Any, padtype: Any, width: Any) -> Any:
    if len(line) <= width:
        raise ValueError("a line must be longer than the filter's padding")
    mode = {"odd": "reflect", "even": "reflect", "constant": "edge", None: "edge"}[padtype]
    longer = pad(np.float64(line), width, mode)
    if padtype == "odd":
        longer[:width] = 2.0 * np.float64(line[0]) - longer[:width]
        longer[width + len(line) :] = 2.0 * np.float64(line[-1]) - longer[width + len(line) :]
    return run(run(longer)[::-1])[::-1][counted(len(line)) + width]


@version("scipy.signal.filtfilt")
def _filtfilt(
    b: Any,
    a: Any,
    x: Any,
    axis: Any = -1,
    padtype: Any = "odd",
    padlen: Any = None,
    method: Any = "pad",
) -> Any:
    if method != "pad":
        refuse("Gustafsson's method")
    terms, steady = _normalized(b, a), _lfilter_zi(b, a)
    width = 0 if padtype is None else 3 * len(terms[0]) if padlen is None else padlen

    def run(line: Any) -> Any:
        return _filtered(terms, line, steady * line[0])[0]

    own = floating(np.asarray(b), np.asarray(a), np.asarray(x))
    return own(along(lambda line: _both_ways(run, line, padtype, width), np.asarray(x), axis))


def _in_sections(sos: Any, line: Any, level: Any) -> Any:
    """Each section starts as a steady input at some level would have left it."""
    result, level = np.array(line, float), np.float64(level)
    for b0, b1, b2, a0, a1, a2 in np.asarray(sos, float):
        if a0 != 1:
            raise ValueError("each section's first coefficient of feedback must be 1")
        steady = level * (b0 + b1 + b2) / (1 + a1 + a2) if level != 0 else level
        first, second = steady - b0 * level, b2 * level - a2 * steady
        for place, value in enumerate(result):
            result[place] = output = first + b0 * value
            first, second = second + b1 * value - a1 * output, b2 * value - a2 * output
        level = steady
    return result


@version("scipy.signal.sosfilt")
def _sosfilt(sos: Any, x: Any, axis: Any = -1) -> Any:
    return along(lambda line: _in_sections(sos, line, 0), np.asarray(x), axis)


@version("scipy.signal.sosfiltfilt")
def _sosfiltfilt(sos: Any, x: Any, axis: Any = -1, padtype: Any = "odd", padlen: Any = None) -> Any:
    sos = np.asarray(sos)
    count = 2 * len(sos) + 1 - int(min(np.sum(sos[:, 2] == 0), np.sum(sos[:, 5] == 0)))
    width = 0 if padtype is None else 3 * count if padlen is None else padlen

    def filtered(line: Any) -> Any:
        return _both_ways(lambda it: _in_sections(sos, it, it[0]), line, padtype, width)

    return along(filtered, np.asarray(x), axis)


def _windows(line: Any, size: Any, mode: Any, cval: Any) -> Any:
    """The cells around each cell, as `scipy.ndimage` centres them."""
    longer = pad(line, (size // 2, (size - 1) // 2), MODES[mode], constant_values=cval)
    return np.lib.stride_tricks.sliding_window_view(longer, size)


def _moving(work: Any, input: Any, size: Any, axis: Any, mode: Any, cval: Any) -> Any:
    def moved(line: Any) -> Any:
        result = np.zeros(len(line), line.dtype)
        found = work(_windows(np.float64(line), size, mode, cval))
        result[:] = np.trunc(found) if line.dtype == bool else found
        return result

    return along(moved, np.asarray(input), axis)


@version("scipy.ndimage.correlate1d")
def _correlate1d(
    input: Any, weights: Any, axis: Any = -1, *, mode: Any = "reflect", cval: Any = 0.0
) -> Any:
    return _moving(lambda it: it @ np.asarray(weights), input, len(weights), axis, mode, cval)


@version("scipy.ndimage.convolve1d")
def _convolve1d(
    input: Any, weights: Any, axis: Any = -1, *, mode: Any = "reflect", cval: Any = 0.0
) -> Any:
    return np.flip(_correlate1d(np.flip(input, axis), weights, axis, mode=mode, cval=cval), axis)


@version("scipy.ndimage.uniform_filter1d")
def _uniform_filter1d(
    input: Any, size: Any, axis: Any = -1, *, mode: Any = "reflect", cval: Any = 0.0
) -> Any:
    def means(windows: Any) -> Any:
        """SciPy keeps a running total, so that a NaN spoils all that follows it."""
        steps = np.append(windows[0].sum(), windows[1:, -1] - windows[:-1, 0])
        return np.cumsum(steps) / size

    return _moving(means, input, size, axis, mode, cval)


@version("scipy.ndimage.gaussian_filter1d")
def _gaussian_filter1d(
    input: Any,
    sigma: Any,
    axis: Any = -1,
    *,
    mode: Any = "reflect",
    cval: Any = 0.0,
    truncate: Any = 4.0,
) -> Any:
    radius = int(truncate * sigma + 0.5)
    weights = np.exp(-0.5 * ((counted(2 * radius + 1) - radius) / float(sigma)) ** 2)
    return _correlate1d(input, weights / weights.sum(), axis, mode=mode, cval=cval)


def _of_one_line(work: Any, input: Any, *given: Any, **named: Any) -> Any:
    return work(input, *given, **named) if np.ndim(input) == 1 else refuse("several dimensions")


@version("scipy.ndimage.uniform_filter")
def _uniform_filter(input: Any, size: Any = 3, **named: Any) -> Any:
    return _of_one_line(_uniform_filter1d, input, size, **named)


@version("scipy.ndimage.gaussian_filter")
def _gaussian_filter(input: Any, sigma: Any, **named: Any) -> Any:
    if sigma <= 1e-15:
        return np.array(input)
    return _of_one_line(_gaussian_filter1d, input, sigma, **named)


@version("scipy.ndimage.median_filter")
def _median_filter(input: Any, size: Any, *, mode: Any = "reflect", cval: Any = 0.0) -> Any:
    def middles(windows: Any) -> Any:
        if np.isnan(windows).any():
            stop("what SciPy's median filter makes of a NaN is not defined; fill the gaps first")
        return np.sort(windows)[:, size // 2]

    return _of_one_line(lambda line: _moving(middles, line, size, 0, mode, cval), input)


@version("scipy.signal.medfilt")
def _medfilt(volume: Any, kernel_size: Any = 3) -> Any:
    if kernel_size % 2 == 0:
        raise ValueError("the window's length must be odd")
    return _median_filter(volume, kernel_size, mode="constant")


@version("scipy.signal.argrelextrema")
def _argrelextrema(data: Any, comparator: Any, *, order: Any = 1) -> Any:
    def extrema(line: Any) -> Any:
        windows = _windows(line, 2 * order + 1, "nearest", 0)
        others = np.delete(windows, order, 1)
        return np.nonzero(comparator(line[:, None], others).all(1))

    return _of_one_line(extrema, np.asarray(data))


@version("scipy.signal.argrelmax")
def _argrelmax(data: Any, *, order: Any = 1) -> Any:
    return _argrelextrema(data, np.greater, order=order)


@version("scipy.signal.argrelmin")
def _argrelmin(data: Any, *, order: Any = 1) -> Any:
    return _argrelextrema(data, np.less, order=order)


@version("scipy.signal.savgol_filter")
def _savgol_filter(
    x: Any,
    window_length: Any,
    polyorder: Any,
    *,
    axis: Any = -1,
    mode: Any = "interp",
    cval: Any = 0.0,
) -> Any:
    if polyorder >= window_length:
        raise ValueError("the order must be less than the window's length")
    half = window_length // 2
    powers = np.vander(np.linspace(-1, 1, window_length), polyorder + 1)
    fit = np.linalg.pinv(powers)

    def smoothed(line: Any) -> Any:
        own = np.float64(line)
        result = _convolve1d(
            own, fit[-1][::-1], mode="constant" if mode == "interp" else mode, cval=cval
        )
        if mode == "interp":
            if len(line) < window_length:
                raise ValueError("the window is longer than the line")
            result[:half] = powers[:half] @ (fit @ own[:window_length])
            result[len(line) - half :] = powers[window_length - half :] @ (
                fit @ own[-window_length:]
            )
        return floating(line)(result)

    return along(smoothed, np.asarray(x), axis)


def _is_within(values: Any, limits: Any) -> Any:
    low, high = limits if isinstance(limits, (tuple, list)) else (limits, None)
    return (True if low is None else values >= low) & (True if high is None else values <= high)


@version("scipy.signal.find_peaks")
def _find_peaks(x: Any, height: Any = None, *, distance: Any = None, prominence: Any = None) -> Any:
    line = np.asarray(x, float)
    is_peak, start = np.zeros(len(line), bool), -1
    for place in range(1, len(line)):
        if line[place] != line[place - 1]:
            if start >= 0 and line[place] < line[place - 1]:
                is_peak[(start + place - 1) // 2] = True
            start = place if line[place] > line[place - 1] else -1
    peaks = np.flatnonzero(is_peak if height is None else is_peak & _is_within(line, height))
    if distance is not None:
        is_kept = np.ones(len(peaks), bool)
        for own in np.argsort(line[peaks])[::-1]:
            if is_kept[own]:
                is_kept &= (np.abs(peaks - peaks[own]) >= distance) | (peaks == peaks[own])
        peaks = peaks[is_kept]
    rises = np.array([line[it] - max(_floor(line[it::-1]), _floor(line[it:])) for it in peaks])
    if prominence is not None:
        peaks, rises = peaks[_is_within(rises, prominence)], rises[_is_within(rises, prominence)]
    return peaks, {"peak_heights": line[peaks], "prominences": rises}


def _floor(slope: Any) -> Any:
    """The lowest cell before the first that is higher than the start."""
    lowest = slope[0]
    for value in slope:
        if not value <= slope[0]:
            break
        lowest = min(lowest, value)
    return lowest


@version("scipy.optimize.brentq", "scipy.optimize.bisect", "scipy.optimize.brenth")
def _root(
    f: Any,
    a: Any,
    b: Any,
    args: Any = (),
    xtol: Any = 2e-12,
    rtol: Any = 2.0**-50,
    maxiter: Any = 100,
) -> Any:
    """By false position, with the Illinois rule, and with every fourth step a bisection."""
    more = args if isinstance(args, tuple) else (args,)
    old, new, old_value, new_value = float(a), float(b), 0.0, 0.0
    for step in range(-2, 8 * maxiter):
        at = new - new_value * (new - old) / (new_value - old_value)
        if step % 4 == 3 or not min(old, new) < at < max(old, new):
            at = (old + new) / 2
        at = old if step == -2 else new if step == -1 else at
        value = float(f(at, *more))
        if value == 0 or (step >= 0 and abs(new - old) < xtol + rtol * abs(at)):
            return at
        if np.isnan(value) or (step == -1 and (value > 0) == (old_value > 0)):
            raise ValueError("the function must have different signs at the two ends")
        if step == -2:
            old_value = value
            continue
        if step >= 0:
            is_crossed = (value > 0) != (new_value > 0)
            old, old_value = (new, new_value) if is_crossed else (old, old_value / 2)
        new, new_value = at, value
    raise RuntimeError("the search for a root did not converge")
