"""One timed job, as every machine takes part in it."""

import argparse
import math
import random
import time
from contextlib import ExitStack

from . import table
from .builds import Build
from .machines import Machines
from .sampler import Devices, Sample, sampling
from .table import Json

OPS = {
    "cumsum": ["--dim", "time"],
    "ffill": ["--dim", "time"],
    "cummax": ["--dim", "time"],
    "mean": ["--dims", "time"],
    "smooth": ["--dims", "lat,lon", "--periodic", "lon"],
}
OUTPUT = "versus-output"
#: A cold job reads at least this much of one stored copy from disk, as in `halocline bench`.
COLD_SHARE = 0.9
GIB = 1 << 30


def _has_node(machines: Machines, args: argparse.Namespace) -> bool:
    return machines.rank != 0 or not args.client


def _check(build: Build, op: str, machines: Machines, args: argparse.Namespace) -> int:
    """Compares this machine's sample of the output with the reference. Returns its cells."""
    each, first = math.ceil(1 / args.check_share), int(args.client)
    place, count = machines.rank - first, machines.count - first
    part = f"{place * each + random.randrange(each)}/{count * each}"
    words = "bench", "check", args.source, OUTPUT, "--op", op, "--part", part
    report = build.call(*words, program_of=Build(args.builds[-1]))
    return int(report["cells_compared"])


def _attend(
    build: Build, machines: Machines, args: argparse.Namespace, stack: ExitStack
) -> list[Sample]:
    """Samples this machine, and kills its node if that is its lot, until the stack closes."""
    if not _has_node(machines, args):
        machines.meet()
        return []
    samples = stack.enter_context(sampling(build.pid, Devices(args.disk, args.link, args.tunnel)))
    machines.meet()
    if machines.rank in args.kill:
        stack.enter_context(build.killed(args.kill_after))
    return samples


def once(build: Build, op: str, machines: Machines, args: argparse.Namespace) -> Json | None:
    """Runs one job. Only the first machine gets its record."""
    is_first, kept = machines.rank == 0, build.jobs()
    build.evict()
    machines.meet()
    with ExitStack() as stack:
        samples = _attend(build, machines, args, stack)
        start = time.time()
        job = build.call(op, args.source, OUTPUT, *OPS[op], "--no-reuse") if is_first else None
        seconds = time.time() - start
        machines.meet()
    if is_first and args.kill:
        build.call("status", "--wait-healthy", "--timeout=5m")
    machines.meet()
    news = None
    if _has_node(machines, args):
        news = machines.rank, samples, _check(build, op, machines, args)
    everyone = machines.meet(news)
    if is_first:
        build.call("rm", OUTPUT, "--purge")
    build.await_only(kept)
    machines.meet()
    if job is None:
        return None
    sampled = [table.Machine(rank, samples, start) for rank, samples, _ in everyone]
    checked = sum(cells for _, _, cells in everyone)
    figures = _figures(build.call("info", args.source), sampled, seconds, checked)
    return figures | {
        "build": build.folder.name,
        "op": op,
        "output_bytes": job["result"]["stored_bytes"],
        "stats": job["stats"],
    }


def _figures(source: Json, machines: list[table.Machine], seconds: float, checked: int) -> Json:
    cpu, read = (sum(it.used(key, seconds) for it in machines) for key in ("node", "read"))
    if read < COLD_SHARE * source["stored_bytes"]:
        raise SystemExit(f"the job was not cold: the disks read only {read:.0f} bytes")
    if checked == 0:
        raise SystemExit("no cell was checked; raise --check-share")
    return {
        "seconds": seconds,
        "source_bytes": source["stored_bytes"],
        "copies_read": read / source["stored_bytes"],
        "cpu_ms_per_gib": cpu * 1e3 / (source["bytes"] / GIB),
        "checked_share": checked / math.prod(source["shape"]),
        "where": table.analyse(machines, seconds),
    }


def describe(run: Json) -> str:
    stats = run["stats"]
    return (
        f"{run['op']:7}{run['build']:10}{run['seconds']:8.2f} s  "
        f"read {run['copies_read']:.2f} copies  wrote {stats['bytes_written'] / GIB:.2f} GiB  "
        f"sent {stats['bytes_sent'] >> 20} MiB  {run['cpu_ms_per_gib']:.0f} CPU ms/GiB  "
        f"substitutes {stats['stand_ins']}  hedges {stats['hedges']}  "
        f"checked {run['checked_share']:.2%}\n{table.describe(run['where'])}"
    )
