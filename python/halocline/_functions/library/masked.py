"""The little of `numpy.ma` that serves to leave out missing cells."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from ..primitives.python import masked_if, refuse, unmasked
from ..versions import version


@dataclass
class Masked:
    """A method with the name of one of NumPy's functions stands in for it."""

    data: Any
    mask: Any

    @property
    def shape(self) -> Any:
        return self.data.shape

    @property
    def size(self) -> Any:
        return self.data.size

    def compressed(self) -> Any:
        return self.data[~self.mask]

    def filled(self, fill_value: Any) -> Any:
        return np.where(self.mask, self.data.dtype.type(fill_value), self.data)

    def count(self) -> Any:
        return np.sum(~self.mask)

    def _reduced(self, work: Any) -> Any:
        cells = self.compressed()
        return masked_if(not len(cells), work(cells if len(cells) else np.zeros(1, cells.dtype)))

    def sum(self) -> Any:
        return self._reduced(np.sum)

    def mean(self) -> Any:
        return self._reduced(np.mean)

    def std(self, *, ddof: Any = 0) -> Any:
        return self._reduced(lambda it: np.std(it, ddof=ddof))

    def min(self) -> Any:
        return self._reduced(np.min)

    def max(self) -> Any:
        return self._reduced(np.max)


@version("numpy.ma.masked_array", "numpy.ma.array")
def _masked(data: Any, mask: Any = False) -> Any:
    if isinstance(data, Masked):
        return Masked(data.data, data.mask | mask)
    return Masked(np.asarray(data), np.broadcast_to(np.asarray(mask, bool), np.shape(data)))


@version("numpy.ma.masked_where")
def _masked_where(condition: Any, a: Any) -> Any:
    return _masked(np.array(a), np.array(condition))


@version("numpy.ma.masked_invalid")
def _masked_invalid(a: Any) -> Any:
    return _masked_where(~np.isfinite(a), a)


@version("numpy.ma.isMaskedArray")
def _is_masked_array(x: Any) -> Any:
    return x is np.ma.masked or isinstance(x, Masked)


@version("numpy.ma.is_masked")
def _is_masked(x: Any) -> Any:
    return x is np.ma.masked or (isinstance(x, Masked) and bool(x.mask.any()))


@version("numpy.ma.getmaskarray")
def _mask(arr: Any) -> Any:
    return _masked(arr).mask


@version("numpy.ma.filled")
def _filled(a: Any, fill_value: Any) -> Any:
    return np.float64(fill_value) if a is np.ma.masked else unmasked(a)


@version("numpy.ma.median")
def _median(a: Any) -> Any:
    return _masked(a)._reduced(np.median)


@version("numpy.ma.corrcoef")
def _corrcoef(x: Any, y: Any) -> Any:
    first, second = _masked(x), _masked(y)
    if first.data.ndim != 1:
        refuse("masked arrays of several dimensions")
    is_kept = ~(first.mask | second.mask)
    return np.corrcoef(first.data[is_kept], second.data[is_kept])
