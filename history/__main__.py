"""The command line: `python3 -m history record | check | faults | datasets | sweep`."""

import argparse
import os
import sys
from dataclasses import fields
from pathlib import Path

from history.checker.datasets import check_datasets
from history.checker.report import Report, check
from history.faults.cluster import FaultError, running
from history.faults.nemesis import EVERY_KIND, KINDS, Nemesis
from history.log import load
from history.recorder.publisher import record_datasets
from history.recorder.run import Load, record
from history.recorder.wire import Wire
from history.sweep import Sweep, sweep

_HELP = {
    "seconds": "how long the load lasts",
    "commits": "the load goes on until there have been this many",
    "writers": "clients that upload, submit, cancel and delete",
    "readers": "clients that read",
    "growers": "clients that append, write regions and rerun jobs",
    "stewards": "clients that change names as several users, with restores and times to live",
    "surveyors": "processes that each work on one array at a time",
    "cells": "the most cells in an array",
    "seed": "seeds the requests and the faults",
    "patience": "seconds allowed for repair, and for each step of the quiet phase",
}


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m history")
    commands = parser.add_subparsers(dest="command", required=True)
    recorder = commands.add_parser("record", help="load a running cluster, and write a history")
    recorder.add_argument("--urls", required=True, help="the nodes' URLs, with commas between")
    recorder.add_argument("--token", required=True, help="an administrator's")
    recorder.add_argument("--out", required=True, type=Path, help="the history file to write")
    recorder.add_argument("--files", type=Path, help="a location that the nodes may write")
    checker = commands.add_parser("check", help="check a history against the promises")
    checker.add_argument("file", type=Path)
    faults = commands.add_parser("faults", help="record on a failing local cluster, and check")
    sets = commands.add_parser("datasets", help="the same, with writes and reads of datasets")
    sweeper = commands.add_parser("sweep", help="check larger arrays of odd shapes, one by one")
    for command, kinds, bricks in [
        (faults, KINDS, "1KiB"),
        (sets, KINDS, "1KiB"),
        (sweeper, (), "auto"),
    ]:
        command.add_argument("--dir", required=True, type=Path, help="a new folder for it all")
        command.add_argument("--binary", default=os.environ.get("HALOCLINE_BIN", "halocline"))
        command.add_argument("--nodes", type=int, default=7)
        command.add_argument("--brick-bytes", default=bricks, help=f"(default {bricks})")
        command.add_argument("--kinds", nargs="+", choices=EVERY_KIND, default=kinds)
        command.add_argument(
            "--as-if-large", action="store_true", help="share reading and store rims at any size"
        )
        command.add_argument("--parity", action="store_true", help="use parity at any size")
    for command, options in [(recorder, Load), (faults, Load), (sets, Load), (sweeper, Sweep)]:
        for field in fields(options):
            text = f"{_HELP[field.name]} (default {field.default})"
            command.add_argument(f"--{field.name}", type=int, default=field.default, help=text)
    return parser


def _show(report: Report) -> int:
    print(report)
    return 1 if report.violations else 0


def main() -> int:
    args = _parser().parse_args()
    if args.command == "check":
        return _show(check(load(args.file)))
    options = Sweep if args.command == "sweep" else Load
    work = options(**{field.name: getattr(args, field.name) for field in fields(options)})
    if args.command == "record" and isinstance(work, Load):
        record(Wire(args.urls.rstrip("/").split(","), args.token), args.out, work, (), args.files)
        return 0
    args.dir.mkdir(parents=True)
    path = args.dir / "history.jsonl"
    folder = args.dir / "cluster"
    with running(
        args.binary, folder, args.nodes, args.brick_bytes, args.kinds, args.as_if_large, args.parity
    ) as cluster:
        timing = Load(seconds=work.seconds, seed=work.seed, patience=work.patience)
        nemesis = Nemesis(cluster, args.kinds, timing) if args.kinds else None
        if isinstance(work, Sweep):
            miscalculates = "miscalculate" in args.kinds
            report = sweep(cluster.wire(), args.dir, work, nemesis, cluster.files, miscalculates)
            return _show(report)
        if args.command == "datasets":
            record_datasets(cluster.wire(), path, work, [nemesis] if nemesis else [])
            return _show(check_datasets(load(path)))
        record(cluster.wire(), path, work, [nemesis] if nemesis else [], cluster.files)
    return _show(check(load(path)))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (FaultError, FileExistsError, FileNotFoundError) as error:
        sys.exit(f"FAILED: {error}")
