"""A private network, in which each node has its own link to one switch."""

import os
import signal
import subprocess
import sys
import tempfile
from ipaddress import IPv4Network
from pathlib import Path

#: Runs a command in new namespaces. Its processes, links and mounts all end with it.
ISOLATE = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
#: These addresses are reserved for benchmarks.
SUBNET = IPv4Network("198.18.0.0/15")


def isolate() -> None:
    """Runs this command again in namespaces and a folder of its own, and returns only there."""
    if "RIG_ISOLATED" in os.environ:
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="rig-") as folder:
        command = [*ISOLATE, sys.executable, *sys.orig_argv[1:]]
        sys.exit(subprocess.call(command, env=os.environ | {"TMPDIR": folder, "RIG_ISOLATED": "1"}))


def _run(line: str) -> bytes:
    return subprocess.check_output(line.split())


class Link:
    """A node's namespace, and the switch's port that leads to it. Both have the link's name."""

    def __init__(self, index: int) -> None:
        self._name = name = f"node{index}"
        self.host = SUBNET[2 + index]
        #: Put before a command, this runs it at the node's end.
        self.enter = f"nsenter --net=/run/netns/{name}"
        _run(f"ip netns add {name}")
        _run(f"ip link add {name} up master switch type veth peer name uplink netns {name}")
        _run(f"{self.enter} ip address add {self.host}/{SUBNET.prefixlen} dev uplink")
        _run(f"{self.enter} ip link set uplink up")
        _run(f"{self.enter} ip link set lo up")

    def limit(self, rate: int) -> None:
        """Allows so many bytes a second each way, or with 0 any number."""
        queue = f"tbf rate {rate}bps burst 256kb latency 20ms" if rate else "pfifo"
        _run(f"tc qdisc replace dev {self._name} root {queue}")
        _run(f"{self.enter} tc qdisc replace dev uplink root {queue}")

    def bytes_carried(self) -> tuple[int, int]:
        """What the node has sent, and what it has received."""
        ports = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
        [port] = (port for port in ports if port[0] == f"{self._name}:")
        return int(port[1]), int(port[9])


def lay_links(count: int) -> list[Link]:
    """Builds the network. Call it only after `isolate`."""
    # `ip` keeps the names of namespaces here.
    _run("mount -t tmpfs tmpfs /run")
    _run("ip link add switch up type bridge")
    _run(f"ip address add {SUBNET[1]}/{SUBNET.prefixlen} dev switch")
    return [Link(index) for index in range(count)]
