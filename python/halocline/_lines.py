"""Steps that need a whole dimension at once: where its extremes are, fits, and other levels."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from ._builder import Builder, Operand, one_name, values
from .errors import Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan


@dataclass(frozen=True)
class Fit:
    """What `polyfit` gives, in place of xarray's Dataset."""

    #: The highest power comes first, along the dimension `degree`.
    polyfit_coefficients: Plan

    def __getitem__(self, name: str) -> Plan:
        return {"polyfit_coefficients": self.polyfit_coefficients}[name]


class Lines(Builder):
    """Missing cells are left out."""

    def argmax(self, dim: str) -> Plan:
        """The index of the first greatest value. A line with no values fails the job."""
        return self._then("argmax", dim=one_name(dim, "argmax"))

    def argmin(self, dim: str) -> Plan:
        """The index of the first least value."""
        return self._then("argmin", dim=one_name(dim, "argmin"))

    def idxmax(self, dim: str) -> Plan:
        """The label of the first greatest value, as a float. A time is a number with CF units."""
        return self._then("idxmax", dim=one_name(dim, "idxmax"))

    def idxmin(self, dim: str) -> Plan:
        """The label of the first least value."""
        return self._then("idxmin", dim=one_name(dim, "idxmin"))

    def sort(self, dim: str) -> Plan:
        """Each line's values in rising order, then its missing cells. `dim` loses its labels."""
        from ._functions import ordering  # noqa: PLC0415 - it imports plans.

        plan, dim = self._itself, one_name(dim, "sort")
        bare = plan.drop_vars([k for k, dims in plan._coord_dims.items() if dim in dims])
        return ordering.along(ordering.sort, bare, dim)._then("keep_attrs", of=plan._step)

    def rank(self, dim: str, *, pct: bool = False) -> Plan:
        """Each value's place in its line, from 1. Equal values share the mean of their places.

        With `pct`, it is divided by the number of values.
        """
        from ._functions import ordering  # noqa: PLC0415 - it imports plans.

        return ordering.along(ordering.rank, self._itself, one_name(dim, "rank"), pct=bool(pct))

    def polyfit(self, dim: str, deg: int) -> Fit:
        """Fits a polynomial by least squares. As in xarray, times are nanoseconds from 1970."""
        return Fit(self._then("polyfit", dim=dim, deg=deg))

    def transform(self, dim: str, target: Any, *, target_data: Operand) -> Plan:
        """The values where `target_data` first reaches each level of `target`, along `dim`.

        `temp.transform("depth", sigmas, target_data=sigma)` is the temperature on density surfaces.
        The levels' dimension is that of `target` if it is a DataArray, and otherwise `level`.
        """
        from ._lists import by_dimension, new_labels  # noqa: PLC0415 - xarray is slow to import.

        ((name, lists),) = by_dimension({"level": target}).items()
        levels = new_labels(name, lists["level"])
        along = self._operand(target_data)
        return self._then("transform", dim=dim, target=levels, target_data=along)


#: The attributes by which a fit says that its labels were dates in digits.
FITTED_DIGITS = ("fit_units", "fit_calendar")


def polyval(coord: Plan | xr.DataArray, coeffs: Plan, degree_dim: str = "degree") -> Plan:
    """A fitted polynomial's values at some labels, as `xarray.polyval`."""
    import xarray as xr  # noqa: PLC0415 - xarray is slow to import.

    from ._dates import as_numbers  # noqa: PLC0415

    if not isinstance(coeffs, Lines):
        raise Invalid("halocline.polyval takes the polyfit_coefficients of a plan's polyfit")
    if isinstance(coord, xr.DataArray) and coord.dtype.kind in "mMO":
        numbers = as_numbers(coord.variable, str(coord.name))
        coord = xr.DataArray(
            numbers.where(coord.variable.notnull()), coord.coords, attrs=numbers.attrs
        )
    labels = coord if isinstance(coord, Builder) else coeffs._plan(values(coord))
    if "fit_units" in coeffs.attrs:
        digits = {name[4:]: it for name, it in coeffs.attrs.items() if name in FITTED_DIGITS}
        own = digits | {it: coord.attrs[it] for it in ("units", "calendar") if it in coord.attrs}
        labels, coeffs = labels.drop_attrs().assign_attrs(digits), coeffs.drop_attrs()
        # The cluster refuses a choice between dates that are written in two ways.
        other = coeffs.assign_attrs(own)._step
        coeffs.assign_attrs(digits)._then("where", cond=True, other=other)._ask(labels="true")
    x, powers = labels._then("positions"), coeffs[degree_dim].values.tolist()
    result = coeffs.sel({degree_dim: max(powers)}, drop=True)
    for power in reversed(range(max(powers))):
        result = result * x
        result = result + coeffs.sel({degree_dim: power}, drop=True) if power in powers else result
    return result.broadcast_like(coord).transpose(*map(str, coord.dims), ...)
