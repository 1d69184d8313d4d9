"""What the user is told of a write that has committed."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from halocline import _append, _session, job
from support import fresh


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
