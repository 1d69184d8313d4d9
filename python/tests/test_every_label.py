"""Every step, along every kind of label, gives xarray's result or a refusal that the manual has."""

import re
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from halocline._session import route
from support import fresh

CALENDARS = ["standard", "noleap", "all_leap", "360_day", "julian"]
#: Every kind of label lies at these days or metres from its first. They cross a month's end.
PLACES = np.array([0, 1, 2, 3, 5, 8])
DAYS = PLACES.astype("m8[D]")


def dates(calendar: str) -> Any:
    kind: dict[str, Any] = {"calendar": calendar, "use_cftime": calendar != "standard"}
    return xr.date_range("2000-01-29", periods=9, **kind)[PLACES].values


LABELS: dict[str, tuple[Any, dict[str, str]]] = {
    **{calendar: (dates(calendar), {}) for calendar in CALENDARS},
    "digits": (
        20000000.0 + np.array([129, 130, 131, 201, 203, 206]),
        {"units": "day as %Y%m%d.%f"},
    ),
    "seconds": (DAYS.astype("m8[s]"), {}),
    "nanoseconds": (DAYS.astype("m8[ns]"), {}),
    "missing": (np.where(PLACES == 2, np.datetime64("NaT", "ns"), dates("standard")), {}),
    "m": (PLACES * 1.0, {"units": "m"}),
    "cm": (PLACES * 100.0, {"units": "cm"}),
}
#: What a derivative or an integral makes of one of `PLACES`, unless that is a day's seconds.
UNITS = {"digits": 1, "m": 1, "cm": 100}
Call = Callable[[Any], Any]


def module(x: Any) -> Any:
    return xr if isinstance(x, xr.DataArray) else halocline


#: Calls that are typed alike for xarray, by the steps that they make.
ALIKE: dict[str, Call] = {
    "isel stride take": lambda x: x.isel(t=slice(1, None, 2)).isel(t=[2, 0]),
    "sel": lambda x: x.sel(t=x.t.values[3]),
    "ffill bfill shift": lambda x: x.shift(t=1).ffill("t").bfill("t"),
    "rolling": lambda x: x.rolling(t=2).mean(),
    "rolling_var rolling_std": lambda x: x.rolling(t=2).var() + x.rolling(t=2).std(),
    "diff": lambda x: x.diff("t"),
    "sum mean min max": lambda x: x.sum("t") + x.mean("t") + x.min("t") + x.max("t"),
    "count var std": lambda x: x.count("t") + x.var("t") + x.std("t"),
    "average": lambda x: x.weighted(abs(x).fillna(0)).mean("t"),
    "quantile": lambda x: x.quantile(0.3, "t"),
    "add subtract multiply divide power": lambda x: (x + 1) * (x - 2) / x**2,
    "hypot minimum maximum": lambda x: np.hypot(np.minimum(x, 0), np.maximum(x, 1)),
    "equal not_equal and": lambda x: (x == x.max()) & (x != 0),
    "less greater or": lambda x: (x < 0) | (x > 1),
    "less_equal greater_equal xor invert": lambda x: ~(x <= 0) ^ (x >= 1),
    "negative abs sqrt apply": lambda x: np.exp(-np.sqrt(abs(x))),
    "isnull notnull astype isin": lambda x: x.isnull().astype(int).isin([1]) == x.notnull(),
    "where fillna clip": lambda x: x.where(x > 0).fillna(3).clip(1, 2),
    "rename drop_vars values": lambda x: x.rename(t="s").assign_coords(n=1).drop_vars("n"),
    "assign_attrs drop_attrs keep_attrs": (
        lambda x: x.assign_attrs(a=1).max("x", keep_attrs=True).max("t", keep_attrs=False)
    ),
    "transpose chunk expand_dims": lambda x: x.expand_dims("n").chunk(t=2).transpose(),
    "concat": lambda x: module(x).concat([x[3:], x[:3]], "t"),
    "roll": lambda x: x.roll(t=2, roll_coords=True),
    "bins": lambda x: x.groupby(xr.DataArray(["a", "b"], dims="x", name="side")).max(...),
    "argmax argmin": lambda x: x.argmax("t") - x.argmin("t"),
}


def at(x: Any, indices: Any) -> Any:
    return x.t.values[indices]


def detrended(x: Any) -> Any:
    return x - module(x).polyval(x.t, x.polyfit("t", 1).polyfit_coefficients)


#: Calls that measure the labels, with the power of their unit in the result. xarray does each on
#: `PLACES`, where its own measure cannot differ.
MEASURING: dict[str, tuple[Call, int]] = {
    "interpolate_na": (lambda x: x.interpolate_na("t"), 0),
    "differentiate": (lambda x: x.fillna(0).differentiate("t"), -1),
    "integrate": (lambda x: x.fillna(0).integrate("t"), 1),
    "cumulative_integrate": (lambda x: x.fillna(0).cumulative_integrate("t"), 1),
    "polyfit positions": (detrended, 0),
}
#: Those that have tests of their own below, and those that never meet a label.
OTHERS = """interp transform coordinate idxmax idxmin cumidxmax cumidxmin coarsen pad dot
    cumsum cummax cummin cumprod rolling_exp smooth stencil regrid open recall expect size run"""


@pytest.fixture(scope="module", params=list(LABELS))
def kind(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def local(kind: str) -> xr.DataArray:
    cells = np.random.default_rng(5).normal(size=(len(PLACES), 2))
    cells[4, 0] = np.nan
    return xr.DataArray(cells, {"t": ("t", *LABELS[kind])}, ("t", "x"))


@pytest.fixture
def stored(client: halocline.Client, local: xr.DataArray) -> halocline.Array:
    return client.put(fresh(), local)


def test_no_step_is_left_out(client: halocline.Client) -> None:
    with pytest.raises(halocline.Invalid) as refusal:
        client._session.call("POST", route("plan"), {"source": "x", "steps": [{"op": "?"}]})
    tested = " ".join([*ALIKE, *MEASURING, OTHERS]).split()
    assert set(re.findall(r"`(\w+)`", str(refusal.value))) == set(tested)


def test_steps_that_xarray_has(stored: halocline.Array, local: xr.DataArray) -> None:
    for steps, call in ALIKE.items():
        got, due = call(stored).compute(), call(local).compute()
        assert got.coords.equals(due.coords), steps
        np.testing.assert_allclose(got, due, 1e-9, err_msg=steps)


def test_steps_that_leave_labels_alone(stored: halocline.Array, local: xr.DataArray) -> None:
    scanned = stored.cumsum("t").cummax("t").cummin("t").cumprod("t").rolling_exp(t=2).mean()
    plan = scanned.smooth(["t", "x"]).stencil([1, 1, 1], ["t"], edges="nearest")
    weights = xr.Dataset({"row": ("n_s", [1]), "col": ("n_s", [1]), "S": ("n_s", [1.0])})
    point = xr.Dataset(coords={"lat": [0.0], "lon": [0.0]})
    plan = halocline.Regridder(stored, point, weights=weights, dims=["x"])(plan)
    assert plan.compute().t.variable.equals(local.t.variable)


def test_a_function_keeps_labels_and_names_one_when_it_fails(
    stored: halocline.Array, local: xr.DataArray
) -> None:
    for core in ([], ["t"], ["x"]):
        dims: dict[str, Any] = {"input_core_dims": [core], "output_core_dims": [core]}
        got = halocline.apply_ufunc(lambda a: a * 2, stored, **dims).compute()
        xr.testing.assert_equal(got, xr.apply_ufunc(lambda a: a * 2, local, **dims))
    cores: dict[str, Any] = {"input_core_dims": [["x"]], "vectorize": True}
    with pytest.raises(halocline.HaloclineError, match=r"is outside .*, at t[=\[]"):
        halocline.apply_ufunc(lambda a: a[len(a) + int(a[0] > 0)], stored, **cores).compute()


def test_steps_that_measure(kind: str, stored: halocline.Array, local: xr.DataArray) -> None:
    for steps, (call, power) in MEASURING.items():
        if kind == "missing":
            with pytest.raises(halocline.Invalid):
                call(stored).compute()
            continue
        due = call(local.assign_coords(t=PLACES * 1.0)) * float(UNITS.get(kind, 86400)) ** power
        np.testing.assert_allclose(call(stored).values, due, 1e-6, err_msg=steps)


def test_steps_that_look_labels_up(kind: str, stored: halocline.Array, local: xr.DataArray) -> None:
    wanted, known = at(local, [3, 1]), stored.fillna(0).isel(t=[0, 1, 5])
    due = np.transpose([np.interp([3, 1], PLACES[[0, 1, 5]], it) for it in known.values.T])
    np.testing.assert_allclose(known.interp(t=wanted).values, due)
    crossed = known.transform("t", wanted, target_data=known.coordinate("t"))
    np.testing.assert_allclose(crossed.values, due)
    np.testing.assert_array_equal(stored.sel(t=wanted).values, local[[3, 1]])


def test_steps_that_make_labels(kind: str, stored: halocline.Array, local: xr.DataArray) -> None:
    due = local.coarsen(t=2).construct(t=("block", "step")).t.mean("step").values
    due = [20000129.5, 20000131.5, 20000204.5] if kind == "digits" else due
    np.testing.assert_array_equal(stored.coarsen(t=2).mean().t, due)
    padded = stored.pad(t=1).t.variable
    assert padded[1:-1].equals(local.t.variable)
    assert padded[[0, -1]].isnull().all()


def test_steps_that_give_labels(kind: str, stored: halocline.Array, local: xr.DataArray) -> None:
    numbers = stored.to_xarray(decode_times=False).t.where(local.t.notnull().values).values
    ramp = stored.fillna(0) * 0 + xr.DataArray([3, 4, 9, 1, 5, 6], dims="t")
    np.testing.assert_array_equal(ramp.idxmax("t").values, numbers[[2, 2]])
    np.testing.assert_array_equal(ramp.idxmin("t").values, numbers[[3, 3]])
    if kind == "missing":
        with pytest.raises(halocline.Invalid, match="are missing"):
            ramp.cumidxmax("t").compute()
    else:
        np.testing.assert_array_equal(ramp.cumidxmax("t").values[-1], numbers[[2, 2]])
        np.testing.assert_array_equal(ramp.cumidxmin("t").values[-1], numbers[[3, 3]])
