"""Discrete Fourier transforms, of any length, and the spectra that are made from them."""

from typing import Any

import numpy as np

from ..primitives.python import refuse
from ..primitives.whole import along, counted, floating
from ..versions import version
from .algebra import detrended
from .complex import Complex, as_complex

#: A length with a larger prime factor is transformed as a convolution of a handier length.
LARGEST_FACTOR = 200


def _least_factor(n: Any) -> Any:
    factor = 2
    while n % factor and factor * factor < n:
        factor += 1
    return n if n % factor else factor


def _turns(n: Any, count: Any) -> Any:
    """The first powers of the `n`th root of one that the transform uses."""
    angles = counted(count) * (-2 * np.pi / n)
    return Complex(np.cos(angles), np.sin(angles))


def _by_factors(z: Any) -> Any:
    """Stockham's form of the fast transform, with one pass for each prime factor of the length.

    Before a pass, there are transforms of `done` cells each, of every `count * factor`th input.
    """
    n = len(z.real)
    turns, sides = _turns(n, n), np.zeros((2, n), complex)
    sides.real[0], sides.imag[0] = z.real, z.imag
    done, side = 1, 0
    while done < n:
        factor = _least_factor(n // done)
        count = n // (done * factor)
        old, new, pairs = sides[side], sides[1 - side], np.zeros((2, factor // 2), complex)
        for k in range(done):
            for own in range(count):
                given, made = (
                    old[k * count * factor + own :: count],
                    new[k * count + own :: done * count],
                )
                if factor == 2:
                    first, second = given[0], given[1] * turns[k * count]
                    made[0], made[1] = first + second, first - second
                else:
                    _odd_butterfly(given, made, factor, turns, k * count, pairs)
        done, side = done * factor, 1 - side
    return sides[side]


def _odd_butterfly(given: Any, made: Any, factor: Any, turns: Any, turn: Any, pairs: Any) -> None:
    """Cells that mirror each other share their products, among the inputs and among the outputs."""
    first = total = given[0]
    sums, differences, step = pairs[0], pairs[1], len(turns.real) // factor
    for r in range(1, factor // 2 + 1):
        a, b = given[r] * turns[r * turn], given[factor - r] * turns[(factor - r) * turn]
        sums[r - 1], differences[r - 1] = a + b, a - b
        total = total + (a + b)
    made[0] = total
    for q in range(1, factor // 2 + 1):
        even, odd = first, Complex(np.float64(0), np.float64(0))
        for r in range(factor // 2):
            root = turns[(r + 1) * q % factor * step]
            even, odd = even + sums[r] * root.real, odd + differences[r] * root.imag
        made[q] = Complex(even.real - odd.imag, even.imag + odd.real)
        made[factor - q] = Complex(even.real + odd.imag, even.imag - odd.real)


def _by_convolution(z: Any) -> Any:
    """Bluestein's method."""
    n, size = len(z.real), 1
    while size < 2 * n - 1:
        size *= 2
    angles = counted(n) ** 2 % (2 * n) * (np.pi / n)
    chirp = Complex(np.cos(angles), np.sin(angles))
    signal, kernel = np.zeros(size, complex), np.zeros(size, complex)
    signal[:n] = z * chirp.conjugate()
    kernel[:n] = chirp
    kernel[size - n + 1 :] = chirp[:0:-1]
    for step in range(3):
        # The transform is inlined only once.
        found = _by_factors(signal)
        if step == 0:
            signal[:] = kernel
            kernel[:] = found
        else:
            signal[:] = (found * kernel).conjugate() if step == 1 else found
    return (signal[:n] * chirp).conjugate() / size


def _transform(z: Any) -> Any:
    rest = len(z.real)
    if rest == 0:
        raise ValueError("a transform needs at least one cell")
    while rest > 1 and _least_factor(rest) <= LARGEST_FACTOR:
        rest //= _least_factor(rest)
    return _by_factors(z) if rest == 1 else _by_convolution(z)


def _resized(line: Any, n: Any) -> Any:
    result = np.zeros(n)
    result[: len(line)] = line[:n]
    return result


def _along(work: Any, a: Any, axis: Any) -> Any:
    z = as_complex(a if isinstance(a, Complex) else np.asarray(a))
    return along(work, (z.real, z.imag), axis)


def _scaled(z: Any, count: Any, like: Any, norm: Any, is_inverse: Any) -> Any:
    powers = {
        None: int(is_inverse),
        "backward": int(is_inverse),
        "ortho": 0.5,
        "forward": int(not is_inverse),
    }
    scale, own = float(count) ** powers[norm], floating(like)
    return Complex(own(z.real / scale), own(z.imag / (-scale if is_inverse else scale)))


def _complex(a: Any, n: Any, axis: Any, norm: Any, is_inverse: Any) -> Any:
    def transform(real: Any, imag: Any) -> Any:
        count = len(real) if n is None else n
        z = Complex(_resized(real, count), _resized(imag, count) * (-1 if is_inverse else 1))
        whole = _transform(z)
        return _scaled(whole[counted(count)], count, real, norm, is_inverse)

    return _along(transform, a, axis)


@version("numpy.fft.fft", "scipy.fft.fft", "scipy.fftpack.fft")
def _fft(a: Any, n: Any = None, axis: Any = -1, norm: Any = None) -> Any:
    return _complex(a, n, axis, norm, False)


@version("numpy.fft.ifft", "scipy.fft.ifft", "scipy.fftpack.ifft")
def _ifft(a: Any, n: Any = None, axis: Any = -1, norm: Any = None) -> Any:
    return _complex(a, n, axis, norm, True)


@version("numpy.fft.rfft", "scipy.fft.rfft")
def _rfft(a: Any, n: Any = None, axis: Any = -1, norm: Any = None) -> Any:
    def half(line: Any) -> Any:
        """An even number of real cells are transformed as half as many complex ones."""
        count = len(line) if n is None else n
        cells, is_even = _resized(line, count), count % 2 == 0
        parts = (cells[::2], cells[1::2]) if is_even else (cells, np.zeros(count))
        z, places = _transform(Complex(*parts)), counted(count // 2 + 1)
        result = z[places % len(z.real)]
        if is_even:
            mirror = z[-places % len(z.real)].conjugate()
            result[:] = (result + mirror + (result - mirror) * _turns(count, len(places)) * -1j) / 2
            result.imag[-1] = 0
        result.imag[0] = 0
        return _scaled(result, count, line, norm, False)

    return along(half, np.asarray(a), axis)


@version("numpy.fft.irfft", "scipy.fft.irfft")
def _irfft(a: Any, n: Any = None, axis: Any = -1, norm: Any = None) -> Any:
    def transform(real: Any, imag: Any) -> Any:
        count = 2 * (len(real) - 1) if n is None else n
        places = counted(count)
        mirrored, sign = (
            np.minimum(places, count - places),
            np.sign(count - 2 * places) * (places > 0),
        )
        whole = Complex(_resized(real, count)[mirrored], _resized(imag, count)[mirrored] * sign)
        return floating(real)(_ifft(whole, norm=norm).real)

    return _along(transform, a, axis)


@version("numpy.fft.fftfreq", "scipy.fft.fftfreq", "scipy.fftpack.fftfreq")
def _fftfreq(n: Any, d: Any = 1.0) -> Any:
    return ((counted(n) + n // 2) % n - n // 2) * (1.0 / (n * d))


@version("numpy.fft.rfftfreq", "scipy.fft.rfftfreq")
def _rfftfreq(n: Any, d: Any = 1.0) -> Any:
    return counted(n // 2 + 1) * (1.0 / (n * d))


def _shifted(x: Any, axes: Any, sign: Any) -> Any:
    result = np.asarray(x)
    for axis in tuple(range(result.ndim)) if axes is None else axes if np.ndim(axes) else (axes,):
        result = np.roll(result, sign * (result.shape[axis] // 2), axis)
    return result


@version("numpy.fft.fftshift", "scipy.fft.fftshift")
def _fftshift(x: Any, axes: Any = None) -> Any:
    return _shifted(x, axes, 1)


@version("numpy.fft.ifftshift", "scipy.fft.ifftshift")
def _ifftshift(x: Any, axes: Any = None) -> Any:
    return _shifted(x, axes, -1)


@version("scipy.signal.hilbert")
def _hilbert(x: Any, *, axis: Any = -1) -> Any:
    def analytic(line: Any) -> Any:
        places = counted(len(line))
        return _ifft(
            _fft(line) * floating(line)(1 + np.sign(len(line) - 2 * places) * (places > 0))
        )

    return along(analytic, np.asarray(x), axis)


def _raised_cosine(count: Any, period: Any, base: Any) -> Any:
    if count == 1:
        return np.ones(count)
    return base - (1 - base) * np.cos(counted(count) * (2 * np.pi / period))


@version("numpy.hanning")
def _hanning(M: Any) -> Any:
    return _raised_cosine(M, M - 1, 0.5)


@version("numpy.hamming")
def _hamming(M: Any) -> Any:
    return _raised_cosine(M, M - 1, 0.54)


def _densities(
    line: Any, fs: Any, window: Any, overlap: Any, nfft: Any, detrend: Any, scaling: Any
) -> Any:
    """The mean of the one-sided spectra of a line's windows."""
    count = len(window)
    if overlap >= count or nfft < count:
        raise ValueError("the overlap must be shorter than a segment, and nfft no shorter")
    starts = range(0, len(line) - count + 1, count - overlap)
    total = np.zeros(nfft // 2 + 1)
    for start in starts:
        part = np.float64(line[start : start + count])
        if detrend:
            part = detrended(part, {"linear": True, "constant": False}[detrend])
        spectrum = _rfft(part * window, nfft)
        total += spectrum.real**2 + spectrum.imag**2
    total[1 : (nfft + 1) // 2] *= 2
    scale = {"density": fs * (window @ window), "spectrum": window.sum() ** 2}[scaling]
    return floating(line)(total / (scale * len(starts)))


@version("scipy.signal.welch")
def _welch(
    x: Any,
    fs: Any = 1.0,
    window: Any = "hann",
    nperseg: Any = None,
    noverlap: Any = None,
    nfft: Any = None,
    detrend: Any = "constant",
    *,
    scaling: Any = "density",
    axis: Any = -1,
) -> Any:
    if isinstance(window, str):
        bases = {"hann": 0.5, "hann_periodic": 0.5, "hamming": 0.54, "boxcar": 1.0}
        count = min(256 if nperseg is None else int(nperseg), np.shape(x)[axis])
        taper = _raised_cosine(count, count, bases[window] if window in bases else refuse(window))
    else:
        taper = np.asarray(window, float)
        count = len(taper)
    size, overlap = (
        count if nfft is None else nfft,
        count // 2 if noverlap is None else int(noverlap),
    )

    def densities(line: Any) -> Any:
        return _densities(line, fs, taper, overlap, size, detrend, scaling)

    return _rfftfreq(size, 1 / fs), along(densities, np.asarray(x), axis)


@version("scipy.signal.periodogram")
def _periodogram(
    x: Any,
    fs: Any = 1.0,
    window: Any = "boxcar",
    *,
    detrend: Any = "constant",
    scaling: Any = "density",
    axis: Any = -1,
) -> Any:
    return _welch(x, fs, window, np.shape(x)[axis], 0, None, detrend, scaling=scaling, axis=axis)
