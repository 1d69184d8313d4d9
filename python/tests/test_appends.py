"""Appending to arrays and replacing parts of them, from Python and from the command line."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster


def sea(days: int = 40, start: str = "2001-01-01") -> xr.DataArray:
    values = np.random.default_rng(days).normal(size=(days, 6, 8)).astype("float32")
    coords: dict[str, Any] = {
        "time": pd.date_range(start, periods=days),
        "lat": np.linspace(50, 0, 6),
        "lon": np.arange(8.0),
        "final": ("time", np.arange(days) % 2),
        "area": (("lat", "lon"), np.arange(48.0).reshape(6, 8)),
    }
    return xr.DataArray(values, coords, ("time", "lat", "lon"), attrs={"units": "degC"})


def check(stored: halocline.Array, expected: xr.DataArray) -> None:
    xr.testing.assert_equal(stored.to_xarray().load(), expected)


def test_monthly_means_follow_an_archive(client: halocline.Client) -> None:
    whole = sea(70)
    client.put("archive", whole[:57])
    for start, stop in [(57, 59), (59, 60), (60, 70)]:
        archive = client.put("archive", whole[start:stop], append_dim="time")
        means = archive.resample(time="MS").mean().submit("months").result()
        expected = whole[:stop].resample(time="MS").mean()
        xr.testing.assert_allclose(means.to_xarray(), expected, atol=1e-6)


def test_other_means_of_an_archive_do_not_hide_its_monthly_ones(client: halocline.Client) -> None:
    whole = sea(3001)
    archive = client.put("decade", whole[:-1], chunks={"time": 1})
    archive.resample(time="MS").mean().submit("each-month").result()
    others = [archive, archive.resample(time="YS"), archive.groupby("time.month")]
    for number, other in enumerate(others):
        other.mean("time").submit(f"other-means{number}").result()
    archive = client.put("decade", whole[-1:], append_dim="time")
    job = archive.resample(time="MS").mean().submit("each-month")
    xr.testing.assert_allclose(
        job.result().to_xarray(), whole.resample(time="MS").mean(), atol=1e-6
    )
    assert job.stats["chunks_reused"] > 0


def test_appends_to_an_output_leave_its_history(client: halocline.Client) -> None:
    whole = sea()
    output = (client.put("part", whole[:38]) + 0).submit("joined").result()
    for day in (38, 39):
        assert client.put("joined", whole[day], append_dim="time").history == output.history


def test_appends_join_cells_and_times_in_any_units(client: halocline.Client) -> None:
    whole = sea()
    noon = whole.time.values.copy()
    noon[-1] += np.timedelta64(12, "h")
    whole = whole.assign_coords(time=noon)
    first = client.put("grows", whole[:1], chunks={"time": 3})
    client.put("grows", whole[1], append_dim="time")
    client.put("grows", whole[2:39].transpose(), append_dim="time")
    last = client.put("grows", whole[39:], append_dim="time")
    check(last, whole)
    check(first, whole[:1])
    assert (last.version, last.chunks) == (first.version + 3, first.chunks)
    assert last.made_by["ranges"] == [[39, 40], [0, 6], [0, 8]]


def test_an_append_may_follow_any_dimension_or_an_output(client: halocline.Client) -> None:
    whole = sea()
    client.put("wide", whole[:, :2])
    check(client.put("wide", whole[:, 2:], append_dim="lat"), whole)
    client["wide"].isel(time=slice(5, 30)).submit("cut").result()
    cut = client.put("cut", whole[30:], append_dim="time")
    check(cut, whole[5:])
    whole[7] += 1
    check(client.put("cut", whole[7], region="auto"), whole[5:])


@pytest.mark.parametrize("step", [3, slice(3, 4)])
def test_a_scalar_that_changes_comes_to_lie_along_the_dimension(
    client: halocline.Client, step: int | slice
) -> None:
    whole = sea(5).assign_coords(depth=5.0, run=("time", ["old", "old", "old", "new", "old"]))
    client.put("runs", whole[:2].assign_coords(run="old"), overwrite=True)
    check(client.put("runs", whole[2], append_dim="time"), whole[:3].assign_coords(run="old"))
    check(client.put("runs", whole[step], append_dim="time"), whole[:4])
    check(client.put("runs", whole[4], append_dim="time"), whole)


def test_a_region_is_found_by_label_or_given_by_index(client: halocline.Client) -> None:
    whole = sea()
    client.put("mended", whole)
    whole[20:23, 1:4] += 1
    check(client.put("mended", whole[20:23, 1:4], region="auto"), whole)
    whole[-2:] = 7
    check(client.put("mended", whole.values[-2:], region={"time": slice(-2, None)}), whole)


def test_what_does_not_fit_is_refused_and_changes_nothing(client: halocline.Client) -> None:
    whole = sea(41)
    version, day = client.put("strict", whole[:40]).version, whole[40:]
    noleap = xr.date_range("2002-01-01", periods=1, calendar="noleap", use_cftime=True)
    appends = {
        "already has time": whole[39:],
        "does not come after": sea(1, "1999-01-01"),
        "float64, not float32": day.astype("float64"),
        "has 5 cells, not 6": day[:, :5],
        '"lat" has other values': day.assign_coords(lat=day.lat + 1),
        'need a coordinate "time"': day.values,
        "calendar": day.assign_coords(time=noleap),
        "units": day.assign_attrs(units="K"),
        "dimensions": day.rename(lat="y"),
    }
    for cause, values in appends.items():
        with pytest.raises(halocline.Invalid, match=cause):
            client.put("strict", values, append_dim="time")
    regions: dict[str, tuple[Any, Any]] = {
        "append those that are new": (whole[39:], "auto"),
        "side by side": (whole[0:4:2], "auto"),
        "no coordinate": (day.values, "auto"),
        "other values": (whole[3:4], {"time": slice(4, 5)}),
        "append the rest": (whole.values[39:], {"time": slice(39, 41)}),
        "slice of indices": (day, {"time": 3}),
    }
    for cause, (values, region) in regions.items():
        with pytest.raises(halocline.Invalid, match=cause):
            client.put("strict", values, region=region)
    with pytest.raises(halocline.NotFound):
        client.put("never stored", day, append_dim="time")
    assert client["strict"].version == version


def test_writers_that_race_all_land(client: halocline.Client) -> None:
    client.put("busy", np.zeros((4, 3)), dims=["time", "x"])

    def write(number: int) -> None:
        row = np.full((1, 3), float(number))
        if number <= 4:
            client.put("busy", row, region={"time": slice(number - 1, number)})
        else:
            client.put("busy", row, append_dim="time")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, range(1, 9)))
    rows = client["busy"].read()[:, 0].tolist()
    assert rows[:4] + sorted(rows[4:]) == list(range(1, 9))


def test_nightly_files_are_appended_and_replaced(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    whole = sea(4)

    def load(days: xr.DataArray, *flags: str) -> str:
        days.to_dataset(name="sst").to_netcdf(tmp_path / "night.nc")
        done = cluster.run("import", tmp_path / "night.nc", "nightly", *flags, check=False)
        return done.stderr if done.returncode else ""

    assert not load(whole[:2])
    assert not load(whole[2:3], "--append-dim", "time")
    assert "already has time = 2001-01-03," in load(whole[2:3], "--append-dim", "time")
    assert not load(whole[3], "--append-dim", "time")
    whole[1:3] += 1
    assert not load(whole[1:2], "--region", "auto")
    assert not load(whole[2:3], "--region", "time=2:3")
    check(client["nightly"], whole)
