"""Times `read()` against zarr-python, on the same cells in the same chunks, both from memory.

    python reads.py CLUSTER FOLDER [--rust target/release/examples/reads]

Each figure is the median over the same random boxes, in milliseconds. zarr-python's is the best of
its codecs and concurrencies, on a local folder. `zarrs` is the same with that Rust pipeline.
"""

import argparse
import itertools
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import zarr
from zarr.codecs import BloscCodec

import halocline

Box = tuple[slice, ...]
Sides = tuple[int, int, int]

#: Each array's shape and chunks.
ARRAYS: dict[str, tuple[Sides, Sides]] = {
    "8 MB": ((120, 90, 180), (30, 90, 180)),
    "2 GB cubes": ((1024, 512, 1024), (32, 128, 256)),
    "2 GB maps": ((1024, 512, 1024), (1, 512, 1024)),
}
#: The sides of each box. Zero is the whole axis.
READS = {"whole": (0, 0, 0), "map": (1, 0, 0), "history": (0, 1, 1), "box": (30, 64, 64)}
CODECS = [None, BloscCodec(cname="lz4", clevel=1, shuffle="shuffle", typesize=4)]
PIPELINES = {
    "zarr": "zarr.core.codec_pipeline.BatchedCodecPipeline",
    "zarrs": "zarrs.ZarrsCodecPipeline",
}


def boxes(shape: Sides, sides: Sides) -> list[Box]:
    draw = random.Random(1)

    def place(length: int, side: int) -> slice:
        start = draw.randrange(length - side + 1) if side else 0
        return slice(start, start + (side or length))

    return [tuple(map(place, shape, sides)) for _ in range(60)]


def median_ms(read: Callable[[Box], object], wanted: list[Box]) -> float:
    """Over the boxes that half a second allows, and at least three, after one to warm up."""
    read(wanted[-1])
    times: list[float] = []
    for box in wanted:
        start = time.perf_counter()
        cells = read(box)
        times.append(time.perf_counter() - start)
        del cells
        if len(times) >= 3 and sum(times) > 0.5:
            break
    return 1e3 * statistics.median(times)


def zarr_ms(folders: list[str], pipeline: str, wanted: list[Box]) -> float:
    def timed(folder: str, concurrency: int) -> float:
        with zarr.config.set({"async.concurrency": concurrency, "codec_pipeline.path": pipeline}):
            return median_ms(zarr.open_array(folder, mode="r").__getitem__, wanted)

    concurrencies = (10, 64) if pipeline == PIPELINES["zarr"] else (10,)
    return min(itertools.starmap(timed, itertools.product(folders, concurrencies)))


def rust_ms(command: list[str], wanted: list[Box]) -> float:
    texts = [",".join(f"{axis.start}:{axis.stop}" for axis in box) for box in wanted]
    texts = texts[:5] if texts[0] == texts[1] else texts
    done = subprocess.run([*command, *texts], capture_output=True, check=True)
    return 1e3 * statistics.median(map(float, done.stdout.split()[1:]))


def compare(options: Any, array: halocline.Array, folder: str) -> dict[str, dict[str, float]]:
    cells, folders = array.read(), [f"{folder}/{place}" for place in range(len(CODECS))]
    for path, codec in zip(folders, CODECS, strict=True):
        zarr.create_array(path, data=cells, chunks=array.chunks, compressors=codec)

    def read(box: Box) -> object:
        return array.isel(dict(zip(array.dims, box, strict=True))).read()

    table = {}
    for name, sides in READS.items():
        wanted = boxes(cells.shape, sides)
        np.testing.assert_array_equal(read(wanted[0]), cells[wanted[0]])
        table[name] = row = {"python": median_ms(read, wanted)}
        if options.rust:
            row["rust"] = rust_ms([options.rust, options.cluster, array.name], wanted)
        row |= {peer: zarr_ms(folders, path, wanted) for peer, path in PIPELINES.items()}
    return table


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("folder", help="for the Zarr stores, which need 4 GB")
    parser.add_argument("--rust", help="the built example that times the Rust client")
    options = parser.parse_args()
    client = halocline.connect(options.cluster)
    for label, (shape, chunks) in ARRAYS.items():
        sizes = dict(zip(("time", "lat", "lon"), shape, strict=True))
        array = client.generate("bench-reads", sizes, chunks)
        with tempfile.TemporaryDirectory(dir=options.folder) as folder:
            for name, row in compare(options, array, folder).items():
                print(f"{label} {name}:", *(f"{who} {ms:.2f}" for who, ms in row.items()))
        client.delete(array.name, purge=True)


if __name__ == "__main__":
    main()
