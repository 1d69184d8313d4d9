"""Times several builds in turn on the same machines, cold, and shows where the time goes.

It asks of a build only what the first release can do, so any two can be compared. Every machine
runs this same command at once, with its own `--rank`. See the README beside this folder.
"""

import argparse
import json
import statistics
from itertools import product
from pathlib import Path

from .builds import Build
from .machines import Machines
from .runs import OPS, describe, once
from .table import MB, Json, hardware_limit


def limits(runs: list[Json], args: argparse.Namespace) -> dict[str, dict[str, float]]:
    """Each job's limits, in seconds. Where builds store different sizes, the smallest counts."""
    sizes = {op: min(run["output_bytes"] for run in runs if run["op"] == op) for op in args.ops}
    found: dict[str, dict[str, float]] = {op: {} for op in sizes}
    if args.limit:
        flag = "--output-bytes=" + ",".join(map(str, sizes.values()))
        report = Build(args.limit).call("bench", "limit", args.source, flag)
        print(json.dumps(report["hardware"]))
        for op, limit in zip(sizes, report["limits"], strict=True):
            found[op]["disks'"] = limit["seconds"]
    if args.rates:
        source = min(run["source_bytes"] for run in runs)
        disks, links = (rate * MB * (args.machines - args.client) for rate in args.rates)
        for op, size in sizes.items():
            found[op]["hardware's"] = hardware_limit(source, size, disks, links)
    return found


def summarise(runs: list[Json], limits: dict[str, dict[str, float]]) -> None:
    for op, build in dict.fromkeys((run["op"], run["build"]) for run in runs):
        seconds = [run["seconds"] for run in runs if (run["op"], run["build"]) == (op, build)]
        median = statistics.median(seconds)
        line = f"{op:7}{build:10}median {median:.2f} s of " + " ".join(f"{s:.2f}" for s in seconds)
        for name, limit in limits[op].items():
            line += f"; {median / limit:.2f} times the {name} limit of {limit:.2f} s"
        print(line)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m versus", description=__doc__)
    add = parser.add_argument
    add("builds", nargs="+", type=Path, help="each build's folder; the last checks all answers")
    add("--leader", required=True, help="HOST:PORT, on the machine of rank 0")
    add("--rank", type=int, required=True, help="this machine's number, from 0")
    add("--machines", type=int, required=True)
    add("--client", action="store_true", help="the machine of rank 0 runs no node")
    add("--disk", required=True, help="the nodes' disk, as /proc/diskstats names it")
    add("--link", required=True, help="their network interface")
    add("--tunnel", help="a program that carries their traffic")
    add("--source", default="sea", help="an array that every build has")
    add("--ops", nargs="+", choices=OPS, default=list(OPS))
    add("--repeats", type=int, default=3)
    add("--kill", nargs="+", type=int, default=[], metavar="RANK", help="nodes lost in each job")
    add("--kill-after", type=float, default=5, metavar="SECONDS")
    add("--check-share", type=float, default=0.005, help="of each output's cells")
    add("--limit", type=Path, help="the folder of a build that has `bench limit`")
    add("--rates", nargs=2, type=float, metavar=("DISK", "LINK"), help="a machine's, in MB/s")
    add("--save", type=Path, help="a file to which each run is added, as a line of JSON")
    return parser.parse_args()


def main() -> None:
    args = parse()
    machines, runs = Machines(args.leader, args.rank, args.machines), []
    for op, _, folder in product(args.ops, range(args.repeats), args.builds):
        if run := once(Build(folder), op, machines, args):
            runs.append(run)
            print(describe(run), flush=True)
            if args.save:
                with args.save.open("a") as file:
                    print(json.dumps(run), file=file)
    if machines.rank == 0:
        summarise(runs, limits(runs, args))
    # No machine leaves early, or it would start its next benchmark during the limit's measurement.
    machines.meet()


main()
