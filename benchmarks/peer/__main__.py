"""Times Dask on the jobs of `halocline bench`. See the README beside this package."""

import argparse
from pathlib import Path

from . import cluster, day
from .bench import Bench
from .data import SHAPES
from .kernels import JOBS
from .store import CODECS, Layout, Stored


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m peer", description=__doc__)
    add = parser.add_argument
    add("command", choices=("generate", "run", "day"))
    add("root", help="a folder, or s3://BUCKET")
    add("shape", choices=SHAPES)
    add("--codec", choices=CODECS, default="none", help="lz4 is Blosc's, with a byte shuffle")
    add("--sharded", action="store_true", help="keep many chunks in each file")
    add("--flat", action="store_true", help="write chunk files into one folder")
    add("--scheduler", help="the address of a running cluster; by default one is started here")
    add("--workers", type=int, default=8, help="processes to start, or to wait for")
    add("--threads", type=int, default=4, help="threads in each process that is started")
    add("--time", type=int, help="generate: another length of time")
    add("--jobs", nargs="+", choices=JOBS, default=JOBS, help="run: the jobs to time")
    add("--runs", type=int, default=3, help="run: the runs of each job")
    add("--as-typed", action="store_true", help="run: plain xarray, and Zarr's own pipeline")
    add("--keep", action="store_true", help="run: leave the outputs, as deleting slows the next")
    add("--check-times", type=int, help="run: check only this many of a scan's first time steps")
    add("--schedule", type=Path, default="day.json", help="day: the jobs to replay")
    return parser.parse_args()


def main() -> None:
    given = arguments()
    shape, is_tuned = SHAPES[given.shape], not given.as_typed
    chunks, shards = (shape.inner, shape.block) if given.sharded else (shape.chunks, None)
    layout = Layout(chunks, shards, given.codec, "." if given.flat else "/")
    source = Stored(given.root, f"{given.shape}-{given.codec}{'-sharded' * given.sharded}.zarr")
    with cluster.connect(given.scheduler, given.workers, given.threads, is_tuned) as client:
        bench = Bench(client, source, layout, shape.block, is_tuned)
        if given.command == "generate":
            bench.generate((given.time or shape.sides[0], *shape.sides[1:]))
        elif given.command == "day":
            day.replay(bench, given.schedule)
        else:
            for job in given.jobs:
                print(bench.measure(job, given.runs, given.keep, given.check_times), flush=True)


if __name__ == "__main__":
    main()
