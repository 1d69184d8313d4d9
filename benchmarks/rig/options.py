"""The command line."""

import argparse
import random
import shlex
from dataclasses import dataclass
from pathlib import Path

from .everyday import EVERYDAY_JOBS
from .faults import FAULTS, RESTART_ALL
from .jobs import JOBS, MAIN_JOBS
from .stencils import STENCIL_JOBS, STENCIL_PRESETS
from .traffic import TRAFFIC

#: A link's rate, as a multiple of that of all a node's disks.
LINKS = {"flash": 0.1, "thin": 0.25, "half": 0.5, "two-thirds": 2 / 3, "even": 1, "fat": 3}
#: The setting in which nothing is slowed.
BARE = "bare"
#: The fastest of uneven nodes must still be paused for some of the time.
MOST_RUNNING = 0.75
#: Small jobs, alone and then beside whole-array cumsums.
DAY = "day"
#: Reads of the source, the loss of two nodes, and the repair.
UPKEEP = "upkeep"
#: The repair of two nodes, alone and beside whole-array cumsums.
REPAIRS = ("repair", "repair-beside")
#: Shapes, each with its chunks.
PRESETS = {
    "deep": ("time=256,depth=50,lat=192,lon=320", "time=8"),
    "long": ("time=20000,depth=1,lat=160,lon=256", "time=1,lat=80,lon=52"),
} | STENCIL_PRESETS


@dataclass(frozen=True)
class Options:
    builds: list[Path]
    setting: str
    jobs: list[str]
    repeats: int
    nodes: int
    disk: float
    disks: int
    running: float
    uneven: bool
    deal_every: float | None
    preset: str
    shape: str | None
    chunks: str | None
    seed: int
    computed_source: bool
    warm: bool
    fault: str | None
    fault_after: float
    second_job: bool
    parts: int
    node_flags: list[str]
    job_flags: list[str]
    day_flags: list[str]
    trace: bool
    save: Path | None
    logs: Path | None

    @property
    def disk_rate(self) -> int:
        """Bytes a second, or 0 for no limit."""
        return 0 if self.setting == BARE else round(self.disk * 1e6)

    @property
    def link_rate(self) -> int:
        return round(self.disks * self.disk_rate * LINKS.get(self.setting, 0))

    @property
    def source_flags(self) -> list[str]:
        shape, chunks = PRESETS[self.preset]
        return ["--field=ocean", "--shape", self.shape or shape, "--chunks", self.chunks or chunks]


def parse() -> Options:
    parser = argparse.ArgumentParser(
        "python -m rig", formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("builds", nargs="+", type=Path, help="release binaries, which take turns")
    add("--setting", choices=[*LINKS, BARE], default="even", help="how fast the links are")
    add(
        "--jobs",
        nargs="+",
        choices=[*JOBS, *EVERYDAY_JOBS, *STENCIL_JOBS, *TRAFFIC, DAY, UPKEEP, *REPAIRS],
        default=list(MAIN_JOBS),
        help="what to time",
    )
    add("--repeats", type=int, default=3, help="runs of each job by each build")
    add("--nodes", type=int, default=12, help="the size of the cluster")
    add("--disk", type=float, default=40, help="MB/s of each disk")
    add("--disks", type=int, choices=range(1, 65), metavar="N", default=1, help="of each node")
    add("--running", type=float, default=1, metavar="SHARE", help="of the time that a node runs")
    add("--uneven", action="store_true", help="give the nodes unlike speeds")
    add("--deal-every", type=float, metavar="SECONDS", help="deal those speeds afresh this often")
    add("--preset", choices=PRESETS, default="deep", help="the source's shape and chunks")
    add("--shape", help="another shape, as time=N,depth=N,lat=N,lon=N")
    add("--chunks", help="other chunks, as DIM=N,...")
    add("--seed", type=int, default=random.randrange(1 << 31), help="of the first repeat's data")
    add("--computed-source", action="store_true", help="read a job's output")
    add("--warm", action="store_true", help="fill the page cache beforehand, and evict nothing")
    add("--fault", choices=[*FAULTS, RESTART_ALL], help="what goes wrong in each run")
    add("--fault-after", type=float, default=0, metavar="SECONDS", help="when it does")
    add("--second-job", action="store_true", help="let an untimed job meet the fault first")
    add("--parts", type=int, default=8, help="check one part in so many of a main job's output")
    add("--node-flags", type=shlex.split, default="--threads 2", help="for `halocline node`")
    add("--job-flags", type=shlex.split, default="", help="for `halocline run`")
    add("--day-flags", type=shlex.split, default="--rate 5 --jobs 300", help="for `bench day`")
    add("--trace", action="store_true", help="print each disk's and link's rates twice a second")
    add("--save", type=Path, help="a file to which each run is added, as a line of JSON")
    add("--logs", type=Path, help="a file to which all the nodes' logs are added after each run")
    options = Options(**vars(parser.parse_args()))
    for build in options.builds:
        if not build.is_file():
            parser.error(f"there is no binary at {build}")
    if options.warm and options.setting != BARE:
        parser.error("the slow disks have no cache, so --warm needs --setting bare")
    if options.fault in ("slow-disk", "quarter-disk") and options.setting == BARE:
        parser.error("a bare disk has no rate to lower, so this fault needs another --setting")
    if not (0 < options.running <= MOST_RUNNING or options.running == 1):
        parser.error(f"--running must be above 0, and at most {MOST_RUNNING}")
    if options.uneven and options.setting == BARE and options.running == 1:
        parser.error("nothing is slowed, so --uneven needs another --setting, or --running")
    if options.deal_every is not None and (not options.uneven or options.fault):
        parser.error("--deal-every needs --uneven, and cannot go with --fault")
    if options.warm and options.second_job:
        parser.error("--second-job is timed cold, so it cannot go with --warm")
    return options
