"""Bad input gets an error that names the cause, and leaves nothing half made."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline._backend import Backend
from support import fresh, run, sea


@pytest.fixture(scope="module")
def sst(client: halocline.Client) -> halocline.Array:
    return client.put(fresh(), sea(10, 4, 6))


@pytest.fixture
def output(client: halocline.Client) -> Iterator[str]:
    """A name that the test must leave with no array and no running job."""
    name = fresh()
    yield name
    assert name not in client
    assert all(job.state != "running" for job in client.jobs() if job.output == name)


@pytest.mark.parametrize(
    ("mistake", "cause"),
    [
        (lambda a: a.cumsum("tim"), 'no dimension "tim"; the array has time, lat, lon'),
        (lambda a: a.isel(depth=slice(1)), 'no dimension "depth"'),
        (lambda a: a.isel(time=slice(0, 9, 0)), "stride"),
        (lambda a: a.isel(time=[[3, 4]]), "one dimension"),
        (lambda a: a.isel(time=90), "outside"),
        (lambda a: a.isel(time=3).cumsum("time"), "dropped"),
        (lambda a: a.sel(lon=7), "nearest"),
        (lambda a: a.sel(lon=8, method="nearest", tolerance=1), "within 1"),
        (lambda a: a.sel(lon=8, method="closest"), "nearest"),
        (lambda a: a.sel(time="2007", method="pad", tolerance=1), "36h"),
        (lambda a: a.isel(time=slice("2007")), "use sel"),
        (lambda a: a.isel(time=slice(5, 5)), "empty"),
        (lambda a: a.sel(time=slice("1990", "1991")), "time"),
        (lambda a: a.sel(lat=slice(-30, 30)), "descend"),
        (lambda a: a.cumsum("time", missing="drop"), "skip"),
        (lambda a: a.cumsum("time", dtype=int), "float32 or float64"),
        (lambda a: a.ffill("time", limit=0), "limit"),
        (lambda a: a.ffill("time", limit=-1), "-1"),
        (lambda a: a.smooth("lat"), "two different dimensions"),
        (lambda a: a.smooth(["lat", "lon"], center_weight=np.nan), "nan|float"),
        (lambda a: a.isel(lon=slice(3)).smooth(["lat", "lon"], periodic="lon"), "periodic"),
    ],
)
def test_a_bad_plan(
    sst: halocline.Array,
    output: str,
    mistake: Callable[[halocline.Array], halocline.Plan],
    cause: str,
) -> None:
    with pytest.raises(halocline.Invalid, match=cause):
        mistake(sst).submit(output)


def test_only_selections_can_be_read(sst: halocline.Array) -> None:
    with pytest.raises(halocline.Invalid, match="submit"):
        sst.cummax("time").read()


@pytest.mark.parametrize(
    ("values", "arguments", "cause"),
    [
        (np.zeros(3, np.complex64), {}, "complex64 is not supported"),
        (["a", "b"], {}, "not supported"),
        ("sst.nc", {}, "halocline import"),
        ([[1], [2, 3]], {}, "not an array"),
        (np.zeros((0, 3)), {}, "length"),
        (1.5, {}, "1 to 8 dimensions"),
        (np.zeros((2, 3)), {"dims": ["x"]}, "differ in length"),
        (np.zeros((2, 3)), {"dims": ["x", "x"]}, "twice"),
        (np.zeros(3), {"dims": ["x"], "chunks": {"y": 1}}, "no dimension 'y'"),
        (xr.Dataset({"sst": ((), 1)}), {}, "no variable lies along"),
        (xr.DataArray([1], {"x": [1j]}), {}, "coordinate 'x'"),
    ],
)
def test_a_bad_put(
    client: halocline.Client, output: str, values: Any, arguments: dict[str, Any], cause: str
) -> None:
    with pytest.raises(halocline.Invalid, match=cause):
        client.put(output, values, **arguments)


def test_a_source_that_breaks_cancels_its_upload(client: halocline.Client, output: str) -> None:
    class Breaks:
        shape, dtype = (100_000,), np.dtype(float)

        def __getitem__(self, box: tuple[slice]) -> Any:
            if box[0].stop == self.shape[0]:
                raise OSError("the tape ran out")
            return np.ones(self.shape)[box]

    with pytest.raises(OSError, match="the tape ran out"):
        client.put(output, Breaks())
    (job,) = (job for job in client.jobs() if job.output == output)
    with pytest.raises(halocline.JobCancelled):
        job.result()


def test_a_source_that_changes_type(client: halocline.Client, output: str, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "packed.nc", "w") as file:
        file.createDimension("x", 2)
        packed = file.createVariable("packed", "i2", ["x"])
        packed.scale_factor = 0.5
        packed[:] = [0.5, 1.5]
        with pytest.raises(halocline.Invalid, match="put a DataArray"):
            client.put(output, packed)


def test_a_truncated_file(cluster: Cluster, output: str, tmp_path: Path) -> None:
    path = tmp_path / "cut.nc"
    sea().rename("sst").to_netcdf(path)
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
    done = cluster.run("import", path, output, check=False)
    assert done.returncode != 0
    assert "cut.nc" in done.stderr


def test_an_overflow_fails_the_job(client: halocline.Client, output: str) -> None:
    array = client.put(fresh(), np.array([1, 2, 2**62, 2**62]), ["t"], [2])
    job = array.cumsum("t").submit(output)
    with pytest.raises(halocline.JobFailed, match="overflow") as failure:
        job.result()
    assert (1,) in failure.value.unfinished_chunks
    assert not job.cancel()
    again = client.resubmit(failure.value.job_id)
    assert again.id != job.id
    with pytest.raises(halocline.JobFailed, match="overflow"):
        again.result()


def test_bad_names(cluster: Cluster, client: halocline.Client, sst: halocline.Array) -> None:
    with pytest.raises(halocline.NotFound, match="nowhere"):
        client["nowhere"]
    for name in ("", "sst@latest"):
        with pytest.raises(halocline.Invalid, match="sst@3"):
            client[name]
    with pytest.raises(halocline.Invalid, match="is a cluster"):
        Backend().open_dataset(cluster.dir)
    with pytest.raises(halocline.NotFound):
        client.open(sst.name, version=9)
    with pytest.raises(halocline.NotFound):
        client.job(10**9)
    with pytest.raises(halocline.Invalid, match="may not contain"):
        sst.submit("../up")


def test_tokens(cluster: Cluster, client: halocline.Client, sst: halocline.Array) -> None:
    url, token = cluster.file["url"], client.create_token("ana")
    with pytest.raises(halocline.Unauthenticated, match="token"):
        halocline.connect(url, token=token[:-4] + "zzzz")
    ana = halocline.connect(url, token=token)
    assert run(ana[sst.name].cummax("time")).shape == sst.shape
    with pytest.raises(halocline.Denied, match="administrator"):
        ana.create_token("bo")
