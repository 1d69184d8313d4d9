"""Discrete Fourier transforms, of any length, and the spectra that are made from them."""

from typing import Any

import numpy as np

from ..primitives.python import refuse
from ..primitives.whole import along, counted, floating
from ..versions import version
from .algebra import detrended
from .complex import Complex, as_complex

#: A length with a larger prime factor is transformed as a convolution of a handier length.
LARGEST_FACTOR = 40


def _least_factor(n: Any) -> Any:
    factor = 2
    while n % factor and factor * factor < n:
        factor += 1
    return n if n % factor else factor


def _by_factors(z: Any) -> Any:
    """Stockham's form of the fast transform, with one pass for each prime factor of the length.

    Before a pass, there are `count` transforms of `done` cells each, of every `count`th input.
    """
    n = len(z.real)
    angles = counted(n) * (-2 * np.pi / n)
    cosines, sines = np.cos(angles), np.sin(angles)
    real, imag = np.zeros((2, n)), np.zeros((2, n))
    real[0], imag[0] = z.real, z.imag
    done, side = 1, 0
    while done < n:
        factor = _least_factor(n // done)
        count = n // (done * factor)
        old_real, old_imag, new_real, new_imag = (
            real[side],
            imag[side],
            real[1 - side],
            imag[1 - side],
        )
        for k in range(done * factor):
            first = k % done * count * factor
            for own in range(count):
                a, b, turn = old_real[first + own], old_imag[first + own], 0
                for source in range(first + own + count, first + count * factor, count):
                    turn = (turn + k * count) % n
                    c, d = old_real[source], old_imag[source]
                    a += c * cosines[turn] - d * sines[turn]
                    b += c * sines[turn] + d * cosines[turn]
                new_real[k * count + own], new_imag[k * count + own] = a, b
        done, side = done * factor, 1 - side
    return Complex(real[side], imag[side])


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
    product = (_by_factors(signal) * _by_factors(kernel)).conjugate()
    return (_by_factors(product)[:n] * chirp).conjugate() / size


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


def _scaled(z: Any, like: Any, norm: Any, is_inverse: Any) -> Any:
    powers = {
        None: int(is_inverse),
        "backward": int(is_inverse),
        "ortho": 0.5,
        "forward": int(not is_inverse),
    }
    scale, own = float(len(z.real)) ** powers[norm], floating(like)
    return Complex(own(z.real / scale), own(z.imag / (-scale if is_inverse else scale)))


def _complex(a: Any, n: Any, axis: Any, norm: Any, is_inverse: Any) -> Any:
    def transform(real: Any, imag: Any) -> Any:
        count = len(real) if n is None else n
        z = Complex(_resized(real, count), _resized(imag, count) * (-1 if is_inverse else 1))
        whole = _transform(z)
        return _scaled(whole[counted(count)], real, norm, is_inverse)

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
        whole = _fft(line, n, norm=norm)
        count = len(whole.real)
        # These are exactly real, which rounding would hide.
        whole.imag[0 :: count // 2 if count % 2 == 0 else count] = 0
        return whole[: count // 2 + 1]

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
