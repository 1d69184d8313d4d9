"""Marks for missing and packed values mean the same in every format, and by every way in."""

import re
import warnings
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import h5netcdf
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import halocline
from conftest import Cluster, started
from halocline._labels import plain
from halocline._upload import Source, upload
from support import N, fresh, location, run

# The libraries warn of the odd files that these tests write on purpose.
pytestmark = pytest.mark.filterwarnings("ignore")

f4, f8, i1, i2, i4 = np.float32, np.float64, np.int8, np.int16, np.int32
FLOAT_FILL = netCDF4.default_fillvals["f8"]


@dataclass(frozen=True)
class Case:
    """Stored numbers, their attributes, and the values that they stand for."""

    dtype: str
    cells: list[Any]
    attrs: dict[str, Any]
    due: list[float]
    #: The libraries that give those values. Each of the others has a known gap here.
    agree: str = "netCDF4 xarray"
    #: How many cells the import must say that it masked.
    counted: int = 0
    #: Whether it needs default fills, or the types of attributes, which Zarr lacks.
    netcdf_only: bool = False


HALVES = {"scale_factor": f4(0.5), "add_offset": f4(10)}
CASES = {
    "fill": Case("i2", [1, -9, 3], {"_FillValue": i2(-9)}, [1, N, 3]),
    "wider missing": Case("f4", [1, 1e20, 3], {"missing_value": f8(1e20)}, [1, N, 3], ""),
    "narrower missing": Case(
        "f8", [1, 1e20, f4(1e20)], {"missing_value": f4(1e20)}, [1, N, N], "", netcdf_only=True
    ),
    "integer missing": Case("f4", [1, -999, 3], {"missing_value": i4(-999)}, [1, N, 3]),
    "float missing": Case("i2", [1, -999, 3], {"missing_value": f4(-999)}, [1, N, 3]),
    "several missing": Case(
        "i2", [1, 7, 8, 9], {"_FillValue": i2(9), "missing_value": i2([7, 8])}, [1, N, N, N]
    ),
    "text missing": Case("f4", [1, -99.9, 3], {"missing_value": "-99.9f"}, [1, N, 3], ""),
    "wordy missing": Case("i2", [1, 0, 3], {"missing_value": "none"}, [1, 0, 3], ""),
    "tiny missing": Case("f4", [1, 0, 3], {"missing_value": f8(1e-60)}, [1, 0, 3], ""),
    "huge missing": Case("f4", [1, np.inf], {"missing_value": f8(1e60)}, [1, np.inf], ""),
    "fractional missing": Case("i2", [0, 1], {"missing_value": f4(0.5)}, [0, 1]),
    "unpacked missing": Case("i2", [2, -39], HALVES | {"missing_value": f4(-9.5)}, [11, N], ""),
    "unsigned fill": Case(
        "i1", [1, -1, -2], {"_Unsigned": "true", "_FillValue": i1(-1)}, [1, N, 254]
    ),
    "unsigned missing": Case(
        "i2", [1, -1, -2], {"_Unsigned": "True", "missing_value": i2(-1)}, [1, N, 65534], "netCDF4"
    ),
    "unsigned range": Case(
        "i1", [1, -56, -5], {"_Unsigned": "true", "valid_range": i1([0, -6])}, [1, 200, N], "", 1
    ),
    "unsigned by range": Case("i1", [1, -56], {"valid_range": i2([0, 255])}, [1, 200], ""),
    "default float": Case("f4", [1, FLOAT_FILL], {}, [1, N], "netCDF4", netcdf_only=True),
    "default double": Case(
        "f8", [1, FLOAT_FILL, 5], {"missing_value": f8(5)}, [1, N, N], "netCDF4", netcdf_only=True
    ),
    "default packed": Case("i2", [2, -32767], HALVES, [11, N], "netCDF4", 1, netcdf_only=True),
    "default integer": Case("i2", [1, -32767], {}, [1, -32767], "xarray"),
    "default beside a marker": Case(
        "i2", [1, -9, -32767], {"missing_value": i2(-9)}, [1, N, N], "netCDF4", 1, netcdf_only=True
    ),
    "default beside a limit": Case(
        "i2", [1, 9, -32767], {"valid_max": i2(5)}, [1, N, N], "netCDF4", 2, netcdf_only=True
    ),
    "default byte": Case("i1", [2, -127], HALVES, [11, -53.5], "xarray"),
    "default replaced": Case("i2", [2, -32767], HALVES | {"_FillValue": i2(2)}, [N, -16373.5]),
    "range": Case("f4", [0, -999, 50], {"valid_range": f4([0, 50])}, [0, N, 50], "netCDF4", 1),
    "integer range": Case(
        "i2", [0, 51, 50], {"valid_range": i2([0, 50])}, [0, N, 50], "netCDF4", 1
    ),
    "least": Case("f8", [1, -999, 1e9], {"valid_min": f8(0)}, [1, N, 1e9], "netCDF4", 1),
    "most": Case("i4", [-5, 6, 7], {"valid_max": i4(5)}, [-5, N, N], "netCDF4", 2),
    "wider limit": Case("f4", [0.1, 0.2], {"valid_max": f8(0.1)}, [0.1, N], "", 1),
    "range and fill": Case(
        "i2",
        [1, -9, 99],
        {"_FillValue": i2(-9), "valid_range": i2([0, 50])},
        [1, N, N],
        "netCDF4",
        1,
    ),
    "packed range": Case(
        "i2", [0, 100, 101], HALVES | {"valid_range": i2([0, 100])}, [10, 60, N], "netCDF4", 1
    ),
    "unpacked range": Case(
        "i2", [-1, 0, 100, 101], HALVES | {"valid_range": f4([10, 60])}, [N, 10, 60, N], "", 2
    ),
    "rounded limit": Case(
        "i2",
        [3, 4],
        {"scale_factor": f8(0.1), "valid_max": f8(0.3)},
        [0.3, N],
        "",
        1,
    ),
    "negative scale": Case(
        "i2", [1, -2, -9], {"scale_factor": f4(-2), "valid_range": f4([0, 8])}, [N, 4, N], "", 2
    ),
    "reversed range": Case(
        "f4", [1, 2], {"valid_min": f4(1e20), "valid_max": f4(-1e20)}, [1, 2], "xarray"
    ),
    "integer scale": Case("i2", [30000, 2], {"scale_factor": i2(10)}, [300000, 20], ""),
}
FORMATS = ["NETCDF3_CLASSIC", "NETCDF4", "zarr2", "zarr3"]


@dataclass(frozen=True)
class Site:
    """A cluster whose nodes may read a folder."""

    cluster: Cluster
    client: halocline.Client
    folder: Path

    def path(self) -> Path:
        return self.folder / fresh()


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    folder, home = tmp_path_factory.mktemp("files"), tmp_path_factory.mktemp("site")
    (home / "locations.toml").write_text(location(folder))
    flags = ["--brick-bytes", "64KiB", "--locations", home / "locations.toml"]
    with started(home / "cluster", *flags) as cluster:
        yield Site(cluster, halocline.connect(cluster.dir), folder)


def write(path: Path, form: str, case: Case, name: str = "v") -> Path:
    """Stores a case untouched, as the variable `v` or else as a coordinate of it."""
    cells = np.array(case.cells, case.dtype)
    variables = {"v": (np.zeros(len(cells), "i2"), {"coordinates": name})}
    variables[name] = (cells, case.attrs)
    if form.startswith("zarr"):
        group = zarr.open_group(path, mode="w", zarr_format=2 if form == "zarr2" else 3)
        for key, (values, attrs) in variables.items():
            listed = {k: np.asarray(v).tolist() for k, v in attrs.items()}
            options: dict[str, Any] = {"dimension_names": ["x"]}
            if form == "zarr2":
                listed["_ARRAY_DIMENSIONS"] = ["x"]
                options = {"fill_value": listed.pop("_FillValue", None)}
            group.create_array(key, data=values, attributes=listed, **options)
        return path
    with netCDF4.Dataset(path, "w", format=form) as file:  # type: ignore[arg-type]
        file.createDimension("x", len(cells))
        for key, (values, attrs) in variables.items():
            fill: Any = attrs.get("_FillValue")
            variable = file.createVariable(key, values.dtype, "x", fill_value=fill)
            variable[:] = values
            variable.setncatts({k: v for k, v in attrs.items() if k != "_FillValue"})
    return path


def said(text: str) -> int:
    """How many cells a message says were masked."""
    found = re.search(r"masked ([\d,]+) cell", text)
    return int(found[1].replace(",", "")) if found else 0


def bring(site: Site, way: str, path: Path, apply: bool = True) -> tuple[halocline.Array, int]:
    """The array that a file gives, and how many cells the user was told had been masked."""
    name, options = fresh(), {} if apply else {"valid_range": False}
    if way.startswith("command"):
        source = path if way == "command" else f"file://{path}"
        flags = ["--allow-unwritten"] + ([] if apply else ["--no-valid-range"])
        done = site.cluster.run("import", source, name, *flags)
        return site.client[name], said(done.stderr)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        if way == "nodes":
            options["allow_unwritten"] = True
            array = site.client.import_files(name, f"file://{path}", **options).result()  # type: ignore[arg-type]
        else:
            engine = "zarr" if path.is_dir() else "netcdf4"
            with xr.open_dataset(path, engine=engine, mask_and_scale=way == "put") as dataset:
                array = site.client.put(name, dataset["v"], valid_range=apply)
    return array, said(" ".join(str(warning.message) for warning in caught))


def assert_values(found: Any, due: Any) -> None:
    np.testing.assert_allclose(np.asarray(found, "f8"), np.asarray(due, "f8"), rtol=1e-7)


def forms(case: Case) -> list[str]:
    return FORMATS[:2] if case.netcdf_only else FORMATS


@pytest.mark.parametrize("name", [name for name, case in CASES.items() if case.agree])
def test_the_table_agrees_with_the_libraries(tmp_path: Path, name: str) -> None:
    case = CASES[name]
    path = write(tmp_path / "in.nc", "NETCDF4", case)
    if "netCDF4" in case.agree:
        with netCDF4.Dataset(path) as file:
            assert_values(np.ma.filled(file["v"][:].astype("f8"), N), case.due)
    if "xarray" in case.agree:
        assert_values(xr.load_dataset(path)["v"], case.due)


@pytest.mark.parametrize("way", ["command", "nodes", "undecoded put"])
@pytest.mark.parametrize("name", CASES)
def test_every_way_in_gives_the_values(site: Site, name: str, way: str) -> None:
    case = CASES[name]
    for form in forms(case):
        array, counted = bring(site, way, write(site.path(), form, case))
        assert_values(array.read(), case.due)
        assert (counted, array.attrs) == (case.counted, {}), form


# Before `put` sees these, xarray has multiplied in int16, ignored the sign, or masked the zeros.
SPOILED = {"integer scale", "unsigned missing", "tiny missing"}


@pytest.mark.parametrize("name", [name for name in CASES if name not in SPOILED])
def test_put_masks_what_xarray_has_left(site: Site, name: str) -> None:
    case = CASES[name]
    for form in forms(case):
        array, counted = bring(site, "put", write(site.path(), form, case))
        assert_values(array.read(), case.due)
        assert (counted, array.attrs) == (case.counted, {}), form


@pytest.mark.parametrize("way", ["command", "nodes", "undecoded put"])
@pytest.mark.parametrize("name", CASES)
def test_coordinates_are_decoded_alike(site: Site, name: str, way: str) -> None:
    case = CASES[name]
    for form in forms(case)[1::2]:
        array, counted = bring(site, way, write(site.path(), form, case, "depth"))
        depth = array.to_xarray()["depth"]
        assert_values(depth, case.due)
        assert (counted, depth.attrs) == (case.counted, {}), form


WAYS = ["command", "command on nodes", "nodes", "put", "undecoded put"]


@pytest.mark.parametrize("way", WAYS)
def test_a_range_can_be_turned_off(site: Site, way: str) -> None:
    for name in ["range", "integer range"]:
        path = write(site.path(), "NETCDF4", CASES[name])
        assert bring(site, way, path)[1] == 1
        array, counted = bring(site, way, path, apply=False)
        assert (array.read().tolist(), counted, array.attrs) == (CASES[name].cells, 0, {})
        assert array.dtype == CASES[name].dtype


@pytest.mark.parametrize("way", WAYS)
def test_each_masked_cell_is_counted_once_and_is_a_plain_nan(site: Site, way: str) -> None:
    cells, path = np.random.default_rng(1).integers(-9, 110, (40, 90, 70), "i2"), site.path()
    attrs = HALVES | {"valid_range": i2([0, 100]), "_FillValue": i2(-9)}
    encoding = {"v": {"zlib": True, "chunksizes": (1, 90, 70)}}
    xr.Dataset({"v": (("t", "y", "x"), cells, attrs)}).to_netcdf(path, encoding=encoding)
    array, counted = bring(site, way, path)
    outside = (cells < 0) | (cells > 100)
    assert counted == (outside & (cells != -9)).sum()
    assert array.read().tobytes() == np.where(outside, N, cells / 2 + 10).astype("f4").tobytes()


def test_an_import_that_reuses_masked_chunks_says_so(site: Site) -> None:
    url, name = f"file://{write(site.path(), 'NETCDF4', CASES['range'])}", fresh()
    site.cluster.run("import", url, name)
    assert "valid range" in site.cluster.run("import", url, name, "--overwrite").stderr


@pytest.mark.parametrize("way", WAYS)
def test_a_stale_range_leaves_an_index_whole(site: Site, way: str) -> None:
    lon = xr.Variable("x", [90.0, 270.0], {"valid_range": [-180.0, 180.0]})
    xr.Dataset({"v": ("x", [1, 2])}, {"x": lon}).to_netcdf(path := site.path())
    found = bring(site, way, path)[0].to_xarray().x
    assert (found.values.tolist(), found.attrs) == ([90, 270], {})


@pytest.mark.parametrize("form", FORMATS[:2])
def test_records_that_were_never_written_are_missing(site: Site, form: Any) -> None:
    with netCDF4.Dataset(path := site.path(), "w", format=form) as file:
        file.createDimension("t", None)
        file.createVariable("t", "f8", "t")[:] = range(4)
        file.createVariable("v", "f4", "t")[:2] = [1, 2]
    assert run(bring(site, "command", path)[0].cumsum("t")).read().tolist() == [1, 3, 3, 3]


@pytest.mark.parametrize("form", ["h5netcdf", "zarr3"])
def test_a_marker_is_rounded_to_float16(site: Site, form: str) -> None:
    case, path = Case("f2", [1, -999.9], {"missing_value": f8(-999.9)}, [1, N]), site.path()
    if form == "zarr3":
        write(path, form, case)
    else:
        with h5netcdf.File(path, "w", invalid_netcdf=True) as file:
            file.dimensions = {"x": 2}
            file.create_variable("v", ("x",), data=np.array(case.cells, "f2")).attrs.update(
                case.attrs
            )
    assert_values(bring(site, "command", path)[0].read(), case.due)


@pytest.mark.parametrize("way", ["command", "nodes"])
def test_a_v2_fill_value_neither_hides_a_marker_nor_masks_zeros_silently(
    site: Site, way: str
) -> None:
    def store(fill: int, **attrs: Any) -> Path:
        attrs["_ARRAY_DIMENSIONS"], path = ["x"], site.path()
        zarr.create_array(
            path, data=f4([0, -9, 7]), zarr_format=2, fill_value=fill, attributes=attrs
        )
        return path

    for path, apply, due, count in [
        (store(0), True, [N, -9, 7], 1),
        (store(0), False, [0, -9, 7], 0),
        (store(0, _FillValue=-9), True, [0, N, 7], 0),
        (store(7, _FillValue=-9), True, [0, N, N], 0),
    ]:
        array, counted = bring(site, way, path, apply)
        assert_values(array.read(), due)
        assert counted == count


def test_the_masked_coordinates_of_every_file_are_counted(site: Site, tmp_path: Path) -> None:
    for day in range(3):
        tide, depth = [(dim, [-999.0], {"valid_min": 0.0}) for dim in "tx"]
        part = xr.DataArray([[1.0]], {"t": [day], "tide": tide, "depth": depth}, ("t", "x"), "v")
        part.to_netcdf(tmp_path / f"{day}.nc")
    assert (
        said(site.cluster.run("import", tmp_path / "*.nc", fresh(), "--concat-dim=t").stderr) == 4
    )


@pytest.mark.parametrize("name", [name for name in CASES if name not in SPOILED])
def test_put_asks_only_if_a_range_would_mask_a_cell(site: Site, name: str) -> None:
    case = CASES[name]
    for variable, is_decoded in [("v", True), ("v", False), ("depth", True)]:
        path = write(site.path(), "NETCDF4", case, variable)
        values = xr.load_dataset(path, mask_and_scale=is_decoded).v
        if case.counted or name == "unsigned by range":
            with pytest.raises(halocline.Invalid, match=r"valid_range=False .* valid_range=True"):
                site.client.put(output := fresh(), values)
            assert output not in site.client
        else:
            found = site.client.put(fresh(), values).to_xarray().to_dataset(name="v")
            assert_values(found[variable], case.due)


def test_a_range_that_is_turned_off_leaves_bytes_signed(site: Site) -> None:
    change = xr.DataArray(i1([1, -56]), attrs={"valid_range": i2([0, 255])})
    assert site.client.put(fresh(), change, valid_range=False).read().tolist() == [1, -56]


@pytest.mark.parametrize("is_decoded", [True, False])
def test_put_refuses_a_range_that_arithmetic_has_left_behind(site: Site, is_decoded: bool) -> None:
    attrs = {"valid_min": 0.0, "valid_max": 40.0}
    xr.DataArray([1.0, 5], {"x": [0, 1]}, attrs=attrs).to_netcdf(path := site.path())
    sst = xr.load_dataarray(path, mask_and_scale=is_decoded)
    scaled = sst.copy()
    scaled *= 10
    for values in [(sst - sst.mean()).assign_attrs(attrs), scaled, scaled.chunk(1)]:
        name = site.client.put(fresh(), sst).name
        writes: list[tuple[Any, dict[str, Any]]] = [
            (values.variable, {"overwrite": True}),
            (values, {"region": "auto"}),
            (values.assign_coords(x=[2, 3]), {"append_dim": "x"}),
        ]
        for cells, options in writes:
            with pytest.raises(halocline.Invalid, match="valid_range=False"):
                site.client.put(name, cells, **options)
        assert site.client[name].version == 1
        assert_values(site.client.put(fresh(), values, valid_range=False).read(), values)
    with pytest.raises(halocline.Invalid, match="True or False"):
        site.client.put(fresh(), scaled, valid_range="no")  # type: ignore[call-overload]


@pytest.mark.parametrize("way", ["command", "nodes", "put"])
def test_an_array_of_integers_takes_a_file_with_a_range(site: Site, way: str) -> None:
    def append(cells: list[float]) -> str:
        path = write(site.path(), "NETCDF4", Case("i2", cells, {"valid_range": i2([0, 50])}, []))
        with netCDF4.Dataset(path, "a") as file:
            file.createVariable("x", "i4", "x")[:] = np.arange(len(cells)) + site.client[name].shape
        if way != "put":
            source = path if way == "command" else f"file://{path}"
            return site.cluster.run("import", source, name, "--append-dim=x", check=False).stderr
        try:
            site.client.put(name, xr.load_dataarray(path), append_dim="x", valid_range=True)
        except halocline.Invalid as refusal:
            return str(refusal)
        return ""

    site.client.put(name := fresh(), xr.DataArray(i2([1]), {"x": [0]}))
    append([2, 50])
    assert re.search("outside .* valid range", append([-999]))
    np.testing.assert_array_equal(site.client[name].read(), i2([1, 2, 50]), strict=True)


def test_no_range_reaches_a_reader_who_would_apply_it(site: Site, tmp_path: Path) -> None:
    ranges = {"valid_range": np.array([7500, 65535], "u2"), "actual_range": [14000, 15000]}
    case = Case("u2", [14000, 15000], {"scale_factor": 0.02, **ranges}, [280, 300])
    imported = bring(site, "command", write(site.path(), "NETCDF4", case))[0]
    # Release 0.1.0 stored such attributes as they were, and so does a bare upload.
    source = Source(np.array(case.due), ["x"], labels={"attrs": plain(ranges), "coords": []})
    upload(site.client._session, old := fresh(), source)
    for array in [imported, site.client[old], run(site.client[old] + 0)]:
        assert "valid_range" not in array.attrs
        site.cluster.run("export", array.name, path := tmp_path / f"{array.name}.nc")
        with netCDF4.Dataset(path) as file:
            assert file[array.name][:].tolist() == case.due
            assert ranges.keys().isdisjoint(file[array.name].ncattrs())
        assert ranges.keys().isdisjoint(xr.open_zarr(array.zarr_url())[array.name].attrs)


def test_a_series_keeps_no_range_of_its_first_file(site: Site, tmp_path: Path) -> None:
    for day in [0, 1]:
        x = xr.Variable("x", [day], {"actual_range": [day, day]})
        part = xr.DataArray([1.0], {"x": x}, name="v", attrs={"actual_range": [1.0, 1.0]})
        part.to_netcdf(tmp_path / f"{day}.nc")
    site.cluster.run("import", tmp_path / "*.nc", name := fresh(), "--concat-dim=x")
    found = site.client[name].to_xarray()
    assert (found.attrs, found.x.attrs) == ({}, {})


def test_a_list_of_masked_arrays_keeps_their_masks(site: Site) -> None:
    days = [np.ma.masked_equal(i2(day), -9) for day in ([1, -9], [3, 4])]
    assert_values(site.client.put(fresh(), days).read(), [[1, N], [3, 4]])
