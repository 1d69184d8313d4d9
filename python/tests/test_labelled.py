"""Labelled cells are matched by label or refused."""

import datetime
import pickle
from collections.abc import Callable
from typing import Any

import cftime
import numpy as np
import pytest
import xarray as xr

import halocline
from support import assert_same, fresh, run

DAY = np.timedelta64(1, "D")
MONTHS = xr.DataArray([1.0, 2, 3, 4, 5], {"time": xr.date_range("2001", periods=5, freq="MS")})
GRID = xr.DataArray(np.arange(9.0).reshape(3, 3), {"lat": [0.0, 40, 80], "lon": [0, 1, 2]})


def test_an_integral_takes_steps_of_centuries(client: halocline.Client) -> None:
    times = [cftime.DatetimeNoLeap(year, 1, 1) for year in (1, 501, 1001)]
    flux = client.put(fresh(), xr.DataArray(np.ones(3), {"time": times}))
    assert flux.integrate("time", "D").item() == 365_000


def test_assign_coords_holds_a_value_to_its_labels(client: halocline.Client) -> None:
    stored, area = client.put(fresh(), GRID), np.cos(np.deg2rad(GRID.lat))
    with pytest.raises(halocline.Invalid, match="coordinates differ"):
        stored.assign_coords(area=area[::-1]).compute()
    with pytest.raises(halocline.Invalid, match="that dimension alone"):
        stored.assign_coords(lat=GRID.variable)
    moved = GRID.assign_coords(lat=GRID.lat + 1).lat
    for coords in ({"area": area}, {"lat": moved}, {"area": moved * 2, "lat": moved}):
        xr.testing.assert_equal(stored.assign_coords(coords).compute(), GRID.assign_coords(coords))


def test_xarray_cannot_take_a_stored_array_by_position(client: halocline.Client) -> None:
    turned: Any = client.put(fresh(), GRID.T > 2)
    for call in (GRID.where, GRID.fillna, GRID.chunk().where, lambda it: xr.where(it, GRID, 0)):
        with pytest.raises(halocline.Invalid, match="by position"):
            call(turned)
    named = GRID.assign_coords(is_sea=(("lon", "lat"), turned))
    assert_same(named.is_sea.values, GRID.T.copy(data=turned).values)
    assert_same(np.asarray(turned), GRID.T.values > 2)


CUBE = xr.DataArray(np.arange(27.0).reshape(3, 3, 3) ** 2, {"t": [0, 1, 2], **GRID.coords})


def add(a: Any, b: Any) -> Any:
    return np.asarray(a) + np.asarray(b)


def along_t(array: Any, **options: Any) -> Any:
    cores: dict[str, Any] = {"input_core_dims": [["t"]], "output_core_dims": [["t"]]}
    return xr.apply_ufunc(lambda it: np.asarray(it).cumsum(-1), array, **cores, **options)


@pytest.mark.parametrize(
    ("function", "call"),
    [
        ("apply_ufunc", along_t),
        ("apply_ufunc", lambda x: along_t(x + 1, vectorize=True)),
        ("apply_ufunc", lambda x: along_t(x, dask="parallelized")),
        ("apply_ufunc", lambda x: along_t(halocline.Dataset({"x": x}))),
        (
            "apply_ufunc",
            lambda x: xr.apply_ufunc(lambda it: it[..., 0], x, input_core_dims=[["t"]]),
        ),
        ("apply_ufunc", lambda x: xr.apply_ufunc(add, CUBE.T, x)),
        ("apply_ufunc", lambda x: xr.apply_ufunc(add, CUBE.T.to_dataset(name="x"), x)),
        ("cross", lambda x: xr.cross(CUBE.T, x, dim="t")),
        ("dot", lambda x: xr.dot(x, x, dim="t")),
        ("cov", lambda x: xr.cov(CUBE, x, "t")),
        ("corr", lambda x: xr.corr(x, x, "t")),
        ("where", lambda x: xr.where(x > 1, x, 0)),
        ("clip", CUBE.clip),
    ],
)
def test_xarrays_functions_refuse_a_plan(
    client: halocline.Client, function: str, call: Callable[[Any], object]
) -> None:
    with pytest.raises(halocline.Invalid, match=f"xarray's {function} would take .* by position"):
        call(client.put(fresh(), CUBE))


def test_what_xarray_can_take_of_a_stored_array_is_right(client: halocline.Client) -> None:
    stored: Any = client.put(fresh(), CUBE)
    xr.testing.assert_equal(xr.DataArray(stored), CUBE)
    xr.testing.assert_equal(CUBE.where(CUBE > 9, stored[0, 0, 2]), CUBE.where(CUBE > 9, 4))
    xr.testing.assert_equal(along_t(stored.to_xarray()), along_t(CUBE))
    summed: Any = xr.map_blocks(lambda it: it.cumsum("t"), stored)
    xr.testing.assert_equal(summed.compute(), CUBE.cumsum("t"))
    with pytest.raises(halocline.Invalid, match="names of dimensions"):
        np.moveaxis(stored, 0, 2)


def test_a_grid_with_repeated_columns_is_told_how_to_go_round(client: halocline.Client) -> None:
    globe = np.random.default_rng(7).random((6, 10))
    whole = client.put(fresh(), globe, dims=["y", "x"])
    padded = client.put(fresh(), np.pad(globe, [(0, 0), (1, 1)], "wrap"), dims=["y", "x"])
    with pytest.raises(halocline.Invalid, match="repeated columns, give the step `seams`"):
        padded.isel(x=slice(1, -1)).smooth(("y", "x"), passes=3, periodic="x").compute()
    found, due = (
        it.smooth(("y", "x"), passes=3, periodic="x").values
        for it in (padded.isel(x=np.arange(1, 11)), whole)
    )
    assert_same(found, due)


def test_only_read_takes_more_than_the_limit_into_memory(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    stored = client.put(fresh(), GRID)
    monkeypatch.setattr("halocline._conversion.MOST_BYTES", GRID.nbytes - 1)
    for call in (np.asarray, lambda it: it.values, lambda it: it.compute()):
        with pytest.raises(halocline.Invalid, match="past the limit"):
            call(stored)
    assert_same(stored.read(), GRID.values)


def test_an_operand_with_fewer_dimensions_left_adds_no_attributes(client: halocline.Client) -> None:
    sst = client.put(fresh(), GRID.expand_dims(time=2).assign_attrs(units="K"))
    mask = client.put(fresh(), GRID.expand_dims(t=1, z=2).assign_attrs(long_name="mask"))
    area = client.put(fresh(), GRID.assign_attrs(units="m2"))
    for plan in (sst * mask.isel(t=0, z=0), sst.weighted(area).mean(["lat", "lon"])):
        assert {k: v for k, v in run(plan).attrs.items() if k != "history"} == {"units": "K"}


def test_a_turned_coordinate_is_kept_only_if_it_is_equal(client: halocline.Client) -> None:
    sst = GRID[:2].assign_coords(area=GRID[:2].variable)
    stored = client.put(fresh(), sst)
    xr.testing.assert_equal((stored * sst.T).compute(), sst * sst.T)
    other = sst.T.assign_coords(area=(("lon", "lat"), sst.values.reshape(3, 2)))
    assert "area" not in (stored * other).coords


def test_a_date_object_is_its_midnight(client: halocline.Client) -> None:
    hours = xr.DataArray(np.arange(12.0), {"time": xr.date_range("2001", periods=12, freq="6h")})
    stored, day = client.put(fresh(), hours), datetime.date(2001, 1, 2)
    assert stored.sel(time=slice(None, day)).shape == (5,)
    assert stored.sel(time=day).item() == 4


def test_every_difference_takes_the_lower_label(client: halocline.Client) -> None:
    second = client.put(fresh(), MONTHS**2).diff("time", n=2, label="lower").compute()
    xr.testing.assert_equal(second, xr.full_like(MONTHS[:3], 2))


def test_an_unpickled_array_refuses_changes_too(client: halocline.Client) -> None:
    stored = client.put(fresh(), GRID.assign_attrs(units="K"))
    for plan in (stored, stored + 1):
        assert plan.attrs["units"] == "K"
        with pytest.raises(halocline.Invalid, match="in place"):
            pickle.loads(pickle.dumps(plan)).attrs["units"] = "degC"


def test_a_range_of_large_integer_labels_is_exact(client: halocline.Client) -> None:
    labels = 1_767_225_600_000_000_000 + np.arange(40) * 1_000_001
    name = client.put(fresh(), xr.DataArray(np.arange(40.0), {"t": labels}, ["t"])).name
    ends = {"start": int(labels[3]), "stop": int(labels[7])}
    plan = {"source": name, "steps": [{"op": "sel", "ranges": {"t": ends}}]}
    assert client._session.call("POST", "/v1/plan", plan)["source_box"] == [[3, 8]]


def test_times_that_give_no_dates_are_integrated_as_numbers(client: halocline.Client) -> None:
    months = {"time": ("time", [0, 2, 6], {"units": "months since 2001-01-01"})}
    assert client.put(fresh(), xr.DataArray(np.ones(3), months)).integrate("time").item() == 6


def test_a_long_coordinate_is_sent_only_once(client: halocline.Client) -> None:
    stored = client.put(fresh(), xr.DataArray(np.ones(70_000), {"x": np.arange(70_000)}))
    assert stored.assign_coords(x=stored.x + 1).x[0] == 1


def test_arithmetic_refuses_the_same_numbers_in_other_units(client: halocline.Client) -> None:
    def profile(**attrs: str) -> halocline.Array:
        return client.put(fresh(), xr.DataArray([1.0], {"z": ("z", [5], attrs)}))

    plain, metres, km = profile(), profile(units="m", positive="down"), profile(units="km")
    assert (plain + metres + profile(units="meters")).item() == 3
    with pytest.raises(halocline.Invalid, match='units are "km", not "m"'):
        (plain + metres + km).compute()
    with pytest.raises(halocline.Invalid, match="positive direction"):
        (metres + profile(positive="up")).compute()
