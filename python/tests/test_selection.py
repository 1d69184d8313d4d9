"""Any selection gives what xarray's gives: cells, dimensions, coordinates and attributes."""

import datetime
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from hypothesis import given, settings
from hypothesis import strategies as st

import halocline
from conftest import Cluster
from support import assert_same, fresh, run, sea, without_history

#: Each is a calendar, a start and a step.
CLOCKS = [
    ("standard", "2006-11-20", "5D"),
    ("standard", "2006-12-29T12", "D"),
    ("standard", "2006-12-30", "6h"),
    ("standard", "2005-01-01", "MS"),
    ("standard", "1582-09-20", "2D"),
    ("proleptic_gregorian", "2261-01-01", "MS"),
    ("proleptic_gregorian", "2006-12-31T23:50", "90s"),
    ("julian", "1899-12-01", "5D"),
    ("noleap", "0007-12-01", "5D"),
    ("all_leap", "2006-12-31", "60h"),
    ("360_day", "2006-12-01", "5D"),
]
PERIODS = ["%Y", "%Y-%m", "%Y-%m-%d", "%Y-%m-%dT%H", "%Y-%m-%dT%H:%M", "%Y-%m-%dT%H:%M:%S"]

pytestmark = pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
examples = settings(deadline=None, derandomize=True, database=None)


@cache
def stored(client: halocline.Client, clock: tuple[str, str, str]) -> tuple[Any, xr.DataArray]:
    """An array with every kind of coordinate, and the same as xarray reads it from a file."""
    calendar, start, step = clock
    times = xr.date_range(start, periods=30, freq=step, calendar=calendar, use_cftime=True)
    data = sea(30, 9, 12).expand_dims(station=["oslo", "bergen", "tromsø"], axis=1)
    data = data.expand_dims(lead=pd.to_timedelta([0, 6, 36], "h"), axis=1).assign_coords(
        time=times,
        lat=data.lat.astype(np.float32) / 10,
        area=data[0, 0].drop_vars(data.coords).T.fillna(0).assign_attrs(units="m2"),
        day=("time", np.arange(30)),
        height=2.0,
    )
    data["time"] = xr.coders.CFDatetimeCoder().encode(data.time.variable)
    data = xr.decode_cf(data.to_dataset(name="data"))["data"].load()
    array = client.put(fresh(), data, chunks=(7, 2, 2, 4, 5))
    return array, data.rename(array.name)


def indices(length: int) -> st.SearchStrategy[Any]:
    ends = st.none() | st.integers(-length - 2, length + 2)
    return st.integers(-length - 1, length) | st.builds(slice, ends, ends)


def labels(coord: xr.DataArray, near: bool) -> st.SearchStrategy[Any]:
    """Labels in the forms that users give them, with some that the coordinate lacks."""
    held = st.sampled_from(list(coord.to_index()))
    if coord.name == "station":
        return held
    if coord.name in ("lat", "lon"):
        return held | st.integers(-40, 280).map(lambda quarters: quarters / 4) | st.just(3)
    shifts = st.integers(-90, 90).map(lambda halves: datetime.timedelta(minutes=30 * halves))
    instants = held | st.builds(lambda time, shift: time + shift, held, shifts)
    if coord.name == "lead" or (near and coord.dtype == object):
        return instants
    written = st.builds(lambda time, form: time.strftime(form), instants, st.sampled_from(PERIODS))
    return written | instants | st.sampled_from(list(coord))


@st.composite
def selections(draw: st.DrawFn, data: xr.DataArray) -> Callable[[Any], Any]:
    dim = draw(st.sampled_from([*data.dims, *({"time"} & set(data.dims))]))
    kind = draw(st.sampled_from(["index", "range", "label", "label", "near"]))
    if kind == "index":
        key = draw(indices(data.sizes[dim]))
        return lambda array: array.isel({dim: key})
    options: dict[str, Any] = {}
    if kind == "near" and dim != "station":
        options["method"] = draw(st.sampled_from(["nearest", "nearest", "pad", "bfill"]))
        far = 2.5 if dim in ("lat", "lon") else datetime.timedelta(hours=12)
        options["tolerance"] = draw(st.sampled_from([None, None, far]))
    label = labels(data[dim], near=bool(options))
    key = draw(st.builds(slice, st.none() | label, st.none() | label) if kind == "range" else label)
    return lambda array: array.sel({dim: key}, **options)


def selected(
    draws: st.DataObject, plan: halocline.Plan, data: xr.DataArray
) -> tuple[halocline.Plan, xr.DataArray]:
    """Applies a few selections to both. Where xarray finds nothing, the cluster must refuse."""
    for _ in range(draws.draw(st.integers(1, data.ndim))):
        select, expected = draws.draw(selections(data)), None
        with suppress(KeyError, IndexError):
            expected = select(data)
        if expected is None or expected.size == 0:
            with pytest.raises(halocline.Invalid):
                select(plan).read()
        else:
            plan, data = select(plan), expected
    return plan, data


@pytest.mark.parametrize("clock", CLOCKS, ids="-".join)
@settings(examples, max_examples=40)
@given(draws=st.data())
def test_reads_select_as_xarray_does(
    client: halocline.Client, clock: tuple[str, str, str], draws: st.DataObject
) -> None:
    plan, expected = selected(draws, *stored(client, clock))
    assert plan.sizes == expected.sizes
    assert_same(plan.read(), expected.values)
    xr.testing.assert_identical(plan.to_xarray(), expected)


@settings(examples, max_examples=25)
@given(draws=st.data())
def test_outputs_keep_what_xarray_keeps(client: halocline.Client, draws: st.DataObject) -> None:
    array, expected = stored(client, draws.draw(st.sampled_from([CLOCKS[0], CLOCKS[-1]])))
    # The second job starts from an output whose dimensions may have been dropped.
    for _ in range(2):
        plan: halocline.Plan = array
        if expected.ndim > 0:
            plan, expected = selected(draws, plan, expected)
        if expected.ndim > 0:
            dim = str(draws.draw(st.sampled_from(expected.dims)))
            plan, expected = plan.ffill(dim), expected.copy(data=expected.ffill(dim).values)
        array = run(plan)
        expected = expected.rename(array.name)
        assert_same(array.read(), expected.values)
        xr.testing.assert_identical(without_history(array.to_xarray()), expected)
    served = xr.open_zarr(array.zarr_url(), chunks=None)[array.name]
    xr.testing.assert_identical(without_history(served), expected)


def test_one_cell_is_an_array_with_no_dimensions(client: halocline.Client) -> None:
    data = sea(9, 4, 6).fillna(1)
    cell = run(client.put(fresh(), data).cumsum("time").isel(time=-1, lat=1, lon=2))
    expected = data.cumsum("time").assign_coords(time=data.time)[-1, 1, 2]
    assert (cell.dims, cell.shape, cell.chunks, cell.grid_origin) == ((), (), (), ())
    assert_same(cell.read(), expected.values)
    xr.testing.assert_equal(cell.to_xarray(), expected)
    xr.testing.assert_equal(xr.open_zarr(cell.zarr_url())[cell.name], expected)


def test_the_command_line_selects_as_python_does(
    cluster: Cluster, client: halocline.Client
) -> None:
    data, source, output = sea().expand_dims(depth=[0.5, 10]), fresh(), fresh()
    client.put(source, data)
    flags = ["--isel", "depth=-1", "--sel", "time=2007-01:2007-02,lat=31", "--method", "nearest"]
    cluster.run("ffill", source, output, "--dim", "time", *flags, "--tolerance", 2)
    expected = data.isel(depth=-1).sel(time=slice("2007-01", "2007-02"))
    expected = expected.sel(lat=31, method="nearest").ffill("time")
    xr.testing.assert_equal(client[output].to_xarray(), expected)


def test_history_lists_every_job_that_led_here(client: halocline.Client) -> None:
    source = client.put(fresh(), sea().assign_attrs(history="measured"))
    filled = run(source.sel(time="2007-01").ffill("time", limit=7))
    heat = run(filled.isel(lat=3, lon=slice(2, None)).cumsum("time"))
    client.delete(filled.name, purge=True)
    assert heat.attrs["history"].splitlines() == [
        "measured",
        f'halocline: {filled.name} = {source.name}@1.sel(time="2007-01")'
        '.ffill(dim="time", limit=7)',
        f"halocline: {heat.name} = {filled.name}@1.isel(lat=3, lon=2:)"
        '.cumsum(dim="time", missing="skip")',
    ]
    assert heat.to_xarray().attrs == heat.attrs
