"""Arrays in xarray, Dask and notebooks."""

import html.parser
import tomllib
import tracemalloc
from collections import Counter
from importlib.metadata import EntryPoint
from pathlib import Path
from typing import Any

import dask.array
import distributed
import numpy as np
import pytest
import xarray as xr
from numpy.typing import NDArray
from xarray.backends.plugins import set_missing_parameters

import halocline
from conftest import Cluster
from halocline import _lazy, _spool
from needs import NEWEST
from support import assert_same, fresh, run, sea

PROJECT = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
#: What `engine="halocline"` finds once the package is installed.
ENGINE = EntryPoint("", PROJECT["entry-points"]["xarray.backends"]["halocline"], "").load()
set_missing_parameters({"halocline": ENGINE})


@NEWEST  # With `chunks`, old releases of xarray take every name for a file.
def test_the_engine_opens_arrays_selections_and_names(
    cluster: Cluster, client: halocline.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    name, other, data = fresh(), fresh(), sea()
    array, _ = client.put(name, data), client.put(other, -data)
    for given, options in [
        (array, {}),
        (f"{cluster.dir}/{name}@1", {"chunks": {}}),
        (name, {"cluster": cluster.file["url"], "token": cluster.file["token"], "chunks": "auto"}),
    ]:
        opened = xr.open_dataarray(given, engine=ENGINE, **options)
        assert cluster.file["token"] not in f"{opened!r}{opened.encoding}{opened._repr_html_()}"
        xr.testing.assert_identical(opened, data.rename(name))

    monkeypatch.setenv("HALOCLINE_CLUSTER", str(cluster.dir))
    names: Any = [name, other]
    both = xr.open_dataset(names, engine=ENGINE, drop_variables="lon", decode_times=False)
    assert (list(both), set(both.coords), both.time[1]) == (names, {"time", "lat"}, 1)
    selection: Any = array.sel(time="2007-01", lon=6)
    opened = xr.open_dataarray(selection, engine=ENGINE, chunks={})
    xr.testing.assert_equal(opened, data.sel(time="2007-01", lon=6))
    with pytest.raises(halocline.NotFound):
        xr.open_dataset("absent", engine=ENGINE)


@pytest.mark.filterwarnings("ignore:Usage of 'use_cftime'")
@pytest.mark.parametrize(
    "options",
    [
        {"mask_and_scale": False, "concat_characters": False},
        {"mask_and_scale": True, "decode_coords": "all", "chunks": {}},
        {"decode_cf": False},
        {"decode_coords": False},
        {"decode_timedelta": False},
        {"decode_times": {"time": False}},
        {"decode_times": xr.coders.CFDatetimeCoder(time_unit="s"), "chunks": {}},
        {"use_cftime": True},
    ],
    ids=" ".join,
)
def test_the_engine_decodes_as_zarr_does(
    client: halocline.Client, tmp_path: Path, options: dict[str, Any]
) -> None:
    array: Any = client.put(fresh(), sea().assign_coords(lead=np.timedelta64(6, "h")))
    array.to_zarr(tmp_path / "a")
    due = xr.open_dataset(tmp_path / "a", engine="zarr", **options)
    found = xr.open_dataset(array, engine=ENGINE, **options)
    xr.testing.assert_equal(found, due)
    assert {k: v.dtype for k, v in found.variables.items()} == {
        k: v.dtype for k, v in due.variables.items()
    }


@NEWEST  # With `chunks`, old releases of xarray take every name for a file.
def test_dask_tells_versions_of_one_name_apart(cluster: Cluster, client: halocline.Client) -> None:
    name, opened, converted = fresh(), [], []
    for value in (1, 5):
        data = xr.DataArray(np.full(9, value), {"mark": ("t", np.full(9, value))}, "t")
        converted.append(client.put(name, data, overwrite=True).to_xarray(chunks={}))
        opened.append(xr.open_dataarray(name, engine=ENGINE, cluster=cluster.dir, chunks={}))
    for old, new in (opened, converted):
        assert (new.variable - old.variable).values.tolist() == [4] * 9
        assert (new.mark.variable - old.mark.variable).values.tolist() == [4] * 9


def test_dask_chunks_follow_the_grid(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    array = run(client.put(fresh(), sea(), chunks=(32, 40, 60)).isel(time=slice(5, None)))
    assert array.to_xarray(chunks={}).chunks == ((85,), (40,), (60,))
    monkeypatch.setattr(_lazy, "TASK_BYTES", 1)
    assert array.to_xarray(chunks={}).chunks == ((27, 32, 26), (40,), (60,))
    part = array.isel(time=slice(20, 70), lat=0).to_xarray(chunks={"lon": 30})
    assert part.chunks == ((7, 32, 11), (30, 30))


def test_distributed_workers_read_one_version_and_feed_a_put(client: halocline.Client) -> None:
    name, data = fresh(), sea()
    lazy = client.put(name, data).to_xarray(chunks={"time": 15})
    client.put(name, data + 1, overwrite=True)
    options = {"n_workers": 2, "threads_per_worker": 1, "dashboard_address": None}
    with distributed.Client(host="127.0.0.1", **options):
        xr.testing.assert_equal(lazy.max("time").compute(), data.max("time"))
        assert_same(client.put(fresh(), 2 * lazy).read(), 2 * data.values)


def maps(count: int, computed: Counter[int]) -> xr.DataArray:
    """One map to a Dask chunk. Each cell is its own number."""

    def one(block_id: tuple[int, ...]) -> NDArray[Any]:
        computed[block_id[0]] += 1
        return np.asarray(np.arange(7200.0).reshape(1, 60, 120) + 7200 * block_id[0])

    cells = dask.array.map_blocks(one, chunks=((1,) * count, 60, 120), meta=np.empty((0, 0, 0)))
    return xr.DataArray(cells, dims=("time", "lat", "lon"))


@pytest.mark.parametrize(("most_bytes", "most_times"), [(1 << 30, 1), (1 << 20, 8)])
def test_a_put_computes_each_dask_chunk_once_if_it_has_room(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch, most_bytes: int, most_times: int
) -> None:
    monkeypatch.setattr(_spool, "USUAL_BAND_BYTES", 1 << 19)
    monkeypatch.setattr(_spool, "MOST_BAND_BYTES", most_bytes)
    monkeypatch.setattr(_spool, "BATCH_BYTES", 200_000)
    computed: Counter[int] = Counter()
    array = client.put(fresh(), maps(150, computed))
    assert max(computed.values()) <= most_times
    assert_same(array.read(), np.arange(150 * 7200.0).reshape(150, 60, 120))


@pytest.mark.parametrize("steps", [0, 30])
@pytest.mark.parametrize("chunks", [{"time": -1, "lat": 6}, {"time": 50}, {"time": 7, "lon": 50}])
def test_a_put_computes_the_source_of_a_rechunked_array_once(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch, chunks: dict[str, int], steps: int
) -> None:
    monkeypatch.setattr(_spool, "BATCH_BYTES", 200_000)
    computed: Counter[int] = Counter()
    data = maps(150, computed).chunk(time=75 if "lat" in chunks else 10).chunk(chunks)
    for _ in range(steps):
        data = data + 1
    array = client.put(fresh(), data)
    assert set(computed.values()) == {1}
    assert_same(array.read(), np.arange(150 * 7200.0).reshape(150, 60, 120) + steps)


def test_distributed_workers_compute_the_source_of_a_rechunked_array_once(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr(_spool, "BATCH_BYTES", 200_000)

    def note(block: NDArray[Any], block_id: tuple[int, ...]) -> NDArray[Any]:
        with (tmp_path / str(block_id[0])).open("a") as file:
            file.write("x")
        return block

    cells = np.arange(150 * 7200.0).reshape(150, 60, 120)
    lazy = dask.array.from_array(cells, (15, 60, 120)).map_blocks(note, meta=cells[:0])
    options = {"n_workers": 2, "threads_per_worker": 1, "dashboard_address": None}
    with distributed.Client(host="127.0.0.1", **options):
        array = client.put(fresh(), lazy.rechunk((150, 6, 120)))
    assert [path.read_text() for path in tmp_path.iterdir()] == ["x"] * 10
    assert_same(array.read(), cells)


def test_a_put_holds_little_of_a_lazy_array(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_spool, "USUAL_BAND_BYTES", 1 << 21)
    monkeypatch.setattr(_spool, "BATCH_BYTES", 200_000)
    data = maps(400, Counter())
    data[:2].compute()
    tracemalloc.start()
    try:
        client.put(fresh(), data)
        assert tracemalloc.get_traced_memory()[1] < data.nbytes / 3
    finally:
        tracemalloc.stop()


class Page(html.parser.HTMLParser):
    def __init__(self, plan: halocline.Plan) -> None:
        super().__init__()
        self.tags, self.text = set[str](), ""
        self.feed(plan._repr_html_())

    def handle_starttag(self, tag: str, attrs: object) -> None:
        self.tags.add(tag)

    def handle_data(self, data: str) -> None:
        self.text += f"{data}|"


def test_a_notebook_shows_users_text_as_text(cluster: Cluster, client: halocline.Client) -> None:
    odd = '<img src="x">&amp;'
    data = sea().rename(lon=odd).assign_coords({f"c{odd}": odd}).assign_attrs({odd: odd})
    array = client.put(f"{fresh()}{odd}", data, chunks={"time": 30})
    for plan, times in [
        (array, "time|90|30|2006-12-01 … 2007-02-28|"),
        (array.sel(time="2007-01").cumsum(odd), "time|31|30|2007-01-01 … 2007-01-31|"),
    ]:
        page = Page(plan)
        assert page.tags == {"div", "b", "table", "tr", "th", "td", "details", "summary"}
        for shown in (array.name, times, "78 … -78 degrees_north", f"|{odd}|{odd}|"):
            assert shown in page.text
        assert cluster.file["token"] not in page.text
    assert "empty" in Page(array.isel(time=slice(0, 0))).text
