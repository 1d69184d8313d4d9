"""Exports from Python and to NetCDF read back as the array that they came from."""

import multiprocessing
import os
import signal
import subprocess
import time
from pathlib import Path

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import assert_same, fresh, pause, run, sea

TYPES = ["?", "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]


@pytest.mark.parametrize("dtype", TYPES)
def test_netcdf_holds_every_type(client: halocline.Client, tmp_path: Path, dtype: str) -> None:
    size = np.dtype(dtype).itemsize
    cells = np.random.default_rng(1).integers(0, 2 if dtype == "?" else 256, 315 * size, np.uint8)
    values = cells.view(dtype).reshape(5, 7, 9)
    array = client.put(fresh(), values)
    array.to_netcdf(tmp_path / "a")
    assert_same(xr.load_dataarray(tmp_path / "a", engine="netcdf4").values, values)
    is_classic = dtype in ("?", "i1", "i2", "i4", "f4", "f8")
    assert (tmp_path / "a").read_bytes()[:4] == (b"CDF\x02" if is_classic else b"CDF\x05")


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
@pytest.mark.parametrize("key", [{}, {"lat": 3, "site": 2}, {"time": 1, "lat": 1, "lon": 1}])
def test_labels_follow_an_output_into_files(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, calendar: str, key: dict[str, int]
) -> None:
    data = sea().expand_dims(site=["oslo", "", "tromsø"], axis=1)
    data = data.assign_coords(
        time=xr.date_range("2007", periods=90, freq="36h", calendar=calendar),
        area=(("lon", "lat"), np.arange(2400.0).reshape(60, 40), {"units": "m2"}),
        wet=data.lat > 0,
        lead=pd.Timedelta("6h"),
    ).assign_attrs(title="Å 海", count=3, big=1 << 40, weight=0.1, bounds=[-1.5, 2], empty="")
    array = run(client.put(fresh(), data).ffill("time").isel(time=slice(5, None)).isel(key))
    array.to_zarr(tmp_path / "a.zarr")
    cluster.run("export", array.name, tmp_path / "a.nc")
    cluster.run("import", tmp_path / "a.nc", again := fresh())
    expected = array.to_xarray().load()
    assert "history" in expected.attrs
    xr.testing.assert_identical(xr.load_dataarray(tmp_path / "a.nc"), expected)
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "a.zarr")[array.name], expected)
    xr.testing.assert_equal(client[again].to_xarray(), expected)


@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_a_selection_is_exported(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, ending: str
) -> None:
    data = sea().expand_dims(site=["oslo", "tromsø"], axis=1)
    array = run(client.put(fresh(), data, chunks=(7, 1, 16, 16)).isel(time=slice(5, None), site=1))
    path = tmp_path / f"a.{ending}"
    cluster.run("export", array.name, path, "--sel", "time=2007-02", "--isel", "lat=3,lon=9:50")
    due = array.to_xarray().sel(time="2007-02").isel(lat=3, lon=slice(9, 50))
    xr.testing.assert_identical(xr.load_dataarray(path), due)


def test_netcdf_is_written_in_parts(client: halocline.Client, tmp_path: Path) -> None:
    values = np.arange(3 * 1500 * 1501, dtype=np.float32).reshape(3, 1500, 1501)
    values[1, 2, 3] = np.nan
    array = client.put("-" + fresh(), values)
    array.to_netcdf(tmp_path / "a.nc")
    with netCDF4.Dataset(tmp_path / "a.nc") as file:
        read = file[array.name][:]
    assert read.mask.sum() == 1
    assert_same(read.filled(np.nan), values)


def test_an_export_replaces_only_its_own_kind_when_told_to(
    client: halocline.Client, tmp_path: Path
) -> None:
    first, second = client.put(fresh(), [1.0]), client.put(fresh(), [2.0])
    path, notes = tmp_path / "a.nc", tmp_path / "notes.nc"
    notes.write_text("mine")
    first.to_netcdf(path)
    with pytest.raises(halocline.Conflict, match="overwrite=True"):
        second.to_netcdf(path)
    with pytest.raises(halocline.Conflict, match="not a NetCDF file"):
        second.to_netcdf(notes, overwrite=True)
    second.to_netcdf(path, overwrite=True)
    client.delete(first.name, purge=True)
    with pytest.raises(halocline.Gone):
        first.to_netcdf(path, overwrite=True)
    assert xr.load_dataarray(path).values.tolist() == [2.0]
    assert sorted(tmp_path.iterdir()) == [path, notes]


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGKILL])
def test_a_stopped_export_leaves_no_netcdf_file(
    own_cluster: Cluster, tmp_path: Path, stop: signal.Signals
) -> None:
    own_cluster.run("generate", "sea", "--shape", "time=256,lat=256,lon=512")
    (folder := tmp_path / "out").mkdir()
    command = [*own_cluster.run("ls").args[:1], "export", "sea", folder / "a.nc"]
    with subprocess.Popen([*command, "--cluster", own_cluster.dir]) as export:
        while not any(folder.iterdir()) and export.poll() is None:
            time.sleep(0.001)
        os.kill(export.pid, stop)
    assert export.returncode != 0
    left = list(folder.iterdir())
    assert len(left) == (stop == signal.SIGKILL)
    assert folder / "a.nc" not in left
    assert not any(it.read_bytes().startswith(b"CDF") for it in folder.rglob("*") if it.is_file())


def test_an_interrupted_export_leaves_nothing(own_cluster: Cluster, tmp_path: Path) -> None:
    array = halocline.connect(own_cluster.dir).generate("sea", {"t": 256, "y": 256, "x": 512})
    (folder := tmp_path / "out").mkdir()

    def interrupt_once_begun(*_: object) -> None:
        if any(folder.iterdir()):
            signal.setitimer(signal.ITIMER_REAL, 0)
            raise KeyboardInterrupt

    handler = signal.signal(signal.SIGALRM, interrupt_once_begun)
    # Some of the parts wait for this node, so the export is still running when it is interrupted.
    paused = next(it for it in own_cluster.file["nodes"] if it["url"] != array._session.url)
    pause(paused["pid"])
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
        with pytest.raises(KeyboardInterrupt):
            array.to_zarr(folder / "a.zarr")
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, handler)
        os.kill(paused["pid"], signal.SIGCONT)
    assert not any(folder.iterdir())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_exports_too(client: halocline.Client, tmp_path: Path) -> None:
    values = np.arange(2_000_000.0).reshape(200, -1)
    array = client.put(fresh(), values, chunks=(10, 5000))

    def export(name: str) -> None:
        array.to_zarr(tmp_path / f"{name}.zarr")
        array.to_netcdf(tmp_path / f"{name}.nc")

    export("parent")
    child = multiprocessing.get_context("fork").Process(target=export, args=["child"])
    child.start()
    child.join(120)
    child.kill()
    assert child.exitcode == 0
    for name in ("child.zarr", "child.nc"):
        assert_same(xr.load_dataarray(tmp_path / name).values, values)
