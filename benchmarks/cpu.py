"""Prints the CPU time that a node on one core spends on a GiB of cells, for each operation.

    python benchmarks/cpu.py target/release/halocline --dir /var/tmp

Times are milliseconds in user space plus those in the kernel, averaged over the runs. The source
is in the page cache. The node keeps the only copy, so it also reads every total and boundary
itself, where each of three replicas would read a third.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

SHAPES = {
    "wide": ("time=256,depth=4,lat=256,lon=1024", "time=32,depth=4,lat=128,lon=256"),
    "lab": ("time=26216,depth=1,lat=64,lon=160", "time=4,depth=1,lat=32,lon=32"),
}
JOBS = {
    "cumsum": "--dim=time",
    "ffill": "--dim=time",
    "cummax": "--dim=time",
    "smooth": "--dims=lat,lon",
}


def spent(pid: int) -> tuple[float, float]:
    """A process's user and system time so far, in milliseconds."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    tick = 1000 / os.sysconf("SC_CLK_TCK")
    return tick * int(fields[11]), tick * int(fields[12])


def measure(binary: Path, folder: str, runs: int) -> None:
    """Starts a node in the folder, and times every job on every shape."""

    def run(*arguments: str) -> None:
        subprocess.run([binary, *arguments, "--cluster", folder], check=True, capture_output=True)

    run("up", "--nodes=1", "--copies=1", "--threads=1", "--brick-bytes=64MiB")
    try:
        pid = int(subprocess.check_output(["pgrep", "-f", f"node .*{folder}"]))
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), [max(os.sched_getaffinity(0))])
        for name, (shape, chunks) in SHAPES.items():
            run("generate", name, "--shape", shape, "--chunks", chunks, "--seed=1")
            run("cummax", name, "cached", JOBS["cummax"])
            for job, dims in JOBS.items():
                before = spent(pid)
                for _ in range(runs):
                    run(job, name, "out", dims, "--no-reuse")
                    run("rm", "out", "--purge")
                user, system = ((b - a) / runs for a, b in zip(before, spent(pid), strict=True))
                print(f"{name} {job}: {user:.0f} + {system:.0f}")
    finally:
        run("down")


def main() -> None:
    """Reads the arguments."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--dir", help="where to keep the node's data")
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as folder:
        measure(arguments.binary, f"{folder}/cluster", arguments.runs)


if __name__ == "__main__":
    main()
