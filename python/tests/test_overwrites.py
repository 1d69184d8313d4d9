"""An array that was imported or uploaded is replaced only with `overwrite`."""

from base64 import b64encode
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from support import fresh, location, sea
from test_http import Http

ARCHIVE, TONIGHT = sea(times=11)[:10], sea(times=11)[10:]

#: Stores an array under a name, with or without `overwrite`, and raises `Conflict` on a refusal.
Write = Callable[[str, xr.DataArray, bool], object]


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster whose nodes may read the folder above its own."""
    folder = tmp_path_factory.mktemp("overwrites")
    (folder / "locations.toml").write_text(location(folder))
    with started(folder / "cluster", "--locations", folder / "locations.toml") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(site: Cluster) -> Iterator[halocline.Client]:
    with halocline.connect(site.dir) as connected:
        yield connected


@pytest.fixture(params=["import", "import by the nodes", "put", "import_files"])
def write(request: pytest.FixtureRequest, site: Cluster, client: halocline.Client) -> Write:
    def written(name: str, data: xr.DataArray, overwrite: bool) -> object:
        path: Path = site.dir.parent / f"{fresh()}.nc"
        data.to_dataset(name="sst").to_netcdf(path)
        options: dict[str, Any] = {"overwrite": True} if overwrite else {}
        if request.param == "put":
            return client.put(name, data, **options)
        if request.param == "import_files":
            return client.import_files(name, f"file://{path}", **options).result()
        source = path if request.param == "import" else f"file://{path}"
        done = site.run("import", source, name, *(f"--{flag}" for flag in options), check=False)
        if done.returncode != 0:
            raise halocline.Conflict(done.stderr)
        return done

    return written


def test_a_forgotten_append_is_refused_until_overwrite_is_given(
    client: halocline.Client, write: Write
) -> None:
    write(name := fresh(), ARCHIVE, False)
    with pytest.raises(halocline.Conflict, match=r"--append-dim time.*--overwrite"):
        write(name, TONIGHT, False)
    xr.testing.assert_equal(client[name].to_xarray(), ARCHIVE)
    write(name, TONIGHT, True)
    xr.testing.assert_equal(client[name].to_xarray(), TONIGHT)


def test_no_likeness_of_the_new_cells_stands_in_for_overwrite(
    client: halocline.Client, write: Write
) -> None:
    client.put(name := fresh(), ARCHIVE)
    for new in [ARCHIVE + 1, sea(times=12), ARCHIVE.isel(lat=[0]), ARCHIVE.drop_vars("time")]:
        with pytest.raises(halocline.Conflict, match="--overwrite"):
            write(name, new, False)
    assert client[name].version == 1


def test_cells_without_labels_are_kept_too_until_their_name_is_removed(
    client: halocline.Client,
) -> None:
    client.put(name := fresh(), np.arange(9))
    with pytest.raises(halocline.Conflict, match="--overwrite"):
        client.put(name, np.arange(9))
    client.delete(name)
    assert client.put(name, TONIGHT).version == 2


def test_new_cells_replace_a_jobs_output_unless_it_was_appended_to(
    client: halocline.Client,
) -> None:
    plan, name = client.put(fresh(), ARCHIVE).ffill("time"), fresh()
    assert client.put(plan.submit(fresh()).result().name, TONIGHT).version == 2
    plan.submit(name).result()
    client.put(name, TONIGHT, append_dim="time")
    with pytest.raises(halocline.Conflict, match="--overwrite"):
        client.put(name, TONIGHT)
    with pytest.raises(halocline.Conflict, match="--overwrite"):
        plan.submit(name)


def test_overwrite_does_not_go_with_an_append(client: halocline.Client) -> None:
    client.put(name := fresh(), ARCHIVE)
    with pytest.raises(halocline.Invalid, match="overwrite"):
        client.put(name, TONIGHT, append_dim="time", overwrite=True)


class Upload:
    """An upload over HTTP of one cell for each of some days, which is finished later."""

    def __init__(self, site: Cluster, name: str, days: list[int], **fields: object) -> None:
        self.http = Http(site.file["url"], site.file["token"])
        attrs = {"units": "days since 2000-01-01"}
        data = b64encode(np.array(days, "<i8").tobytes()).decode()
        time = {"name": "time", "dims": ["time"], "dtype": "int64", "data": data, "attrs": attrs}
        array = {"dims": ["time"], "shape": [len(days)], "dtype": "uint8"}
        request = {"request_id": fresh(), "output": name, "labels": {"coords": [time]}}
        self.status, self.answer = self.http("POST", "/v1/uploads", request | array | fields)
        self.cells = bytes(len(days))

    def finish(self) -> Any:
        path = f"/v1/uploads/{self.answer['job']['id']}"
        receipt = self.http.ok("PUT", f"{path}/parts/{self.answer['parts'][0]['id']}", self.cells)
        return self.http.ok("POST", f"{path}/finish", {"hashes": [receipt["hash"]]})


def test_the_rule_holds_over_http(site: Cluster) -> None:
    Upload(site, name := fresh(), [1, 2]).finish()
    assert Upload(site, name, [3]).status == 409
    assert Upload(site, name, [3], overwrite=True).finish()["state"] == "committed"


def test_of_two_uploads_to_a_new_name_only_the_first_to_finish_commits(site: Cluster) -> None:
    name = fresh()
    first, second = Upload(site, name, [1, 2]), Upload(site, name, [1, 2])
    assert second.finish()["state"] == "committed"
    error = first.finish()["error"]
    assert error["kind"] == "conflict"
    assert "--overwrite" in error["message"]


def test_synthetic_cells_replace_only_what_can_be_made_again(
    site: Cluster, client: halocline.Client
) -> None:
    client.put(name := fresh(), ARCHIVE)
    shape = {"time": 9000, "lat": 2}
    with pytest.raises(halocline.Conflict, match="--overwrite"):
        client.generate(name, shape)
    assert client.generate(name, shape, overwrite=True).version == 2
    assert client.generate(name, {"time": 1}).version == 3
    client.put(name, ARCHIVE, overwrite=True)
    assert "--overwrite" in site.run("generate", name, "--shape=time=2", check=False).stderr
    site.run("generate", name, "--shape=time=2", "--overwrite")


def test_a_job_needs_overwrite_for_an_archive_even_if_it_reads_it(
    site: Cluster, client: halocline.Client
) -> None:
    name = fresh()
    heat = client.put(name, ARCHIVE).cumsum("time").submit(fresh()).result()
    # An archive that has been corrected in place is still the only copy.
    for _ in range(2):
        for plan in [heat + 1, client[name] + 1, client[name].mean("time")]:
            with pytest.raises(halocline.Conflict, match=r"another name.*--overwrite"):
                plan.submit(name)
        (client[name] + 1).submit(name, overwrite=True).result()
    swapped = ["cumsum", heat.name, name, "--dim=time"]
    for command in [swapped, ["mean", name, name, "--dims=time"]]:
        assert "--overwrite" in site.run(*command, check=False).stderr
    np.testing.assert_array_equal(client[name].read(), ARCHIVE + 1 + 1)
    site.run(*swapped, "--overwrite")
    assert client[name].version == 4


def test_an_output_that_was_changed_in_place_is_no_archive(client: halocline.Client) -> None:
    archive, name = client.put(fresh(), sea(times=11)), fresh()
    for times in [slice(0, 5), slice(1, 6)]:
        output = archive.isel(time=times).cumsum("time").submit(name).result()
        (output + 1).submit(name).result()
    assert client[name].version == 4


def test_a_resubmit_spares_only_an_archive_that_is_newer_than_its_job(
    site: Cluster, client: halocline.Client
) -> None:
    client.put(name := fresh(), ARCHIVE)
    job = (client.put(fresh(), TONIGHT) + 1).submit(name, overwrite=True)
    job.result()
    client.restore(name, 1)
    site.run("resubmit", job.id)
    client.put(name, ARCHIVE, overwrite=True)
    assert "--overwrite" in site.run("resubmit", job.id, check=False).stderr


def test_a_resubmit_spares_an_older_archive_if_its_job_had_no_overwrite(
    site: Cluster, client: halocline.Client
) -> None:
    client.put(name := fresh(), ARCHIVE)
    client.delete(name)
    job = (client.put(fresh(), TONIGHT) + 1).submit(name)
    job.result()
    client.restore(name, 1)
    assert "--overwrite" in site.run("resubmit", job.id, check=False).stderr


@pytest.mark.parametrize("kind", ["generate", "derive"])
def test_a_job_spares_an_archive_that_is_committed_while_it_runs(
    client: halocline.Client, kind: str
) -> None:
    source, name = fresh(), fresh()
    output = name if kind == "generate" else source
    shape = {"dims": ["time", "lat", "lon"], "shape": [512, 256, 256]}
    request = {"request_id": name, "output": output} | shape
    job = client.job(client._session.call("POST", "/v1/generate", request)["id"])
    if kind == "derive":
        smooth = job.result(timeout=120).rolling(time=31).std().rolling(lat=31).std()
        job = smooth.rolling(lon=31).std().sum("lon").submit(name, reuse=False)
    client.put(name, sea(3, 2, 2), overwrite=True)
    with suppress(halocline.JobFailed):
        job.result(timeout=120)
    assert client[name].shape == (3, 2, 2)
