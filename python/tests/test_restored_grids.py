"""An export restores on the grid that it had, even if it has no dimensions."""

from collections.abc import Iterator

import numpy as np
import pytest
import xarray as xr

import halocline
from importing import READERS, Importer, importer
from support import fresh

DAYS = np.arange("2020-01-01", "2020-02-10", dtype="M8[D]").astype("M8[ns]")
CELLS = np.random.default_rng(0).uniform(270, 300, (40, 3, 20))
DATA = xr.DataArray(CELLS, {"time": DAYS, "x": np.arange(20.0)}, ("time", "y", "x"))
CHUNKS = {"time": 8, "y": 2, "x": 6}

pytestmark = [
    pytest.mark.parametrize("reader", READERS),
    pytest.mark.parametrize("ending", [".nc", ".zarr"]),
]


@pytest.fixture(scope="module")
def files(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("files")) as started:
        yield started


def grid(array: halocline.Array) -> object:
    return array.chunks, array.grid_origin


def test_a_selection_is_restored_on_its_grid(files: Importer, reader: str, ending: str) -> None:
    whole = files.client.put(fresh(), DATA, chunks=CHUNKS)
    part = whole.isel(time=slice(11, 38), y=1, x=slice(9, 13)).submit(fresh()).result(60)
    writer = reader if ending == ".zarr" else ""
    files.cluster.run("export", part.name, f"{writer}{(stored := files.path(ending))}")
    selection = ["--isel", "time=11:38,y=1,x=9:13"]
    files.cluster.run("export", whole.name, selected := files.path(ending), *selection)
    for path in (stored, selected):
        restored = files.load(f"{reader}{path}")
        assert grid(restored) == grid(part)
        sums = [array.cumsum("time").compute() for array in (restored, part)]
        np.testing.assert_array_equal(sums[0], sums[1])
        grown = files.client.put(restored.name, DATA[38:, 1, 9:13], append_dim="time")
        xr.testing.assert_equal(grown.to_xarray(), DATA[11:, 1, 9:13])
    assert files.load(f"{reader}{stored}", "--chunks", "time=5").grid_origin == (0, 0)


def test_exported_parts_join_and_append(files: Importer, reader: str, ending: str) -> None:
    whole, paths = files.client.put(fresh(), DATA, chunks=CHUNKS), []
    for steps in ("time=3:13", "time=13:23"):
        files.cluster.run("export", whole.name, path := files.path(ending), "--isel", steps)
        paths.append(f"{reader}{path}")
    files.cluster.run("import", *paths, joined := fresh())
    files.cluster.run(
        "import", paths[1], grown := files.load(paths[0]).name, "--append-dim", "time"
    )
    for name in (joined, grown):
        xr.testing.assert_equal(files.client[name].to_xarray(), DATA[3:23])
        assert not files.client[name].attrs


def test_a_scalar_is_restored_alone_or_in_a_series(
    files: Importer, reader: str, ending: str
) -> None:
    line = files.client.put(fresh(), due := DATA[:3, 0, 0])
    (folder := files.path()).mkdir()
    for day in range(3):
        files.cluster.run("export", line.name, folder / f"{day}{ending}", "--isel", f"time={day}")
    scalar = files.load(f"{reader}{folder}/1{ending}")
    xr.testing.assert_equal(scalar.to_xarray(), due[1])
    np.testing.assert_array_equal((line - scalar).compute(), due.values - due.values[1])
    files.cluster.run("import", f"{reader}{folder}/1{ending}", scalar.name, "--overwrite")

    name = files.load(f"{reader}{folder}/[01]{ending}").name
    files.cluster.run("import", f"{reader}{folder}/2{ending}", name, "--append-dim", "time")
    xr.testing.assert_equal(files.client[name].to_xarray(), due)
