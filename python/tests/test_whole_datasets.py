"""A dataset is written and read whole, or not at all."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
import zarr

import halocline
from conftest import Cluster, started
from halocline import Client, Invalid, Job, JobFailed
from support import fresh, location


def rows(*numbers: float, names: str = "uv") -> xr.Dataset:
    return xr.Dataset({name: ("obs", np.array(numbers, "f8")) for name in names})


def cells(client: Client, name: str) -> dict[str, Any]:
    return {own: array.read().tolist() for own, array in client.dataset(name).items()}


def after_first(patch: pytest.MonkeyPatch, method: str, event: Callable[[], object]) -> None:
    """Has something happen just after the next call of a method of `Job`."""
    plain = getattr(Job, method)

    def once(*arguments: Any) -> Any:
        patch.undo()
        result = plain(*arguments)
        event()
        return result

    patch.setattr(Job, method, once)


@contextmanager
def stopped(site: Cluster, command: list[str], stop: signal.Signals) -> Iterator[Any]:
    """A command that a full pipe holds at the first line that it prints. It then gets a signal."""
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    os.write(writing, bytes(1 << 20))
    os.set_blocking(writing, True)
    binary = str(os.environ.get("HALOCLINE_BIN") or shutil.which("halocline"))
    env = os.environ | {"HALOCLINE_CLUSTER": str(site.dir)}
    with subprocess.Popen([binary, *command], stdout=writing, env=env) as process:
        os.close(writing)
        try:
            yield process
        finally:
            process.send_signal(stop)
            with os.fdopen(reading, "rb") as pipe:
                pipe.read()
    assert process.returncode


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory, folder: Path) -> Iterator[Cluster]:
    (folder / "locations.toml").write_text(location(folder))
    with started(tmp_path_factory.mktemp("site"), "--locations", folder / "locations.toml") as it:
        yield it


@pytest.fixture(scope="module")
def client(site: Cluster) -> Client:
    return halocline.connect(site.dir)


def test_a_reader_sees_one_write(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    client.put(name := fresh(), rows(1))
    seen = []
    after_first(monkeypatch, "result", lambda: seen.append(cells(client, name)))
    client.put(name, rows(2), overwrite=True)
    assert [*seen, cells(client, name)] == [{"u": [1], "v": [1]}, {"u": [2], "v": [2]}]


def test_rival_writers_take_turns(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    client.put(name := fresh(), rows(0))
    after_first(monkeypatch, "result", lambda: client.put(name, rows(1), append_dim="obs"))
    client.put(name, rows(2), append_dim="obs")
    assert cells(client, name) == {"u": [0, 1, 2], "v": [0, 1, 2]}
    after_first(monkeypatch, "result", lambda: client.put(name, rows(3), overwrite=True))
    client.put(name, rows(4), overwrite=True)
    assert cells(client, name) == {"u": [4], "v": [4]}


def test_a_writer_without_rivals_starts_again_at_once(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    put, name, spans = Client.put, fresh(), list[tuple[float, float]]()

    def losing(self: Client, *arguments: Any, **options: Any) -> Any:
        start, draft = time.monotonic(), put(self, *arguments, **options)
        if len(spans) < 12:
            time.sleep(0.4)
            client.delete(draft.name)
            spans.append((start, time.monotonic()))
        return draft

    monkeypatch.setattr(Client, "put", losing)
    put(client, name, rows(1, 2, names="u"))
    assert cells(client, name) == {"u": [1, 2]}
    assert len(spans) == 12
    assert spans[-1][1] - spans[0][0] < 2 * sum(end - start for start, end in spans)


def test_a_failed_store_leaves_nothing(client: Client) -> None:
    stored = client.put(name := fresh(), rows(1).assign(v=("obs", [np.nan])))
    before = client._session.call("GET", "/v1/usage/arrays")
    with pytest.raises(JobFailed):
        stored.map(lambda x: (x * 10).astype("int32")).store(name, overwrite=True)
    assert client._session.call("GET", "/v1/usage/arrays") == before


def test_a_store_finds_latest_once(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    client.put(source := fresh(), rows(1).u)
    both = halocline.Dataset({"u": client.latest(source) + 1, "v": client.latest(source) + 2})
    after_first(monkeypatch, "__init__", lambda: client.put(source, rows(5).u, append_dim="obs"))
    both.store(name := fresh())
    assert cells(client, name) == {"u": [2], "v": [3]}


@pytest.mark.filterwarnings("ignore:.*(consolidated|Consolidated)")
@pytest.mark.parametrize("ending", ["nc", "zarr"])
def test_a_file_that_changes_between_variables_is_refused(
    client: Client, folder: Path, monkeypatch: pytest.MonkeyPatch, ending: str
) -> None:
    path = folder / f"{(name := fresh())}.{ending}"

    def write(number: int) -> None:
        if ending == "zarr":
            rows(number).to_zarr(path, mode="w")
        else:
            rows(number).to_netcdf(folder / "new")
            (folder / "new").rename(path)

    write(1)
    after_first(monkeypatch, "result", lambda: write(2))
    with pytest.raises(Invalid, match=f"{path.name}: it changed"):
        client.import_dataset(name, f"file://{path}")
    assert not [it for it in client if it.startswith(name)]


def test_a_pattern_is_expanded_once(
    client: Client, folder: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    rows(1).to_netcdf(folder / f"{(name := fresh())}1.nc")
    after_first(monkeypatch, "result", lambda: rows(2).to_netcdf(folder / f"{name}2.nc"))
    client.import_dataset(name, f"file://{folder}/{name}?.nc", concat_dim="obs")
    assert cells(client, name) == {"u": [1], "v": [1]}


@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGTERM])
def test_an_append_that_was_stopped_adds_its_steps_once(
    site: Cluster, client: Client, tmp_path: Path, stop: signal.Signals
) -> None:
    names = "abcdefghijklmnopqrst"
    client.put(name := fresh(), rows(0, names=names))
    rows(1, names=names).to_netcdf(tmp_path / "new.nc")
    command = ["import", str(tmp_path / "new.nc"), name, "--dataset", "--append-dim=obs"]
    with stopped(site, command, stop) as process:
        while (job := client.jobs(1)[0]).output != f"{name}.a" or job.state != "committed":
            assert process.poll() is None
    assert cells(client, name) == {own: [0] for own in names}
    site.run(*command)
    assert cells(client, name) == {own: [0, 1] for own in names}
    listed = client._session.call("GET", "/v1/usage/arrays")["arrays"]
    assert not [it for it in listed if it["name"].startswith(".")]


def test_an_append_that_was_never_reported_is_not_repeated(
    site: Cluster, client: Client, tmp_path: Path
) -> None:
    client.put(name := fresh(), rows(0))
    rows(1).to_netcdf(tmp_path / "new.nc")
    command = ["import", str(tmp_path / "new.nc"), name, "--dataset", "--append-dim=obs", "--json"]
    with stopped(site, command, signal.SIGKILL) as process:
        while len(client[f"{name}.v"]) == 1:
            assert process.poll() is None
    site.run(*command)
    assert cells(client, name) == {"u": [0, 1], "v": [0, 1]}


def test_a_number_and_a_restore_give_one_write(
    site: Cluster, client: Client, tmp_path: Path
) -> None:
    client.put(name := fresh(), rows(1))
    client.put(name, rows(2), append_dim="obs")
    client.put(name, rows(3), overwrite=True)
    assert cells(client, f"{name}@1") == {"u": [1], "v": [1]}
    site.run("export", f"{name}@2", tmp_path / "old.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "old.nc"), rows(1, 2))
    site.run("restore", name)
    assert cells(client, name) == {"u": [1, 2], "v": [1, 2]}
    assert "has 3 bricks" in site.run("verify", f"{name}@1").stdout
    assert "has 5 bricks" in site.run("verify", name).stdout


def test_the_record_is_never_taken_for_cells(site: Cluster, client: Client) -> None:
    client.put(name := fresh(), rows(1))
    for command in (["max", name, fresh()], ["url", name], ["protect", name, "copies"]):
        assert "is a dataset" in site.run(*command, check=False).stderr
    with pytest.raises(Invalid, match="is a dataset"):
        client.latest(name)


def test_an_append_has_the_variables_of_the_record(client: Client) -> None:
    client.put(name := fresh(), rows(0, names="uvw"))
    client.put(name, rows(1), overwrite=True)
    with pytest.raises(Invalid, match="lacks v"):
        client.put(name, rows(2, names="u"), append_dim="obs")
    with pytest.raises(Invalid, match='no variable "w"'):
        client.put(name, rows(2, names="uvw"), append_dim="obs")
    client.put(f"{name}.u", rows(2).u, append_dim="obs")
    with pytest.raises(Invalid, match="v has only 1"):
        client.put(name, rows(3), append_dim="obs")
    client.put(name, rows(2, names="v"), append_dim="obs")
    assert cells(client, name) == {"u": [1, 2], "v": [1, 2]}


def test_an_append_has_the_grid_mapping_of_the_record(client: Client) -> None:
    def zone(meridian: float) -> xr.Dataset:
        attrs = {"grid_mapping_name": "mercator", "longitude_of_central_meridian": meridian}
        return rows(meridian).assign(crs=((), 0, attrs))

    client.put(name := fresh(), zone(3))
    with pytest.raises(Invalid, match="grid mapping has longitude"):
        client.put(name, zone(9), append_dim="obs")
    client.put(name, zone(3), append_dim="obs")
    client.put(name, zone(9), append_dim="obs", assume_same=True)
    assert cells(client, name)["u"] == [3, 3, 9]


def test_a_variable_that_was_put_remembers_its_grid_mapping(
    site: Cluster, client: Client, tmp_path: Path
) -> None:
    def zone(meridian: float) -> xr.Dataset:
        attrs = {"grid_mapping_name": "mercator", "longitude_of_central_meridian": meridian}
        cells = rows(meridian).u.assign_attrs(grid_mapping="crs")
        return xr.Dataset({"u": cells, "crs": ((), 0, attrs)})

    client.put(name := fresh(), zone(3))
    xr.testing.assert_identical(client.dataset(name).compute(), zone(3))
    zone(9).to_netcdf(other := tmp_path / "9.nc")
    done = site.run("import", other, f"{name}.u", "--append-dim=obs", check=False)
    assert "grid mapping has longitude" in done.stderr
    zone(3).to_netcdf(same := tmp_path / "3.nc")
    site.run("import", same, f"{name}.u", "--append-dim=obs")
    client.put(name, zone(3), append_dim="obs")
    client.put(name, zone(9), append_dim="obs", assume_same=True)
    assert cells(client, name)["u"] == [3, 3, 3, 9]


def in_zone(meridian: float) -> xr.Dataset:
    attrs = {"grid_mapping_name": "mercator", "longitude_of_central_meridian": meridian}
    cells = rows(meridian).u.assign_attrs(grid_mapping="crs")
    return xr.Dataset({"u": cells, "crs": ((), 0, attrs), "rho": 1025.0}, attrs={"title": "sea"})


@pytest.mark.parametrize("keeps_attrs", [True, False])
def test_a_computed_variable_has_the_grid_mapping_of_its_dataset(
    site: Cluster, client: Client, tmp_path: Path, keeps_attrs: bool
) -> None:
    raw = client.put(fresh(), in_zone(3))
    raw.assign(u=raw.u.clip(0) if keeps_attrs else raw.u.drop_attrs()).store(
        name := f"{fresh()}.v2"
    )
    zone = {it: tmp_path / f"{it}.nc" for it in (3, 9)}
    for meridian, path in zone.items():
        in_zone(meridian).to_netcdf(path)
    done = site.run("import", zone[9], f"{name}.u", "--append-dim=obs", check=False)
    assert "grid mapping has longitude" in done.stderr
    with pytest.raises(Invalid, match="grid mapping has longitude"):
        client.put(name, in_zone(9).set_coords("crs"), append_dim="obs")
    site.run("import", zone[3], f"{name}.u", "--append-dim=obs")
    site.run("import", zone[9], f"{name}.u", "--append-dim=obs", "--assume-same")
    assert cells(client, name)["u"] == [3, 3, 9]


def test_new_global_attributes_keep_the_scalars(client: Client) -> None:
    old = client.put(name := fresh(), in_zone(3))
    new = halocline.Dataset(old, {"title": "better"}).store(name, overwrite=True)
    due = in_zone(3).assign_attrs(title="better")
    xr.testing.assert_identical(new.compute().drop_vars("u"), due.drop_vars("u"))


def test_a_mapping_that_was_put_as_a_coordinate_takes_files(
    site: Cluster, client: Client, tmp_path: Path
) -> None:
    def day(number: int, meridian: float) -> xr.Dataset:
        dated = in_zone(meridian).assign_coords(obs=("obs", [number], {"bounds": "edges"}))
        return dated.assign(edges=(("obs", "side"), [[number, number + 1]]))

    client.put(name := fresh(), day(0, 3).set_coords("crs"))
    append = ["import", path := tmp_path / "a.nc", name, "--dataset", "--append-dim=obs"]
    day(1, 3).to_netcdf(path)
    site.run(*append)
    day(2, 9).to_netcdf(path)
    assert "grid mapping has longitude" in site.run(*append, check=False).stderr
    day(2, 9).drop_vars("crs").to_netcdf(path)
    assert "lacks the coordinate" in site.run(*append, check=False).stderr


def test_assign_replaces_a_scalar(client: Client) -> None:
    old = client.put(name := fresh(), in_zone(3))
    old.assign(rho=old.u + 1).store(name, overwrite=True)
    assert client.dataset(name).compute().rho.values.tolist() == [4]


def test_put_decodes_raw_scalars(client: Client) -> None:
    marks = {"_FillValue": np.int16(-9), "scale_factor": 0.5}
    raw = in_zone(3).assign(rho=((), np.int16(8), marks), gap=((), np.int16(-9), marks))
    xr.testing.assert_identical(client.put(fresh(), raw).compute(), xr.decode_cf(raw))


def test_the_ttl_of_an_append_is_the_whole_datasets(client: Client) -> None:
    client.put(name := fresh(), rows(0).assign(mask=("x", [1])), ttl="1d")
    client.put(name, rows(1), append_dim="obs", ttl="never")
    for array in (name, f"{name}.u", f"{name}.mask"):
        assert (
            client._session.call("GET", f"/v1/arrays/{array}/usage")["expires_in_seconds"] is None
        )


def test_an_undo_keeps_steps_that_were_appended_to_each_variable(client: Client) -> None:
    client.put(name := fresh(), rows(0))
    for own in "uv":
        client.put(f"{name}.{own}", rows(1)[own], append_dim="obs")
    client.put(name, rows(9), overwrite=True)
    client.restore(name)
    assert cells(client, name) == {"u": [0, 1], "v": [0, 1]}
    assert cells(client, f"{name}@1") == {"u": [0], "v": [0]}


def test_an_append_to_one_variable_does_not_shift_the_rows_of_a_rival(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.put(name := fresh(), rows(0))
    after_first(monkeypatch, "result", lambda: client.put(f"{name}.v", rows(1).v, append_dim="obs"))
    with pytest.raises(Invalid, match="u has only 1"):
        client.put(name, rows(2), append_dim="obs")
    assert cells(client, name) == {"u": [0], "v": [0, 1]}


def test_an_append_passes_over_a_fixed_variable_that_was_removed(client: Client) -> None:
    fixed = {"mask": ("x", [1]), "gain": 2.5}
    client.put(name := fresh(), rows(0).assign(fixed))
    client.delete(f"{name}.mask")
    with pytest.warns(match="^mask do not lie"):
        client.put(name, rows(1).assign(fixed), append_dim="obs")
    with pytest.raises(halocline.NotFound, match="restore or store it"):
        client.dataset(name)
    client.restore(f"{name}.mask")
    assert cells(client, name) == {"u": [0, 1], "v": [0, 1], "mask": [1]}


def test_a_variable_catches_up_beside_a_fixed_one(client: Client) -> None:
    client.put(name := fresh(), rows(0).assign(mask=("x", [1])))
    client.put(f"{name}.u", rows(1).u, append_dim="obs")
    client.put(name, rows(1, names="v").assign(mask=("x", [1])), append_dim="obs")
    assert cells(client, name) == {"u": [0, 1], "v": [0, 1], "mask": [1]}


def test_variables_may_spell_a_coordinates_unit_differently(client: Client) -> None:
    def stored(units: str) -> halocline.Array:
        return client.put(fresh(), xr.DataArray([1.0], {"z": ("z", [5.0], {"units": units})}))

    both = halocline.Dataset({"u": stored("m"), "v": stored("metres")})
    assert both.compute().z.values.tolist() == [5]


@pytest.mark.parametrize("reader", ["", "file://"])
@pytest.mark.parametrize("target", ["{} --dataset", "{}.u --variable=u"])
def test_an_append_that_has_ended_is_repeated_only_on_purpose(
    site: Cluster, client: Client, folder: Path, reader: str, target: str
) -> None:
    """A command that is killed as it exits leaves just what one that succeeds does."""
    client.put(name := fresh(), rows(0))
    rows(1).to_netcdf(path := folder / f"{name}.nc")
    command = ["import", f"{reader}{path}", *target.format(name).split(), "--append-dim=obs"]
    site.run(*command)
    client.put(command[2], rows(2) if command[2] == name else rows(2).u, append_dim="obs")
    assert "once more" in site.run(*command, check=False).stderr
    for _ in range(2):
        assert "cells of this file" in site.run(*command, check=False).stderr
    assert client[f"{name}.u"].read().tolist() == [0, 1, 2]
    (folder / "copy").write_bytes(path.read_bytes())
    (folder / "copy").rename(path)
    site.run(*command)
    # A new file of the same name is no repeat, and nor is one whose steps have been undone.
    rows(3, 4).to_netcdf(folder / "new")
    (folder / "new").rename(path)
    site.run(*command)
    client.restore(command[2])
    site.run(*command)
    assert client[f"{name}.u"].read().tolist() == [0, 1, 2, 1, 3, 4]


@pytest.mark.parametrize("ending", [".nc", ".zarr"])
def test_an_array_knows_the_files_that_were_appended(
    site: Cluster, client: Client, folder: Path, ending: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """No note of a client is needed, and a file with equal cells is another file."""
    client.put(name := fresh(), rows(0).u)
    (own := folder / name).mkdir()
    first, second, third = paths = [own / f"{nth}{ending}" for nth in range(3)]
    for path in paths:
        if ending == ".nc":
            rows(1, names="u").to_netcdf(path)
        else:
            rows(1, names="u").to_zarr(path, consolidated=False)
    for path in first, second:
        client.import_files(name, path.as_uri(), append_dim="obs").result()
    client.put(name, np.array([2.0]), append_dim="obs")
    client.put(name, np.array([2.0]), append_dim="obs")
    client.put(name, np.array([-1.0]), region={"obs": slice(0, 1)})
    with pytest.raises(Invalid, match="cells of this file"):
        client.import_files(name, first.as_uri(), append_dim="obs").result()
    monkeypatch.chdir(own)
    for path in first, Path(second.name), Path("..", name, second.name):
        done = site.run("import", path, name, "--append-dim=obs", check=False)
        assert "cells of this file" in done.stderr
    site.run("import", third, name, "--append-dim=obs")
    site.run("import", first, name, "--append-dim=obs", "--key=none")
    for path in [second, *second.rglob("*")]:
        path.chmod(0o700)
    for job in client[name].clip(-9), client.latest(name) * 1:
        job.submit(name, overwrite=True).result()
        with pytest.raises(Invalid, match="cells of this file"):
            client.import_files(name, second.as_uri(), append_dim="obs").result()
    client[name][:-1].submit(name, overwrite=True).result()
    client.import_files(name, first.as_uri(), append_dim="obs").result()
    assert client[name].read().tolist() == [-1, 1, 1, 2, 2, 1, 1]


def test_new_cells_under_an_old_name_and_time_are_appended(
    site: Cluster, client: Client, folder: Path
) -> None:
    client.put(name := fresh(), rows(0).u)
    incoming = folder / f"{name}.nc"
    for day in 1, 2:
        rows(day, names="u").to_netcdf(path := folder / f"{name}-{day}.nc")
        os.utime(path, (10**9, 10**9))
        shutil.copy2(path, incoming)
        site.run("import", incoming, name, "--append-dim=obs")
    assert client[name].read().tolist() == [0, 1, 2]


def test_a_bare_zarr_array_is_appended_by_position(
    site: Cluster, client: Client, folder: Path
) -> None:
    client.put(name := fresh(), xr.DataArray([0.0], attrs={"units": "m"}))
    zarr.create_array(store := folder / fresh(), data=np.ones(1))
    site.run("import", store, name, "--append-dim=dim_0")
    assert client[name].read().tolist() == [0, 1]


@pytest.mark.parametrize("reader", ["", "file://", "python"])
@pytest.mark.parametrize("dtype", ["f8", "i4"])
def test_an_append_converts_bounds_from_another_origin(
    site: Cluster, client: Client, folder: Path, reader: str, dtype: str
) -> None:
    def night(day: int, start: str = "00:00") -> Path:
        attrs = {"units": f"hours since 2026-01-0{day} {start}", "bounds": "edges"}
        edges = ("time", "side"), np.array([[0, 24]], dtype)
        data = {"sst": ("time", [day]), "edges": edges}
        xr.Dataset(data, {"time": ("time", [12.0], attrs)}).to_netcdf(path := folder / fresh())
        return path

    def append(*paths: Path) -> None:
        if reader == "python":
            client.import_dataset(name, [it.as_uri() for it in paths], append_dim="time")
        else:
            site.run("import", *(f"{reader}{it}" for it in paths), name, *how)

    name, how = fresh(), ["--dataset", "--append-dim=time"]
    site.run("import", night(1), name, "--dataset")
    append(night(2))
    append(night(3), night(4))
    assert cells(client, name)["edges"] == [[0, 24], [24, 48], [48, 72], [72, 96]]
    assert str(client.dataset(name).compute().edges.values[-1, 0]).startswith("2026-01-04T00")
    if dtype == "i4":
        refusal = site.run("import", night(5, "00:30"), name, *how, check=False)
        assert "int32, which cannot hold" in refusal.stderr
        assert "--variables" in refusal.stderr
        assert client[f"{name}.edges"].shape == (4, 2)


def test_an_append_converts_bounds_of_another_type(
    site: Cluster, client: Client, folder: Path
) -> None:
    def day(nth: int) -> xr.Dataset:
        ends = np.datetime64("2020-01-01", "ns") + np.array([nth, nth + 1], "m8[D]")
        time = xr.Variable(
            "time", ends[:1], {"bounds": "edges"}, {"units": "days since 2020-01-01"}
        )
        return xr.Dataset(
            {"v": ("time", [1.0]), "edges": (("time", "side"), [ends])}, {"time": time}
        )

    client.put(name := fresh(), day(0))
    day(1).to_netcdf(path := folder / fresh(), encoding={"edges": {"dtype": "i4"}})
    site.run("import", path, name, "--dataset", "--append-dim=time")
    assert cells(client, name)["edges"] == [[0, 1], [1, 2]]


def sightings(*dates: str) -> xr.Dataset:
    return rows(*range(len(dates)), names="v").assign(seen=("obs", np.array(dates, "M8[ns]")))


def test_whole_dates_take_a_missing_one_once_they_are_floats(client: Client) -> None:
    seen = client.put(name := fresh(), sightings("2020-01-01"))["seen"]
    with pytest.raises(Invalid, match=r"no missing time.*astype"):
        client.put(name, sightings("NaT"), append_dim="obs")
    seen.astype("float64").submit(f"{name}.seen", overwrite=True).result()
    found = client.put(name, sightings("NaT"), append_dim="obs").compute()
    xr.testing.assert_equal(found.seen, sightings("2020-01-01", "NaT").seen)


def test_an_import_appends_to_an_uploaded_variable_of_dates(
    site: Cluster, client: Client, folder: Path
) -> None:
    client.put(name := fresh(), sightings("2020-01-01"))
    for day in "23":
        units = {"seen": {"units": "days since 2020-01-01"}}
        sightings(f"2020-01-0{day}").to_netcdf(folder / f"{name}{day}", encoding=units)
    site.run("import", folder / f"{name}2", name, "--dataset", "--append-dim=obs")
    client.import_dataset(name, (folder / f"{name}3").as_uri(), append_dim="obs")
    assert cells(client, name)["seen"] == [0, 1, 2]


def test_a_variable_catches_up_only_with_the_steps_of_the_others(client: Client) -> None:
    def days(*numbers: int, names: str = "uv") -> xr.Dataset:
        dates = np.datetime64("2020-01-01", "ns") + np.array(numbers, "m8[D]")
        return rows(*numbers, names=names).assign_coords(obs=dates)

    client.put(name := fresh(), days(0))
    client.put(f"{name}.u", days(1, 2).u, append_dim="obs")
    with pytest.raises(Invalid, match='"obs" differs'):
        client.put(name, days(2, names="v"), append_dim="obs")
    with pytest.raises(Invalid, match="4 steps along obs, and u has 3"):
        client.put(name, days(1, 2, 3, names="v"), append_dim="obs")
    for day in (1, 2):
        client.put(name, days(day, names="v"), append_dim="obs")
    assert cells(client, name) == {"u": [0, 1, 2], "v": [0, 1, 2]}


def test_the_job_of_a_draft_that_was_dropped_says_so(site: Cluster, client: Client) -> None:
    def jobs() -> list[Job]:
        return sorted(
            (it for it in client.jobs() if it.output == f"{name}.u"), key=lambda it: it.id
        )

    sea = client.put(name := fresh(), rows(1))
    with pytest.raises(JobFailed):
        sea.assign(u=sea["u"] + 1, v=(sea["v"] * 1000).astype("int8")).store(name, overwrite=True)
    assert [it.is_draft for it in jobs()] == [False, True]
    shown = site.run("job", jobs()[-1].id).stdout.split()
    assert "draft" in shown
    assert {"committed", "version"}.isdisjoint(shown)


def test_a_step_whose_time_is_a_scalar_is_appended(client: Client) -> None:
    time = xr.date_range("2020-01-01", periods=3).values
    data = {"u": (("x", "time"), [[1.0, 2, 3]]), "w": ("time", [4.0, 5, 6]), "mask": ("x", [1])}
    edges = ("time", "side"), np.stack([time, time + np.timedelta64(1, "D")], 1)
    sea = xr.Dataset(data | {"edges": edges}, {"time": ("time", time, {"bounds": "edges"})})
    client.put(name := fresh(), sea.isel(time=[0, 1]))
    xr.testing.assert_equal(client.put(name, sea.isel(time=2), append_dim="time").compute(), sea)


def test_a_list_of_variables_may_name_coordinates_and_scalars(client: Client) -> None:
    sea = client.put(fresh(), rows(1).assign(gain=2.5).assign_coords(obs=[7]))
    assert set(sea[["u", "obs", "gain"]].compute().variables) == {"u", "obs", "gain"}
    with pytest.raises(halocline.NotFound, match="no variable 'w'"):
        sea[["u", "w"]]
