"""Composed operations keep their precision and never wrap. Fractions give the exact answers."""

import math
from fractions import Fraction
from typing import Any

import numpy as np
import pytest
import xarray as xr
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

import halocline
from support import N, assert_same, fresh

INF = math.inf
PRESSURE = 101325.1


def line(
    client: halocline.Client, cells: Any, dtype: Any = None, chunk: int = 2
) -> halocline.Array:
    return client.put(fresh(), np.array(cells, dtype), ["x"], [chunk])


def along(cells: Any, dtype: Any = None) -> xr.DataArray:
    return xr.DataArray(np.array(cells, dtype), dims="x")


def exact_variance(cells: NDArray[Any], weights: Any = None) -> float:
    weights = np.ones(cells.size) if weights is None else weights
    given = zip(cells.ravel().tolist(), weights.tolist(), strict=True)
    pairs = [(Fraction(x), Fraction(w)) for x, w in given if not math.isnan(x)]
    total = sum(w for _, w in pairs)
    if not total:
        return N
    mean = sum(x * w for x, w in pairs) / total
    return float(sum((x - mean) ** 2 * w for x, w in pairs) / total)


def faint_signal(shape: tuple[int, ...], dtype: str) -> NDArray[Any]:
    """A few units in the last place on a large offset, with gaps."""
    random, offset = np.random.default_rng(3), np.array(PRESSURE, dtype)
    cells = (offset + random.integers(0, 9, shape) * np.spacing(offset)).astype(dtype)
    cells[random.random(shape) < 0.1] = N
    return np.asarray(cells)


@pytest.mark.parametrize(
    ("dtype", "cells", "weights"),
    [
        ("int16", [3000, 3100], [31, 28]),
        ("int8", [-100, 120], [100, 127]),
        ("uint8", [200, 250], [200, 100]),
        ("int32", [2**31 - 1, 2**30], [2**20, 7]),
        ("uint32", [2**32 - 1, 5], [2**32 - 1, 7]),
        ("int64", [2**40 + 1, -5], [2**20 + 1, 7]),
    ],
)
def test_weighted_integers_do_not_wrap(
    client: halocline.Client, dtype: str, cells: list[int], weights: list[int]
) -> None:
    total = sum(x * w for x, w in zip(cells, weights, strict=True))
    variance = exact_variance(np.array(cells), np.array(weights))
    for given in (along(weights, dtype), line(client, weights, dtype)):
        weighted = line(client, cells, dtype).weighted(given)
        assert weighted.sum().item() == total
        assert weighted.mean().item() == pytest.approx(total / sum(weights), rel=1e-14)
        assert weighted.var().item() == pytest.approx(variance, rel=1e-12)


@pytest.mark.parametrize("dtype", ["int64", "uint64"])
def test_a_weighted_sum_that_does_not_fit_fails(client: halocline.Client, dtype: str) -> None:
    weighted = line(client, [2**62, 1], dtype).weighted(along([4, 1], dtype))
    with pytest.raises(halocline.JobFailed, match="int64"):
        weighted.sum().compute()
    assert weighted.mean().item() == pytest.approx(2**64 / 5)


def test_float32_is_rounded_once(client: halocline.Client) -> None:
    huge = line(client, [3e30, 1e30], "f4")
    weighted = huge.weighted(along([1e14, 1e14], "f4"))
    assert_same(weighted.mean().values, np.array(2e30, "f4"))
    for std in (huge.std(), weighted.std(), huge.rolling(x=2).std()[1]):
        assert std.dtype == "f4"
        assert std.item() == pytest.approx(1e30, rel=1e-6)
    cancelling = line(client, [4097, -4096], "f4").weighted(along([4097, 4098], "f4"))
    assert cancelling.sum().item() == 1


def test_equal_values_have_no_spread(client: halocline.Client) -> None:
    days = {"time": np.arange(20_000).astype("M8[D]").astype("M8[ns]")}
    still = xr.DataArray(np.full((20_000, 3), PRESSURE), days, ("time", "x"))
    array = client.put(fresh(), still, chunks=[20_000, 2])
    for std in (
        array.std(),
        array.std("time", ddof=1),
        array.groupby("time.month").std(),
        array.rolling(time=7, min_periods=1).std(),
        array.rolling(time=5, x=3, min_periods=1).std(),
    ):
        assert (std.values == 0).all()
    assert array.weighted(along([0.1, 0.7, 0.3])).std().item() < 1e-14


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_the_variance_of_a_faint_signal(client: halocline.Client, dtype: str) -> None:
    cells, weights = faint_signal((3000,), dtype), np.linspace(0.1, 2, 3000, dtype=dtype)
    array, tolerance = line(client, cells, chunk=500), 1e-6 if dtype == "f4" else 1e-12
    for plan, due in [
        (array.var(), exact_variance(cells)),
        (array.weighted(along(weights)).var(), exact_variance(cells, weights)),
    ]:
        assert plan.dtype == dtype
        np.testing.assert_allclose(plan.item(), due, rtol=tolerance)


@pytest.mark.parametrize("widths", [(9, 1), (1, 4), (3, 4)])
def test_rolling_variance_is_accurate_on_any_grid(
    client: halocline.Client, widths: tuple[int, int]
) -> None:
    cells = faint_signal((40, 21), "f8")
    cells[17, 5] = 1e15
    padded = np.pad(cells, [(n - 1, 0) for n in widths], constant_values=N)
    due = [[exact_variance(it) for it in row] for row in sliding_window_view(padded, widths)]
    window: Any = {dim: n for dim, n in zip("yx", widths, strict=True) if n > 1}
    arrays = [client.put(fresh(), cells, ["y", "x"], grid) for grid in ([40, 21], [3, 2])]
    whole, cut = (it.rolling(window, min_periods=1).var().values for it in arrays)
    np.testing.assert_allclose(whole, due, rtol=1e-13)
    assert_same(cut, whole)


def test_an_infinity_has_no_variance(client: halocline.Client) -> None:
    for dtype in ("f4", "f8"):
        array = line(client, [1, INF, 3, 5, N], dtype)
        for plan in (array.var(), array.std(ddof=1), array.weighted(along([1.0] * 5)).var()):
            assert math.isnan(plan.item())
        assert_same(
            array.rolling(x=2, min_periods=1).var().values, np.array([0, N, N, 1, 0], dtype)
        )
    days = {"time": np.array(["2001-01-01", "2001-01-02", "2001-02-01", "2001-02-02"], "M8[ns]")}
    months = client.put(fresh(), xr.DataArray([1, -INF, 3, 5], days)).groupby("time.month")
    assert_same(months.var().values, np.array([N, 1]))


def test_opposite_infinities_in_a_window_over_two_dimensions(client: halocline.Client) -> None:
    array = client.put(fresh(), np.array([[INF, 1, 1], [-INF, 2, N]]), ["y", "x"])
    for window in ({"y": 2, "x": 2}, {"x": 2, "y": 2}):
        found = array.rolling(window, min_periods=1).sum().values
        assert_same(found, np.array([[INF, INF, 2], [N, N, 4]]))


@pytest.mark.parametrize("max_gap", [None, 3])
def test_interpolation_beside_an_infinity(client: halocline.Client, max_gap: int | None) -> None:
    cells = [INF, N, 3, N, -INF, N, -INF, N, INF, *range(300)]
    data = xr.DataArray(np.array(cells), {"x": np.arange(len(cells))})
    found = client.put(fresh(), data, chunks=[2]).interpolate_na("x", max_gap=max_gap).values
    assert_same(found[:9], np.array([INF, INF, 3, -INF, -INF, -INF, -INF, N, INF]))


def test_large_integer_coordinates_stay_apart(client: halocline.Client) -> None:
    steps = np.array([0, 300, 1000, 1100])
    places = {"x": 1_700_000_000_000_000_001 + steps}
    ramp = client.put(fresh(), xr.DataArray(steps * 2.0, places))
    np.testing.assert_allclose(ramp.differentiate("x").values, 2)
    assert ramp.integrate("x").item() == 1100**2
    gappy = ramp.where(ramp != 600)
    np.testing.assert_allclose(gappy.interpolate_na("x").values, steps * 2)


@pytest.mark.parametrize("dtype", ["int8", "uint8", "int16"])
def test_windows_of_integers_do_not_wrap(client: halocline.Client, dtype: str) -> None:
    limits = np.iinfo(dtype)
    cells = np.array([limits.max, limits.max, limits.min, limits.max, limits.min], dtype)
    narrow = client.put(fresh(), xr.DataArray(cells, {"x": np.array([9, 7, 4, 3, 0], "u1")}))
    wide = client.put(fresh(), narrow.to_xarray().astype(float))
    for calculation in (
        lambda a: a.rolling(x=3).sum() + a.rolling(x=2).var(),
        lambda a: a.stencil([3, -2, 5], "x") + a.differentiate("x"),
        lambda a: a.cumulative_integrate("x") + a.integrate("x") + a.cumulative("x").mean(),
        lambda a: a.var(),
    ):
        np.testing.assert_allclose(calculation(narrow).values, calculation(wide).values)  # type: ignore[no-untyped-call]
