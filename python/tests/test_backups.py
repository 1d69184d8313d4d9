"""An import refuses a damaged export, and other programs still open a sound one."""

import os
import shutil
import struct
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import halocline
from conftest import Cluster, started
from support import fresh, location, sea

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

#: Chunks of over 1 MiB have files of their own, and the smaller ones share shards.
CHUNKS = {"lone": (40, 100, 100), "sharded": (7, 30, 30)}
DATA = sea(times=90, lats=100, lons=100).assign_coords(
    site=("lon", [f"s{i}" for i in range(100)]), depth=5.0
)


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("backups")


@pytest.fixture(scope="module")
def site(shared: Path) -> Iterator[Cluster]:
    """A cluster whose nodes may use the shared folder. It has one array for each kind of chunk."""
    (shared / "locations.toml").write_text(location(shared, write=True))
    with started(shared / "cluster", "--locations", shared / "locations.toml") as cluster:
        with halocline.connect(cluster.dir) as client:
            for name, chunks in CHUNKS.items():
                client.put(name, DATA, chunks=chunks)
        yield cluster


def flip(path: Path, offset: int) -> None:
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


def assert_refused(site: Cluster, source: object, *words: str) -> None:
    name = fresh()
    done = site.run("import", source, name, check=False)
    assert done.returncode != 0, f"{source} was imported"
    assert all(word in done.stderr for word in words), done.stderr
    assert site.run("info", name, check=False).returncode != 0


def assert_restored(site: Cluster, source: object) -> None:
    site.run("import", source, name := fresh())
    with halocline.connect(site.dir) as client:
        xr.testing.assert_equal(client[name].to_xarray(), DATA)


DAMAGE: dict[str, Callable[[Path], None]] = {
    "lost": Path.unlink,
    "flipped": lambda path: flip(path, path.stat().st_size // 2),
    "cut short": lambda path: os.truncate(path, path.stat().st_size // 2),
}


@pytest.mark.parametrize("scheme", ["", "file://"], ids=["client", "nodes"])
@pytest.mark.parametrize("name", CHUNKS)
@pytest.mark.parametrize("damage", DAMAGE)
def test_damage_to_any_file_of_a_zarr_export_is_refused(
    site: Cluster, shared: Path, scheme: str, name: str, damage: str
) -> None:
    store = shared / fresh()
    site.run("export", name, f"{scheme}{store}")
    assert_restored(site, f"{scheme}{store}")
    files = [*store.glob("*/c"), *store.glob("*/c/**/*"), *store.glob("*/zarr.json")]
    files = [file for file in files if file.is_file()]
    assert len(files) >= 12
    for file in files:
        sound = file.read_bytes()
        DAMAGE[damage](file)
        assert_refused(site, f"{scheme}{store}")
        file.write_bytes(sound)


def test_a_zarr_export_with_a_chunk_out_of_place_or_no_coordinate_is_refused(
    site: Cluster, tmp_path: Path
) -> None:
    store = tmp_path / "a.zarr"
    site.run("export", "lone", store)
    shutil.copy(store / "lone/c/0/0/0", store / "lone/c/1/0/0")
    assert_refused(site, store, "lone/c/1/0/0", "not the file that was exported")

    site.run("export", "lone", store, "--overwrite")
    (store / "lone/c/1/0/0").unlink()
    assert_refused(site, shutil.make_archive(str(store), "zip", store), "lone/c/1/0/0", "missing")

    site.run("export", "lone", store, "--overwrite")
    shutil.rmtree(store / "time")
    assert_refused(site, store, '"time" is missing')


@pytest.mark.parametrize("name", CHUNKS)
def test_other_programs_open_an_export_and_their_copies_can_be_imported(
    site: Cluster, tmp_path: Path, name: str
) -> None:
    site.run("export", name, tmp_path / "a.zarr")
    site.run("export", name, tmp_path / "a.nc")
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "a.zarr" / name)[:], DATA)
    with netCDF4.Dataset(tmp_path / "a.nc") as file:
        np.testing.assert_array_equal(file[name][:].filled(np.nan), DATA)
    for path in [tmp_path / "a.zarr", tmp_path / "a.nc"]:
        opened = xr.load_dataset(path)
        xr.testing.assert_equal(opened[name], DATA)
        assert opened.attrs == {}
    # xarray leaves out the chunks that hold only NaN.
    (xr.load_dataset(tmp_path / "a.zarr") * np.nan).to_zarr(tmp_path / "b.zarr")
    site.run("import", tmp_path / "b.zarr", fresh(), "--allow-unwritten")


def test_an_export_that_was_changed_on_purpose_is_imported_as_the_message_says(
    site: Cluster, tmp_path: Path
) -> None:
    store = tmp_path / "a.zarr"
    site.run("export", "lone", store, "--isel", "time=0:80")
    DATA[80:].drop_vars("site").to_dataset(name="lone").to_zarr(store, append_dim="time")
    assert_refused(site, store, "import a copy made by xarray")
    xr.load_dataset(store).to_zarr(tmp_path / "b.zarr")
    assert_restored(site, tmp_path / "b.zarr")


@pytest.mark.parametrize("scheme", ["", "file://"], ids=["client", "nodes"])
def test_a_flipped_bit_in_a_netcdf_export_is_refused(
    site: Cluster, shared: Path, scheme: str
) -> None:
    path = shared / f"{fresh()}.nc"
    site.run("export", "lone", path)
    assert_restored(site, f"{scheme}{path}")
    contents = path.read_bytes()
    in_header, in_coordinate = contents.index(b"degC"), contents.index(struct.pack(">d", -78))
    for offset in [in_header, in_coordinate, len(contents) // 2, len(contents) - 100]:
        flip(path, offset)
        assert_refused(site, f"{scheme}{path}", "do not match their checksum")
        flip(path, offset)


@pytest.mark.filterwarnings("ignore:Numcodecs codecs")
@pytest.mark.parametrize("codec", ["crc32c", "numcodecs.fletcher32", "numcodecs.adler32"])
@pytest.mark.parametrize("shards", [None, (64,)])
def test_the_checksums_of_other_programs_are_checked_in_partial_chunks_and_in_shards(
    site: Cluster, tmp_path: Path, codec: str, shards: tuple[int] | None
) -> None:
    store, values = tmp_path / "a.zarr", np.arange(1.0, 21)
    checksum: Any = {"name": codec, "configuration": {}}
    zarr.create_array(store, data=values, chunks=(32,), shards=shards, compressors=[checksum])
    site.run("import", store, fresh())
    flip(store / "c/0", 16)
    assert_refused(site, store, "checksum")


def test_an_export_through_a_link_replaces_the_store_that_it_leads_to(
    site: Cluster, tmp_path: Path
) -> None:
    store, link = tmp_path / "a.zarr", tmp_path / "link.zarr"
    site.run("export", "lone", store, "--isel", "time=0:1")
    link.symlink_to(store)
    site.run("export", "lone", link, "--overwrite")
    assert link.is_symlink()
    assert_restored(site, store)


def test_a_plot_replaces_only_a_picture(site: Cluster, tmp_path: Path) -> None:
    notes, picture = tmp_path / "notes", tmp_path / "map.png"
    notes.write_text("mine")
    assert "is not a PNG file" in site.run("plot", "lone", notes, check=False).stderr
    assert notes.read_text() == "mine"
    site.run("plot", "lone", picture)
    with picture.open("rb") as earlier:
        first = picture.read_bytes()
        site.run("plot", "lone", picture, "--size", 100)
        assert earlier.read() == first != picture.read_bytes()
