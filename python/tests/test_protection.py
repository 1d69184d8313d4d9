"""Copies and parity, as users ask for them and see them."""

import json
from collections.abc import Iterator

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import BRICK_BYTES, Cluster

CELLS = xr.DataArray(
    np.random.default_rng(0).integers(0, 1000, (32, 96, 128)).astype("float32"),
    dims=("time", "lat", "lon"),
)


@pytest.fixture(scope="module")
def wide(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster with enough nodes for parity."""
    cluster = Cluster(tmp_path_factory.mktemp("wide"))
    try:
        flags = ["--brick-bytes", BRICK_BYTES, "--striping", "when-faster"]
        cluster.run("up", "--dir", cluster.dir, "--nodes", 7, *flags)
        yield cluster
    finally:
        cluster.run("down", "--dir", cluster.dir, check=False)


@pytest.fixture(scope="module")
def lab(wide: Cluster) -> Iterator[halocline.Client]:
    """Its client. It has the archive `sst`."""
    with halocline.connect(wide.dir) as client:
        client.put("sst", CELLS, chunks={"time": 8, "lat": 16, "lon": 32})
        yield client


def test_a_job_gets_the_protection_that_it_asks_for(wide: Cluster, lab: halocline.Client) -> None:
    for asked, given in [("parity", "parity"), ("copies", "copies"), ("auto", "copies")]:
        flags = ["--dim", "time", "--protect", asked, "--json"]
        job = json.loads(wide.run("cumsum", "sst", asked, *flags).stdout)
        assert job["protection"].startswith(f"{given}, because")
        np.testing.assert_array_equal(lab[asked].compute(), CELLS.cumsum("time"))
    assert job["protection"] == "copies, because the output is small"


def test_parity_is_refused_where_it_cannot_be_had(
    lab: halocline.Client, client: halocline.Client
) -> None:
    with pytest.raises(halocline.Invalid, match="an archive"):
        lab["sst"].ffill("time").submit("sst", overwrite=True, protect="parity")
    with pytest.raises(halocline.Invalid, match="needs 6 nodes, and the cluster has 5"):
        client.put("few-nodes", CELLS[:2]).ffill("time").submit("few-out", protect="parity")
    with pytest.raises(halocline.Invalid, match=r"auto.*parity.*copies"):
        lab["sst"].ffill("time").submit("out", protect="raid")  # type: ignore[arg-type]


def test_an_output_is_converted_both_ways(wide: Cluster, lab: halocline.Client) -> None:
    plan = lab["sst"].cumsum("lat").assign_coords(lat=np.arange(96) / 2).assign_attrs(units="J")
    copied = plan.submit("heat", ttl="7d").result()
    before = copied.compute()
    (usage,) = (it for it in lab.usage_by_array() if it["name"] == "heat")
    assert (copied.protection, copied.version) == ("copies", 1)
    job = lab.protect("heat", "parity")
    striped = job.result()
    assert (striped.protection, striped.version) == ("parity", 2)
    assert str(job.protection).startswith("parity")
    assert copied.disk_bytes / 3 < striped.disk_bytes < copied.disk_bytes * 0.8

    assert "It has copies" in wide.run("protect", "heat", "copies").stdout
    wide.run("prune", "heat", "--keep", 0)
    info = json.loads(wide.run("info", "heat", "--json").stdout)
    assert (info["protection"], info["version"]) == ("copies", 3)
    assert info["disk_bytes"] == 3 * info["stored_bytes"]
    after = lab["heat"].compute()
    assert before.attrs.pop("history") in after.attrs.pop("history")
    xr.testing.assert_identical(after, before)
    np.testing.assert_array_equal(lab["heat"].compute(), CELLS.cumsum("lat"))
    (later,) = (it for it in lab.usage_by_array() if it["name"] == "heat")
    assert 0 <= usage["expires_in_seconds"] - later["expires_in_seconds"] < 3600
    for protection in ("copies", "parity"):
        assert "is an archive" in wide.run("protect", "sst", protection, check=False).stderr
    assert lab["sst"].version == 1


def test_parity_is_charged_for_what_it_takes(wide: Cluster, lab: halocline.Client) -> None:
    for _ in range(2):
        array = lab["sst"].cumsum("lon").submit("charged", protect="parity").result()
    wide.run("prune", "charged", "--keep", 0)
    names = json.loads(wide.run("du", "--json").stdout)
    (charge,) = (it["bytes"] for it in names if it["name"] == "charged")
    assert charge == pytest.approx(array.disk_bytes / 3, abs=1)


def test_writes_to_a_striped_output_give_it_copies(lab: halocline.Client) -> None:
    for name in ("longer", "patched"):
        assert (
            lab["sst"].ffill("time").submit(name, protect="parity").result().protection == "parity"
        )
    longer = lab.put("longer", CELLS[:3], append_dim="time")
    np.testing.assert_array_equal(longer.compute(), np.concatenate([CELLS, CELLS[:3]]))
    patched = lab.put("patched", CELLS[-2:], region={"time": slice(0, 2)})
    np.testing.assert_array_equal(patched.compute(), np.concatenate([CELLS[-2:], CELLS[2:]]))
    assert longer.protection == patched.protection == "copies"


def test_reruns_after_an_append_keep_their_parity(lab: halocline.Client) -> None:
    lab.put("nightly", CELLS[:31], chunks={"time": 8, "lat": 16, "lon": 32})
    chain = [("nightly", "first"), ("first", "second")]
    for source, output in chain:
        lab[source].cumsum("lat").submit(output, protect="parity").result()
    lab.put("nightly", CELLS[31:], append_dim="time")
    reruns = [lab[source].cumsum("lat").submit(output).result() for source, output in chain]
    assert [it.protection for it in reruns] == ["parity", "parity"]
    np.testing.assert_array_equal(reruns[1].compute(), CELLS.cumsum("lat").cumsum("lat"))


def test_parity_that_reruns_share_is_charged_once(lab: halocline.Client) -> None:
    charges = []
    for _ in range(3):
        lab["sst"].cumsum("lat").cumsum("lon").submit("rerun", protect="parity").result()
        charges += [it["bytes"] for it in lab.usage_by_array() if it["name"] == "rerun"]
    assert charges == [charges[0]] * 3
