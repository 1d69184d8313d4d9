"""Cells that travel as tiles, through the Rust client's library."""

import multiprocessing
import os
import signal
import sys
import threading
import time
from typing import Any

import numpy as np
import pytest
import xarray as xr
from numpy.typing import NDArray

import halocline
from conftest import Cluster
from halocline import _lazy, _native
from support import assert_same, assert_same_bytes, fresh, pause, run


def field(dtype: str, shape: tuple[int, ...] = (70, 190, 333)) -> NDArray[Any]:
    values = np.random.default_rng(1).integers(0, 3, shape).cumsum(-1)
    return (values % 2 if dtype == "bool" else values).astype(dtype)


@pytest.mark.parametrize("dtype", ["bool", "int16", "float32", "float64"])
def test_tiles_and_plain_cells_agree(own_cluster: Cluster, dtype: str) -> None:
    values = field(dtype, (140, 2, 190, 333))
    tiled = halocline.connect(own_cluster.dir).put("tiled", values, ["t", "z", "y", "x"])
    cut = run(tiled.isel(t=slice(3, None), z=1, x=slice(5, 330)))
    assert_same(tiled.read(), values)
    assert_same(cut.isel(t=slice(1, 130), y=slice(1, 189)).read(), values[4:133, 1, 1:189, 5:330])
    target = "/v1/arrays/tiled/cells?version=1&box=20:80,0:2,0:190,0:333"
    plain = tiled._session._connected().call("GET", target, None, 300)
    assert_same_bytes(plain, values[20:80].tobytes())


def test_a_missing_library_is_named(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_native, "MODULE", "halocline._absent")
    monkeypatch.setattr(_native, "FILE", "libabsent.so")
    with pytest.raises(halocline.HaloclineError, match=r"libabsent\.so is missing"):
        _native.library.__wrapped__()


def test_damage_that_the_client_finds_is_read_round_and_repaired(own_cluster: Cluster) -> None:
    values = field("float32")
    array = halocline.connect(own_cluster.dir).put("sea", values)
    brick = max(own_cluster.dir.glob("**/shards/*/*"), key=lambda path: path.stat().st_size)
    copies = sorted(own_cluster.dir.glob(f"**/shards/*/{brick.name}"))
    assert len(copies) == 3
    bad = {path: bytearray(path.read_bytes()) for path in copies[:2]}
    for path, stored in bad.items():
        stored[1000] ^= 1
        path.write_bytes(stored)
    deadline = time.monotonic() + 60
    # A repair may store the tiles in another order.
    while any(not path.exists() or path.read_bytes() == bad[path] for path in bad):
        # One client would keep to one copy of each part.
        assert_same(halocline.connect(own_cluster.dir)["sea"].read(), values)
        assert time.monotonic() < deadline
    found = array.verify()
    assert found["copies_good"] == 3 * found["bricks"]


def test_a_purged_version_is_gone(client: halocline.Client) -> None:
    array = client.put(fresh(), field("float32"))
    array.read()
    client.delete(array.name, purge=True)
    with pytest.raises(halocline.Gone):
        array.read()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_reads_too(client: halocline.Client) -> None:
    values = field("float32")
    array = client.put(fresh(), values)
    assert_same(array.read(), values)
    child = multiprocessing.get_context("fork").Process(
        target=lambda: assert_same(array.read(), values)
    )
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0
    assert_same(array.read(), values)


def test_an_interrupt_ends_a_read_that_waits(own_cluster: Cluster) -> None:
    values = field("float32")
    array = halocline.connect(own_cluster.dir).put("sea", values)
    pids = [node["pid"] for node in own_cluster.file["nodes"]]
    cells = np.zeros_like(values)
    references = sys.getrefcount(cells)
    # A shell's background jobs ignore the signal.
    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        for pid in pids:
            pause(pid)
        box = tuple(map(range, values.shape))
        for read in (array.read, lambda: array._session.read(array._source, box, cells)):
            threading.Timer(0.5, signal.raise_signal, [signal.SIGINT]).start()
            with pytest.raises(KeyboardInterrupt):
                read()
    finally:
        signal.signal(signal.SIGINT, handler)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    assert_same(array.read(), values)
    # The extension has let go of the memory, and has not written to it since.
    assert sys.getrefcount(cells) == references
    assert not cells.any()


@pytest.mark.parametrize("seed", range(4))
def test_scattered_cells(
    client: halocline.Client, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(_lazy, "WASTE_BYTES", 3_000)
    monkeypatch.setattr(_lazy, "TASK_BYTES", 50_000)
    draw = np.random.default_rng(seed)
    data = xr.DataArray(draw.random((40, 50, 60)), dims=("t", "y", "x"))
    lazy = client.put(fresh(), data).to_xarray().rename(None)

    def index(length: int) -> Any:
        return [
            slice(None),
            slice(3, None, int(draw.choice([2, 11, -1]))),
            int(draw.integers(length)),
            draw.integers(-length, length, 6),
            xr.DataArray(draw.integers(-length, length, 5), dims="p"),
            xr.DataArray(draw.integers(-length, length, (5, 2)), dims=("p", "q")),
        ][draw.integers(6)]

    for _ in range(40):
        key = {dim: index(length) for dim, length in data.sizes.items()}
        xr.testing.assert_equal(lazy.isel(key).load(), data.isel(key))
