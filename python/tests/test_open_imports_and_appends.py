"""Open bugs in imports and appends."""

import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
from careless_bucket import careless
from conftest import Cluster
from importing import importer
from storage import BUCKET
from support import fresh


@pytest.mark.xfail(reason="one missing time makes the others float64", strict=True)
def test_a_missing_time_does_not_round_the_others(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    path, name = tmp_path / "a.nc", fresh()
    times = np.array(["2020-01-01", "2023-05-06T07:08:09.123456789", "NaT"], "M8[ns]")
    xr.Dataset({"seen": ("x", times)}).to_netcdf(path)
    counts = xr.load_dataset(path, decode_cf=False)["seen"].values
    # A refusal is no wrong answer.
    if cluster.run("import", path, name, check=False).returncode == 0:
        assert int(client[name].read()[1]) == int(counts[1])


@pytest.mark.xfail(reason="a missing time is taken for a cell out of range", strict=True)
def test_an_append_of_a_missing_time_blames_no_valid_range(
    cluster: Cluster, tmp_path: Path
) -> None:
    name = fresh()
    for day, wait in enumerate(["1", "NaT"]):
        waits = np.array([wait], "m8[D]").astype("m8[ns]")
        xr.Dataset({"wait": ("time", waits)}, {"time": [day]}).to_netcdf(tmp_path / f"{day}.nc")
    cluster.run("import", tmp_path / "0.nc", name)
    appended = cluster.run("import", tmp_path / "1.nc", name, "--append-dim=time", check=False)
    assert "valid range" not in appended.stderr


@pytest.mark.xfail(reason="a slow witness is asked again, and reads again", strict=False)
def test_headers_on_slow_storage_are_read_only_twice(tmp_path: Path) -> None:
    with careless() as bucket, importer(tmp_path, bucket.location) as site:
        for year in range(32):
            xr.DataArray([year], {"year": [year]}, name="rain").to_netcdf(tmp_path / "a.nc")
            bucket.objects[f"{year}.nc"] = (tmp_path / "a.nc").read_bytes()
        client = halocline.connect(site.cluster.dir)

        def requests(delay: float) -> int:
            keys = []

            def note(key: str) -> None:
                keys.append(key)
                time.sleep(delay if key[0].isdigit() and key != "0.nc" else 0)

            bucket.before_read = note
            client.import_files(fresh(), f"s3://{BUCKET}/*.nc", concat_dim="year").result()
            return len(keys)

        quick = requests(0)
        assert requests(2) < quick + 16


@pytest.mark.xfail(reason="each new label is compared with all before it", strict=False)
def test_many_stations_in_no_order_are_appended_in_good_time(own_cluster: Cluster) -> None:
    client, count = halocline.connect(own_cluster.dir), 200_000
    ids = np.random.default_rng(0).permutation(2 * count)

    def seconds(name: str, ids: NDArray[np.int64]) -> float:
        old, new = (xr.DataArray(np.zeros(count), {"station": it}) for it in np.split(ids, 2))
        client.put(name, old)
        start = time.monotonic()
        with suppress(halocline.Invalid):
            client.put(name, new, append_dim="station")
        return time.monotonic() - start

    assert seconds("unordered", ids) < 10 * seconds("ordered", np.sort(ids)) + 1
