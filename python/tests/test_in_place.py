"""A job that replaces what it reads loses neither its guards nor another's write."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from operator import sub

import numpy as np
import pytest
import xarray as xr

import halocline
from halocline import Array, Client, Plan
from importing import Importer, importer
from support import fresh
from test_told_apart import in_zone, saved
from test_whole_datasets import cells, rows


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("in-place")) as running:
        yield running


@pytest.mark.parametrize("dims", [["z"], ["obs", "z"]], ids=["spread", "alike"])
def test_an_archive_keeps_its_key_as_a_later_operand(client: Client, dims: list[str]) -> None:
    casts = xr.DataArray(np.ones((2, 2)), {"cast": ("obs", [1, 2])}, ["obs", "z"])
    ctd = client.put(fresh(), casts, key="cast")
    gain = client.put(fresh(), casts if "obs" in dims else xr.DataArray([1.0, 2], dims=dims))
    assert not (gain * ctd).submit(fresh()).result().key
    scaled = (gain * ctd).submit(ctd.name, overwrite=True).result()
    assert scaled.key == ctd.key
    with pytest.raises(halocline.Invalid, match="already has"):
        client.put(ctd.name, casts.transpose(*scaled.dims), append_dim="obs")


@pytest.mark.parametrize(
    "names", [{"obs": "profile"}, {"cast": "id"}, {"obs": "z", "z": "obs"}], ids=str
)
def test_an_archive_keeps_its_key_under_new_names(client: Client, names: dict[str, str]) -> None:
    casts = xr.DataArray(np.ones((2, 2)), {"cast": ("obs", [1, 2])}, ["obs", "z"])
    ctd, dim = client.put(fresh(), casts, key="cast"), names.get("obs", "obs")
    renamed = ctd.rename(names).submit(ctd.name, overwrite=True).result()
    assert renamed.key == {dim: (names.get("cast", "cast"),)}
    with pytest.raises(halocline.Invalid, match="already has"):
        client.put(ctd.name, renamed.compute(), append_dim=dim)


def test_an_archive_keeps_a_key_of_none(client: Client) -> None:
    events = xr.DataArray([1.0, 2], {"time": ("obs", np.zeros(2, "M8[ns]"))}, "obs")
    log = client.put(fresh(), events, key="none")
    log.clip(0).submit(log.name, overwrite=True).result()
    assert client.put(log.name, events, append_dim="obs").sizes == {"obs": 4}


def test_an_archive_takes_no_key_from_another_operand(client: Client) -> None:
    casts = xr.DataArray([1.0, 2], {"cast": ("obs", [1, 2])}, ["obs"])
    keyed, plain = client.put(fresh(), casts, key="cast"), client.put(fresh(), casts)
    assert not (keyed * plain).submit(plain.name, overwrite=True).result().key


@pytest.mark.parametrize("step", [lambda x: x.ffill("time"), lambda x: x.assign_attrs(note="a")])
def test_an_archive_keeps_its_projection(site: Importer, step: Callable[[Array], Plan]) -> None:
    first, same, other = saved(site, *map(in_zone, range(3), [31, 31, 32]))
    array, cause = site.load(first), "longitude_of_central_meridian = 9.0, not 3.0"
    step(array).submit(array.name, overwrite=True).result()
    assert cause in site.refusal(other, "--append-dim", "time", name=array.name)
    site.cluster.run("import", same, array.name, "--append-dim", "time")
    assert cause in site.refusal(other, "--append-dim", "time", name=array.name)


@pytest.mark.parametrize("names", ["vu", "ab"], ids=["exchanged", "renamed"])
def test_variables_under_other_names_lose_no_append(client: Client, names: str) -> None:
    def store(sea: halocline.Dataset) -> None:
        halocline.Dataset(dict(zip(names, [sea.u, sea.v], strict=True))).store(name, overwrite=True)

    client.put(name := fresh(), rows(1, 2))
    opened = client.dataset(name)
    client.put(name, rows(3), append_dim="obs")
    with pytest.raises(halocline.JobFailed, match="no longer the current"):
        store(opened)
    assert cells(client, name) == {own: [1, 2, 3] for own in "uv"}
    store(client.dataset(name))
    assert cells(client, name) == {own: [1, 2, 3] for own in names}


@pytest.mark.parametrize("kept", ["uv", "v"], ids=["beside-it", "without-it"])
def test_a_variable_may_come_from_a_numbered_version_of_another(client: Client, kept: str) -> None:
    client.put(name := fresh(), rows(1, 2))
    stale = client.dataset(name).u
    client.put(name, rows(3), append_dim="obs")
    sea, first = client.dataset(name)[list(kept)], client[f"{name}.u@1"]
    with pytest.raises(halocline.JobFailed, match="no longer the current"):
        sea.assign(a=(first + stale).rename(obs="old")).store(name, overwrite=True)
    old = {"a": first, "b": client.dataset(f"{name}@1").v}
    sea.assign({own: it.rename(obs="old") for own, it in old.items()}).store(name, overwrite=True)
    assert cells(client, name) == {own: [1, 2, 3] for own in kept} | {own: [1, 2] for own in old}


@pytest.mark.parametrize("names", ["vu", "ab"], ids=["exchanged", "renamed"])
@pytest.mark.parametrize("step", [lambda x: x, lambda x: x.assign_attrs(note="a")])
def test_variables_under_other_names_keep_their_key(
    client: Client, names: str, step: Callable[[Array], Plan]
) -> None:
    def casts(*numbers: int, names: str = "uv") -> xr.Dataset:
        return rows(*numbers, names=names).assign_coords(cast=("obs", list(numbers)))

    sea = client.put(name := fresh(), casts(1, 2), key="cast")
    assert not step(sea.u).submit(f"{name}.alone").result().key
    renamed = halocline.Dataset(dict(zip(names, map(step, [sea.u, sea.v]), strict=True)))
    assert not renamed.store(fresh())[names[0]].key
    renamed.store(name, overwrite=True)
    with pytest.raises(halocline.Invalid, match="already has"):
        client.put(name, casts(2, names=names), append_dim="obs")
    client.put(name, casts(3, names=names), append_dim="obs")
    assert cells(client, name) == {own: [1, 2, 3] for own in names}


@pytest.mark.parametrize("is_moved", [True, False], ids=["archive", "mask"])
def test_an_archive_that_is_regridded_forgets_its_projection(
    site: Importer, is_moved: bool
) -> None:
    def day(number: int, zone: int, lat: float) -> xr.Dataset:
        places = {"lat": (("y", "x"), [[lat, lat]]), "lon": (("y", "x"), [[5.0, 6.0]])}
        sst = (("time", "y", "x"), [[[1.0, 2.0]]], {"grid_mapping": "crs"})
        return in_zone(number, zone)[["crs", "time"]].assign(sst=sst).assign_coords(places)

    def regridded(array: Array, to: xr.Dataset) -> Plan:
        weights = xr.Dataset({"row": ("n", [1, 2]), "col": ("n", [1, 2]), "S": ("n", [1.0, 1.0])})
        return halocline.Regridder(array, to, weights=weights)(array)

    old, new = day(0, 31, 50), day(1, 32, 51 if is_moved else 50)
    first, other = saved(site, old, new)
    array = site.load(first)
    if is_moved:
        regridded(array, new).submit(array.name, overwrite=True).result()
        site.cluster.run("import", other, array.name, "--append-dim", "time")
        assert site.client[array.name].sizes["time"] == 2
    else:
        mask = site.client.put(fresh(), day(0, 31, 49).sst.isel(time=0, drop=True))
        array.where(regridded(mask, old) > 0).submit(array.name, overwrite=True).result()
        assert "central_meridian" in site.refusal(other, "--append-dim", "time", name=array.name)


def test_a_jobs_latest_sources_are_of_one_moment(client: Client) -> None:
    name, names, ended = fresh(), "abcdefghijklmnop", threading.Event()
    client.put(name, rows(0, names=names))
    plan = reduce(sub, [client.latest(f"{name}.{own}") for own in names])

    def moments() -> set[int]:
        """How many writes each job took its sources from."""
        found: set[int] = set()
        while not (found and ended.is_set()):
            request = plan.submit(fresh()).result()._source["made_by"]
            opened = [request, *(it for it in request["steps"] if it["op"] == "open")]
            found.add(len({it["version"] for it in opened}))
        return found

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(moments) for _ in range(4)]
        try:
            for number in range(10):
                client.put(name, rows(number, names=names), overwrite=True)
        finally:
            ended.set()
    assert [it.result() for it in readers] == [{1}] * 4
