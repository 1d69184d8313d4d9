"""Series, appends and regions agree on an array's times."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from importing import READERS, Importer, importer
from support import fresh


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("times")) as running:
        yield running


def hours(first: int, count: int = 2) -> pd.DatetimeIndex:
    return pd.Timestamp(2020, 1, 1) + pd.to_timedelta(np.arange(first, first + count), "h")


def rain(first: int, count: int = 2, **more: Any) -> xr.DataArray:
    """Laid out as WRF's files are. Each cell holds its hour."""
    cells = np.arange(first, first + count, dtype="f4")[:, None]
    coords = {"XTIME": ("Time", hours(first, count)), **more}
    return xr.DataArray(cells, coords, ("Time", "x"), "rain")


@pytest.mark.parametrize("reader", READERS)
def test_an_auxiliary_time_is_not_appended_twice(site: Importer, reader: str) -> None:
    for first in range(5):
        rain(first).to_netcdf(site.folder / f"rain{first}.nc")
    name = site.load(f"{reader}{site.folder}/rain[02].nc").name
    for first in [0, 2, 3]:
        source = f"{reader}{site.folder}/rain{first}.nc"
        assert "already has" in site.refusal(source, "--append-dim=Time", name=name)
    site.cluster.run("import", f"{reader}{site.folder}/rain4.nc", name, "--append-dim=Time")
    assert site.client[name].read().ravel().tolist() == [0, 1, 2, 3, 4, 5]


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4", "zarr"])
def test_a_series_passes_over_files_without_records(site: Importer, reader: str, form: Any) -> None:
    stem = site.path()
    for place, part in enumerate([rain(0)[:0], rain(0), rain(2)[:0], rain(2)]):
        part.XTIME.encoding.update(units="hours since 2020-01-01", dtype="f8")
        if form == "zarr":
            part.to_zarr(f"{stem}-{place}", consolidated=False)
        else:
            part.to_netcdf(f"{stem}-{place}", format=form, unlimited_dims=["Time"])
    assert site.load(f"{reader}{stem}-*").read().ravel().tolist() == [0, 1, 2, 3]
    for only_empty in ["0", "[02]"]:
        assert "is empty" in site.refusal(f"{reader}{stem}-{only_empty}")


def test_a_region_is_found_by_an_auxiliary_time(site: Importer) -> None:
    site.client.put(name := fresh(), rain(0, 5))
    written = site.client.put(name, -rain(2), region="auto")
    assert written.read().ravel().tolist() == [0, 1, -2, -3, 4]


def test_times_as_text_are_not_appended_twice(site: Importer) -> None:
    def day(*names: str) -> xr.DataArray:
        return xr.DataArray(np.ones(len(names)), {"Times": ("Time", list(names))}, ("Time",))

    site.client.put(name := fresh(), day("2020-01-01"))
    site.client.put(name, day("2020-01-02"), append_dim="Time")
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(name, day("2020-01-02"), append_dim="Time")


def test_the_start_of_a_run_may_repeat_while_its_time_moves_on(site: Importer) -> None:
    start = {"start": ("Time", hours(0, 1))}
    site.client.put(name := fresh(), rain(0, 1, **start), key="XTIME")
    site.client.put(name, rain(1, 1, **start), append_dim="Time")
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(name, rain(1, 1, **start), append_dim="Time")


def test_observations_in_no_order_are_appended_but_not_twice(site: Importer) -> None:
    def seen(*steps: int) -> xr.DataArray:
        return xr.DataArray(np.ones(3), {"time": ("obs", hours(0, 9)[list(steps)])}, "obs")

    site.client.put(name := fresh(), seen(2, 0, 3), key="time")
    site.client.put(name, seen(1, 5, 4), append_dim="obs")
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(name, seen(1, 5, 4), append_dim="obs")


@pytest.mark.parametrize(
    ("dim", "labels"),
    [
        ("time", {"year": [2020, 2020, 2021, 2021], "month": [1, 2, 1, 2]}),
        ("time", {"start": hours(0, 2)[[0, 0, 1, 1]], "lead": pd.to_timedelta([0, 6, 0, 6], "h")}),
        ("record", {"time": hours(0, 2)[[0, 1, 1, 1]], "valid_time": hours(0, 4)}),
        ("member", {"init": hours(0, 1)[[0, 0, 0, 0]], "id": [4, 3, 2, 1]}),
        ("station", {"name": [*"abcd"], "time": np.tile(hours(0, 2), (4, 1))}),
    ],
)
def test_steps_that_only_other_labels_tell_apart_are_each_appended_once(
    site: Importer, dim: str, labels: dict[str, Any]
) -> None:
    coords = {name: ((dim, "x")[: np.ndim(it)], it) for name, it in labels.items()}
    data = xr.DataArray(np.ones((4, 2)), coords, (dim, "x"))
    site.client.put(name := fresh(), data[:1], key=list(labels))
    for step in range(1, 4):
        site.client.put(name, data[step : step + 1], append_dim=dim)
        with pytest.raises(halocline.Invalid, match="already has"):
            site.client.put(name, data[step : step + 1], append_dim=dim)


def forecast(steps: list[int]) -> xr.DataArray:
    coords = {"time": hours(0, 1), "step": pd.to_timedelta(steps, "h")}
    run = xr.DataArray(np.ones((1, len(steps))), coords)
    return run.assign_coords(valid_time=run.time + run.step)


@pytest.mark.parametrize("dropped", [[], ["step"], ["valid_time"]])
@pytest.mark.parametrize("runs", [0, slice(None)], ids=["scalar", "dimension"])
def test_a_forecasts_step_is_appended_once(
    site: Importer, dropped: list[str], runs: int | slice
) -> None:
    first, last = (forecast(steps).isel(time=runs).drop_vars(dropped) for steps in ([0, 6], [12]))
    # Beside a scalar time alone, valid times look like the dates on which it was issued.
    key = "valid_time" if (runs, dropped) == (0, ["step"]) else None
    site.client.put(name := fresh(), first, key=key)
    site.client.put(name, last, append_dim="step")
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(name, last, append_dim="step")
