"""What Linux says that a process uses."""

import os
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

COUNTS = re.compile(r"\b(bytes_sent|bytes_received|segs_out|segs_in):(\d+)")


def cpu_seconds(pid: int) -> float:
    # This is how `clock_getcpuclockid` names a process's clock.
    return time.clock_gettime(~pid << 3 | 2)


def memory_mib(pid: int, field: str = "VmRSS") -> float:
    """The resident set, or with `VmHWM` its peak. Both count the program's own, shared pages."""
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{field}:")[1].split()[0]) / 1024


def threads(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/task"))


def sockets(pid: int) -> int:
    return sum(file.is_socket() for file in Path(f"/proc/{pid}/fd").iterdir())


def connections(pid: int) -> dict[str, Counter[str]]:
    """The bytes and packets so far on each of its open connections."""
    lines = subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines()
    return {
        " ".join(line.split()[3:5]): Counter({name: int(n) for name, n in COUNTS.findall(line)})
        for line in lines
        if f"pid={pid}," in line
    }


def catalog_connections(pid: int) -> int:
    """Those of its connections that have the catalog's class of service."""
    lines = subprocess.check_output(["ss", "-tnpHO", "--tos"], text=True).splitlines()
    return sum(f"pid={pid}," in line and "tos:0x48" in line for line in lines)


def report(what: str, cpu: float, counts: Counter[str], more: str = "") -> None:
    megabytes = (counts["bytes_sent"] + counts["bytes_received"]) / 1e6
    packets = counts["segs_out"] + counts["segs_in"]
    print(f"{what}: leader {cpu:.3f} CPU s, {megabytes:.2f} MB, {packets} packets{more}")


@contextmanager
def costs(what: str, pid: int) -> Iterator[None]:
    """Prints what a process spends meanwhile. Connections that have closed are not counted."""
    before, cpu, start = connections(pid), cpu_seconds(pid), time.monotonic()
    yield
    cpu, seconds, after = cpu_seconds(pid) - cpu, time.monotonic() - start, connections(pid)
    counts = sum((now - before.get(ends, Counter()) for ends, now in after.items()), Counter[str]())
    report(what, cpu, counts, f" in {seconds:.1f} s; {len(after)} connections")
