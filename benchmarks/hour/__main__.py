"""The bad hour: a lab's work goes on while machines fail. See the README beside this folder."""

import argparse
import os
import shlex
import sys
from pathlib import Path

from .clients import attend
from .rehearsal import rehearse
from .report import report


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m hour", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="load HALOCLINE_CLUSTER, with HALOCLINE_TOKEN")
    local = commands.add_parser("rehearse", help="the same on the rig, which makes the faults")
    again = commands.add_parser("report", help="check the records of a run, and sum them up")
    for command in run, local, again:
        command.add_argument("folder", type=Path, help="for the records and the periods")
    for command, flags in (run, "--source sea"), (local, "--rate 3 --reads 5"):
        add = command.add_argument
        add("--binary", type=Path, required=True, help="halocline")
        add("--load-flags", type=shlex.split, default=flags, help="for `halocline bench load`")
    run.add_argument("--seconds", type=int, default=660, help="how long the load lasts")
    local.add_argument("--period", type=int, default=60, help="the seconds of each kind of fault")
    local.add_argument("--disk", type=float, default=40, help="MB/s of each disk and link")
    return parser.parse_args()


def main() -> int:
    args = parse()
    if args.command == "run":
        if not {"HALOCLINE_CLUSTER", "HALOCLINE_TOKEN"} <= os.environ.keys():
            sys.exit("set HALOCLINE_CLUSTER to some nodes' URLs, and HALOCLINE_TOKEN")
        attend(args.folder, args.binary, dict(os.environ), args.seconds, args.load_flags)
    elif args.command == "rehearse":
        rehearse(args.folder, args.binary, args.period, round(args.disk * 1e6), args.load_flags)
    return 0 if report(args.folder) else 1


sys.exit(main())
