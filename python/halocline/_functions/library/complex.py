"""Complex numbers and arrays, as pairs of real ones. The cluster cannot store them."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from ..primitives.python import refuse
from ..versions import version


@dataclass
class Complex:
    """A method with the name of one of NumPy's functions stands in for it."""

    real: Any
    imag: Any

    @property
    def shape(self) -> Any:
        return np.shape(self.real)

    @property
    def size(self) -> Any:
        return np.size(self.real)

    @property
    def ndim(self) -> Any:
        return np.ndim(self.real)

    def __getitem__(self, key: Any) -> Any:
        return Complex(self.real[key], self.imag[key])

    def __setitem__(self, key: Any, value: Any) -> None:
        own = as_complex(value).copy()
        self.real[key], self.imag[key] = own.real, own.imag

    def __add__(self, other: Any) -> Any:
        own = as_complex(other)
        return Complex(self.real + own.real, self.imag + own.imag)

    def __radd__(self, other: Any) -> Any:
        return self + other

    def __sub__(self, other: Any) -> Any:
        own = as_complex(other)
        return Complex(self.real - own.real, self.imag - own.imag)

    def __rsub__(self, other: Any) -> Any:
        return as_complex(other) - self

    def __mul__(self, other: Any) -> Any:
        if not isinstance(other, Complex):
            return Complex(self.real * other, self.imag * other)
        a, b, c, d = self.real, self.imag, other.real, other.imag
        return Complex(a * c - b * d, a * d + b * c)

    def __rmul__(self, other: Any) -> Any:
        return self * other

    def __truediv__(self, other: Any) -> Any:
        if not isinstance(other, Complex):
            return Complex(self.real / other, self.imag / other)
        size = other.abs()
        return self * (other.conjugate() / size) / size

    def __rtruediv__(self, other: Any) -> Any:
        return as_complex(other) / self

    def __pow__(self, power: Any) -> Any:
        return self * self if power == 2 else refuse("a complex number to a power other than 2")

    def negative(self) -> Any:
        return Complex(-self.real, -self.imag)

    def conjugate(self) -> Any:
        return Complex(np.copy(self.real), -self.imag)

    conj = conjugate

    def abs(self) -> Any:
        return np.hypot(self.real, self.imag)

    def angle(self, deg: Any = False) -> Any:
        angle = np.arctan2(self.imag, self.real)
        return np.rad2deg(angle) if deg else angle

    def exp(self) -> Any:
        size = np.exp(self.real)
        return Complex(size * np.cos(self.imag), size * np.sin(self.imag))

    def isnan(self) -> Any:
        return np.isnan(self.real) | np.isnan(self.imag)

    def copy(self) -> Any:
        return Complex(np.copy(self.real), np.copy(self.imag))

    array = copy

    def zeros_like(self) -> Any:
        return Complex(np.zeros_like(self.real), np.zeros_like(self.real))

    def sum(self, axis: Any = None) -> Any:
        return Complex(np.sum(self.real, axis), np.sum(self.imag, axis))

    def mean(self, axis: Any = None) -> Any:
        return Complex(np.mean(self.real, axis), np.mean(self.imag, axis))

    def roll(self, shift: Any, axis: Any = None) -> Any:
        return Complex(np.roll(self.real, shift, axis), np.roll(self.imag, shift, axis))


def as_complex(value: Any) -> Any:
    if isinstance(value, Complex):
        return value
    return Complex(value, 0 if np.isscalar(value) else np.zeros_like(value))


@version("builtins.complex")
def _complex(real: Any = 0.0, imag: Any = 0.0) -> Any:
    return Complex(float(real), float(imag))


@version("numpy.where(complex)")
def _where(condition: Any, x: Any, y: Any) -> Any:
    yes, no = as_complex(x), as_complex(y)
    return Complex(np.where(condition, yes.real, no.real), np.where(condition, yes.imag, no.imag))


@version("numpy.angle")
def _angle(z: Any, deg: Any = False) -> Any:
    return as_complex(z).angle(deg)
