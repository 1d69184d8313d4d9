"""CF's marks for missing and packed values on a DataArray, read as an import reads them in a file.

xarray applies fills and packing, and moves them to `encoding`. It leaves valid ranges in `attrs`,
still in the file's units, and knows nothing of NetCDF's default fills. So those are applied here.

It also keeps a range through arithmetic, and the first file's through a join, so a range may
describe other values. Only the user can say whether it does.
"""

import warnings
from collections.abc import Hashable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from ._storage import FACTORS, FILLS, FLOAT_FILL, PACKING, Storage, numbers_of
from ._types import Variable
from .errors import Invalid

OUTSIDE = "outside the valid range or equal to a default fill"


def unpacked(variable: Variable, valid_range: bool | None) -> Variable:
    """A variable with the fills and packing in its attributes applied, lazily."""
    stored = Storage(variable)
    attrs = {name: value for name, value in variable.attrs.items() if name != "_Unsigned"}
    if not stored.is_raw or variable.dtype.kind not in "iuf":
        return variable
    if stored.is_raw_by_range and valid_range is False:
        return variable
    if stored.dtype.kind != variable.dtype.kind:
        attrs["_Unsigned"] = "true" if stored.dtype.kind == "u" else "false"
    for name in FACTORS:
        if name in attrs:
            if len(numbers := numbers_of(attrs[name])) != 1 or not np.isfinite(numbers[0]):
                raise Invalid(f"{name} is {attrs[name]!r}, not one number")
            attrs[name] = numbers[0] if numbers.dtype.kind == "f" else float(numbers[0])
    if fills := stored.fills():
        attrs.pop("_FillValue", None)
        attrs["missing_value"] = np.array(fills)
    elif not any(np.isnan(numbers_of(attrs.get(name))).any() for name in FILLS):
        attrs = {name: value for name, value in attrs.items() if name not in FILLS}
    raw = variable.to_base_variable().copy(deep=False)
    raw.attrs, raw.encoding = attrs, {k: v for k, v in raw.encoding.items() if k not in PACKING}
    decoded = _decoded(raw)
    if fills and decoded.dtype == np.float32 and not np.can_cast(stored.dtype, np.float32):
        # xarray rounds the cells before it compares them, so they are masked first, by themselves.
        raw.attrs = {name: value for name, value in attrs.items() if name not in FACTORS}
        masked = _decoded(raw)
        masked.attrs |= {name: attrs[name] for name in FACTORS if name in attrs}
        masked.encoding, encoding = {}, decoded.encoding
        decoded = _decoded(masked)
        decoded.encoding = encoding
    return decoded


def _decoded(raw: Variable) -> Variable:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", xr.SerializationWarning)
        alone = xr.decode_cf(xr.Dataset({"": raw}), decode_times=False, decode_timedelta=False)
    return alone[""].variable


class Marks:
    """Masks what `unpacked` leaves, a part at a time, and counts the cells outside the range."""

    def __init__(self, variable: Variable, valid_range: bool | None, remedy: str) -> None:
        """Takes the variable as it was given, before `unpacked`.

        If `valid_range` is None, a cell outside the range is refused, with the `remedy`.
        """
        self._valid_range, self._remedy = valid_range, remedy
        self._stored = stored = Storage(variable)
        self._fills = [] if stored.is_raw else stored.missed_fills()
        self._limits = None if valid_range is False else stored.limits()
        self._default = None if valid_range is False else stored.integer_fill()
        if stored.lacks_fill and stored.dtype.kind == "f" and stored.dtype.itemsize > 2:
            self._fills.append(FLOAT_FILL)
        self._counts: dict[Hashable, int] = {}
        #: The cells of the coordinates that their own ranges masked.
        self._in_coords = 0

    @property
    def has_range(self) -> bool:
        """Whether it can mask a cell for being outside a range."""
        return self._limits is not None or self._default is not None

    @property
    def masked(self) -> int:
        """The cells outside a range, so far."""
        return sum(self._counts.values()) + self._in_coords

    def apply(self, cells: NDArray[Any], part: Hashable = None) -> NDArray[Any]:
        """Unpacked cells with the rest masked. A `part` that comes again is counted once."""
        if cells.dtype.kind == "f":
            for fill in self._fills:
                if (is_fill := cells == self._stored.decoded(fill, cells.dtype)).any():
                    cells = np.where(is_fill, np.nan, cells)
        if self._stored.is_raw_by_range:
            self._check_told(cells[cells > np.iinfo(np.int8).max].astype(int) - 256)
        if not self.has_range:
            return cells
        outside = np.zeros(cells.shape, bool)
        if self._limits is not None:
            least, most = self._stored.decoded_range(self._limits, cells.dtype)
            outside |= (cells < least) | (cells > most)
        if self._default is not None:
            outside |= cells == self._stored.decoded(self._default, cells.dtype)
        self._counts[part] = int(outside.sum())
        if not self._counts[part]:
            return cells
        self._check_told(cells[outside])
        return np.where(outside, np.nan, cells.astype(np.promote_types(cells.dtype, np.float32)))

    def _check_told(self, outside: NDArray[Any]) -> None:
        if outside.size and self._valid_range is None:
            raise Invalid(
                f"the value {outside[0]!s} is {OUTSIDE}, but may be real, since xarray keeps such "
                f"marks through arithmetic and joins; {self._remedy}"
            )

    def announce(self) -> None:
        """Says how many cells it has masked, if any."""
        if self.masked:
            cells = f"{self.masked:,} cell{'s' * (self.masked > 1)}"
            warnings.warn(f"masked {cells} {OUTSIDE}", stacklevel=2)

    def coordinate(self, name: str, variable: Variable) -> Variable:
        """One of the array's coordinates, decoded in memory by its own marks."""
        # CF allows a dimension's own coordinate no missing values, so its range is never applied.
        own = Marks(variable, variable.dims != (name,) and self._valid_range, self._remedy)
        variable = unpacked(variable.to_base_variable(), self._valid_range).compute()
        if variable.dtype.kind not in "iuf":
            return variable
        try:
            values = own.apply(variable.values)
        except Invalid as refusal:
            raise Invalid(f"in the coordinate {name!r}, {refusal}") from None
        self._in_coords += own.masked
        return variable.copy(deep=False, data=values)
