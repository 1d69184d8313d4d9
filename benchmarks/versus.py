"""Times several builds in turn on the same machines, cold, and measures each from outside.

It asks of a build only what the first release can do, so any two can be compared. Every machine
runs this same command at once, with its own `--rank`. See the README beside this file.
"""

import argparse
import json
import math
import os
import random
import socket
import statistics
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

OPS = {
    "cumsum": ["--dim", "time"],
    "ffill": ["--dim", "time"],
    "cummax": ["--dim", "time"],
    "smooth": ["--dims", "lat,lon", "--periodic", "lon"],
}
OUTPUT = "versus-output"
# A cold job reads at least this much of one stored copy from disk, as in `halocline bench`.
COLD_SHARE = 0.9
# How long a machine waits for the others to start, and for a purged output to leave its disk.
START_SECONDS = 60
PURGE_SECONDS = 120
GIB = 1 << 30


class Machines:
    """Keeps the machines in step, and gathers their measurements on the first."""

    def __init__(self, leader: str, rank: int, count: int) -> None:
        host, port = leader.rsplit(":", 1)
        self.rank, self.count = rank, count
        if rank == 0:
            with socket.create_server(("", int(port)), backlog=count) as server:
                server.settimeout(START_SECONDS)
                sockets = [server.accept()[0] for _ in range(count - 1)]
        else:
            sockets = [connect(host, int(port))]
        self.links = [link.makefile("rw") for link in sockets]

    def meet(self, numbers: tuple[float, ...] = ()) -> list[float]:
        """Waits for every machine. On the first, returns the sums of everyone's numbers."""
        if self.rank != 0:
            print(json.dumps(numbers), file=self.links[0], flush=True)
            if not self.links[0].readline():
                raise SystemExit("the first machine has stopped")
            return list(numbers)
        lines = [link.readline() for link in self.links]
        if not all(lines):
            raise SystemExit("another machine has stopped; see its output")
        for link in self.links:
            print(file=link, flush=True)
        return [sum(column) for column in zip(numbers, *map(json.loads, lines), strict=True)]


def connect(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + START_SECONDS
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


@dataclass
class Build:
    """This machine's node of one build: a folder that versus-node.sh made, and a `token` in it."""

    folder: Path

    def text(self, name: str) -> str:
        return (self.folder / name).read_text().strip()

    def call(self, *words: object) -> Any:
        access = {"HALOCLINE_CLUSTER": self.text("url"), "HALOCLINE_TOKEN": self.text("token")}
        command = [str(self.folder / "halocline"), *map(str, words), "--json"]
        done = subprocess.run(command, env=os.environ | access, stdout=subprocess.PIPE, check=True)
        return json.loads(done.stdout)

    def shards(self) -> set[Path]:
        return set((self.folder / "data" / "shards").iterdir())

    def evict(self) -> None:
        """Drops everything that the node stores from the page cache."""
        for shard in self.shards():
            for path in shard.iterdir():
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def usage(self) -> tuple[float, int]:
        """The node's seconds of CPU, and the bytes that it has read from disk."""
        process = Path("/proc") / self.text("pid")
        ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
        io = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
        return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(io["read_bytes"])


def check(build: Build, op: str, machines: Machines, args: argparse.Namespace) -> int:
    """Compares this machine's sample of the output with the reference. Returns its cells."""
    each = math.ceil(1 / args.check_share)
    part = f"{machines.rank * each + random.randrange(each)}/{machines.count * each}"
    report = build.call("bench", "check", args.source, OUTPUT, "--op", op, "--part", part)
    return int(report["cells_compared"])


def purge(build: Build, kept: set[Path], machines: Machines) -> None:
    """Removes the output, and waits until the disks have freed it."""
    if machines.rank == 0:
        build.call("rm", OUTPUT, "--purge")
    deadline = time.monotonic() + PURGE_SECONDS
    while build.shards() - kept:
        if time.monotonic() > deadline:
            raise SystemExit(f"{build.folder} still has the purged output")
        time.sleep(0.1)
    os.sync()
    machines.meet()


def once(build: Build, op: str, machines: Machines, args: argparse.Namespace) -> dict[str, Any]:
    """Runs one job. Only the first machine gets its record."""
    kept = build.shards()
    build.evict()
    machines.meet()
    before = build.usage()
    machines.meet()
    if machines.rank == 0:
        start = time.monotonic()
        job = build.call(op, args.source, OUTPUT, *OPS[op], "--no-reuse")
        seconds = time.monotonic() - start
    machines.meet()
    cpu, read = (end - begin for begin, end in zip(before, build.usage(), strict=True))
    cpu, read, checked = machines.meet((cpu, read, check(build, op, machines, args)))
    purge(build, kept, machines)
    if machines.rank != 0:
        return {}

    source = build.call("info", args.source)
    if read < COLD_SHARE * source["stored_bytes"]:
        raise SystemExit(f"{op} was not cold: the kernels read only {read} bytes")
    if checked == 0:
        raise SystemExit("no cell was checked; raise --check-share")
    return {
        "build": build.folder.name,
        "op": op,
        "seconds": seconds,
        "copies_read": read / source["stored_bytes"],
        "cpu_ms_per_gib": cpu * 1e3 / (source["bytes"] / GIB),
        "checked_share": checked / math.prod(source["shape"]),
        "output_bytes": job["result"]["stored_bytes"],
        "stats": job["stats"],
    }


def describe(run: dict[str, Any]) -> str:
    stats = run["stats"]
    return (
        f"{run['op']:7}{run['build']:10}{run['seconds']:8.2f} s  "
        f"read {run['copies_read']:.2f} copies  wrote {stats['bytes_written'] / GIB:.2f} GiB  "
        f"sent {stats['bytes_sent'] >> 20} MiB  {run['cpu_ms_per_gib']:.0f} CPU ms/GiB  "
        f"checked {run['checked_share']:.1%}"
    )


def summarise(runs: list[dict[str, Any]], limits: dict[str, float]) -> None:
    for op, build in dict.fromkeys((run["op"], run["build"]) for run in runs):
        seconds = [run["seconds"] for run in runs if (run["op"], run["build"]) == (op, build)]
        median = statistics.median(seconds)
        line = f"{op:7}{build:10}median {median:.2f} s of " + " ".join(f"{s:.2f}" for s in seconds)
        if op in limits:
            line += f"; {median / limits[op]:.2f} times the limit of {limits[op]:.2f} s"
        print(line)


def conclude(runs: list[dict[str, Any]], args: argparse.Namespace) -> None:
    """Measures the limits, and reports."""
    report: dict[str, Any] = {"runs": runs}
    limits = {}
    if args.limit:
        # Where builds store different sizes, all are held to the smallest.
        sizes = [min(run["output_bytes"] for run in runs if run["op"] == op) for op in args.ops]
        flag = "--output-bytes=" + ",".join(map(str, sizes))
        report |= Build(args.limit).call("bench", "limit", args.source, flag)
        limits = {op: it["seconds"] for op, it in zip(args.ops, report["limits"], strict=True)}
        print(json.dumps(report["hardware"]))
    summarise(runs, limits)
    if args.save:
        args.save.write_text(json.dumps(report))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", nargs="+", type=Path, help="each build's folder")
    parser.add_argument("--leader", required=True, help="HOST:PORT, on the machine of rank 0")
    parser.add_argument("--rank", type=int, required=True, help="this machine's number, from 0")
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--source", default="sea", help="an array that every build has")
    parser.add_argument("--ops", nargs="+", choices=OPS, default=list(OPS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--check-share", type=float, default=0.005, help="of each output's cells")
    parser.add_argument("--limit", type=Path, help="the folder of a build that has `bench limit`")
    parser.add_argument("--save", type=Path, help="a file for all the measurements, as JSON")
    args = parser.parse_args()

    machines = Machines(args.leader, args.rank, args.machines)
    builds = [Build(folder) for folder in args.builds]
    runs = []
    for op in args.ops:
        for _ in range(args.repeats):
            for build in builds:
                if run := once(build, op, machines, args):
                    runs.append(run)
                    print(describe(run), flush=True)
    if machines.rank == 0:
        conclude(runs, args)
    # No machine leaves early, or it would start its next benchmark during the limit's measurement.
    machines.meet()


if __name__ == "__main__":
    main()
