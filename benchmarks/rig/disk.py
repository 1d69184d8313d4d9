"""Slow disks for one node, which `disk.c` imposes from inside its process."""

import ctypes
import mmap
import subprocess
from pathlib import Path


class Panel(ctypes.Structure):
    """Memory shared with the node. Each disk's rate is in bytes a second, and 0 is no limit."""

    _fields_ = tuple(
        (name, ctypes.c_uint64)
        for name in ("rate", "is_stalled", "read", "read_directly", "written")
    )


def compile_library(folder: Path) -> Path:
    library, source = folder / "disk.so", Path(__file__).with_name("disk.c")
    subprocess.run(["cc", "-O2", "-Wall", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


class Disk:
    def __init__(self, home: Path, library: Path, count: int = 1) -> None:
        root, panel = home / "disk", home / "panel"
        root.mkdir(parents=True)
        with panel.open("w+b") as file:
            file.truncate(ctypes.sizeof(Panel))
            self.panel = Panel.from_buffer(mmap.mmap(file.fileno(), 0))
        #: The node's folders. Another node's, beside them, would take turns with them at one disk.
        self.folders = [root / f"data{number}" for number in range(count)]
        self.environment = {
            "LD_PRELOAD": str(library),
            "RIG_PANEL": str(panel),
            "RIG_DISK": f"{root}/data",
            "TMPDIR": str(root),
        }
