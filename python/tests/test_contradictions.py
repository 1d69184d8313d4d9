"""A series, an append or a region write may not join cells that measure different things."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from support import fresh, location

Change = Callable[[xr.DataArray], xr.DataArray]
WAYS = [
    f"{what} by {whom}"
    for what in ["series", "append", "region"]
    for whom in ["command", "nodes", "put"]
    if (what, whom) != ("series", "put")
]


def sea() -> xr.DataArray:
    coords: dict[str, Any] = {
        "time": pd.date_range("2001-01-01", periods=2),
        "y": ("y", [1.1, 2.0], {"units": "km"}),
        "x": [1, 2],
        "depth": ((), 0.1, {"units": "m", "positive": "down"}),
        "lat": (("y", "x"), [[1.0, 2.0], [3.0, 4.0]], {"units": "degrees_north"}),
        "tide": ("time", [1.0, 2.0], {"units": "m"}),
        "born": ("x", [1, 2], {"units": "days since 1990-01-01", "calendar": "noleap"}),
    }
    attrs = {
        "units": "K",
        "standard_name": "sea_water_temperature",
        "long_name": "Temperature",
        "cell_methods": "time: mean",
    }
    return xr.DataArray(
        np.arange(8.0).reshape(2, 2, 2), coords, ("time", "y", "x"), "thetao", attrs
    )


def labelled(coord: str, **attrs: str) -> Change:
    return lambda data: data.assign_coords(
        {coord: (data[coord].dims, data[coord].values, data[coord].attrs | attrs)}
    )


def bare(name: str | None, **attrs: str) -> Change:
    return lambda data: data.rename(name).drop_attrs(deep=False).assign_attrs(attrs)


@dataclass(frozen=True)
class Site:
    """A cluster whose nodes may read a folder."""

    cluster: Cluster
    client: halocline.Client
    folder: Path

    def join(
        self, way: str, change: Change, first: Change | None = None, force: bool = False
    ) -> str:
        """Joins a changed second day to the first. Gives the refusal, or checks the cells."""
        (what, _, whom), name = way.split(), fresh()
        whole = first(sea()) if first else sea()
        parts = [whole[:1] if what != "region" else whole.copy(data=whole.values * [[[1]], [[0]]])]
        parts.append(change(sea()[1:]))
        paths = [self.folder / f"{name}-{index}.nc" for index in range(2)]
        for part, path in zip(parts, paths, strict=True):
            part.to_netcdf(path)
        sources = [f"file://{path}" if whom == "nodes" else path for path in paths]
        if what != "series":
            self.cluster.run("import", sources.pop(0), name)
        if whom == "put":
            placing: Any = {"append_dim": "time"} if what == "append" else {"region": "auto"}
            placing |= {"assume_same": True} if force else {}
            try:
                self.client.put(name, parts[1], **placing)
            except halocline.Invalid as refusal:
                return str(refusal)
        else:
            flags = {"series": [], "append": ["--append-dim=time"], "region": ["--region=auto"]}[
                what
            ]
            flags += ["--assume-same"] * force
            done = self.cluster.run("import", *sources, name, *flags, check=False)
            if done.returncode:
                return done.stderr
        np.testing.assert_array_equal(self.client[name].read(), whole)
        assert self.client[name].attrs == whole.attrs
        if "wave" in whole.coords:
            np.testing.assert_array_equal(self.client[name].to_xarray().wave, whole.wave)
        return ""


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    folder, home = tmp_path_factory.mktemp("files"), tmp_path_factory.mktemp("site")
    (home / "locations.toml").write_text(location(folder))
    with started(home / "cluster", "--locations", home / "locations.toml") as cluster:
        yield Site(cluster, halocline.connect(cluster.dir), folder)


#: Labels that contradict the first day's, by what the refusal must say.
LABELS: dict[str, Change] = {
    'units are "degrees Centigrade", not "K"': lambda it: it.assign_attrs(
        units="degrees Centigrade"
    ),
    "lacks units;": lambda it: it.assign_attrs(units=""),
    'the coordinate "y"': lambda it: it.drop_vars("y"),
    'the coordinate "lat"': lambda it: it.drop_vars("lat"),
    'units are "mK"': lambda it: it.assign_attrs(units="mK"),
    'standard_name is "salinity"': lambda it: it.assign_attrs(standard_name="salinity"),
    'variable is "so", not "thetao"': bare("so"),
    'variable is "bottom"': lambda it: it.rename("bottom").assign_attrs(long_name="At the bed"),
    'cell_methods is "time: maximum"': lambda it: it.assign_attrs(cell_methods="time: maximum"),
    '"y", its units are "m"': labelled("y", units="m"),
    '"lat", its units are "radians"': labelled("lat", units="radians"),
    '"tide", its units are "cm"': labelled("tide", units="cm"),
    '"depth", its units are "km"': labelled("depth", units="km"),
    'direction is "up"': labelled("depth", positive="up"),
    "lie at depth = 500 m, not at depth = 0.1 m": lambda it: it.assign_coords(
        depth=it.depth.variable.copy(data=np.array(500.0))
    ),
}
#: Grids that contradict it, which no flag overrules.
GRIDS: dict[str, Change] = {
    '"lat" has other values': lambda it: it.assign_coords(lat=it.lat.variable.copy(data=np.eye(2))),
    "has other values": lambda it: it.assign_coords(lat=(("x", "y"), it.lat.values, it.lat.attrs)),
    '"lat" has other': lambda it: it.assign_coords(lat=it.lat.variable + 1e-9),
    '"born"': labelled("born", calendar="360_day"),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("cause", LABELS)
def test_a_contradiction_is_refused_until_the_user_vouches(
    site: Site, way: str, cause: str
) -> None:
    refusal = site.join(way, LABELS[cause])
    assert cause in refusal
    assert "--assume-same" in refusal
    assert not site.join(way, LABELS[cause], force=True)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("cause", GRIDS)
def test_another_grid_is_refused(site: Site, way: str, cause: str) -> None:
    assert cause in site.join(way, GRIDS[cause])


@pytest.mark.parametrize("way", WAYS)
def test_pascals_are_not_hectopascals(site: Site, way: str) -> None:
    assert '"hPa", not "Pa"' in site.join(way, bare("p", units="hPa"), bare("p", units="Pa"))
    assert not site.join(way, bare("p", units="millibars"), bare("p", units="hPa"))


HARMLESS: dict[str, Change] = {
    "spelling": lambda it: labelled("y", units="kilometres")(it).assign_attrs(units="degrees_K"),
    "only units": bare("thetao", units="K"),
    "renamed": lambda it: it.rename("temp"),
    "reworded": lambda it: it.assign_attrs(
        long_name="Sea temperature", cell_methods="area: mean time: mean (interval: 1 hour)"
    ),
    "narrower level": lambda it: it.assign_coords(depth=it.depth.variable.astype("f4")),
    "narrower grid": lambda it: it.assign_coords(y=it.y.variable.astype("f4")),
    "a grid without its units": lambda it: it.assign_coords(y=it.y.values),
    "transposed coordinate": lambda it: it.assign_coords(lat=it.lat.variable.T),
    "calendar's other name": labelled("born", calendar="365_day"),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("change", HARMLESS)
def test_another_way_to_say_the_same_joins(site: Site, way: str, change: str) -> None:
    assert not site.join(way, HARMLESS[change])


@pytest.mark.parametrize("way", WAYS)
def test_a_coordinate_may_have_its_own_order_of_dimensions(site: Site, way: str) -> None:
    def wave(data: xr.DataArray) -> xr.DataArray:
        return data.assign_coords(wave=data.variable.isel(y=0))

    assert not site.join(way, wave, lambda it: it.assign_coords(wave=wave(it).wave.variable.T))


def test_a_file_without_units_does_not_bridge_two_that_differ(site: Site, tmp_path: Path) -> None:
    for day, attrs in enumerate([{}, {"units": "Pa"}, {"units": "hPa"}]):
        xr.DataArray([1.0], {"t": [day]}, name="p", attrs=attrs).to_netcdf(tmp_path / f"{day}.nc")
    done = site.cluster.run("import", tmp_path / "*.nc", fresh(), "--concat-dim=t", check=False)
    assert '"hPa", not "Pa"' in done.stderr


@pytest.mark.parametrize("way", [way for way in WAYS if "series" not in way])
@pytest.mark.parametrize("name", ["depth", "tide"])
def test_a_part_lacks_no_label_unless_the_user_vouches(site: Site, way: str, name: str) -> None:
    refusal = site.join(way, lambda it: it.drop_vars(name))
    assert f'lacks the coordinate "{name}"' in refusal
    assert "--assume-same" in refusal
    assert not site.join(way, lambda it: it.drop_vars(name), force=True)


@pytest.mark.parametrize("way", [way for way in WAYS if "region" not in way])
def test_a_coordinate_that_is_joined_needs_its_units(site: Site, way: str) -> None:
    refusal = site.join(way, lambda it: it.assign_coords(tide=("time", [200.0])))
    assert 'lacks units for "tide"' in refusal


def test_labels_that_appended_steps_lack_are_missing_for_them(site: Site) -> None:
    first = sea()[:1].assign_coords(run=("time", ["a"]), cast=("time", [7]))
    site.client.put(
        name := fresh(), first.assign_coords(made=first.time.variable.to_base_variable())
    )
    with pytest.raises(halocline.Invalid, match='need a coordinate "time"'):
        site.client.put(name, first.drop_vars("time"), append_dim="time", assume_same=True)
    whole = site.client.put(name, sea()[1:], append_dim="time", assume_same=True).to_xarray()
    assert whole.run.values.tolist() == ["a", ""]
    assert [whole[it].isnull().values.tolist() for it in ("cast", "made")] == [[False, True]] * 2


def test_bare_cells_and_given_indices_go_by_position(site: Site) -> None:
    whole, put = sea(), site.client.put
    put(name := fresh(), whole[:1].drop_vars(["time", "tide"]))
    np.testing.assert_array_equal(put(name, whole.values[1:], append_dim="time").read(), whole)
    put(name := fresh(), whole)
    for day in [whole.values[:1], whole[:1].drop_vars(["time", "tide"])]:
        np.testing.assert_array_equal(put(name, day, region={"time": slice(1, 2)}).read()[1:], day)


def test_a_region_is_held_to_every_scalar(site: Site) -> None:
    day = sea()[0].assign_coords(run="final")
    site.client.put(name := fresh(), day)
    for other in [sea()[1], day.assign_coords(run="draft")]:
        with pytest.raises(halocline.Invalid, match="its cells lie at"):
            site.client.put(name, other, region="auto")
    site.client.put(name := fresh(), sea())
    with pytest.raises(halocline.Invalid, match='"tide" has other values'):
        site.client.put(name, sea()[1].assign_coords(tide=7.0), region="auto")


def test_a_renamed_grid_is_still_compared(site: Site) -> None:
    whole = labelled("lat", standard_name="latitude")(sea())
    site.client.put(name := fresh(), whole[:1])
    day = whole[1:].rename(lat="nav_lat")
    moved = day.assign_coords(nav_lat=day.nav_lat.variable.copy(data=np.eye(2)))
    with pytest.raises(halocline.Invalid, match='"nav_lat" has other values'):
        site.client.put(name, moved, append_dim="time")
    assert site.client.put(name, day, append_dim="time").shape == whole.shape


def test_an_array_with_no_recorded_variable_goes_by_its_attributes(site: Site) -> None:
    site.client.put(name := fresh(), bare(None, long_name="Temperature")(sea()[:1]))
    with pytest.raises(halocline.Invalid, match='long_name is "Salinity"'):
        site.client.put(name, bare("so", long_name="Salinity")(sea()[1:]), append_dim="time")
    assert site.client.put(name, sea()[1:], append_dim="time").shape == sea().shape


def test_an_output_is_not_held_to_its_sources_name(site: Site) -> None:
    source = site.client.put(fresh(), bare("thetao")(sea()[:1]))
    output = (source + 0).submit(fresh()).result()
    assert site.client.put(output.name, bare("excess")(sea()[1:]), append_dim="time").version == 2


@pytest.mark.parametrize("way", WAYS)
def test_a_standard_name_alone_does_not_make_two_variables_one(site: Site, way: str) -> None:
    least, most = (bare(name, standard_name="air_temperature") for name in ["tasmin", "tasmax"])
    assert 'variable is "tasmin", not "tasmax"' in site.join(way, least, most)


@pytest.mark.parametrize("way", WAYS)
def test_a_flag_keeps_its_meaning(site: Site, way: str) -> None:
    def flags(values: list[int], meanings: str) -> Change:
        return lambda data: data.assign_attrs(flag_values=values, flag_meanings=meanings)

    first = flags([1, 2], "sea land")
    assert 'flag 1 is "land", not "sea"' in site.join(way, flags([1, 2], "land sea"), first)
    assert not site.join(way, flags([3, 2, 1], "ice Land sea"), first)


def day(index: int, name: str | None = None, y: str | None = None, **attrs: str) -> xr.DataArray:
    """One day of an array that has only these labels."""
    coords = {"t": [index], "y": ("y", [1.0], {"units": y} if y else {})}
    return xr.DataArray([[1.0]], coords, ("t", "y"), name, attrs)


@pytest.mark.parametrize("way", ["append", "region", "series", "appended series"])
@pytest.mark.parametrize(
    ("label", "second", "third"),
    [("units", "Pa", "hPa"), ("y", "m", "km"), ("standard_name", "salinity", "age")],
)
def test_an_array_without_a_label_is_held_to_that_of_a_later_part(
    site: Site, way: str, label: str, second: str, third: str
) -> None:
    name, put = fresh(), site.client.put
    later, contrary = day(2, "p", **{label: second}), day(3, "p", **{label: third})
    if way == "region":
        put(name, xr.concat([day(index, "p") for index in range(3)], "t"))
        put(name, later, region="auto")
    elif way == "append":
        put(name, day(1, "p"))
        put(name, later, append_dim="t")
    else:
        for index, part in enumerate([day(1, "p"), later]):
            part.to_netcdf(site.folder / f"{name}-{index}.nc")
        flags = ["--concat-dim=t"]
        if way == "appended series":
            put(name, day(0, "p"))
            flags.append("--append-dim=t")
        site.cluster.run("import", site.folder / f"{name}-*.nc", name, *flags)
    for placing in [{"append_dim": "t"}, {"region": {"t": slice(0, 1)}}]:
        with pytest.raises(halocline.Invalid, match=f'"{third}", not "{second}"'):
            put(name, contrary, **placing)  # type: ignore[arg-type]
    # The record outlasts a part without the label, is never shown, and follows the user's word.
    array = put(name, day(3, "p"), append_dim="t")
    assert array.attrs == array.to_xarray().y.attrs == {}
    assert set((array + array).attrs) == set()
    with pytest.raises(halocline.Invalid, match=f'"{third}", not "{second}"'):
        put(name, contrary.assign_coords(t=[4]), append_dim="t")
    put(name, contrary.assign_coords(t=[4]), append_dim="t", assume_same=True)
    put(name, contrary.assign_coords(t=[5]), append_dim="t")


def test_an_array_without_a_variable_is_held_to_that_of_a_later_part(site: Site) -> None:
    site.client.put(name := fresh(), day(0))
    site.client.put(name, day(1, "thetao"), append_dim="t")
    with pytest.raises(halocline.Invalid, match='variable is "so", not "thetao"'):
        site.client.put(name, day(2, "so"), append_dim="t")
