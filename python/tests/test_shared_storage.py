"""Imports and exports by the nodes, on storage that is not what it should be."""

import fcntl
import os
import shutil
import signal
from collections.abc import Iterator
from contextlib import chdir, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import halocline
from careless_bucket import Careless, careless
from conftest import BRICK_BYTES, Cluster, started
from storage import BUCKET
from support import fresh, sea

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

#: Each process finds its own working folder here, as each machine finds its own mount at one path.
MOUNT = "file:///proc/self/cwd/mount"
#: Enough parts that every node writes some.
LARGE = {"time": 160, "lat": 512, "lon": 512}


@dataclass(frozen=True)
class Site:
    """A cluster of which one node sees the folder `apart` where the others see `shared`."""

    cluster: Cluster
    shared: Path
    apart: Path

    def through(self, node: int) -> halocline.Client:
        """A client that talks to this node."""
        return halocline.connect(
            self.cluster.file["nodes"][node]["url"], self.cluster.file["token"]
        )


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    """Node 4 is the one apart."""
    folder = tmp_path_factory.mktemp("mounts")
    shared, apart = folder / "shared" / "mount", folder / "apart" / "mount"
    shared.mkdir(parents=True)
    apart.mkdir(parents=True)
    (folder / "locations.toml").write_text(f'[[location]]\nurl = "{MOUNT}"\nwrite = true')
    flags = ["--brick-bytes", BRICK_BYTES << 4, "--locations", folder / "locations.toml"]
    with chdir(shared.parent), started(folder / "cluster", *flags) as cluster:
        pid_file = cluster.dir / "node4.pid"
        os.kill(int(pid_file.read_text()), signal.SIGKILL)
        with pid_file.open() as held:
            fcntl.flock(held, fcntl.LOCK_SH)
        with chdir(apart.parent):
            cluster.run("up", "--dir", cluster.dir, "--nodes", 5, *flags)
        cluster.run("status", "--wait-healthy")
        yield Site(cluster, shared, apart)


@pytest.mark.parametrize("node", [0, 4], ids=["by a sound node", "by the node apart"])
@pytest.mark.parametrize("shape", [LARGE, {"time": 2}], ids=["large", "one file"])
def test_an_export_is_refused_if_a_node_lacks_the_mount(
    site: Site, node: int, shape: dict[str, int]
) -> None:
    name = fresh()
    with site.through(node) as client:
        array = client.generate(name, shape)
        with pytest.raises(halocline.Invalid, match="do not all see the same files"):
            array.export(f"{MOUNT}/{name}")
    assert not [*site.shared.glob(f"{name}/**/zarr.json"), *site.apart.glob(f"{name}/*/c")]


def test_marks_that_two_tries_left_in_two_places_are_told_apart(site: Site) -> None:
    name = fresh()
    site.cluster.run("generate", name, "--shape", "time=2")
    for node in [4, 0, 4]:
        with site.through(node) as client, pytest.raises(halocline.Invalid, match="same files"):
            client[name].export(f"{MOUNT}/{name}")


@pytest.mark.parametrize("node", [0, 4], ids=["by a sound node", "by the node apart"])
@pytest.mark.parametrize("has_metadata", [False, True])
def test_a_node_that_lacks_a_stores_chunks_never_imports_fill_values(
    site: Site, node: int, has_metadata: bool
) -> None:
    name, data = fresh(), sea(times=2)
    data.to_dataset(name="sst").to_zarr(site.shared / name)
    if has_metadata:
        shutil.copytree(site.shared / name, site.apart / name)
        shutil.rmtree(site.apart / name / "sst" / "c")
    with site.through(node) as client:
        # Chance decides which nodes read the header and the cells.
        for output in [fresh() for _ in range(40)]:
            try:
                array = client.import_files(output, f"{MOUNT}/{name}").result()
            except halocline.HaloclineError:
                assert output not in client
            else:
                np.testing.assert_array_equal(array.read(), data)


@pytest.fixture(scope="module")
def bucket(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[halocline.Client, Careless]]:
    folder = tmp_path_factory.mktemp("careless")
    with careless() as server:
        (folder / "locations.toml").write_text(server.location)
        with (
            started(folder / "cluster", "--locations", folder / "locations.toml") as cluster,
            halocline.connect(cluster.dir) as client,
        ):
            yield client, server


def test_nothing_is_replaced_in_a_bucket_that_ignores_conditions(
    bucket: tuple[halocline.Client, Careless],
) -> None:
    (client, server), name = bucket, fresh()
    first, second = (client.put(name, sea(times=3) + step, overwrite=True) for step in range(2))
    url = f"s3://{BUCKET}/{name}"
    first.export(url)
    kept, writes = dict(server.objects), len(server.writes)
    first.export(url)
    with pytest.raises(halocline.Conflict, match="holds something else"):
        second.export(url)
    assert (server.objects, len(server.writes)) == (kept, writes)
    xr.testing.assert_equal(client.import_files(fresh(), url).result().to_xarray(), sea(times=3))


def test_no_metadata_is_written_until_every_file_has_been_counted(
    bucket: tuple[halocline.Client, Careless],
) -> None:
    (client, server), name = bucket, fresh()
    array, url = client.put(name, sea(times=3)), f"s3://{BUCKET}/{name}"
    server.forgotten.add(f"{name}/{name}/c/0/0/0")
    with pytest.raises(halocline.Invalid, match="1 of the 1 files"):
        array.export(url)
    assert not [key for key in server.objects if key.startswith(name) and key.endswith(".json")]
    server.forgotten.clear()
    array.export(url)
    xr.testing.assert_equal(client.import_files(fresh(), url).result().to_xarray(), sea(times=3))


def test_a_pattern_leaves_out_no_folder_that_one_node_lacks(site: Site) -> None:
    name = fresh()
    for year in (2019, 2020, 2021):
        (folder := site.shared / name / str(year)).mkdir(parents=True)
        xr.DataArray([1.0], {"year": [year]}, name="rain").to_netcdf(folder / "rain.nc")
    (site.apart / name).mkdir()
    (site.apart / name / "2019").mkdir()
    os.link(site.shared / name / "2019/rain.nc", site.apart / name / "2019/rain.nc")
    with site.through(4) as client, suppress(halocline.Invalid):
        job = client.import_files(name, f"{MOUNT}/{name}/*/*.nc", concat_dim="year")
        assert job.result().shape == (3,)
