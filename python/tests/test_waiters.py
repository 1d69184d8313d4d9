"""Several threads may wait for one import that has to start again."""

from pathlib import Path

import pytest
import xarray as xr

import halocline
from halocline._session import Json
from importing import importer
from support import fresh


def test_waiters_meet_in_one_job_though_the_file_is_touched(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (cells := xr.DataArray([1.0], dims="step", name="v")).to_netcdf(path := tmp_path / "a.nc")
    with importer(tmp_path) as files:
        files.client.put(name := fresh(), cells)
        job = files.client.import_files(name, f"file://{path}", append_dim="step", key="none")
        job.result(60)
        lost = job._record | {"state": "failed", "error": {"kind": "conflict", "message": "moved"}}

        def refresh(self: halocline.Job, wait: float = 0) -> Json:
            """Reports a lost race, just as another waiter has started the import again."""
            monkeypatch.undo()
            assert self._again
            started = self._again(f"after job {lost['id']} of {lost['submitted_ms']}")
            files.client.job(started["id"]).result(60)
            self._record = started | {"state": "running"}
            path.touch()
            return lost

        monkeypatch.setattr(halocline.Job, "_refresh", refresh)
        assert job.result(60).shape == files.client[name].shape == (3,)
