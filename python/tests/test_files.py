"""Files go in and come out with the values, types, coordinates and attributes that xarray reads."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5netcdf
import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, TransposeCodec

import halocline
from conftest import Cluster
from needs import NEWEST
from support import fresh, without_history

# The libraries warn of the odd files that these tests write on purpose.
pytestmark = pytest.mark.filterwarnings("ignore")

Options = dict[str, Any]
#: An export has none of the variables that these attributes name, so it does not show them.
DANGLING = ("bounds", "grid_mapping")
Copy = Callable[..., xr.DataArray]


@pytest.fixture
def copy(cluster: Cluster, tmp_path: Path) -> Copy:
    """Imports a file, exports it, and opens the export with stock xarray."""

    def round_trip(path: Path, variable: str | None = None, *flags: str) -> xr.DataArray:
        name = fresh()
        cluster.run("import", path, name, *(["--variable", variable] if variable else []), *flags)
        cluster.run("export", name, tmp_path / name)
        return read(tmp_path / name, name)

    return round_trip


def plain(value: object) -> object:
    """An attribute as JSON holds it."""
    held = value.tolist() if isinstance(value, np.ndarray | np.generic) else value
    if isinstance(held, list):
        return plain(held[0]) if len(held) == 1 else [plain(item) for item in held]
    names = {"nan": "NaN", "inf": "Infinity", "-inf": "-Infinity"}
    return names.get(str(held), held) if isinstance(held, float) else held


def assert_alike(found: xr.DataArray, due: xr.DataArray) -> None:
    assert set(found.coords) == set(due.coords)
    for ours, theirs in [(found, due), *((found[name], due[name]) for name in due.coords)]:
        assert ours.dims == theirs.dims
        assert {k: plain(v) for k, v in ours.attrs.items()} == {
            k: plain(v) for k, v in theirs.attrs.items() if k not in DANGLING
        }
        if theirs.dtype.kind in "OSUT":
            texts = [x.decode() if isinstance(x, bytes) else x for x in theirs.values.flat]
            assert list(ours.values.flat) == texts
        else:
            assert ours.dtype == theirs.dtype.newbyteorder("=")
            np.testing.assert_array_equal(ours.values, theirs.values)


def read(path: Path, variable: str = "sst", **options: Any) -> xr.DataArray:
    engine = "zarr" if path.is_dir() else "netcdf4"
    with xr.open_dataset(path, engine=engine, decode_times=False, **options) as dataset:
        return dataset[variable].load()


def ocean() -> xr.Dataset:
    """A gappy field with every kind of coordinate."""
    random = np.random.default_rng(7)
    sst = random.normal(15, 5, (6, 3, 7, 9)).astype("float32")
    sst[random.random(sst.shape) < 0.2] = np.nan
    attrs = {"units": "°C", "range": [-2.5, np.inf], "odd": np.nan, "note": "", "count": 3}
    return xr.Dataset(
        {"sst": (("time", "member", "y", "x"), sst, attrs)},
        coords={
            "time": xr.date_range("2007-01-30", periods=6),
            "member": ["first", "b", "Tromsø"],
            "y": np.linspace(60, 0, 7, dtype="float32"),
            "lon": (("x", "y"), random.random((9, 7)), {"units": "degrees_east"}),
            "port": ("member", np.array(["Oslo", "", "Å"], object)),
            "code": ("member", np.array([b"a", b"bcd", b""])),
            "depth": 2.5,
            "model": "NEMO",
            "kept": ("x", np.arange(9) % 2 == 0),
        },
    )


PACKED = {"dtype": "int16", "scale_factor": 0.01, "add_offset": 15.0, "_FillValue": -32767}
NETCDF: dict[str, tuple[Options, Options]] = {
    "default": ({}, {}),
    "classic": ({"format": "NETCDF3_CLASSIC"}, {}),
    "records": ({"format": "NETCDF3_64BIT", "unlimited_dims": ["time"]}, PACKED),
    "cdf5": ({"format": "NETCDF3_64BIT_DATA", "engine": "netcdf4"}, {}),
    "classic-model": ({"format": "NETCDF4_CLASSIC"}, {"zlib": True}),
    "unlimited": ({"unlimited_dims": ["time", "x"]}, PACKED),
    "deflate": ({}, {"zlib": True, "fletcher32": True, "chunksizes": (4, 2, 3, 5)}),
    "zstd": ({}, {"compression": "zstd"}),
    "bzip2": ({}, {"compression": "bzip2"}),
    "szip": ({}, {"compression": "szip", "szip_coding": "nn", "szip_pixels_per_block": 8}),
    "blosc": ({}, {"compression": "blosc_lz4", "least_significant_digit": 0}),
    "h5netcdf": ({"engine": "h5netcdf"}, {}),
    "h5netcdf-gzip": ({"engine": "h5netcdf", "unlimited_dims": ["time"]}, {"zlib": True, **PACKED}),
}


@pytest.mark.parametrize("case", NETCDF)
def test_netcdf_written_by_xarray(copy: Copy, tmp_path: Path, case: str) -> None:
    options, encoding = NETCDF[case]
    path = tmp_path / "in.nc"
    ocean().to_netcdf(path, encoding={"sst": encoding}, **options)
    assert_alike(copy(path), read(path))


@pytest.mark.parametrize(
    "encoding", [{}, {"shuffle": True, "fletcher32": True, "chunksizes": (4, 2, 3, 5)}, PACKED]
)
def test_lzf(copy: Copy, tmp_path: Path, encoding: Options) -> None:
    path, data = tmp_path / "in.nc", ocean().round()
    data.to_netcdf(path, engine="h5netcdf", encoding={"sst": {"compression": "lzf", **encoding}})
    assert_alike(copy(path), xr.load_dataset(path, engine="h5netcdf", decode_times=False).sst)


@pytest.mark.parametrize(
    "encoding", [{}, {"_FillValue": -999.9}, {"_FillValue": -9, "scale_factor": 0.3}]
)
@pytest.mark.parametrize("form", ["h5netcdf", "group", 2, 3])
def test_float16_widens(copy: Copy, tmp_path: Path, form: Any, encoding: Options) -> None:
    path, data = tmp_path / "in", ocean().drop_vars(["port", "code", "model"])
    options: Options = {"encoding": {"sst": {"dtype": "f2", **encoding}}}
    options["encoding"] |= {"y": {"dtype": "f2"}, "lon": {"dtype": "f2"}}
    place: Options = {"engine": "zarr" if form in (2, 3) else "h5netcdf"}
    place |= {"group": "run/1"} if form == "group" else {}
    if form in (2, 3):
        data.to_zarr(path, zarr_format=form, **options)
    else:
        data.to_netcdf(path, unlimited_dims=["time"], invalid_netcdf=True, **options, **place)
    due = xr.load_dataset(path, decode_times=False, **place).sst
    found = copy(path)
    assert found.dtype == np.promote_types(due.dtype, "f4")
    assert (found.y.dtype, found.lon.dtype, found.dims) == ("f4", "f4", due.dims)
    for ours, theirs in [(found, due), (found.y, due.y), (found.lon, due.lon)]:
        np.testing.assert_array_equal(ours.values, theirs.values)


def test_put_widens_float16(client: halocline.Client) -> None:
    values = np.array([0.1, np.nan, 65504], np.float16)
    np.testing.assert_array_equal(
        client.put(fresh(), values).read(), values.astype("f4"), strict=True
    )


ZARR: dict[str, tuple[Any, Options]] = {
    "v2": (2, {}),
    "v2-packed": (2, {"chunks": (4, 2, 3, 5), **PACKED}),
    "v2-zlib": (2, {"compressors": numcodecs.Zlib(), "_FillValue": -1e34}),
    "v2-zstd": (2, {"compressors": numcodecs.Zstd()}),
    "v2-gzip": (2, {"compressors": numcodecs.GZip()}),
    "v2-bz2": (2, {"compressors": numcodecs.BZ2()}),
    "v2-bitshuffle": (2, {"compressors": numcodecs.Blosc("zstd", shuffle=2)}),
    "v2-lz4": (2, {"compressors": numcodecs.LZ4()}),
    "v2-raw": (2, {"compressors": None}),
    "v3": (3, {}),
    "v3-packed": (3, PACKED),
    "v3-fill": (3, {"_FillValue": -1e34, "compressors": BloscCodec()}),
    "v3-sharded": (3, {"chunks": (2, 1, 2, 3), "shards": (4, 2, 4, 6)}),
}


@pytest.mark.parametrize("case", ZARR)
def test_zarr_written_by_xarray(copy: Copy, tmp_path: Path, case: str) -> None:
    version, encoding = ZARR[case]
    path = tmp_path / "in.zarr"
    ocean().to_zarr(path, zarr_format=version, encoding={"sst": encoding})
    assert_alike(copy(path), read(path))


@pytest.mark.parametrize("version", [2, 3])
def test_ways_to_name_a_zarr_array(copy: Copy, tmp_path: Path, version: Any) -> None:
    path = tmp_path / "in.zarr"
    ocean().to_zarr(path, zarr_format=version, group="run/1")
    due = read(path, group="run/1")
    zipped = Path(shutil.make_archive(str(tmp_path / "folder"), "zip", tmp_path, "in.zarr"))
    with zarr.storage.ZipStore(tmp_path / "bare.zip", mode="w") as store:
        ocean().to_zarr(store, zarr_format=version)
    assert_alike(copy(path, "run/1/sst"), due)
    assert_alike(copy(path / "run/1/sst"), due)
    assert_alike(copy(zipped, "sst"), due)
    assert_alike(copy(tmp_path / "bare.zip"), due)


f4, f8 = np.float32, np.float64
PACKINGS: list[Any] = [
    ("i2", {"scale_factor": f4(0.01), "add_offset": f4(273.15), "_FillValue": 7}),
    ("i4", {"scale_factor": f4(0.01), "add_offset": f4(273.15)}),
    ("i4", {"scale_factor": f4(0.01)}),
    ("i2", {"scale_factor": f4(0.01), "add_offset": f8(273.15)}),
    ("u1", {"add_offset": f4(0.1), "missing_value": np.array([3, 4], np.uint8)}),
    ("i1", {"_Unsigned": "true", "_FillValue": -1}),
    ("i2", {"_Unsigned": "true"}),
    ("u2", {"_Unsigned": "false", "scale_factor": f8(0.3)}),
    ("i4", {"_FillValue": 7, "missing_value": np.int32(8)}),
    ("i8", {}),
    ("i2", {"missing_value": np.nan}),
    ("f4", {"missing_value": f8(0.1)}),
    # With NumPy 1, xarray unpacks this one in float32.
    pytest.param(
        "f4", {"_FillValue": np.nan, "scale_factor": f8(0.1), "add_offset": f8(0.7)}, marks=NEWEST
    ),
    ("f4", {"_FillValue": 7, "scale_factor": f8(0.1)}),
    ("f8", {"scale_factor": f4(0.1), "add_offset": f4(0.7)}),
    ("i1", {"dtype": "bool"}),
]


@pytest.mark.parametrize(("dtype", "attrs"), PACKINGS, ids=str)
@pytest.mark.parametrize("kind", ["netcdf", "v2", "v3"])
def test_packing(copy: Copy, tmp_path: Path, kind: str, dtype: str, attrs: Options) -> None:
    path = tmp_path / "in.nc"
    cells = np.arange(-300, 300)
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("x", cells.size)
        variable = file.createVariable("sst", dtype, "x", fill_value=attrs.get("_FillValue"))
        variable[:] = (cells / 10 if dtype[0] == "f" else cells).astype(dtype)
        variable.setncatts({k: v for k, v in attrs.items() if k != "_FillValue"})
    if kind != "netcdf":
        raw = read(path, decode_cf=False)
        path = tmp_path / "in.zarr"
        raw.to_zarr(path, zarr_format=2 if kind == "v2" else 3)
    assert_alike(copy(path), read(path))


@pytest.mark.parametrize("variable", ["big", "short", "unwritten", "sparse", "flag", "inner/deep"])
def test_netcdf4_library(copy: Copy, tmp_path: Path, variable: str) -> None:
    path = tmp_path / "in.nc"
    cells = np.arange(40).reshape(10, 4)
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("t", None)
        file.createDimension("x", 4)
        file.setncattr("latin", "°C".encode("latin-1"))
        file.setncattr("nothing", [])
        big = file.createVariable("big", ">f8", ("t", "x"), endian="big")
        big[:] = cells
        big.setncatts({f"note{i}": "long " * i for i in range(40)})
        big.setncattr_string("words", ["a", "b"])
        file.createVariable("short", "i2", ("t", "x"), fill_value=-9)[:3] = cells[:3]
        file.createVariable("unwritten", "f4", "x")
        file.createVariable("sparse", "f4", ("t", "x"), chunksizes=(2, 2))[5, 1] = 3
        kinds = file.createEnumType("u1", "kinds", {"land": 0, "sea": 1})
        file.createVariable("flag", kinds, "x", fill_value=1)[:] = np.array([0, 1, 1, 0], "u1")
        file.createVariable("pairs", file.createCompoundType(np.dtype("f4,i4"), "pair"), "x")
        file.createVariable("/inner/deep", "u8", ("t", "x"))[:] = cells
    group, _, name = variable.rpartition("/")
    due = read(path, name, group=group or None, drop_variables=["pairs"])
    if variable in ("unwritten", "sparse"):
        # xarray takes the cells that were never written for data.
        with netCDF4.Dataset(path) as file:
            due.values = file[variable][:].filled(np.nan)
    assert_alike(copy(path, variable, "--allow-unwritten"), due)


@pytest.mark.parametrize("libver", ["earliest", "latest"])
def test_h5netcdf_library(copy: Copy, tmp_path: Path, libver: str) -> None:
    path = tmp_path / "in.nc"
    with h5netcdf.File(path, "w", libver=libver) as file:
        file.dimensions = {"t": None, "x": 5}
        file.resize_dimension("t", 3000)
        sst = file.create_variable("sst", ("t", "x"), "f4", chunks=(1, 3), compression="gzip")
        sst[:] = np.arange(15000).reshape(3000, 5)
        sst.attrs.update(units="K", scale_factor=f4(2), empty="")
    assert_alike(copy(path), read(path))


@pytest.mark.parametrize(
    "options",
    [
        {"zarr_format": 2, "dtype": ">i4", "order": "F"},
        {"zarr_format": 2, "dtype": "bool", "fill_value": None},
        {"zarr_format": 2, "dtype": "u8", "chunk_key_encoding": {"name": "v2", "separator": "/"}},
        {"zarr_format": 2, "dtype": "f8", "fill_value": -np.inf},
        {"zarr_format": 2, "dtype": "i2", "filters": [numcodecs.Delta("i2")]},
        {"zarr_format": 2, "dtype": "f4", "filters": [numcodecs.Delta("f4")], "order": "F"},
        {"zarr_format": 2, "dtype": "f4", "filters": [numcodecs.BitRound(3)]},
        {"zarr_format": 2, "dtype": "f8", "filters": [numcodecs.Quantize(1, "f8")]},
        {"dtype": "i1", "fill_value": 5, "compressors": [GzipCodec(), Crc32cCodec()]},
        {"dtype": "f8", "serializer": BytesCodec(endian="big")},
        {"dtype": "u2", "filters": [TransposeCodec(order=(1, 0))], "shards": (8, 6)},
    ],
)
def test_zarr_python(copy: Copy, tmp_path: Path, options: Options) -> None:
    array = zarr.create_array(tmp_path / "in.zarr", shape=(21, 10), chunks=(4, 3), **options)
    array[12:] = np.arange(90).reshape(9, 10)
    assert_alike(copy(tmp_path / "in.zarr"), xr.DataArray(array[:]))


@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_a_large_packed_map(copy: Copy, tmp_path: Path, kind: type[np.floating]) -> None:
    cells = np.arange(3 << 16).astype("i2").reshape(384, 512)
    packing = {"scale_factor": kind(0.01), "add_offset": kind(273.15), "_FillValue": np.int16(-999)}
    xr.Dataset({"sst": (("y", "x"), cells, packing)}).to_netcdf(tmp_path / "in.nc")
    assert_alike(copy(tmp_path / "in.nc"), read(tmp_path / "in.nc"))


def test_a_data_array_with_no_name(copy: Copy, tmp_path: Path) -> None:
    data = xr.DataArray(np.arange(6.0), {"x": np.arange(6)})
    data.to_zarr(tmp_path / "in.zarr")
    assert_alike(copy(tmp_path / "in.zarr"), data)


@pytest.mark.parametrize(
    ("name", "variable"),
    [
        ("ostia_monthly.nc", "surface_temperature"),
        ("Arctic20_1to5Feb_2016.nc", "temperature"),
        ("coads_climatology.cdf", "SST"),
        ("ctorca.nc", "sosstsst"),
        ("SMALL_total_column_co2.nc", "tcco2"),
        ("A1B_north_america.nc", "air_temperature"),
        ("orca2_votemper.nc", "votemper"),
        ("sic_daily_sample.zarr.zip", "siconc"),
        ("v3_sharded_gzip.zarr", "group/array"),
        ("v3_zstd.zarr", ""),
        ("v3_big_endian.zarr", ""),
        ("v2_fortran_sparse.zarr", ""),
    ],
)
def test_published_files(
    copy: Copy, tmp_path: Path, sample_data: Path, name: str, variable: str
) -> None:
    path = sample_data / name
    if path.suffix == ".zarr":
        array = zarr.open_array(path / variable, mode="r")
        dims = getattr(array.metadata, "dimension_names", None)
        due = xr.DataArray(array[:], dims=dims, attrs=dict(array.attrs))
    elif path.suffix == ".zip":
        shutil.unpack_archive(path, tmp_path)
        due = read(tmp_path / path.stem, variable)
    else:
        due = read(path, variable)
    # Decoding uses a valid range, and these files have no cell outside theirs.
    for labelled in [due, *due.coords.values()]:
        labelled.attrs = {k: v for k, v in labelled.attrs.items() if not k.startswith("valid_")}
    if name == "coads_climatology.cdf":
        # Its origin in the year 0 gives no dates, so the export keeps xarray from decoding them.
        due.TIME.attrs["units"] = "hour SINCE 0000-01-01 00:00:00"
    assert_alike(copy(path, variable or None), due)


@pytest.mark.parametrize("calendar", ["standard", "julian", "noleap", "all_leap", "360_day"])
def test_dates_and_labels(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, calendar: str
) -> None:
    time = xr.date_range("1899-11-01", periods=500, freq="31h", calendar=calendar, use_cftime=True)
    path, name = tmp_path / "in.nc", fresh()
    ocean().isel(time=np.arange(500) % 6).assign_coords(time=time).to_netcdf(path)
    cluster.run("import", path, name)
    due = xr.load_dataset(path)["sst"]
    selections: list[dict[str, slice]] = [
        {"time": slice("1900", "1900")},
        {"time": slice("1900-02", "1900-03-02")},
        {"time": slice("1901-01-05T12:00", None), "y": slice(50, 9.5)},
        {"member": slice("b", "Tromsø")},
    ]
    for ranges in selections:
        part = client[name].sel(ranges).submit(fresh()).result()
        assert_alike(without_history(xr.open_zarr(part.zarr_url())[part.name]), due.sel(ranges))


def test_an_array_named_as_its_coordinate(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    ocean().to_netcdf(tmp_path / "in.nc")
    cluster.run("import", tmp_path / "in.nc", "member")
    found = xr.open_zarr(client["member"].zarr_url(), decode_times=False)["member"]
    assert_alike(found, read(tmp_path / "in.nc").rename(member="member_coord"))


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_a_short_file_imports_nothing(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, form: Any
) -> None:
    path, name = tmp_path / "short.nc", fresh()
    ocean().to_netcdf(path, format=form)
    path.write_bytes(path.read_bytes()[:-100])
    done = cluster.run("import", path, name, check=False)
    assert done.returncode == 1
    assert "short.nc" in done.stderr
    assert "cut short" in done.stderr
    with pytest.raises(halocline.HaloclineError):
        client[name]


@pytest.mark.parametrize("libver", ["earliest", "latest"])
@pytest.mark.parametrize("most", [(40, 13, 11), (40, 30, 20), (None, 30, 20), (40, None, 20)])
def test_room_to_grow_never_moves_cells(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, libver: str, most: tuple[Any, ...]
) -> None:
    values, name = np.arange(21.0 * 13 * 11).reshape(21, 13, 11), fresh()
    with h5py.File(tmp_path / "in.h5", "w", libver=libver) as file:
        file.create_dataset("v", data=values, maxshape=most, chunks=(2, 3, 4))
    done = cluster.run("import", tmp_path / "in.h5", name, check=False)
    if (libver, most) == ("latest", (40, 30, 20)):
        assert "room to grow" in done.stderr
    else:
        np.testing.assert_array_equal(client[name].read(), values)


@pytest.mark.parametrize("odd", ["signed", "shifted", "float"])
def test_numbers_of_odd_precision_are_refused(cluster: Cluster, tmp_path: Path, odd: str) -> None:
    types = {"signed": "STD_I16LE", "shifted": "STD_U16LE", "float": "IEEE_F32LE"}
    dtype = getattr(h5py.h5t, types[odd]).copy()
    if odd == "float":
        dtype.set_fields(31, 24, 7, 0, 24)
    else:
        dtype.set_precision(12)
        dtype.set_offset(2 * (odd == "shifted"))
    with h5py.File(tmp_path / "in.h5", "w") as file:
        h5py.h5d.create(file.id, b"v", dtype, h5py.h5s.create_simple((3, 4)))
    done = cluster.run("import", tmp_path / "in.h5", fresh(), check=False)
    assert "their bits in the usual way" in done.stderr
