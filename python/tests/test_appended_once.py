"""What guards an array's appends holds from its first import on, and follows a job in place."""

from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from importing import READERS, Importer, importer
from support import fresh
from test_told_apart import in_zone, saved

Step = Callable[[halocline.Plan], halocline.Plan]
REPEAT = "already has the cells of this file"
DAYS = np.array([1.0, 2, 4])


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Importer]:
    with importer(tmp_path_factory.mktemp("appended-once")) as running:
        yield running


def reading(site: Importer, value: float, ending: str = ".nc") -> Path:
    file, path = xr.Dataset({"u": (("obs", "x"), [[value, value]])}), site.path(ending)
    file.to_netcdf(path) if ending == ".nc" else file.to_zarr(path, zarr_format=2)
    return path


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
@pytest.mark.parametrize("reader", READERS)
def test_the_file_that_made_an_array_is_a_repeat(site: Importer, reader: str, ending: str) -> None:
    first, second = (reading(site, it, ending) for it in (1, 2))
    name = site.load(f"{reader}{first}").name
    for other in READERS:
        assert REPEAT in site.refusal(f"{other}{first}", "--append-dim=obs", name=name)
    assert REPEAT in site.refusal(first, "--append-dim=x", name=name)
    site.cluster.run("import", second, name, "--append-dim=obs")
    assert REPEAT in site.refusal(first, "--append-dim=obs", name=name)
    site.cluster.run("import", first, name, "--append-dim=obs", "--key=none")
    assert site.client[name].read()[:, 0].tolist() == [1, 2, 1]


@pytest.mark.parametrize("reader", READERS)
def test_so_are_those_of_a_series_and_of_a_dataset(site: Importer, reader: str) -> None:
    first, second = (f"{reader}{reading(site, it)}" for it in (1, 2))
    site.cluster.run("import", first, second, name := fresh(), "--concat-dim=obs", "--key=none")
    assert REPEAT in site.refusal(second, "--append-dim=obs", name=name)
    site.cluster.run("import", first, name := fresh(), "--dataset")
    assert REPEAT in site.refusal(first, "--dataset", "--append-dim=obs", name=name)


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
@pytest.mark.parametrize("reader", READERS)
def test_a_file_is_known_through_a_link(site: Importer, reader: str, ending: str) -> None:
    name, latest = site.load(reading(site, 1)).name, site.path(ending)
    for value in 2, 3:
        latest.unlink(missing_ok=True)
        latest.symlink_to(path := reading(site, value, ending))
        first, again = (path, latest) if value == 2 else (latest, path)
        site.cluster.run("import", f"{reader}{first}", name, "--append-dim=obs")
        # The nodes read it, since a client would go by its note of the same command.
        assert REPEAT in site.refusal(again.as_uri(), "--append-dim=obs", name=name)


def test_files_are_still_known_after_a_renaming_or_a_transposition(site: Importer) -> None:
    array = site.load(reading(site, 1))
    site.cluster.run("import", second := reading(site, 2), array.name, "--append-dim=obs")
    site.cluster.run("import", third := reading(site, 3), array.name, "--append-dim=obs")
    steps: list[Step] = [lambda x: x.T, lambda x: x.rename(obs="n"), lambda x: x.rename(n="obs").T]
    for step in steps:
        step(site.client[array.name]).submit(array.name, overwrite=True).result()
    for path in second, third:
        assert REPEAT in site.refusal(path.as_uri(), "--append-dim=obs", name=array.name)


SHIFTS: dict[str, tuple[Step, bool]] = {
    "later": (lambda x: x.shift(obs=1), True),
    "reversed": (lambda x: x[::-1].shift(obs=-1)[::-1], True),
    "earlier": (lambda x: x.shift(obs=-1), False),
    "difference": (lambda x: x.shift(obs=1) - x, False),
    "roll": (lambda x: x.roll(obs=1), False),
}


@pytest.mark.parametrize("case", SHIFTS)
def test_a_file_is_new_again_once_a_shift_has_dropped_it(site: Importer, case: str) -> None:
    (step, is_dropped), name = SHIFTS[case], site.load(reading(site, 1.0)).name
    site.cluster.run("import", last := reading(site, 2.0), name, "--append-dim=obs")
    step(site.client[name]).submit(name, overwrite=True).result()
    if is_dropped:
        site.cluster.run("import", last.as_uri(), name, "--append-dim=obs")
        assert site.client[name].read()[1:, 0].tolist() == [1, 2]
    else:
        assert REPEAT in site.refusal(last.as_uri(), "--append-dim=obs", name=name)


def test_a_key_follows_its_own_coordinate(site: Importer) -> None:
    def casts(numbers: list[int], batches: list[int]) -> xr.DataArray:
        labels = {"cast": ("obs", numbers), "batch": ("obs", batches)}
        return xr.DataArray(np.ones(len(numbers)), labels, ["obs"])

    names = {"cast": "batch", "batch": "cast"}
    log = site.client.put(fresh(), casts([1, 2], [10, 11]), key="cast")
    assert log.rename(names).submit(log.name, overwrite=True).result().key == {"obs": ("batch",)}
    with pytest.raises(halocline.Invalid, match="already has"):
        site.client.put(log.name, casts([2], [12]).rename(names), append_dim="obs")

    # Neither another array's names count, nor those of a part that only adds to the result.
    log, other = (site.client.put(fresh(), casts([1, 2], [10, 11]), key="cast") for _ in "ab")
    total = log + other.rename(names).drop_vars(list(names)) + log.rename(names).mean()
    assert total.submit(log.name, overwrite=True).result().key == {"obs": ("cast",)}


def station(site: Importer, number: int, days: np.ndarray, dtype: str = "f8") -> Path:
    """Its steps' dates are not listed, and its cells are those dates."""
    variables = {
        "sst": (("site", "obs"), [days.astype(float)]),
        "built": ("site", [number], {"units": "days since 1950-01-01"}),
        "date": ("obs", days.astype(dtype), {"units": "days since 2020-01-01"}),
    }
    return saved(site, xr.Dataset(variables))[0]


BY_SITE = "--variable=sst", "--append-dim=site"
SAME_ORDER: dict[str, Step] = {
    "anomaly": lambda x: x - x[:, ::-1].mean("obs"),
    "difference": lambda x: x - x.shift(obs=1),
    "twice": lambda x: x[:, ::-1][:, ::-1],
    "across": lambda x: x[::-1],
}
OTHER_ORDER: dict[str, Step] = {
    "list": lambda x: x.isel(obs=[1, 0, 2]),
    "roll": lambda x: x.roll(obs=1),
    "shift": lambda x: x.shift(obs=1),
    "concat": lambda x: halocline.concat([x[:, 1:], x[:, :1]], "obs"),
    "cut": lambda x: x[:, 1:],
}


@pytest.mark.parametrize("days", [DAYS, np.arange(300.0)], ids=["few", "many"])
def test_a_reversed_array_takes_only_reversed_stations(site: Importer, days: np.ndarray) -> None:
    array = site.load(station(site, 0, days), "--variable=sst")
    array[:, ::-1].submit(array.name, overwrite=True).result()
    assert "has other dates" in site.refusal(station(site, 1, days), *BY_SITE, name=array.name)
    site.cluster.run("import", station(site, 1, days[::-1]), array.name, *BY_SITE)
    assert site.client[array.name].read().tolist() == [days[::-1].tolist()] * 2


@pytest.mark.parametrize("case", SAME_ORDER)
def test_steps_that_stay_keep_their_dates(site: Importer, case: str) -> None:
    array = site.load(station(site, 0, DAYS), "--variable=sst")
    SAME_ORDER[case](array).submit(array.name, overwrite=True).result()
    assert "has other dates" in site.refusal(station(site, 1, DAYS + 1), *BY_SITE, name=array.name)
    site.cluster.run("import", station(site, 1, DAYS), array.name, *BY_SITE)


@pytest.mark.parametrize("case", OTHER_ORDER)
def test_steps_that_have_moved_take_a_station_only_on_trust(site: Importer, case: str) -> None:
    array = site.load(station(site, 0, DAYS), "--variable=sst")
    moved = OTHER_ORDER[case](array).submit(array.name, overwrite=True).result()
    days = DAYS[: moved.sizes["obs"]]
    assert "cannot be told" in site.refusal(station(site, 1, days), *BY_SITE, name=array.name)
    site.cluster.run("import", station(site, 1, days), array.name, *BY_SITE, "--assume-same")
    site.cluster.run("import", station(site, 2, days), array.name, *BY_SITE)


def test_a_reversed_array_doubts_a_grid_that_only_later_parts_had(site: Importer) -> None:
    def day(**coords: list[float]) -> xr.DataArray:
        return xr.DataArray([[1.0, 2]], coords, ["obs", "lat"])

    array = site.client.put(fresh(), day())
    array = site.client.put(array.name, day(lat=[10, 20]), append_dim="obs")
    array[:, ::-1].submit(array.name, overwrite=True).result()
    with pytest.raises(halocline.Invalid, match="a job has moved"):
        site.client.put(array.name, day(lat=[10, 20]), append_dim="obs")


def test_late_float32_dates_are_not_compared_by_their_mean(site: Importer) -> None:
    def days(*last: int) -> np.ndarray:
        return np.array([*range(-256, 0), *last])

    name = site.load(station(site, 0, days(1, 5, 9), "f4"), "--variable=sst").name
    assert "other dates" in site.refusal(station(site, 1, days(4, 5, 6), "f4"), *BY_SITE, name=name)
    site.cluster.run("import", station(site, 1, days(1, 5, 9), "f4"), name, *BY_SITE)
    site.cluster.run("import", station(site, 2, days(1, 5, 9)), name, *BY_SITE)


def map_in(zone: int, number: int, lat: float) -> xr.Dataset:
    places = {"lat": (("y", "x"), [[lat, lat]]), "lon": (("y", "x"), [[5.0, 6.0]])}
    sst = (("time", "y", "x"), [[[1.0, 2.0]]], {"grid_mapping": "crs"})
    return in_zone(number, zone)[["crs", "time"]].assign(sst=sst).assign_coords(places)


def regridder(source: halocline.Plan, target: xr.Dataset) -> halocline.Regridder:
    weights = xr.Dataset({"row": ("n", [1, 2]), "col": ("n", [1, 2]), "S": ("n", [1.0, 1.0])})
    return halocline.Regridder(source, target, weights=weights)


@pytest.mark.parametrize("skipna", [False, True])
def test_a_regridded_dataset_has_the_mapping_of_its_new_grid(site: Importer, skipna: bool) -> None:
    sea, target = site.client.put(name := fresh(), map_in(31, 0, 50)), map_in(32, 1, 51)
    moved = sea.map(regridder(sea.sst, target), skipna=skipna)
    moved.to_netcdf(path := site.path(".nc"))
    for found in (
        moved.compute(),
        xr.load_dataset(path),
        moved.store(name, overwrite=True).compute(),
    ):
        assert (found.crs.attrs, found.sst.grid_mapping) == (target.crs.attrs, "crs")
    new, old = saved(site, target, map_in(31, 2, 51))
    assert "central_meridian" in site.refusal(old, "--dataset", "--append-dim=time", name=name)
    site.cluster.run("import", new, name, "--dataset", "--append-dim=time")


def test_a_new_grid_without_a_mapping_leaves_none(site: Importer) -> None:
    old, target = map_in(31, 0, 50), map_in(32, 1, 51)[["lat", "lon"]]
    sea, alone = site.client.put(fresh(), old), site.client.put(fresh(), old.set_coords("crs").sst)
    regrid = regridder(sea.sst, target)
    assert "crs" not in regrid(alone).coords
    assert "grid_mapping" not in regrid(alone).attrs
    assert "crs" not in sea.map(regrid).store(fresh()).compute().variables
    beside = regrid(sea.sst).rename(y="j", x="i", lat="north", lon="east")
    assert sea.assign(moved=beside).compute().crs.attrs == old.crs.attrs
