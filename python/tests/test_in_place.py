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
