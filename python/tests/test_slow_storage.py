"""Imports from storage that is slow to answer."""

import time
from pathlib import Path

import xarray as xr

import halocline
from careless_bucket import careless
from importing import importer
from storage import BUCKET
from support import fresh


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
