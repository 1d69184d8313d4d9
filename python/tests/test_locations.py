"""Imports and exports that run on the nodes, from a shared folder and from S3."""

import json
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import BRICK_BYTES, Cluster, started
from storage import BUCKET, Storage, failing, resetting, serving
from support import fresh, sea, write_series

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

WRONG_SECRET = "not-the-secret"


@dataclass(frozen=True)
class Site:
    """A cluster that may read `in` and write `out`, both in a folder and in a bucket."""

    cluster: Cluster
    client: halocline.Client
    storage: Storage
    folder: Path

    def url(self, kind: str, path: str) -> str:
        return f"s3://{BUCKET}/{path}" if kind == "s3" else f"file://{self.folder / path}"

    def share(self, kind: str, files: Path) -> str:
        """Puts a folder's files where the nodes can read them, and gives its URL."""
        path = f"in/{fresh()}"
        if kind == "s3":
            self.storage.upload(files, path)
        else:
            shutil.copytree(files, self.folder / path)
        return self.url(kind, path)

    def exported(self, kind: str, path: str) -> xr.Dataset:
        if kind == "s3":
            self.storage.download(path, self.folder / path)
        return xr.load_dataset(self.folder / path, engine="zarr")


@pytest.fixture(scope="module")
def site(minio: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    folder = tmp_path_factory.mktemp("site")
    for name in ["in", "out"]:
        (folder / name).mkdir()
    with serving(minio, tmp_path_factory.mktemp("minio")) as storage:
        (folder / "locations.toml").write_text(
            f'[[location]]\nurl = "file://{folder}/in"\n'
            f'[[location]]\nurl = "file://{folder}/out/"\nwrite = true\n'
            + storage.location("in")
            + storage.location("out/", write=True)
            + storage.location("locked", write=True, secret=WRONG_SECRET)
        )
        flags = ["--brick-bytes", BRICK_BYTES, "--locations", folder / "locations.toml"]
        with started(folder / "cluster", *flags) as cluster:
            yield Site(cluster, halocline.connect(cluster.dir), storage, folder)


both = pytest.mark.parametrize("kind", ["file", "s3"])


@both
def test_a_series_goes_in_and_out_by_the_command_line(
    site: Site, kind: str, tmp_path: Path
) -> None:
    paths, name = write_series(tmp_path, sea(times=70)), fresh()
    pattern = f"{site.share(kind, tmp_path)}/*/*.nc"
    job = json.loads(site.cluster.run("import", pattern, name, "--chunks=lat=7", "--json").stdout)
    assert job["request"] == {"kind": "import", "sources": [pattern], "files": 70, "variable": None}
    assert job["stats"]["bytes_decoded"] == job["result"]["bytes"]
    assert job["result"]["chunks"] == [1, 7, 60]
    site.cluster.run("export", name, site.url(kind, f"out/{name}.zarr"))
    due = xr.concat([xr.load_dataset(path)["sst"] for path in paths], "time")
    xr.testing.assert_equal(site.exported(kind, f"out/{name}.zarr")[name], due)


@both
@pytest.mark.parametrize("file", ["3.nc", "4.nc", "2.zarr", "3.zarr/sst", "3.zarr.zip"])
def test_every_format_goes_in_and_out_from_python(
    site: Site, kind: str, file: str, tmp_path: Path
) -> None:
    data, name = sea(times=30).to_dataset(name="sst"), fresh()
    data.to_netcdf(tmp_path / "3.nc", format="NETCDF3_CLASSIC")
    data.to_netcdf(tmp_path / "4.nc", encoding={"sst": {"zlib": True, "chunksizes": (7, 9, 25)}})
    data.to_zarr(tmp_path / "2.zarr", zarr_format=2, encoding={"sst": {"chunks": (11, 40, 60)}})
    shards = {"chunks": (5, 20, 20), "shards": (15, 40, 40)}
    data.to_zarr(tmp_path / "3.zarr", encoding={"sst": shards})
    shutil.make_archive(str(tmp_path / "3.zarr"), "zip", tmp_path / "3.zarr")
    array = site.client.import_files(name, f"{site.share(kind, tmp_path)}/{file}").result()
    part = array.isel(time=slice(3, 29), lat=5).submit(name, overwrite=True).result()
    part.export(site.url(kind, f"out/{name}"))
    xr.testing.assert_equal(array.to_xarray(), data["sst"])
    xr.testing.assert_equal(site.exported(kind, f"out/{name}")[name], data["sst"][3:29, 5])


@both
def test_a_month_a_night_and_a_replaced_day_make_one_array(
    site: Site, kind: str, tmp_path: Path
) -> None:
    data, name = sea(times=72), fresh()
    parts = {"past": data[:40], "month": data[40:71], "night": data[71:], "final": data[57:58] + 1}
    days = {}
    for folder, part in parts.items():
        for path in write_series(tmp_path / folder, part):
            day = xr.load_dataset(path)["sst"]
            days[day.time.item()] = day
    url = site.share(kind, tmp_path)
    site.client.import_files(name, f"{url}/past/*/*").result()
    site.client.import_files(name, f"{url}/month/*/*", append_dim="time").result()
    site.cluster.run("import", f"{url}/night/*/*", name, "--append-dim", "time")
    array = site.client.import_files(name, f"{url}/final/*/*", region="auto").result()
    xr.testing.assert_equal(array.to_xarray(), xr.concat(days.values(), "time"))
    with pytest.raises(halocline.Invalid, match="time"):
        site.client.import_files(name, f"{url}/night/*/*", append_dim="time")


def test_a_repeat_reads_nothing_again(site: Site, tmp_path: Path) -> None:
    write_series(tmp_path, sea(times=20))
    name, pattern = fresh(), f"{site.share('s3', tmp_path)}/**/*.nc"
    first = site.client.import_files(name, pattern).result()
    again = site.client.import_files(name, pattern, overwrite=True)
    np.testing.assert_array_equal(again.result().read(), first.read())
    assert "bytes_decoded" not in again.stats
    assert again.stats["chunks_reused"] == 20


@both
def test_an_export_may_be_repeated_and_replaces_nothing(site: Site, kind: str) -> None:
    name = fresh()
    first, second = (
        site.client.put(name, sea(times=3) + step, overwrite=True) for step in range(2)
    )
    url = site.url(kind, f"out/{name}")
    first.export(url)
    first.export(url)
    for array, place in [(second, url), (first, site.url(kind, "out"))]:
        with pytest.raises(halocline.Conflict, match="holds something else"):
            array.export(place)
    refusal = site.cluster.run("export", name, url, "--overwrite", check=False).stderr
    assert "nodes replace nothing" in refusal
    np.testing.assert_array_equal(site.exported(kind, f"out/{name}")[name], first.read())


@both
def test_nodes_touch_only_what_is_allowed(site: Site, kind: str, tmp_path: Path) -> None:
    write_series(tmp_path, sea(times=1))
    site.storage.upload(tmp_path, "inner")
    shutil.copytree(tmp_path, site.folder / "inner", dirs_exist_ok=True)
    for path in ["inner/0/999.nc", "in/../inner/0/999.nc", "in*/0/*.nc", "in/*/../../inner/*/*"]:
        with pytest.raises((halocline.Denied, halocline.Invalid), match=r"no location|\.\."):
            site.client.import_files(fresh(), site.url(kind, path))
    array = site.client.put(fresh(), [1, 2])
    for path in ["in/new", "outer/new", "out/../inner/new"]:
        with pytest.raises(halocline.Denied):
            array.export(site.url(kind, path))
    assert not list(site.folder.glob("*/new"))


def test_by_default_nothing_is_allowed(client: halocline.Client, tmp_path: Path) -> None:
    path = write_series(tmp_path, sea(times=1))[0]
    with pytest.raises(halocline.Denied, match="--locations"):
        client.import_files(fresh(), f"file://{path}")
    with pytest.raises(halocline.Invalid, match="`put`"):
        client.import_files(fresh(), str(path))


def test_no_link_leads_out(site: Site, tmp_path: Path) -> None:
    private, folder = write_series(tmp_path, sea(times=1))[0], site.folder / "in" / fresh()
    folder.mkdir()
    (folder / "link.nc").symlink_to(private)
    sea(times=1).to_dataset(name="sst").to_zarr(folder / "chunk.zarr", zarr_format=2)
    (folder / "chunk.zarr/sst/0.0.0").unlink()
    (folder / "chunk.zarr/sst/0.0.0").symlink_to(private)
    for file in ["link.nc", "*.nc", "chunk.zarr"]:
        with pytest.raises(halocline.Denied, match="a link leads out"):
            site.client.import_files(fresh(), f"file://{folder}/{file}")

    for way in ["link", "raw", "virtual"]:
        with h5py.File(folder / f"{way}.h5", "w") as h5:
            h5["x"] = np.arange(4)
            h5["x"].make_scale()
            if way == "link":
                h5["sst"] = h5py.ExternalLink(private, "lon")
            elif way == "raw":
                h5.create_dataset("sst", (4,), "u1", external=[(private, 0, 4)])
            else:
                layout = h5py.VirtualLayout((4,), "i8")
                layout[:] = h5py.VirtualSource(private, "lon", (60,))[:4]
                h5.create_virtual_dataset("sst", layout)
            if way != "link":
                h5["sst"].dims[0].attach_scale(h5["x"])
        with pytest.raises(halocline.HaloclineError, match=f"{way}.h5"):
            site.client.import_files(fresh(), f"file://{folder}/{way}.h5", variable="sst").result()


def test_a_damaged_chunk_fails_the_job_with_the_files_name(site: Site, tmp_path: Path) -> None:
    path, name = write_series(tmp_path, sea(times=9))[4], fresh()
    with h5py.File(path) as h5:
        start = h5["sst"].id.get_chunk_info(0).byte_offset
    with path.open("r+b") as file:
        file.seek(start + 100)
        file.write(bytes(100))
    with pytest.raises(halocline.JobFailed, match=f"{path.name}: it is damaged") as failure:
        site.client.import_files(name, f"{site.share('s3', tmp_path)}/*/*").result()
    assert name not in site.client
    assert _kind_of(failure.value, site.cluster) == "invalid"


def _kind_of(failure: halocline.JobFailed, cluster: Cluster) -> str:
    shown = cluster.run("--json", "job", str(failure.job_id), check=False).stdout
    return str(json.loads(shown)["error"]["kind"])


def test_an_outage_during_an_import_is_not_the_users_mistake(site: Site, tmp_path: Path) -> None:
    xr.Dataset({"sst": ("x", np.arange(9.0))}).to_zarr(tmp_path / "files/sea.zarr", zarr_format=3)
    url = site.share("s3", tmp_path / "files")
    refused: list[bytes] = []
    with failing(site.storage, "/sst/c/", refused) as relay:
        (tmp_path / "locations.toml").write_text(relay.location("in"))
        with started(tmp_path / "cluster", "--locations", tmp_path / "locations.toml") as cluster:
            job = halocline.connect(cluster.dir).import_files("sea", f"{url}/sea.zarr")
            with pytest.raises(halocline.JobFailed, match="503") as failure:
                job.result()
            assert _kind_of(failure.value, cluster) == "unavailable"
    assert refused


def test_an_export_outlives_a_reset_connection(site: Site, tmp_path: Path) -> None:
    resets: list[bytes] = []
    with resetting(site.storage, resets) as relay:
        (tmp_path / "locations.toml").write_text(relay.location("out/", write=True))
        with started(tmp_path / "cluster", "--locations", tmp_path / "locations.toml") as cluster:
            halocline.connect(cluster.dir).put("sea", sea()).export(site.url("s3", "out/reset"))
    assert resets
    np.testing.assert_array_equal(site.exported("s3", "out/reset")["sea"], sea())


def test_keys_are_in_no_answer_log_or_record(site: Site) -> None:
    array, locked = site.client.put(fresh(), [1, 2]), site.url("s3", "locked")
    commands = [["import", f"{locked}/a.nc", "a"], ["import", f"{locked}/*", "a"]]
    commands += [["export", array.name, locked]]
    refusals = [site.cluster.run(*command, check=False).stderr for command in commands]
    assert all("operator's keys" in text or "SignatureDoesNotMatch" in text for text in refusals)
    kept = [path.read_bytes() for path in site.cluster.dir.rglob("*") if path.is_file()]
    for key in [site.storage.key_id, site.storage.secret, WRONG_SECRET]:
        assert not any(key in text for text in refusals)
        assert not any(key.encode() in contents for contents in kept)
