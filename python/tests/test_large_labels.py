"""Files whose attributes or coordinates are past the limits are refused before they are held."""

from collections.abc import Iterator
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr

from importing import Importer, importer


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("labels")) as running:
        yield running


@pytest.mark.parametrize("form", ["NETCDF3_64BIT_OFFSET", "NETCDF4"])
def test_attributes_past_the_limit_refuse_only_their_variable(site: Importer, form: Any) -> None:
    with netCDF4.Dataset(path := site.path(".nc"), "w", format=form) as file:
        file.createDimension("x", 2)
        file.table = np.ones(300_000, "i1")
        for name, count in {"past": 150_000, "within": 130_000}.items():
            variable = file.createVariable(name, "f4", ["x"])
            variable[:] = [1, 2]
            variable.setncatts({"a": np.ones(count, "i1"), "b": np.ones(count, "i1")})
    assert "limit of 262144" in site.refusal(f"file://{path}", "--variable=past")
    assert len(site.load(f"file://{path}", "--variable=within").attrs["b"]) == 130_000


def test_the_values_in_zarr_metadata_are_counted_before_they_are_parsed(site: Importer) -> None:
    xr.Dataset({"a": ("x", [1.0])}).to_zarr(store := site.path(), zarr_format=2, consolidated=False)
    attrs, start = store / "a" / ".zattrs", '{"_ARRAY_DIMENSIONS": ["x"], "table": '
    attrs.write_text(start + "[" + "0," * 4_200_000 + "0]}")
    assert "limit of 4194304" in site.refusal(f"file://{store}")
    attrs.write_text(start + '"' + "," * 4_200_000 + '"}')
    assert site.load(f"file://{store}").shape == (1,)


def test_a_series_is_refused_as_soon_as_its_coordinates_cannot_fit(site: Importer) -> None:
    (folder := site.path()).mkdir()
    steps = 1 << 17
    for number in range(136):
        with netCDF4.Dataset(folder / f"{number}.nc", "w") as file:
            file.createDimension("step", steps)
            file.createVariable("a", "i1", ["step"], zlib=True)[:] = np.zeros(steps, "i1")
            step = file.createVariable("step", "i8", ["step"], zlib=True, complevel=1)
            step[:] = np.arange(steps) + number * steps
    refusal = site.refusal(f"file://{folder}/*.nc", "--concat-dim=step")
    assert "the files' coordinates together are past the limit" in refusal
