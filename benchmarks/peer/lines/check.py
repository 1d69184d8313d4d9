"""Compares a box of an output with plain xarray's answer in float64."""

from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from . import sea
from .recipes import CHAIN, RECIPES, Plain

#: It holds some coast.
SAMPLE = {"lat": slice(80, 104), "lon": slice(164, 196)}
#: Smoothing and a derivative look this far, so the sample's margin is left out.
MARGIN = 4
#: Of the largest value. Dask's sums are in float32.
TOLERANCE = 1e-3


def check(root: str, line: str, read: Callable[[sea.Ranges], NDArray[Any]]) -> None:
    """Raises unless the cells that `read` gives are right, and are not all alike."""
    recipe = CHAIN if line == "chain" else RECIPES[line]
    inputs = [sea.read(root, name, SAMPLE).astype(np.float64) for name in recipe.inputs]
    with xr.set_options(use_flox=False):
        whole = recipe.function(Plain(), *inputs).transpose(*inputs[0].dims).values
    expected, found = (it[..., MARGIN:-MARGIN, MARGIN:-MARGIN] for it in (whole, read(SAMPLE)))
    assert found.dtype == recipe.dtype
    assert len(np.unique(expected)) > 20
    if line in ("anomaly-total", "year-to-date", "cumsum", "chain"):
        # Before the first value, xarray's sum is 0 and the others' is missing.
        found = np.nan_to_num(found)
    bound = 0 if recipe.dtype == "int64" else TOLERANCE * np.nanmax(np.abs(expected))
    np.testing.assert_allclose(found, expected, rtol=0, atol=bound)
