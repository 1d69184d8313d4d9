"""An import or a put that would drop times which its name has is refused without `overwrite`."""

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
from support import fresh, sea
from test_http import Http

ARCHIVE, TONIGHT = sea(times=11)[:10], sea(times=11)[10:]

#: Stores an array under a name, with or without `overwrite`, and raises `Conflict` on a refusal.
Write = Callable[[str, xr.DataArray, bool], object]


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster whose nodes may read the folder above its own."""
    folder = tmp_path_factory.mktemp("overwrites")
    (folder / "locations.toml").write_text(f'[[location]]\nurl = "file://{folder}"')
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
    with pytest.raises(halocline.Conflict, match="lack 10 of the 10, starting with 2006-12-01"):
        write(name, TONIGHT, False)
    xr.testing.assert_equal(client[name].to_xarray(), ARCHIVE)
    write(name, TONIGHT, True)
    xr.testing.assert_equal(client[name].to_xarray(), TONIGHT)


@pytest.mark.parametrize(
    "new",
    [
        sea(times=11)[1:],
        sea(times=40).drop_isel(time=4),
        TONIGHT[0],
        TONIGHT.drop_vars("time"),
        ARCHIVE.convert_calendar("noleap"),
    ],
    ids=["shifted", "longer with a gap", "a scalar time", "no times", "another calendar"],
)
def test_every_way_of_dropping_a_time_is_refused(
    client: halocline.Client, write: Write, new: xr.DataArray
) -> None:
    client.put(name := fresh(), ARCHIVE)
    with pytest.raises(halocline.Conflict, match=r"--append-dim time.*--overwrite"):
        write(name, new, False)
    assert client[name].version == 1


def test_the_same_times_or_more_need_no_overwrite(client: halocline.Client, write: Write) -> None:
    in_hours = sea(times=12).rename(time="valid_time")
    in_hours.valid_time.encoding["units"] = "hours since 1900-01-01"
    client.put(name := fresh(), ARCHIVE)
    for new in [ARCHIVE + 1, ARCHIVE[::-1], in_hours]:
        write(name, new, False)
    assert client[name].version == 4


def test_a_name_without_times_or_that_was_removed_may_be_replaced(client: halocline.Client) -> None:
    client.put(name := fresh(), np.arange(9))
    client.put(name, np.arange(2))
    client.put(name, ARCHIVE)
    client.delete(name)
    assert client.put(name, TONIGHT).version == 4


def test_bare_cells_replace_an_array_only_if_they_look_like_all_of_its_times(
    client: halocline.Client,
) -> None:
    client.put(name := fresh(), ARCHIVE)
    for part in [TONIGHT.values, TONIGHT.values[0], ARCHIVE.values[1:], np.arange(2)]:
        with pytest.raises(halocline.Conflict, match="--overwrite"):
            client.put(name, part)
    assert client.put(name, TONIGHT.values, overwrite=True).shape == TONIGHT.shape
    for whole in [ARCHIVE.values, sea(times=11).values]:
        client.put(name := fresh(), ARCHIVE)
        assert client.put(name, whole).shape == whole.shape


@pytest.mark.parametrize(
    ("dim", "attrs"), [("year", {}), ("t", {"axis": "T"}), ("t", {"standard_name": "time"})]
)
def test_times_without_an_origin_are_kept_too(
    client: halocline.Client, dim: str, attrs: dict[str, str]
) -> None:
    years = xr.DataArray(np.ones(3), {dim: (dim, [1990, 1991, 1992], attrs)})
    client.put(name := fresh(), years[:2])
    with pytest.raises(halocline.Conflict, match=f"lack 2 of the 2.*--append-dim {dim}"):
        client.put(name, years[2:])
    assert client.put(name, years).version == 2


def test_other_dates_do_not_stand_in_for_the_times(client: halocline.Client) -> None:
    days = ARCHIVE.time.values
    runs = xr.DataArray(np.ones((3, 2)), {"run": days[:3], "cohort": days[:2]})
    stations = xr.DataArray(
        np.ones((2, 2)), {"time": days[:2], "opened": ("x", days[5:7])}, ("time", "x")
    )
    for first, short, whole in [(runs[:2], runs[2:], runs), (stations[0], stations[1], stations)]:
        client.put(name := fresh(), first)
        with pytest.raises(halocline.Conflict, match=r"--append-dim (run|time)"):
            client.put(name, short)
        assert client.put(name, whole).version == 2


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


@pytest.mark.parametrize("exists", [False, True])
def test_times_that_arrive_while_an_import_runs_are_not_dropped(
    site: Cluster, client: halocline.Client, exists: bool
) -> None:
    name = fresh()
    if exists:
        Upload(site, name, [1, 2]).finish()
    slow = Upload(site, name, [1, 2])
    Upload(site, name, [3], append_dim="time" if exists else None).finish()
    assert slow.finish()["error"]["kind"] == "conflict"
    assert client[name].shape == ((3,) if exists else (1,))


@pytest.mark.parametrize("exists", [False, True])
def test_cells_without_times_drop_none_that_arrive_while_they_are_sent(
    site: Cluster, client: halocline.Client, exists: bool
) -> None:
    name = fresh()
    if exists:
        Upload(site, name, [1, 2]).finish()
    slow = Upload(site, name, [1, 2], labels={})
    Upload(site, name, [3], append_dim="time" if exists else None).finish()
    assert slow.finish()["error"]["kind"] == "conflict"
    assert client[name].shape == ((3,) if exists else (1,))


def test_of_two_imports_of_the_same_times_the_last_wins(site: Cluster) -> None:
    name = fresh()
    first, second = Upload(site, name, [1, 2]), Upload(site, name, [1, 2])
    assert [second.finish()["state"], first.finish()["state"]] == ["committed"] * 2


@pytest.mark.parametrize("part", [TONIGHT, TONIGHT[0]], ids=["a step", "a map"])
def test_times_without_a_coordinate_are_kept_too(
    client: halocline.Client, write: Write, part: xr.DataArray
) -> None:
    write(name := fresh(), ARCHIVE.drop_vars("time"), False)
    with pytest.raises(halocline.Conflict, match=r"--append-dim time.*--overwrite"):
        write(name, part.drop_vars("time"), False)
    write(name, ARCHIVE.drop_vars("time") + 1, False)
    write(name, part.drop_vars("time"), True)
    assert client[name].shape == part.shape


def test_an_array_that_has_been_appended_to_keeps_its_length(client: halocline.Client) -> None:
    client.put(name := fresh(), np.ones((1, 3)), ["step", "x"])
    client.put(name, np.ones((1, 3)), ["step", "x"], append_dim="step")
    with pytest.raises(halocline.Conflict, match="--append-dim step"):
        client.put(name, np.ones((1, 3)), ["step", "x"])


def test_synthetic_cells_replace_only_what_can_be_made_again(
    site: Cluster, client: halocline.Client
) -> None:
    client.put(name := fresh(), ARCHIVE)
    shape = {"time": 9000, "lat": 2}
    with pytest.raises(halocline.Conflict, match=r"synthetic.*--overwrite"):
        client.generate(name, shape)
    assert client.generate(name, shape, overwrite=True).version == 2
    assert client.generate(name, {"time": 1}).version == 3
    client.put(name, ARCHIVE, overwrite=True)
    assert "synthetic" in site.run("generate", name, "--shape=time=2", check=False).stderr
    site.run("generate", name, "--shape=time=2", "--overwrite")


def test_a_job_drops_no_times_of_an_archive_that_it_does_not_read(
    site: Cluster, client: halocline.Client
) -> None:
    archive, tonight = client.put(fresh(), ARCHIVE), client.put(fresh(), TONIGHT)
    name = archive.name
    # An archive that has been corrected in place is still the only copy.
    for _ in range(2):
        for plan in [tonight + 1, tonight.mean("time")]:
            with pytest.raises(halocline.Conflict, match=r"drop times.*--overwrite"):
                plan.submit(name)
        (client[name] + 1).submit(name).result()
    command = ["cumsum", tonight.name, name, "--dim=time"]
    assert "lack 10 of the 10" in site.run(*command, check=False).stderr
    site.run(*command, "--overwrite")
    client.put(name, ARCHIVE, overwrite=True)
    assert (tonight + 1).submit(name, overwrite=True).result().shape == TONIGHT.shape


def test_reruns_and_changes_in_place_need_no_overwrite(client: halocline.Client) -> None:
    archive, name = client.put(fresh(), sea(times=11)), fresh()
    # The output comes back from a backup, is brought up to date, and then follows a moving window.
    client.put(name, ARCHIVE)
    for times in [slice(0, 11), slice(1, 5), slice(2, 6)]:
        archive.isel(time=times).cumsum("time").submit(name).result()
    assert client[name].version == 4
    assert archive.isel(time=slice(5, None)).submit(archive.name).result().shape[0] == 6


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
    assert "drop times" in site.run("resubmit", job.id, check=False).stderr


def test_a_resubmit_spares_an_older_archive_if_its_job_had_no_overwrite(
    site: Cluster, client: halocline.Client
) -> None:
    client.put(name := fresh(), ARCHIVE)
    client.delete(name)
    job = (client.put(fresh(), TONIGHT) + 1).submit(name)
    job.result()
    client.restore(name, 1)
    assert "drop times" in site.run("resubmit", job.id, check=False).stderr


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
