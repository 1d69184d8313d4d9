"""What the nodes have used, measured from outside, so in the same way for every build."""

import signal
from collections import Counter
from pathlib import Path
from threading import Lock

from crowd import meter

from .cluster import Cluster, Node

#: The kernel also counts the catalog, the logs, and what it reads ahead.
UNSEEN_SHARE = 0.1
#: A cold job reads at least this much of one stored copy, as in `halocline bench`.
COLD_SHARE = 0.9
#: A node has no counters to read while it is between two processes.
_RESTARTING = Lock()


def so_far(cluster: Cluster) -> Counter[str]:
    """Bytes, and milliseconds of CPU, over all nodes."""
    total = Counter[str]()
    for node in cluster.nodes:
        with _RESTARTING:
            total += node.spent + _of_process(node.process.pid)
        panel = node.disk.panel
        total.update(
            read=panel.read,
            read_directly=panel.read_directly,
            written=panel.written,
            sent=node.link.bytes_carried()[0],
        )
    return total


def _of_process(pid: int) -> Counter[str]:
    kernel = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return Counter(
        kernel_read=int(kernel["read_bytes"]),
        kernel_written=int(kernel["write_bytes"]),
        cpu_ms=round(1000 * meter.cpu_seconds(pid)),
    )


def restart(node: Node) -> None:
    """Stops it cleanly and starts it again. What it has used still counts."""
    with _RESTARTING:
        node.spent += _of_process(node.process.pid)
        node.stop(signal.SIGTERM)
        node.start()


def peak_mib(cluster: Cluster) -> float:
    """The most memory that any living node has held since it started."""
    living = (node.process.pid for node in cluster.nodes if not node.is_killed)
    return max(meter.memory_mib(pid, "VmHWM") for pid in living)


def require_paced(used: Counter[str]) -> None:
    """Stops if the nodes got round their slow disks, which see only calls to the C library."""
    slack = UNSEEN_SHARE * (used["read"] + used["written"])
    for way in ("read", "written"):
        if used[f"kernel_{way}"] > used[way] + slack:
            raise SystemExit(
                f"the kernel counts {used[f'kernel_{way}']} bytes {way}, but the rig's disks only "
                f"{used[way]}. They cannot pace io_uring, mapped files or raw system calls"
            )


def require_cold(used: Counter[str], source_bytes: int) -> None:
    if used["kernel_read"] < COLD_SHARE * source_bytes:
        raise SystemExit(
            f"the job was not cold: {used['kernel_read']} bytes came from disk, "
            f"and the source has {source_bytes}. TMPDIR must be on a real disk"
        )
