"""`halocline.apply_ufunc` on a cluster, against `xarray.apply_ufunc`."""

import math
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from scipy import ndimage, signal, stats

import halocline
from manual import chapter, python_of
from needs import NEWEST
from support import fresh, run

PAGE = chapter(7).partition("## When it goes wrong")[0]
COORDS = {
    "time": xr.date_range("2001-01-01", periods=40),
    "depth": [0.0, 10, 30, 70, 150],
    "lat": [-30.0, 0, 12.5],
    "lon": np.arange(7.0),
}
NOISE = np.random.default_rng(5).normal(size=(40, 5, 3, 7))
TEMP = xr.DataArray(NOISE + 20, COORDS, attrs={"units": "degC"}).astype("float32")
TEMP = TEMP.where(TEMP.lon != 3)
RAIN = xr.DataArray(abs(NOISE[:, 0].T), {it: COORDS[it] for it in ("lon", "lat", "time")})
LEVELS = xr.DataArray([5.0, 50.0], {"depth": [5.0, 50.0]})


@pytest.fixture(scope="module")
def stored(client):
    temp = client.put(fresh(), TEMP, chunks={"time": 7, "depth": 2, "lon": 4})
    return temp, client.put(fresh(), RAIN, chunks={"time": 9, "lon": 3})


def excess(t, rain, limit=20):
    if math.isnan(t) or t < limit:
        return 0.0
    return (t - limit) / (1 + rain)


def extremes(line):
    if np.isnan(line).all():
        return np.nan, -1, line
    return line.max(), line.argmax(), line - line[0]


def trend(y):
    if np.isnan(y).any():
        return np.full(2, np.nan)
    fit = stats.linregress(np.arange(len(y)), y)
    return np.array([fit.slope, fit.pvalue])


def by_date(time, rain):
    days = (time - time[0]) / np.timedelta64(1, "D")
    is_late = time >= np.datetime64("2001-01-20")
    months = (time + np.timedelta64(3600, "h")).astype("datetime64[M]").astype(int) % 12
    return (rain * days * months)[is_late].sum() + time.astype(float)[1] / 1e18


TIME = {"input_core_dims": [["time"]]}
CALLS = {
    "cells": lambda apply, t, r: apply(
        excess, t, r, kwargs={"limit": 19.5}, vectorize=True, output_dtypes=[float]
    ),
    "whole arrays": lambda apply, t, r: apply(lambda r, t, k: np.where(t > 20, r * k, t), r, t, 2),
    "a ufunc": lambda apply, t, r: apply(np.hypot, TEMP.lat, t),
    "small integers": lambda apply, t, r: apply(lambda r: (r * 9).astype(np.int8), r),
    "several outputs": lambda apply, t, r: apply(
        extremes, t, **TIME, output_core_dims=[[], [], ["time"]], vectorize=True
    ),
    "a new dimension": lambda apply, t, r: apply(
        trend, t, **TIME, output_core_dims=[["statistic"]], vectorize=True
    ),
    "the last axis": lambda apply, t, r: apply(np.std, t, **TIME, kwargs={"axis": -1}),
    "lines of two arrays": lambda apply, t, r: apply(
        lambda a, b: np.corrcoef(a, b)[0, 1], t, r, input_core_dims=[["time"]] * 2, vectorize=True
    ),
    "dates": lambda apply, t, r: apply(
        by_date, TEMP.time, r, input_core_dims=[["time"]] * 2, vectorize=True
    ),
    "planes": lambda apply, t, r: apply(
        lambda it: it[..., ::-1, :].cumsum(-1),
        t,
        input_core_dims=[["lon", "depth"]],
        output_core_dims=[["lon", "depth"]],
    ),
    "other levels": lambda apply, t, r: apply(
        np.interp,
        LEVELS,
        TEMP.depth,
        t,
        input_core_dims=[["depth"]] * 3,
        output_core_dims=[["depth"]],
        exclude_dims={"depth"},
        vectorize=True,
    ),
    "a length that follows another": lambda apply, t, r: apply(
        lambda it: abs(np.fft.rfft(it)) ** 2, r, **TIME, output_core_dims=[["frequency"]]
    ),
    "plain arguments": lambda apply, t, r: apply(
        signal.filtfilt,
        *signal.butter(2, 0.2),
        r,
        input_core_dims=[[], [], ["time"]],
        output_core_dims=[["time"]],
        dask="parallelized",
    ),
}


@NEWEST
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("name", CALLS)
def test_a_call_gives_what_xarray_gives(stored, name):
    found, wanted = (
        CALLS[name](halocline.apply_ufunc, *stored),
        CALLS[name](xr.apply_ufunc, TEMP, RAIN),
    )
    for plan, due in zip(
        *(it if isinstance(it, tuple) else [it] for it in (found, wanted)), strict=True
    ):
        result = plan.compute()
        dims = TEMP.dims if name in ("whole arrays", "a ufunc") else due.dims
        assert (result.dims, result.dtype) == (dims, due.dtype)
        xr.testing.assert_allclose(result, due.transpose(*dims), rtol=2e-6, atol=1e-9)


def test_attributes_are_kept_only_if_asked_for(stored):
    assert "units" not in halocline.apply_ufunc(np.exp, stored[0]).attrs
    assert halocline.apply_ufunc(np.abs, stored[0], keep_attrs=True).attrs["units"] == "degC"


def test_a_saved_plan_follows_an_array_that_grows(cluster, client, tmp_path):
    def anomaly(line):
        return line - line.mean()

    name, options = fresh(), {**TIME, "output_core_dims": [["time"]], "vectorize": True}
    client.put(name, RAIN.transpose("time", ...)[:30])
    halocline.apply_ufunc(anomaly, client.latest(name), **options).save(tmp_path / "plan.json")
    client.put(name, RAIN.transpose("time", ...)[30:], append_dim="time")
    cluster.run("run", tmp_path / "plan.json", output := fresh())
    due = xr.apply_ufunc(anomaly, RAIN, **options)
    xr.testing.assert_allclose(client[output].compute(), due)


def test_work_is_reused_whatever_the_function_and_its_names_are_called(stored):
    def first(line):
        total = 0.0
        for value in line:
            total += value**2
        return total

    def second(cells):
        """The same."""
        a = 0.0
        for b in cells:
            a = a + b**2
        return a

    jobs = []
    for function in (first, second, lambda line: line[0]):
        jobs.append(
            halocline.apply_ufunc(function, stored[1], **TIME, vectorize=True).submit(fresh())
        )
        jobs[-1].result()
    assert [it.stats["chunks_reused"] > 0 for it in jobs] == [False, True, False]


def test_a_failure_names_the_line_and_the_cell_and_commits_nothing(client, stored):
    def looks_up(line, lat):
        return line[40 if lat == 12.5 else 0]

    plan = halocline.apply_ufunc(
        looks_up, stored[1], RAIN.lat, input_core_dims=[["time"], []], vectorize=True
    )
    line = looks_up.__code__.co_firstlineno + 1
    message = rf"looks_up, line {line}: index 40 is outside line \(length 40\), at .*lat=12.5"
    with pytest.raises(halocline.JobFailed, match=message):
        plan.submit(name := fresh()).result()
    assert name not in client


@pytest.mark.parametrize(
    ("more", "options", "message"),
    [
        ((), {"input_core_dims": [["tme"]]}, "has no dimension 'tme'"),
        ((), {"input_core_dims": ["time"]}, "a list of names for each array"),
        ((1,), TIME, "a list for each of the 2 arguments"),
        ((RAIN,), {"input_core_dims": [["time"], []]}, "argument 2 has the core dimension 'time'"),
        ((TEMP.time.astype(object),), {}, "only numbers"),
        ((np.ones(7),), {"vectorize": True}, "make it a DataArray"),
        ((np.ones(40),), {}, "matches another dimension with time"),
        ((RAIN.assign_coords(lon=RAIN.lon + 1),), {}, "lon"),
        ((1,), {"join": "inner"}, "exact"),
        ((1,), {"output_dtypes": float}, "a type for each output"),
        ((1,), {"output_core_dims": [["new"]]}, r"the dimensions \(lon, lat, time, new\)"),
    ],
)
def test_a_wrong_call_is_refused_at_once(stored, more, options, message):
    with pytest.raises(halocline.Invalid, match=message):
        halocline.apply_ufunc(np.add, stored[1], *more, **options)


def bucket(soil, rain, capacity, loss=0.3):
    soil = soil * (1 - loss) + rain
    return min(soil, capacity), max(soil - capacity, 0)


@NEWEST
def test_a_recurrence_equals_the_plain_loop(stored):
    rain, capacity = RAIN.astype("float32"), (RAIN.lon / 3 + 1).astype("float32")
    plans = halocline.recur(
        bucket, stored[1].astype("float32"), capacity, dim="time", init=0.7, kwargs={"loss": 0.1}
    )
    due = np.zeros((2, *rain.shape), np.float32)
    for lon, lat in np.ndindex(7, 3):
        soil = np.float32(0.7)
        for day, value in enumerate(rain.values[lon, lat]):
            due[:, lon, lat, day] = bucket(soil, value, capacity.values[lon], 0.1)
            soil = due[0, lon, lat, day]
    for plan, cells in zip(plans, due, strict=True):
        xr.testing.assert_equal(found := plan.compute(), rain.copy(data=cells))
        assert found.dtype == np.float32


def test_a_recurrence_resumes_from_its_last_states(stored):
    def spell(days, peak, t):
        return (days + 1, max(peak, t)) if t > 20 else (0, 0.0)

    temp, options = stored[0], {"dim": "time"}
    whole = halocline.recur(spell, temp, init=(0, 0), **options)
    early = [run(it) for it in halocline.recur(spell, temp[:23], init=(0, 0), **options)]
    last = tuple(it.isel(time=-1, drop=True) for it in early)
    for plan, due in zip(
        halocline.recur(spell, temp[23:], init=last, **options), whole, strict=True
    ):
        assert (plan.dims, plan.dtype) == (temp.dims, due.dtype)
        xr.testing.assert_equal(plan.compute(), due[23:].compute())
    assert [it.dtype for it in whole] == [np.int64, np.float32]
    with pytest.raises(halocline.Invalid, match="states in init that have not"):
        halocline.recur(spell, temp, init=(0, temp), **options)


def test_a_state_of_pythons_integers_does_not_wrap_round(client):
    cells = client.put(fresh(), xr.DataArray(np.int8([1, 1, 1, 0]), dims="time"))
    found = halocline.recur(lambda n, cell: n + 100 if cell else cell, cells, dim="time", init=0)
    assert found.values.tolist() == [100, 200, 300, 0]
    with pytest.raises(halocline.Invalid, match="int8, in which 300 does not fit"):
        halocline.recur(lambda n, cell: n + cell, cells, dim="time", init=300)


def test_a_rerun_of_a_recurrence_reads_little_more_than_the_appended_day(client):
    rain = xr.DataArray(np.random.default_rng(1).random((4001, 6, 8)), dims=["time", "y", "x"])
    client.put(name := fresh(), rain[:4000], chunks={"time": 1})
    plan, output = halocline.recur(bucket, client.latest(name), 1.5, dim="time", init=0)[1], fresh()
    (first := plan.submit(output)).result()
    client.put(name, rain[4000:], append_dim="time")
    found = (again := plan.submit(output)).result()
    soil, due = np.zeros((6, 8)), []
    for day in rain.values:
        soil, runoff = np.vectorize(bucket, "dd")(soil, day, 1.5)
        due.append(runoff)
    np.testing.assert_array_equal(found.read(), due)
    assert again.stats["chunks_computed"] <= first.stats["chunks_computed"] / 20
    assert again.stats["totals_computed"] <= 1 < first.stats["totals_computed"]


def summary(line):
    peak = np.fmax.reduce(line)
    return peak, -np.isnan(line).sum(), line - peak, peak > 21, np.float64(line[0]) / 3


def test_one_run_gives_every_output_of_a_dataset(client, stored):
    options = {**TIME, "output_core_dims": [[], [], ["time"], [], []], "vectorize": True}
    plans, wanted = (
        dict(zip("abcde", apply(summary, it, **options), strict=True))
        for apply, it in ((halocline.apply_ufunc, stored[0]), (xr.apply_ufunc, TEMP))
    )
    found = halocline.Dataset(plans).store(fresh()).compute()
    for own, due in wanted.items():
        np.testing.assert_array_equal(found[own], due, strict=True)
    xr.testing.assert_equal(halocline.Dataset(plans).compute(), found)
    stages = (plans["a"].where(plans["d"]) + plans["b"]).explain()
    assert str(stages).count(stored[0].name) == 1


def test_a_window_gives_what_scipys_filter_gives(stored):
    def relief(cells, weight):
        return cells.max() - cells[0, 1] * weight, (cells > 1).sum()

    plans = stored[1].map_window(
        relief, {"time": 4, "lon": 3}, {"time": "nearest", "lon": "periodic"}, {"weight": 2}
    )
    for place, plan in enumerate(plans):
        due = ndimage.generic_filter(
            np.pad(RAIN.values, ((1, 1), (0, 0), (0, 0)), "wrap"),
            lambda it, place=place: relief(it.reshape(3, 4).T, 2)[place],
            (3, 1, 4),
            mode="nearest",
        )
        xr.testing.assert_equal(plan.compute(), RAIN.copy(data=due[1:-1]))


def test_a_window_takes_several_arrays(stored):
    def shear(u, v):
        return (v[2, 1] - v[0, 1]) - (u[1, 2] - u[1, 0])

    u, v = stored[0], stored[0].astype(float) ** 2
    found = halocline.map_window(shear, u, v, window={"lon": 3, "depth": 3}).compute()
    u, v = TEMP, TEMP.astype(float) ** 2
    due = (v.shift(lon=-1) - v.shift(lon=1)) - (u.shift(depth=-1) - u.shift(depth=1))
    xr.testing.assert_equal(found, due)


def test_the_package_needs_neither_scipy_nor_numba(cluster, stored, tmp_path):
    script = tmp_path / "script.py"
    script.write_text(
        "import sys\n"
        "sys.modules.update(scipy=None, numba=None)\n"
        f"sys.path.insert(0, {str(Path(halocline.__file__).parents[1])!r})\n"
        "import halocline, numpy as np\n"
        f"rain = halocline.connect({str(cluster.dir)!r})[{stored[1].name!r}]\n"
        "print(halocline.apply_ufunc(lambda x: np.round(x) + 1, rain).max().item())\n"
    )
    printed = subprocess.run([sys.executable, script], capture_output=True, text=True, check=False)
    assert printed.stdout == f"{RAIN.round().max().item() + 1}\n", printed.stderr


@NEWEST
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_the_manuals_examples_give_what_xarray_gives(stored, tmp_path):
    code = python_of(PAGE.partition("## A step")[0])
    (path := tmp_path / "page.py").write_text(code)
    found = {"halocline": halocline, "np": np, "temp": stored[0], "rain": stored[1]}
    wanted = {"halocline": xr, "np": np, "temp": TEMP, "rain": RAIN}
    for names in (found, wanted):
        exec(compile(code, path, "exec"), names)
    results = [name for name, it in found.items() if type(it) is halocline.Plan]
    assert len(results) >= 5
    for name in results:
        xr.testing.assert_allclose(run(found[name]).compute(), wanted[name], rtol=1e-4, atol=1e-7)


def test_the_manuals_other_examples_run(stored, tmp_path):
    code = python_of(PAGE.partition("## A step")[2])
    (path := tmp_path / "page.py").write_text(code)
    names = {"halocline": halocline, "np": np, "temp": stored[0], "rain": stored[1]}
    exec(compile(code, path, "exec"), names)
    assert names["runoff"].min().item() == 0 < names["soil"].max().item() <= 150
    around = TEMP.rolling(lat=3, lon=3, center=True).construct(lat="y", lon="x")[:, :, :, 1:-1]
    due = around.median(["y", "x"])
    xr.testing.assert_allclose(names["median"].compute()[..., 1:-1], due)


def test_an_array_that_is_passed_twice_may_not_be_changed(stored):
    def raises_first(first, second):
        first += 1
        return first + second

    with pytest.raises(halocline.Unsupported, match="argument 1, which is passed twice"):
        halocline.apply_ufunc(raises_first, stored[0], stored[0])
