"""Cases at the edges of the client's guards: on fills, threads, positions and repeated writes."""

import fcntl
import multiprocessing
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import dask.array
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
from conftest import Cluster, started
from support import fresh, location


def series(count: int, dtype: str = "float32", start: str = "2000") -> xr.DataArray:
    times = pd.date_range(start, periods=count, freq="h", unit="s")
    return xr.DataArray(np.arange(count, dtype=dtype) / 3, {"time": times}, ["time"], "v")


@pytest.mark.parametrize(("dtype", "fill"), [("int32", -2147483647), ("float64", 1e20)])
def test_put_masks_a_fill_that_the_unpacked_type_cannot_hold(
    client: halocline.Client, tmp_path: Path, dtype: Any, fill: float
) -> None:
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.createDimension("x", 3)
        variable = file.createVariable("v", dtype, ("x",), fill_value=fill)
        variable.scale_factor = np.float32(0.01)
        variable[:] = np.ma.masked_equal([1.0, 2, 3], 2)
    with xr.open_dataarray(tmp_path / "a.nc") as cells:
        assert np.isnan(client.put(fresh(), cells).read()[1])


def test_a_dataarray_in_dask_does_not_take_a_stored_array_by_position(
    client: halocline.Client,
) -> None:
    mask = xr.DataArray([[False, False], [True, True]], dims=["lat", "lon"])
    cells = xr.DataArray([[1.0, 2], [3, 4]], dims=["lon", "lat"])
    stored = client.put(fresh(), mask)
    with suppress(halocline.Invalid):
        assert cells.chunk().where(stored).compute().equals(cells.where(mask))


class Unsafe:
    """Cells that notice a second reader."""

    shape, ndim, dtype = (16, 256, 256), 3, np.dtype("float32")

    def __init__(self) -> None:
        self.reader, self.has_clashed = threading.Lock(), False

    def __getitem__(self, key: Any) -> NDArray[Any]:
        self.has_clashed |= self.reader.locked()
        with self.reader:
            time.sleep(0.02)
            return np.asarray(np.ones(self.shape, self.dtype)[key])


def test_a_source_inlined_in_a_dask_graph_is_read_by_one_thread(client: halocline.Client) -> None:
    source = Unsafe()
    cells = dask.array.from_array(source, (16, 32, 32), name=False, inline_array=True)
    client.put(fresh(), cells, chunks=(16, 32, 32))
    assert not source.has_clashed


def test_two_waiters_on_an_append_that_lost_a_race_append_it_once(tmp_path: Path) -> None:
    (files := tmp_path / "files").mkdir()
    (tmp_path / "places.toml").write_text(location(files))
    cells = xr.DataArray(np.ones((1, 300, 300)), dims=["step", "y", "x"], name="v")
    cells.to_netcdf(files / "a.nc")
    with (
        started(tmp_path / "cluster", "--locations", tmp_path / "places.toml") as cluster,
        ThreadPoolExecutor(2) as pool,
    ):
        client = halocline.connect(cluster.dir)
        for name in (client.put(fresh(), cells).name for _ in range(10)):
            append = partial(client.import_files, name, append_dim="step", key="none")
            jobs = list(pool.map(append, [f"file://{files}/a.nc"] * 2))
            for job in jobs:
                list(pool.map(halocline.Job.result, [job, job]))
            assert client[name].sizes["step"] == 3


def test_a_resumed_append_is_not_called_done_once_the_array_is_rebuilt(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    name, hours = fresh(), series(3)
    hours[2:].to_netcdf(tmp_path / "last.nc")
    client.put(name, hours[1:2])
    command = ["import", str(tmp_path / "last.nc"), name, "--append-dim", "time"]
    # A full pipe holds the command between its commit and its report.
    unread, full = os.pipe()
    os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    binary = os.environ.get("HALOCLINE_BIN", "halocline")
    with subprocess.Popen([binary, "--cluster", cluster.dir, *command], stdout=full) as first:
        while client[name].version == 1 and first.poll() is None:
            time.sleep(0.05)
        first.kill()
    os.close(unread)
    os.close(full)
    client.delete(name)
    client.put(name, hours[:2])
    assert cluster.run(*command, check=False).returncode or client[name].shape == (3,)


def test_an_integral_along_months_takes_them_as_numbers(client: halocline.Client) -> None:
    months = xr.Variable("t", [0, 1, 3], {"units": "months since 2000-01-01"})
    stored = client.put(fresh(), xr.DataArray([1.0, 2, 4], {"t": months}, ["t"]))
    assert stored.integrate("t").item() == 7.5


def test_a_coordinate_is_assigned_along_eight_years_of_hours(client: halocline.Client) -> None:
    stored = client.put(fresh(), series(70_000))
    assert stored.assign_coords(month=stored.time.dt.month).count().item() == 70_000


def test_put_takes_dates_whose_encoding_has_finer_units(client: halocline.Client) -> None:
    cells = series(3)
    cells.time.encoding["units"] = "milliseconds since 2000-01-01"
    assert (client.put(fresh(), cells).time.values == cells.time.values).all()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_process_forked_during_a_put_can_put(client: halocline.Client) -> None:
    is_reading, may_end = threading.Event(), threading.Event()

    class Held(Unsafe):
        def __getitem__(self, key: Any) -> NDArray[Any]:
            is_reading.set()
            may_end.wait()
            return super().__getitem__(key)

    child = multiprocessing.get_context("fork").Process(target=client.put, args=(fresh(), Unsafe()))
    with ThreadPoolExecutor(1) as pool:
        pool.submit(client.put, fresh(), Held())
        assert is_reading.wait(30)
        child.start()
        may_end.set()
    child.join(20)
    child.kill()
    assert child.exitcode == 0
