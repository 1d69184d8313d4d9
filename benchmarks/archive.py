"""Times importing an archive of daily NetCDF files, and exporting it, each against its floor.

    python archive.py FOLDER --days 2048 --up "--nodes 8"

The files are like OISST's: 720 x 1440 packed int16, shuffled and deflated, one map to a chunk.
"""

import argparse
import json
import mmap
import os
import shutil
import subprocess
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import zarr

MAP = (720, 1440)
CORES = os.cpu_count() or 1
BLOCK = 2 << 20
#: The steps that one call of zarr-python copies.
STEPS = 16


def write_day(folder: Path, day: int) -> None:
    """Smooth seasonal temperatures with noise of a twentieth of a degree, and 30% land."""
    lat, lon = np.linspace(-89.875, 89.875, MAP[0]), np.linspace(0.125, 359.875, MAP[1])
    y, x = np.radians(lat)[:, None], np.radians(lon)
    sst = (
        28 * np.cos(y) ** 2
        + 3 * np.sin(y) * np.sin(day / 58)
        + np.sin(9 * x + day / 9) * np.cos(7 * y)
    )
    sst += np.random.default_rng(day).normal(0, 0.05, MAP)
    with netCDF4.Dataset(folder / f"{day:05}.nc", "w") as file:
        for name, values in [("time", np.array([day])), ("lat", lat), ("lon", lon)]:
            file.createDimension(name, len(values))
            file.createVariable(name, "f4", [name])[:] = values
        file["time"].units = "days since 1978-01-01 12:00:00"
        dims = ("time", "lat", "lon")
        cells = file.createVariable(
            "sst", "i2", dims, "zlib", fill_value=-999, chunksizes=(1, *MAP)
        )
        cells.scale_factor, cells.add_offset = np.float32(0.01), np.float32(0)
        cells[0] = np.ma.masked_where(np.sin(3 * x) * np.cos(4 * y) > 0.27, sst)


def inflate(paths: list[Path]) -> float:
    """The CPU seconds that zlib needs for these files' chunks."""
    seconds = 0.0
    for path in paths:
        with h5py.File(path) as file:
            chunk = file["sst"].id.read_direct_chunk((0, 0, 0))[1]
        start = time.process_time()
        zlib.decompress(chunk, bufsize=2 * MAP[0] * MAP[1])
        seconds += time.process_time() - start
    return seconds


def timed(work: Callable[[], object]) -> float:
    os.sync()
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def disk_floor(folder: Path, size: int) -> float:
    """The least time in which any of a few numbers of writers puts this many bytes on the disk."""

    def write(index: int, blocks: int) -> None:
        file = os.open(folder / str(index), os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        block = mmap.mmap(-1, BLOCK)
        block.write(os.urandom(BLOCK))
        for _ in range(blocks):
            os.write(file, block)
        os.fsync(file)
        os.close(file)

    def write_all(writers: int) -> None:
        with ThreadPoolExecutor(writers) as pool:
            list(pool.map(partial(write, blocks=size // BLOCK // writers), range(writers)))

    times = []
    for writers in [8, 32]:
        folder.mkdir()
        times.append(timed(partial(write_all, writers)))
        shutil.rmtree(folder)
    return min(times)


def zarr_copy(source: Path, target: Path, threads: int, *, reads: bool) -> float:
    """zarr-python writes the same chunks with the same codecs: from a store, or from memory."""
    old = zarr.open_array(source / "sst")
    new = zarr.create_array(
        target, shape=old.shape, dtype=old.dtype, chunks=old.chunks, compressors=old.compressors
    )
    first = np.asarray(old[:STEPS])

    def copy(start: int) -> None:
        steps = slice(start, start + STEPS)
        new[steps] = old[steps] if reads else first

    def copy_all() -> None:
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(copy, range(0, old.shape[0], STEPS)))
        os.sync()

    seconds = timed(copy_all)
    shutil.rmtree(target)
    return seconds


class Cluster:
    """A local cluster that may use everything in a folder."""

    def __init__(self, folder: Path) -> None:
        self.dir = folder / "cluster"
        self.locations = folder / "locations.toml"
        self.locations.write_text(f'[[location]]\nurl = "file://{folder}"\nwrite = true\n')
        #: The most MiB that the last command had. It is never less than this program's own.
        self.client_peak = 0.0

    def run(self, *arguments: object) -> Any:
        command = [os.environ.get("HALOCLINE_BIN", "halocline"), "--json", "--cluster", self.dir]
        words = list(map(str, [*command, *arguments]))
        with subprocess.Popen(words, stdout=subprocess.PIPE) as client:
            assert client.stdout
            output = client.stdout.read()
            _, status, usage = os.wait4(client.pid, 0)
        if status:
            raise subprocess.CalledProcessError(os.waitstatus_to_exitcode(status), words)
        self.client_peak = usage.ru_maxrss / 1024
        return json.loads(output)

    def usage(self) -> tuple[float, float]:
        """The CPU seconds of all nodes, and the most MiB that any has had."""
        nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        folders = [Path(f"/proc/{node['pid']}") for node in nodes]
        ticks = sum(int(n) for it in folders for n in (it / "stat").read_text().split()[13:15])
        peaks = [(it / "status").read_text().split("VmHWM:")[1].split()[0] for it in folders]
        return ticks / os.sysconf("SC_CLK_TCK"), max(map(int, peaks)) / 1024

    def measure(self, what: str, *arguments: object) -> Any:
        before, results = self.usage()[0], []
        seconds = timed(lambda: results.append(self.run(*arguments)))
        cpu, peak = self.usage()
        print(f"{what}: {seconds:.2f} s; nodes' CPU {cpu - before:.1f} s", end="; ")
        print(f"peak MiB: a node {peak:.0f}, the client {self.client_peak:.0f}")
        return results[0]


def imports(cluster: Cluster, folder: Path, paths: list[Path]) -> None:
    pattern = folder / "days" / "*.nc"
    job = cluster.measure("import on the nodes", "import", f"file://{pattern}", "sst")
    cells, stored = job["result"]["bytes"], job["result"]["stored_bytes"]
    files, sent = sum(path.stat().st_size for path in paths), job["stats"].get("bytes_sent", 0)
    print(f"  the job {(job['ended_ms'] - job['submitted_ms']) / 1e3:.2f} s", end="; ")
    print(f"GB: files {files / 1e9:.2f}, cells {cells / 1e9:.2f}", end=", ")
    print(f"a copy {stored / 1e9:.2f}, sent {sent / 1e9:.2f}", end="; ")
    print(f"each cell decoded {job['stats']['bytes_decoded'] / cells:.2f} times")
    copies = cluster.run("status")["copies"]
    print(f"  floor, disk: {disk_floor(folder / 'floor', copies * stored):.2f} s")
    sample = paths[:: max(1, len(paths) // 64)]
    print(f"  floor, zlib: {inflate(sample) * len(paths) / len(sample):.1f} s of CPU")
    cluster.measure("the same again", "import", f"file://{pattern}", "sst", "--overwrite")


def exports(cluster: Cluster, folder: Path) -> None:
    store = folder / "sst.zarr"
    cluster.measure("export on the nodes", "export", "sst", f"file://{store}")
    shutil.rmtree(store)
    cluster.measure("export by the client", "export", "sst", store)
    size = sum(path.stat().st_size for path in store.rglob("*") if path.is_file())
    print(f"  floor, disk: {disk_floor(folder / 'floor', size):.2f} s for {size / 1e9:.2f} GB")
    for threads in [1, 8]:
        copy, write = (zarr_copy(store, folder / "copy", threads, reads=it) for it in [True, False])
        print(f"  zarr-python, {threads} callers: copies in {copy:.2f} s, writes in {write:.2f} s")
    shutil.rmtree(store)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the files are kept between runs")
    parser.add_argument("--days", type=int, default=2048, help=f"a multiple of {STEPS}")
    parser.add_argument("--up", default="--nodes 8", help="flags for `halocline up`")
    parser.add_argument("--only-import", action="store_true", help="leave out the exports")
    options = parser.parse_args()
    folder = options.folder.resolve()
    (folder / "days").mkdir(parents=True, exist_ok=True)
    paths = [folder / "days" / f"{day:05}.nc" for day in range(options.days)]
    for path in set((folder / "days").iterdir()) - set(paths):
        path.unlink()
    with ProcessPoolExecutor(CORES) as pool:
        missing = [day for day, path in enumerate(paths) if not path.exists()]
        list(pool.map(partial(write_day, folder / "days"), missing))

    cluster = Cluster(folder)
    try:
        cluster.run("up", "--locations", cluster.locations, *options.up.split())
        imports(cluster, folder, paths)
        if not options.only_import:
            exports(cluster, folder)
        cluster.run("rm", "sst", "--purge")
        cluster.measure("import by the client", "import", folder / "days" / "*.nc", "sst")
    finally:
        cluster.run("down")
        shutil.rmtree(cluster.dir)


if __name__ == "__main__":
    main()
