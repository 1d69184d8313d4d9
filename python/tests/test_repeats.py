"""No time is stored twice, however it is labelled or written, and no sound step is refused."""

import itertools
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray.coders import CFDatetimeCoder

import halocline
from conftest import Cluster
from support import fresh

pytestmark = pytest.mark.filterwarnings("ignore:Times can't be serialized")

DAYS = pd.date_range("2020-01-01T12:00", periods=40).values.astype("M8[ns]")
HOUR, NANOSECOND = np.timedelta64(3600 * 10**9, "ns"), np.timedelta64(1, "ns")
NAT = np.datetime64("NaT", "ns")
DECLARED = {"standard_name": "time"}


def steps(dim: str = "record", **labels: Any) -> xr.DataArray:
    """Each label is a scalar, values along the dimension, or those and their attributes."""
    along = {k: it if isinstance(it, tuple) else (it,) for k, it in labels.items()}
    coords = {k: ((dim,)[: np.ndim(it[0])], *it) for k, it in along.items()}
    count = max(np.size(it[0]) for it in along.values())
    return xr.DataArray(np.ones(count), coords, dim, "rain")


def written(part: xr.DataArray, units: str, dtype: str) -> xr.DataArray:
    """With the numbers that a file would hold for its time."""
    time = xr.Variable(part.time.dims, part.time.values, {}, {"units": units, "dtype": "f8"})
    numbers = CFDatetimeCoder().encode(time)
    return part.assign_coords(time=(time.dims, numbers.values.astype(dtype), numbers.attrs))


class Archive:
    def __init__(
        self, client: halocline.Client, first: xr.DataArray, key: str | None = None
    ) -> None:
        self.client, self.name, self.dim = client, fresh(), str(first.dims[0])
        client.put(self.name, first, key=key)

    def takes(self, part: xr.DataArray) -> halocline.Array:
        return self.client.put(self.name, part, append_dim=self.dim)

    def refuses(self, part: xr.DataArray) -> None:
        with pytest.raises(halocline.Invalid, match="already has"):
            self.takes(part)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("time", ["time", "obs_time"])
@pytest.mark.parametrize("label", ["product_time", "erstellt", "batch_id"])
@pytest.mark.parametrize("is_scalar", [False, True])
def test_a_day_that_is_issued_again_is_refused(
    client: halocline.Client, count: int, time: str, label: str, is_scalar: bool
) -> None:
    def issue(days: Any, night: int) -> xr.DataArray:
        stamps = np.arange(40) if label == "batch_id" else DAYS
        stamp = stamps[night] if is_scalar else stamps[night : night + len(days)]
        return steps(**{time: days, label: stamp})

    archive = Archive(client, issue(DAYS[:count], 10), None if label == "batch_id" else time)
    archive.refuses(issue(DAYS[count - 1 : count], 20))
    archive.refuses(issue(DAYS[count - 1 : count + 1], 20))
    archive.takes(issue(DAYS[count : count + 1], 20))
    archive.refuses(issue(DAYS[:1], 30))


@pytest.mark.parametrize("label", ["record", "stamp"])
def test_a_record_of_days_takes_none_again_under_a_new_number(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, label: str
) -> None:
    def days(which: list[int], numbers: Any) -> xr.DataArray:
        return steps(time=DAYS[which], **{label: numbers})

    archive = Archive(client, days([0, 1], [0, 1]))
    archive.refuses(days([1], [2]))
    archive.takes(days([2], [2]))
    days([0, 1], [0, 1]).to_netcdf(tmp_path / "a.nc")
    days([1], [2]).to_netcdf(tmp_path / "b.nc")
    assert "both have" in cluster.run("import", tmp_path / "*.nc", fresh(), check=False).stderr


def test_a_series_is_not_ordered_by_when_its_files_were_made(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    for file, day in enumerate([0, 0, 1]):
        part = steps(obs_time=DAYS[[day]], product_time=DAYS[9 - file])
        part.to_netcdf(tmp_path / f"{file}.nc")
    flags, name = ["--concat-dim=record", "--key=obs_time"], fresh()
    for count, cause in enumerate(["--concat-dim", "--key"]):
        assert (
            cause
            in cluster.run("import", tmp_path / "[12].nc", name, *flags[:count], check=False).stderr
        )
    assert (
        "both have" in cluster.run("import", tmp_path / "[01].nc", name, *flags, check=False).stderr
    )
    cluster.run("import", tmp_path / "[12].nc", name, *flags)
    np.testing.assert_array_equal(client[name].obs_time, DAYS[:2])


@pytest.mark.parametrize("labels", [{}, {"lead": HOUR * np.arange(2)}])
@pytest.mark.parametrize("is_stamped", [False, True])
def test_a_run_with_a_scalar_reference_time_is_appended_once(
    client: halocline.Client, labels: dict[str, Any], is_stamped: bool
) -> None:
    def run(day: int, night: int) -> xr.DataArray:
        stamp = {"processing_time": DAYS[night]} if is_stamped else {}
        return steps(reference_time=DAYS[day], **labels, **stamp)

    archive = Archive(
        client, run(0, 10), ",".join(["reference_time", *labels]) if labels or is_stamped else None
    )
    archive.refuses(run(0, 11))
    archive.takes(run(1, 12))
    archive.refuses(run(1, 13))


FORMS = [
    ("seconds since 1970-01-01", "f4"),
    ("days since 1950-01-01", "f4"),
    ("hours since 1900-01-01", "f4"),
    ("minutes since 2020-01-01", "i8"),
]


@pytest.mark.parametrize(("first", "second"), list(itertools.permutations(FORMS, 2)))
@pytest.mark.parametrize("dim", ["time", "record"])
def test_a_time_is_known_in_any_type_and_units(
    client: halocline.Client, first: tuple[str, str], second: tuple[str, str], dim: str
) -> None:
    times = DAYS[:5] + HOUR // 60 * np.array([7, 0, 13, 29, 41])
    data = steps(dim, time=times, station=["a"] * 5)
    archive = Archive(client, data[:1])
    for step in range(1, 5):
        archive.takes(written(data[[step]], *first))
        archive.refuses(again := written(data[[step]], *second))
        archive.refuses(xr.decode_cf(again.to_dataset()).rain)
    assert client.put(archive.name, 2 * again, region="auto").read().tolist() == [1, 1, 1, 1, 2]


def forecast(day: int, lead: bool) -> xr.DataArray:
    labels: dict[str, Any] = {"lead": 24 * HOUR * np.arange(3)} if lead else {}
    return steps(valid_time=(DAYS[day : day + 3], DECLARED), reftime=DAYS[day], **labels)


SOUND = {
    "beside an index": [steps("time", time=DAYS[[n]], obs_time=DAYS[[n % 2]]) for n in range(4)],
    "forecasts": [forecast(day, lead=False) for day in range(3)],
    "forecasts with leads": [forecast(day, lead=True) for day in range(3)],
    "unnamed runs": [steps(time=DAYS[n : n + 3], t0=DAYS[n]) for n in range(3)],
    "one run": [steps(lead=[HOUR * n], reference_time=DAYS[0]) for n in range(3)],
    "stations": [steps(time=DAYS[:2], station=[it] * 2, product_time=DAYS[5]) for it in "abc"],
    "receivers": [steps("obs", time=DAYS[n : n + 2], receiver=[n, n]) for n in range(3)],
    "an epoch": [steps("time", product_time=DAYS[n], epoch=DAYS[9]) for n in range(3)],
    "members": [steps("member", init=DAYS[:1], file=[it]) for it in "abc"],
    "late days": [steps(time=DAYS[[n]], product_time=DAYS[[9]]) for n in (0, 2, 1)],
    "missing times": [steps(time=[NAT, DAYS[n]], product_time=DAYS[n]) for n in range(3)],
    "missing beside an index": [
        steps("time", time=DAYS[[n]], seen=[it]) for n, it in enumerate([DAYS[0], NAT, DAYS[1]])
    ],
}
#: The others need no key.
KEYS = {
    "forecasts": "reftime,valid_time",
    "forecasts with leads": "reftime,lead",
    "unnamed runs": "t0,time",
    "one run": "reference_time,lead",
    "stations": "time,station",
    "receivers": "time,receiver",
    "an epoch": "product_time",
    "members": "file",
    "late days": "time",
    "missing times": "time",
}


@pytest.mark.parametrize("case", SOUND)
def test_sound_steps_are_each_appended_once(client: halocline.Client, case: str) -> None:
    first, *others = SOUND[case]
    archive = Archive(client, first, KEYS.get(case))
    for part in others:
        stored = archive.takes(part)
        archive.refuses(part)
    whole = xr.concat(SOUND[case], archive.dim, coords="different", compat="equals")
    xr.testing.assert_equal(stored.to_xarray(), whole)


def test_a_series_may_lack_some_times(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    whole = steps(record=np.arange(5), time=[*DAYS[:2], NAT, NAT, DAYS[2]])
    for n in range(5):
        time = [np.nan if n in (2, 3) else 0], {"units": f"days since {DAYS[min(n, 2)]}"[:30]}
        steps(record=[n], time=time).to_netcdf(tmp_path / f"{n}.nc")
    cluster.run("import", tmp_path / "*.nc", name := fresh())
    xr.testing.assert_equal(client[name].to_xarray(), whole)


UNITS = ["days since 2020-01-01", "days since 1900-01-01", "seconds since 1970-01-01"]
TICKS = DAYS[:8] + NANOSECOND * np.array([1, 123_456_789, 377, 210, 499, 5_000_190, 640, 333])


def ticks(encoding: dict[str, str], times: Any = TICKS) -> xr.DataArray:
    data = steps("time", time=times)
    data.time.encoding.update(encoding)
    return data


@pytest.mark.parametrize("units", UNITS)
@pytest.mark.parametrize("stored", [{}, {"dtype": "float64"}, {"dtype": "float32"}])
@pytest.mark.parametrize("times", [TICKS, DAYS[0] + NANOSECOND * np.arange(8)])
def test_put_keeps_nanoseconds(
    client: halocline.Client, units: str, stored: dict[str, str], times: Any
) -> None:
    data = ticks({"units": units} | stored, times)
    np.testing.assert_array_equal(Archive(client, data[:4]).takes(data[4:]).time, times)


@pytest.mark.parametrize("units", UNITS)
def test_an_archive_that_lost_its_nanoseconds_takes_no_time_again(
    client: halocline.Client, units: str
) -> None:
    data = ticks({"units": units})
    for count in range(1, 8):
        archive = Archive(client, written(data[:count], units, "f8"))
        archive.refuses(data[[count - 1]])
        assert (client[archive.name] - data[:count]).shape == (count,)
        assert archive.takes(data[[count]]).time[-1] == TICKS[count]


def test_nanoseconds_join_days_since_long_ago(client: halocline.Client) -> None:
    archive = Archive(client, steps("time", time=([100_000], {"units": "days since 1700-01-01"})))
    np.testing.assert_array_equal(archive.takes(ticks({})).time[1:], TICKS)


def test_later_parts_agree_on_coordinates_that_the_array_lacks(client: halocline.Client) -> None:
    def day(number: int, **changes: Any) -> xr.DataArray:
        coords = {"time": DAYS[[number]], "lat": [0.1, 0.2], "depth": 1.0} | changes
        return xr.DataArray(np.ones((1, 2)), coords, ("time", "lat"))

    bare = day(0).drop_vars(["time", "lat", "depth"])
    archive = Archive(client, bare)
    archive.takes(day(1))
    archive.takes(bare)
    archive.refuses(day(1))
    for moved in (day(2, depth=200.0), day(2, lat=[0.2, 0.1])):
        with pytest.raises(halocline.Invalid, match="other values than an earlier part's"):
            archive.takes(moved)
    archive.takes(day(2, lat=np.array([0.1, 0.2], "f4"), depth=1))


@pytest.mark.parametrize("label", ["start_time", "base_time"])
def test_a_files_first_time_does_not_make_it_a_forecast(
    client: halocline.Client, label: str
) -> None:
    def days(start: int, stop: int) -> xr.DataArray:
        return steps("record", time=(DAYS[start:stop], DECLARED), **{label: DAYS[start]})

    archive = Archive(client, days(0, 3), "time")
    archive.takes(days(3, 6))
    archive.refuses(days(4, 6))
    archive.refuses(days(5, 8))


def test_the_next_float32_is_another_time(client: halocline.Client) -> None:
    def minute(number: int) -> xr.DataArray:
        counts = np.array([15_778_080 + number], "f4")
        return steps("time", time=(counts, {"units": "minutes since 1990-01-01"}))

    archive = Archive(client, minute(0))
    for number in (1, 2):
        archive.takes(last := xr.decode_cf(minute(number).to_dataset()).rain)
        archive.refuses(last)
    assert client.put(archive.name, 2 * last, region="auto").read().tolist() == [1, 1, 2]
