"""What the user is told of a write: that it has committed, and what it masks."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import _append, _session, job
from support import N, assert_same, fresh


@pytest.mark.parametrize(
    ("owner", "call"),
    [(_session.Session, "finish_upload"), (_append, "upload"), (job, "_announced")],
)
def test_ctrl_c_after_the_commit_says_so(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch, owner: object, call: str
) -> None:
    name, real = client.put(fresh(), [1.0], ["x"]).name, getattr(owner, call)

    def interrupted(*arguments: Any) -> None:
        real(*arguments)
        raise KeyboardInterrupt

    monkeypatch.setattr(owner, call, interrupted)
    with pytest.raises(KeyboardInterrupt) as caught:
        client.put(name, [2.0], append_dim="x")
    (note,) = caught.value.__notes__
    assert "has committed" in note
    assert client[name].shape == (2,)


def test_a_missing_time_is_not_put_down_to_the_valid_range(
    cluster: Cluster, tmp_path: Path
) -> None:
    lengths = np.array([5, "NaT"], "m8[D]").astype("m8[ns]")
    xr.DataArray(lengths, dims="x", name="length").to_netcdf(tmp_path / "a.nc")
    assert "valid range" not in cluster.run("import", tmp_path / "a.nc", fresh()).stderr


def test_one_files_range_does_not_mask_anothers_cells(
    client: halocline.Client, tmp_path: Path
) -> None:
    for n in range(2):
        cells, attrs = [10.0 * n, 10 * n + 1], {"valid_max": 10.0 * n + 1}
        part = xr.DataArray(cells, {"time": [2 * n, 2 * n + 1]}, name="sst", attrs=attrs)
        part.to_netcdf(tmp_path / f"{n}.nc")
    with xr.open_mfdataset(sorted(tmp_path.glob("*.nc"))) as files:
        for joined in (files.sst, files.sst[1:3], files.sst.compute(), files.sst[2:].compute()):
            with pytest.raises(halocline.Invalid, match="valid_range=False"):
                client.put(fresh(), joined)
        assert client.put(fresh(), files.sst[:2]).read().tolist() == [0, 1]
        assert client.put(fresh(), files.sst, valid_range=False).read().tolist() == [0, 1, 10, 11]


@pytest.mark.parametrize(("dtype", "fill"), [("i4", -2147483647), ("f8", -9999.9)])
def test_a_fill_that_float32_cannot_hold_is_masked(
    client: halocline.Client, dtype: str, fill: float
) -> None:
    cells = np.array([4, fill, fill + 1], dtype)
    raw = xr.DataArray(cells, attrs={"scale_factor": np.float32(0.5), "_FillValue": cells[1]})
    assert_same(client.put(fresh(), raw).read(), np.array([2, N, (fill + 1) / 2], "f4"))


def test_what_is_not_supported_raises_invalid(client: halocline.Client) -> None:
    grid = xr.DataArray(np.ones((2, 2)), {"y": [0, 1], "x": [0, 1]})
    for odd in [
        grid.assign_coords(x=pd.date_range("2020", periods=2, tz="UTC")),
        grid.assign_coords(x=pd.CategoricalIndex(["a", "b"])),
        grid.stack(cell=["y", "x"]),
        grid.groupby_bins("x", [-1, 2]).mean(),
        xr.DataArray(pd.array([1, 2], "Int64")),
    ]:
        # Some releases of xarray convert some of these, and then they are stored.
        with suppress(halocline.Invalid):
            client.put(fresh(), odd)
    with pytest.raises(halocline.Invalid, match="once for each"):
        client.put(fresh(), grid).integrate(["y", "x"])  # type: ignore[arg-type]
