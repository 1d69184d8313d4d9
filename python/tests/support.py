"""Data and shortcuts that several test files use."""

import os
import signal
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from uuid import uuid4

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

import halocline

N = np.nan


def fresh() -> str:
    """A name that no other test uses."""
    return f"a{uuid4().hex[:12]}"


def free_addresses(count: int) -> list[str]:
    """Different addresses on loopback, at which nothing listens now."""
    with ExitStack() as stack:
        spares = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{spare.getsockname()[1]}" for spare in spares]


def location(folder: Path, write: bool = False) -> str:
    """The entry in a file of `--locations` that lets nodes use a folder."""
    return f'[[location]]\nurl = "file://{folder}"\n' + ("write = true\n" if write else "")


def run(plan: halocline.Plan) -> halocline.Array:
    return plan.submit(fresh()).result()


def lengthen_log(client: halocline.Client) -> None:
    """Stores `filler`, which has enough labels for every voter to write a snapshot."""
    # A piece of labels that is repeated would be logged only once.
    text = "".join(map(str, range(900_000)))[: 5 << 20]
    client.put("filler", xr.DataArray([0], attrs={"filler": text}))


def wait(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def pause(pid: int) -> None:
    """Stops a process, and waits until it has. On a busy machine it runs on for a while."""
    os.kill(pid, signal.SIGSTOP)
    deadline = time.monotonic() + 60
    while "(stopped)" not in Path(f"/proc/{pid}/status").read_text():
        assert time.monotonic() < deadline
        time.sleep(0.001)


def assert_same(actual: NDArray[Any], expected: NDArray[Any]) -> None:
    """The same shape, type and values."""
    np.testing.assert_array_equal(actual, expected, strict=True)


def assert_same_bytes(actual: bytes | bytearray, expected: bytes | bytearray) -> None:
    """For long strings of bytes. A failure says how many differ, and shows the first."""
    sizes = len(actual), len(expected)
    assert sizes[0] == sizes[1], f"{sizes[0]} bytes, not {sizes[1]}"
    differs = np.frombuffer(actual, np.uint8) != np.frombuffer(expected, np.uint8)
    if differs.any():
        first = int(differs.argmax())
        found, due = (side[first : first + 16].hex(" ") for side in (actual, expected))
        raise AssertionError(
            f"{differs.sum()} of {differs.size} bytes differ. From byte {first}: {found}, not {due}"
        )


def without_history(output: xr.DataArray) -> xr.DataArray:
    """A job's output, less the record of how it was made, which it must have."""
    assert str(output.name) in output.attrs.pop("history")
    return output


def sea(times: int = 90, lats: int = 40, lons: int = 60) -> xr.DataArray:
    """Temperatures with land and gaps. They are eighths, so sums are exact in any order."""
    random = np.random.default_rng(7)
    values = random.integers(-40, 240, (times, lats, lons)).astype(np.float32) / 8
    values[random.random(values.shape) < 0.3] = N
    values[:, random.random((lats, lons)) < 0.2] = N
    coords = {
        "time": pd.date_range("2006-12-01", periods=times),
        "lat": ("lat", np.linspace(78, -78, lats), {"units": "degrees_north"}),
        "lon": np.arange(lons) * 6,
    }
    return xr.DataArray(values, coords, dims=tuple(coords), attrs={"units": "degC"})


def write_series(folder: Path, data: xr.DataArray, steps: int = 1) -> list[Path]:
    """Files of `sst` in time's order, but not their names'. Each has its own packing and units."""
    paths = []
    for index, start in enumerate(range(0, data.sizes["time"], steps)):
        paths.append(folder / f"{index % 3}" / f"{999 - index}.nc")
        paths[-1].parent.mkdir(parents=True, exist_ok=True)
        packing = {"scale_factor": np.float32(0.01 + index / 4096), "add_offset": np.float32(index)}
        encoding: dict[str, dict[str, Any]] = {
            "sst": {"dtype": "i2", "_FillValue": -9999, "zlib": True, **packing},
            "time": {"units": f"{['days', 'hours'][index % 2]} since {1970 + index}-01-01"},
        }
        part = data.isel(time=slice(start, start + steps))
        part.to_dataset(name="sst").to_netcdf(paths[-1], encoding=encoding)
    return paths


def smoothed(
    values: NDArray[Any], periodic: tuple[bool, bool] = (False, False), center_weight: float = 1
) -> NDArray[Any]:
    """One pass of the 5-point mean over the last two axes, unchunked."""
    padded = values.astype(np.float64)
    for axis, wraps in zip((-2, -1), periodic, strict=True):
        widths = [(0, 0)] * values.ndim
        widths[axis] = (1, 1)
        padded = (
            np.pad(padded, widths, "wrap") if wraps else np.pad(padded, widths, constant_values=N)
        )
    rows, columns = values.shape[-2:]
    total, weights = np.zeros(values.shape), np.zeros(values.shape)
    for a, b, weight in [(0, 1, 1), (1, 0, 1), (1, 1, center_weight), (1, 2, 1), (2, 1, 1)]:
        tap = padded[..., a : a + rows, b : b + columns]
        total += np.where(np.isnan(tap), 0, weight * tap)
        weights += np.where(np.isnan(tap), 0, weight)
    mean = np.divide(total, weights, out=np.full(values.shape, N), where=~np.isnan(values))
    return np.asarray(mean, values.dtype if values.dtype.kind == "f" else np.float64)
