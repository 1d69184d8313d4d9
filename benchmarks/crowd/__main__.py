"""Run as `python -m crowd BINARY nodes 1000`."""

import argparse
from pathlib import Path

from . import bricks, clients, everyone, jobs, lab, nodes, readers, versions

CROWDS = {
    "bricks": bricks.run,
    "clients": clients.run,
    "everyone": everyone.run,
    "jobs": jobs.run,
    "nodes": nodes.run,
    "readers": readers.run,
    "versions": versions.run,
}

parser = argparse.ArgumentParser(prog="python -m crowd")
parser.add_argument("binary", type=Path, help="a release build of halocline")
parser.add_argument("crowd", choices=CROWDS, help="what there is to be many of")
parser.add_argument("count", type=int)
arguments = parser.parse_args()
with lab.empty(arguments.binary.resolve()) as cluster:
    CROWDS[arguments.crowd](cluster, arguments.count)
