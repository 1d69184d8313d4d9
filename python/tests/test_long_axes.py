"""Operations along an axis of 20,000 chunks."""

import numpy as np
import pytest
import xarray as xr

import halocline
from support import fresh


@pytest.mark.parametrize("integral", ["integrate", "cumulative_integrate"])
def test_an_integral_takes_a_long_axis(client: halocline.Client, integral: str) -> None:
    steps = np.arange(160_000.0)
    local = xr.DataArray(steps % 7, {"time": 2 * steps})
    plan = getattr(client.put(fresh(), local, chunks=[8]), integral)("time")
    np.testing.assert_array_equal(plan.compute(), getattr(local, integral)("time"))
