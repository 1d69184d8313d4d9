"""The examples in the package's docstrings run."""

import doctest
import inspect
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster
from test_recipes import ocean, write_weights


def examples() -> list[str]:
    """The code of each public docstring that has any."""
    public = [getattr(halocline, name) for name in halocline.__all__]
    methods = [it for owner in public if inspect.isclass(owner) for it in vars(owner).values()]
    texts = [it.__doc__ or "" for it in (halocline, *public, *filter(inspect.isfunction, methods))]
    found = (doctest.DocTestParser().get_examples(text) for text in texts)
    return ["".join(it.source for it in lines) for lines in found if lines]


def test_the_examples(
    own_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "lab").symlink_to(own_cluster.dir)
    monkeypatch.chdir(tmp_path)
    write_weights(tmp_path / "conservative.nc")
    grid = xr.Dataset(coords={"lat": np.arange(-50, 60, 20), "lon": np.arange(15, 360, 60)})
    assert len(examples()) > 15
    with halocline.connect("lab") as client:
        given = {"client": client, "sst": client.put("sst", ocean()["sst"]), "one_degree": grid}
        for number, code in enumerate(examples()):
            # The translator of functions reads their source.
            (path := tmp_path / f"example{number}.py").write_text(code)
            names: dict[str, Any] = given | {"halocline": halocline, "np": np}
            exec(compile(code, path, "exec"), names)
            if "plan" in names:
                assert names["plan"].compute().std() > 0, code
