"""Names for types that differ between the supported releases of xarray."""

from typing import TYPE_CHECKING, Any, TypeAlias

import xarray as xr

# Only newer releases take type arguments, so they are given to the type checker alone.
if TYPE_CHECKING:
    Variable: TypeAlias = xr.Variable[Any, Any, Any]
else:
    Variable = xr.Variable
