"""CF's marks for missing and packed values on a DataArray, read as an import reads them in a file.

xarray applies fills and packing, and moves them to `encoding`. It leaves valid ranges in `attrs`,
still in the file's units, and knows nothing of NetCDF's default fills. So those are applied here.
"""

import math
import warnings
from collections.abc import Hashable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from ._storage import FACTORS, FILLS, FLOAT_FILL, PACKING, Storage, numbers_of
from ._types import Variable
from .errors import Invalid


def unpacked(variable: Variable) -> Variable:
    """A variable with the fills and packing in its attributes applied, lazily."""
    stored = Storage(variable)
    attrs = {name: value for name, value in variable.attrs.items() if name != "_Unsigned"}
    if not stored.is_raw or variable.dtype.kind not in "iuf":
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

    def __init__(self, variable: Variable, valid_range: bool = True) -> None:
        """Takes the variable as it was given, before `unpacked`."""
        self._stored = stored = Storage(variable)
        self._fills = [] if stored.is_raw else stored.missed_fills()
        self._limits = stored.limits() if valid_range else None
        self._default = stored.integer_fill() if valid_range else None
        if stored.lacks_fill and stored.dtype.kind == "f" and stored.dtype.itemsize > 2:
            self._fills.append(FLOAT_FILL)
        self._is_joined = self._limits is not None and _is_joined(variable)
        self._counts: dict[Hashable, int] = {}
        self._has_valid = False
        #: The cells of the coordinates that their own ranges masked.
        self.in_coords = 0

    @property
    def has_range(self) -> bool:
        """Whether it can mask a cell for being outside a range."""
        return self._limits is not None or self._default is not None

    @property
    def masked(self) -> int:
        """The cells outside a range, so far."""
        return sum(self._counts.values()) + self.in_coords

    def apply(self, cells: NDArray[Any], part: Hashable = None) -> NDArray[Any]:
        """Unpacked cells with the rest masked. A `part` that comes again is counted once."""
        if cells.dtype.kind == "f":
            for fill in self._fills:
                if (is_fill := cells == self._stored.decoded(fill, cells.dtype)).any():
                    cells = np.where(is_fill, np.nan, cells)
        if not self.has_range:
            return cells
        outside = np.zeros(cells.shape, bool)
        if self._limits is not None:
            least, most = sorted(self._stored.decoded(x, cells.dtype) for x in self._limits)
            outside |= (cells < least) | (cells > most)
        if self._default is not None:
            outside |= cells == self._stored.decoded(self._default, cells.dtype)
        self._counts[part] = int(outside.sum())
        self._has_valid = self._has_valid or bool((~outside & ~np.isnan(cells)).any())
        if not self._counts[part]:
            return cells
        return np.where(outside, np.nan, cells.astype(np.promote_types(cells.dtype, np.float32)))

    def conclude(self, remedy: str, trust_any: bool = True) -> None:
        """Warns of the masked cells, or refuses a range that has outlived the values it was for.

        xarray keeps `attrs` through arithmetic and drops `encoding`. Without `trust_any`, only
        the range of a variable that still has its encoding may mask a cell.
        """
        is_doubtful = not trust_any or not self._has_valid or self._stored.has_lost_packing()
        if any(self._counts.values()) and is_doubtful and not self._stored.is_as_stored:
            raise Invalid(
                f"{self.masked:,} cells lie outside the valid range in the attributes, which "
                f"seems to describe other values; mask them yourself if it is right, and {remedy}"
            )
        if any(self._counts.values()) and self._is_joined:
            raise Invalid(
                f"{self.masked:,} cells lie outside the valid range, but they come from several "
                "files, and xarray has kept only the first one's range and packing; import the "
                f"files, or mask the cells yourself if that range is right, and {remedy}"
            )
        if self.masked:
            cells = f"{self.masked:,} cell{'s' * (self.masked > 1)}"
            cause = "outside the valid range or equal to a default fill"
            warnings.warn(
                f"masked {cells} {cause}; if they are real values, {remedy}", stacklevel=2
            )


def _is_joined(variable: Variable) -> bool:
    """Whether it has cells of other files than the one that its encoding describes."""
    shape = variable.encoding.get("original_shape")
    layers = getattr(variable.__dask_graph__(), "layers", ())
    # Each variable of each file has a layer, whose name ends in a token.
    names = [str(it).rpartition("-")[0] for it in layers if str(it).startswith("open_dataset-")]
    if names:
        return len(set(names)) < len(names)
    return shape is not None and variable.size > math.prod(shape)


def masked_coord(name: str, variable: Variable, marks: Marks, valid_range: bool) -> Variable:
    """A coordinate, decoded in memory. What its range masks is counted in its array's `marks`."""
    # CF allows a dimension's own coordinate no missing values, so its range is never applied.
    own = Marks(variable, valid_range and variable.dims != (name,))
    variable = unpacked(variable.to_base_variable()).compute()
    if variable.dtype.kind in "iuf":
        variable = variable.copy(deep=False, data=own.apply(variable.values))
        marks.in_coords += own.masked
    return variable
