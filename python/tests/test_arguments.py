"""Every argument and attribute either takes effect or raises."""

import copy
import json
import operator
import pickle
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from halocline._backend import Backend
from support import N, assert_same, fresh, sea

DATA = sea(10, 4, 6).assign_attrs(levels=[1, 2]).assign_coords(area=("lat", [1.0, 2, 2, 1]))
LAPLACIAN = [[0, 1, 0], [1, -4, 1], [0, 1, 0]]
MAP = ("lat", "lon")


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), DATA)


@pytest.mark.parametrize(
    "change",
    [
        lambda p: operator.setitem(p.attrs, "units", "J"),
        lambda p: operator.delitem(p.attrs, "units"),
        lambda p: p.attrs.update(units="J"),
        lambda p: p.attrs.pop("units"),
        lambda p: p.attrs["levels"].append(3),
        lambda p: setattr(p, "attrs", {}),
        lambda p: delattr(p, "attrs"),
        lambda p: setattr(p, "name", "x"),
        lambda p: setattr(p, "units", "J"),
        lambda p: setattr(p, "encoding", {"dtype": "int16"}),
        lambda p: setattr(p, "lon", p.lon - 180),
        lambda p: operator.setitem(p, "lon", p.lon - 180),
        lambda p: operator.setitem(p.coords, "lon", p.lon - 180),
        lambda p: operator.delitem(p.coords, "area"),
        lambda p: p.coords.update({"lon": p.lon - 180}),
        lambda p: operator.setitem(p.lat.attrs, "units", "m"),
        lambda p: operator.setitem(p.coords["lat"].attrs, "units", "m"),
        lambda p: setattr(p["lat"], "attrs", {}),
        lambda p: operator.setitem(p.time.encoding, "units", "days since 1900-01-01"),
        lambda p: setattr(p.area, "values", np.zeros(4)),
        lambda p: operator.setitem(p.area, 0, 5),
        lambda p: operator.setitem(p.values, 0, 5),
        lambda p: operator.setitem(p.sizes, "time", 5),
        lambda p: setattr(p.rolling(time=3), "min_periods", 1),
    ],
)
def test_a_change_in_place_is_refused(sst: halocline.Array, change: Callable[[Any], Any]) -> None:
    for plan in (sst, sst + 0):
        with pytest.raises(ValueError, match=r"cannot be changed|read-only"):
            change(plan)
        assert plan.attrs == DATA.attrs
        assert plan.coords.identical(DATA.coords)  # type: ignore[attr-defined]


def test_copies_of_labels_can_be_changed(sst: halocline.Array) -> None:
    for attrs in (dict(sst.attrs), sst.attrs.copy(), copy.deepcopy(sst.attrs), sst.attrs | {}):
        attrs["units"] = "J"
    assert json.loads(json.dumps(sst.attrs)) == DATA.attrs
    made = xr.DataArray(DATA.values, sst.coords, sst.dims, attrs=sst.attrs)
    made.attrs["units"] = "J"
    pickled = pickle.loads(pickle.dumps(sst.lat))
    for lat in (made.lat, pickled, sst.lat[:], sst.lat + 0, (sst.lat * 2).lat, sst.lat.copy()):
        lat.attrs["units"] = "m"
        lat.attrs = {"units": "km"}
    assert sst.lat.attrs == DATA.lat.attrs
    assert sst.assign_coords(lat=lat).compute().lat.attrs == {"units": "km"}


def test_periodic_by_name(sst: halocline.Array) -> None:
    calculations: list[Callable[[Any], halocline.Plan]] = [
        lambda periodic: sst.smooth(MAP, periodic=periodic),
        lambda periodic: sst.rolling(lat=3, lon=3, min_periods=1, periodic=periodic).mean(),
        lambda periodic: sst.rolling(lat=3, lon=3, min_periods=1, periodic=periodic).std(),
    ]
    for calculate in calculations:
        only_longitude, both = calculate("lon").values, calculate(MAP).values
        assert not np.array_equal(only_longitude, both, equal_nan=True)
        assert_same(calculate({"lon": True, "lat": False}).values, only_longitude)
        assert_same(calculate(np.True_).values, both)


def test_a_stencil_at_a_coast(client: halocline.Client) -> None:
    cells = np.full((5, 6), 28, np.float32)
    cells[:, :2] = cells[0, 4] = N
    coast, nine = client.put(fresh(), cells, MAP, [2, 2]), np.full((3, 3), 1 / 9)
    for edges in ("nearest", "missing"):
        assert_same(coast.stencil(nine, MAP, edges, skipna=True).values, cells)
    assert_same(coast.stencil(-9 * nine, MAP, missing="rescale").values, -9 * cells)
    assert_same(coast.stencil(LAPLACIAN, MAP, missing="center").values, 0 * cells)
    assert coast.stencil(LAPLACIAN, MAP, missing="zero")[2, 2].item() == -28
    assert np.isnan(coast.stencil(nine, MAP)[2, 2].item())
    uneven = client.put(fresh(), np.array([N, 2, 8]), ["x"])
    assert_same(uneven.stencil([1, 2, 1], "x", skipna=True).values, np.array([N, 16, 24]))


def test_keep_attrs_keeps_them(sst: halocline.Array) -> None:
    array: Any = sst
    for plan in (array.count("time", keep_attrs=True), array.integrate("lon", keep_attrs=True)):
        assert plan.attrs == DATA.attrs
    assert array.groupby("time.month").mean(keep_attrs=False).attrs == {}


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda a: a.stencil(LAPLACIAN, MAP, skipna=True), 'missing="center".*missing="zero"'),
        (lambda a: a.stencil([1, 1, 1], "lat", skipna=True, missing="propagate"), "disagree"),
        (lambda a: a.stencil([1, 1, 1], "lat", skipna=False, missing="zero"), "disagree"),
        (lambda a: a.stencil(np.ones((1, 3)), {"lat", "lon"}), "no order"),
        (lambda a: a.stencil(np.ma.masked_equal([1, 2, 1], 2), "lat"), "masked"),
        (lambda a: a.stencil(np.array([1j, 2, 1]), "lat"), "complex"),
        (lambda a: a.smooth({"lat": 5, "lon": 5}), "list of names"),
        (lambda a: a.smooth(MAP, periodic={"lon": "no"}), "True or False"),
        (lambda a: a.smooth(MAP, periodic={"lon": True, "depth": False}), "depth"),
        (lambda a: a.mean({"time": 12}), "list of names"),
        (lambda a: a.mean("time", skipna="no"), "True or False"),
        (lambda a: a.sum("time", False), "False for min_count"),
        (lambda a: a.std("time", ddof=True), "True for ddof"),
        (lambda a: a.head(time=True), "True"),
        (lambda a: a.head(0), "keywords or a mapping"),
        (lambda a: a.isel(time=0, drop="no"), "True or False"),
        (lambda a: a.isel({"time": 0}, time=1), "twice"),
        (lambda a: a.shift({"time": 1}, time=2), "twice"),
        (lambda a: a.shift(fill_value=0), "needs a dimension"),
        (lambda a: a.rolling({"time": 3}, time=5).sum(), "twice"),
        (lambda a: a.cumsum("time", "propagate", skipna=True), "disagree"),
        (lambda a: a.cumsum("time", "skip", skipna=False), "disagree"),
        (lambda a: a.diff("time", skipna=True), "fillna"),
        (lambda a: a.integrate("lon", skipna=True), "fillna"),
        (lambda a: a.any("time", skipna=True), "fillna"),
        (lambda a: a.integrate("lon", datetime_unit="D"), "leave out datetime_unit"),
        (lambda a: a.differentiate("lon", datetime_unit="D"), "leave out datetime_unit"),
        (lambda a: a.interpolate_na("lon", max_gap=True), "True for max_gap"),
        (lambda a: a.drop_vars("depth", errors="warn"), "errors"),
        (lambda a: a.groupby("time.month", keep_attrs=True).mean(), "keep_attrs"),
        (lambda a: a.to_xarray(decode_times="no"), "True or False"),
        (lambda a: a.submit(None).result(), "needs a name"),
        (lambda a: a.submit(fresh(), ttl=True).result(), "True for ttl"),
        (lambda a: Backend().open_dataset(a, token="other"), "leave out"),
    ],
)
def test_an_argument_that_would_be_ignored_or_misread(
    sst: halocline.Array, mistake: Callable[[Any], Any], cause: str
) -> None:
    with pytest.raises(halocline.Invalid, match=cause):
        mistake(sst).compute()


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda client, name: client.delete(name, purge="no"), "True or False"),
        (lambda client, name: client.set_ttl(name, False), "False for ttl"),
        (lambda client, name: client.open(f"{name}@1", version=2), "disagree"),
        (lambda client, name: client.put(name, np.ones((2, 3)), {"y", "x"}), "no order"),
        (lambda client, name: client.put(name, np.ones((2, 3)), {"y": 3, "x": 2}), "list of names"),
        (lambda client, name: setattr(client, "timeout", 5), "cannot be changed"),
        (lambda client, name: setattr(client.jobs(1)[0], "ttl", name), "cannot be changed"),
    ],
)
def test_a_client_refuses_them_too(
    client: halocline.Client, mistake: Callable[[Any, str], Any], cause: str
) -> None:
    name = client.put(fresh(), np.ones((2, 2))).name
    with pytest.raises(halocline.Invalid, match=cause):
        mistake(client, name)
    assert client[name].version == 1


@pytest.mark.parametrize("coords", [{"longitude": np.arange(6)}, {"z": ("lta", np.arange(4))}])
def test_a_coordinate_adds_no_dimension(client: halocline.Client, coords: dict[str, Any]) -> None:
    with pytest.raises(halocline.Invalid, match="not among the dimensions"):
        client.put(fresh(), DATA).assign_coords(coords)
