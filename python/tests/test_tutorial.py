"""The tutorial's code runs, and shows what the page says that it does."""

import re
from pathlib import Path
from typing import Any

import pytest

from conftest import Cluster

PAGE = (Path(__file__).parents[2] / "docs" / "tutorial.md").read_text()


def blocks(language: str) -> str:
    return "".join(re.findall(rf"```{language}\n(.*?)```", PAGE, re.DOTALL))


def words(table: str) -> list[str]:
    """Without the estimates of bytes, which the planner's tests check."""
    return re.sub(r"[\d.]+ [kM]?B", "", table).split()


def test_the_tutorial(
    own_cluster: Cluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capsys: pytest.CaptureFixture[str],
) -> None:
    """It leaves the page's pictures in `tmp_path`. Use `--basetemp` to find them."""
    (tmp_path / "lab").symlink_to(own_cluster.dir)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MPLBACKEND", "agg")
    made: dict[str, Any] = {}
    exec(blocks("python"), made)

    assert words(capsys.readouterr().out) == words(blocks("text"))
    pictures = re.findall(r"\(tutorial/(.*)\)", PAGE)
    assert sorted(pictures) == sorted(path.name for path in tmp_path.glob("*.png"))
    assert made["length"].sel(lat=15, lon=228).max().compute() > 100
    days = made["in_wave"].sel(lat=15, lon=228).groupby("time.year").sum().compute()
    assert days.sel(year=2015) > 200 > 20 > days.sel(year=2012)
    island = {"time": "2015-05-20", "lat": 14, "lon": 88}
    assert made["weeks"].sel(island).compute() == 0
    assert made["at_sea"].sel(island).compute().isnull()
    assert made["at_sea"].max().compute() > 8

    own_cluster.run(*blocks("sh").splitlines()[1].split()[1:])
    slope = made["client"]["fronts"].mean(["time", "lon"]).compute()
    assert 23 <= slope.idxmax() <= 33
