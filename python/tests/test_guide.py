"""The guide runs as one session, and shows what its pages say that it does."""

import io
import os
import re
import subprocess
from contextlib import redirect_stdout
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import started
from manual import DOCS, blocks, chapter


def words(text: str) -> list[str]:
    """Without the sizes, times and counts, which vary from run to run."""
    text = re.sub(r", reusing \d+ of \d+ chunks", "", text)
    return re.sub(r"[\d.]+( [kM]?B)?", "0", text).split()


class Reader:
    """Runs examples in the working folder, as a notebook and a terminal beside it would."""

    def __init__(self) -> None:
        self.names: dict[str, Any] = {}
        self.exports = ""
        self.cells = 0

    def read(self, text: str) -> None:
        """A block of text is the output of the block before it, or the error that it raises.

        A block of `output` is from some other run.
        """
        for (language, code), (after, shown) in pairwise([*blocks(text), ("", "")]):
            if language in ("text", "output"):
                continue
            try:
                output = {"python": self.python, "sh": self.shell}[language](code)
            except halocline.HaloclineError as error:
                if after != "text":
                    raise
                output = f"{type(error).__name__}: {error}"
            if after == "text":
                assert words(output) == words(shown), output

    def python(self, code: str) -> str:
        self.cells += 1
        # The translator of functions reads their source.
        (path := Path(f"cell{self.cells}.py").resolve()).write_text(code)
        with redirect_stdout(io.StringIO()) as output:
            exec(compile(code, path, "exec"), self.names)
        return output.getvalue()

    def shell(self, code: str) -> str:
        command = ["bash", "-e", "-c", self.exports + code]
        done = subprocess.run(command, capture_output=True, text=True, check=False, timeout=600)
        assert done.returncode == 0, done.stderr
        self.exports += "".join(re.findall(r"^export .*\n", code, re.MULTILINE))
        return done.stdout

    def value(self, expression: str) -> Any:
        return eval(expression, self.names).compute()

    def same(self, plan: str, due: str) -> None:
        """A plan's cells are those of an expression in xarray."""
        xr.testing.assert_allclose(self.value(plan), self.value(due), atol=1e-5)


def check_selections(reader: Reader) -> None:
    reader.same('client["daily"]', "sea")
    reader.same('client["usual.temp"]', 'output.temp[:48].mean("time").transpose("depth", ...)')
    reader.same("mooring", "sea.sel(lat=15, lon=228)")
    reader.same("weekly", "sea[::7]")
    reader.same("summers", "sea[sea.time.dt.month.isin([6, 7, 8])]")
    reader.same("nearest", 'filled.compute().sel(track, method="nearest")')
    reader.same("between", 'filled.compute().astype("float64").interp(track)')
    reader.same("warm_pool", 'sea.where(sea.astype("float64").mean("time") > 24)')
    assert (reader.value("(since_2011 - since_2015).min()") > 20000).item()


def check_calculations(reader: Reader) -> None:
    assert reader.value("length.sel(lat=15, lon=228).max()") > 100
    days = reader.value('in_wave.sel(lat=15, lon=228).groupby("time.year").sum()')
    assert days.sel(year=2015) > 200 > 20 > days.sel(year=2012)
    island = 'sel(time="2015-05-20", lat=14, lon=88)'
    assert reader.value(f"weeks.{island}") == 0
    assert reader.value(f"at_sea.{island}").isnull()
    assert reader.value("at_sea.max()") > 8
    assert 23 <= reader.value('fronts.mean(["time", "lon"])').idxmax() <= 33
    reader.same("likeness", 'xr.corr(sea.astype("float64"), global_mean.compute(), "time")')
    assert (abs(reader.value("by_class") - 1.5) < 0.3).all()
    assert abs(reader.value("(nine_point - sst).mean()")) < 0.01
    assert abs(reader.value("laplacian.mean()")) < 0.001


def check_isotherms(reader: Reader) -> None:
    place = 'sel(time="2015-05-01", lat=20, lon=0)'
    profile, found = reader.value(f"temp.{place}")[::-1], reader.value(f"isotherms.{place}")
    due = np.interp([20, 22], profile, profile.depth, left=np.nan)
    assert np.isfinite(due).any()
    np.testing.assert_allclose(found, due, 1e-5)


def check_the_night(reader: Reader) -> None:
    reader.same('client["sst"][-1:]', "tonight")
    reader.same('client["sst"].sel(time=final.time)', "final")
    reader.same('client["total"]', 'client["sst@2"].ffill("time", limit=7).cumsum("time")')
    assert str(reader.value('client["week"]').time.values[-1]).startswith("2017-01-01")


def check_results(reader: Reader) -> None:
    reader.same("shared", "heat")
    reader.same('xr.open_zarr("heat.zarr").heat', "heat")
    reader.same('xr.load_dataarray("2015.nc")', 'heat.sel(time="2015")')


def test_the_guide(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """It leaves the guide's pictures in `tmp_path`. Use `--basetemp` to find them."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MPLBACKEND", "agg")
    if binary := os.environ.get("HALOCLINE_BIN"):
        monkeypatch.setenv("PATH", str(Path(binary).parent), prepend=os.pathsep)
    checks = {4: check_selections, 5: check_calculations, 6: check_isotherms}
    checks |= {8: check_the_night, 9: check_results}
    reader = Reader()
    with started(tmp_path / "lab"):
        for number in range(1, 11):
            # The examples on models' grids have no arrays here. test_grids.py runs them.
            reader.read(chapter(number).partition("## Tripolar grids")[0])
            if number in checks:
                checks[number](reader)
    pictures = {path.name for path in (DOCS / "guide").glob("*.png")}
    assert {"anomaly.png"} <= pictures <= {path.name for path in tmp_path.glob("*.png")}
