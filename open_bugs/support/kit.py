"""Real, unchanged nodes with ordinary faults, for the scripts in this folder. It needs root, cc,
nft and ip.

    from kit import CONTROL, Cluster, run

    def main():                     # returns True if the bug shows
        lab = Cluster(7, "--dead-after", "10s")
        ...
    run(main)

Importing it restarts the script in network, mount and process namespaces of its own. So ports
never clash, no fault can reach anything else, and every node and mount ends with the script.
"""

import fcntl
import http.client
import json
import mmap
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

if "KIT_DIR" not in os.environ:
    with tempfile.TemporaryDirectory(prefix="kit-") as folder:
        private = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        prepare = [
            "sh",
            "-c",
            'ip link set lo up && mount -t tmpfs -o size=12g kit "$KIT_DIR" || exit 2; "$@"; exit',
            "sh",
        ]
        child = subprocess.Popen(
            [
                "setpriv",
                "--pdeathsig",
                "KILL",
                *private,
                *prepare,
                sys.executable,
                *sys.orig_argv[1:],
            ],
            env=os.environ | {"KIT_DIR": folder, "PYTHONUNBUFFERED": "1", "OMP_NUM_THREADS": "1"},
        )
        for number in signal.SIGTERM, signal.SIGINT:
            signal.signal(number, lambda *_: child.kill())
        code = child.wait()
    sys.exit(code if code in (0, 1) else 2)

CONTROL = "--control" in sys.argv
SCRATCH = Path(os.environ["KIT_DIR"])  # in memory, and gone with the script
FAULTS = [
    "clock_s",
    "sync_ppm",
    "write_ppm",
    "read_ppm",
    "round_ppm",
    "meta_ppm",
    "hang",
    "bytes_per_s",
    "device",
]
ALWAYS = 1_000_000


def sh(*command, **options):
    return subprocess.run(
        [str(word) for word in command], capture_output=True, text=True, check=True, **options
    ).stdout


def until(condition, seconds=60):
    """The condition's first true value, or None once the time is up."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if value := condition():
            return value
        time.sleep(0.2)
    return None


class Cluster:
    """Nodes 0, 1, ..., each at a loopback address and on disks of its own. They may read and write `files`.

    A disk is a tmpfs of `size`, or with `ext4` a real file system, which `power_cut` needs.
    """

    count = 0

    def __init__(
        self,
        nodes=5,
        *flags,
        disks=1,
        size="2g",
        ext4=False,
        racks=0,
        threads=1,
        binary="halocline",
        locations="",
    ):
        Cluster.count += 1
        self.net, self.dir = Cluster.count, SCRATCH / f"cluster{Cluster.count}"
        self.flags, self.disks, self.size, self.ext4 = (
            ["--threads", threads, *flags],
            disks,
            size,
            ext4,
        )
        self.racks, self.binary = racks, binary
        self.processes, self.controls = {}, {}
        self.secrets, self.files = self.dir / "secrets", SCRATCH / "files"
        self.dir.mkdir()
        if self.net == 1:
            self.files.mkdir()
            sh(
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                SCRATCH / "faults.so",
                Path(__file__).with_name("faults.c"),
                "-ldl",
                "-lm",
            )
        (self.dir / "locations.toml").write_text(
            f'[[location]]\nurl = "file://{self.files}"\nwrite = true\n{locations}'
        )
        sh(
            "nft",
            f"add table ip t{self.net}; add chain ip t{self.net} cuts {{ type filter hook input priority 0; }}",
        )
        self.token = json.loads(sh(binary, "init", "--dir", self.secrets, "--json"))["token"]
        for _ in range(nodes):
            self.add()
        self.wait_healthy()

    # Clients

    def host(self, node):
        return f"127.0.{self.net}.{10 + node}"

    def address(self, node):
        return f"{self.host(node)}:7400"

    def urls(self, nodes=None):
        return ",".join(
            f"https://{self.address(node)}" for node in (self.processes if nodes is None else nodes)
        )

    def connect(self, nodes=None, token=None, **options):
        import halocline

        return halocline.connect(self.urls(nodes), token=token or self.token, **options)

    def cli(self, *words, nodes=None, token=None, timeout=300):
        env = os.environ | {
            "HALOCLINE_CLUSTER": self.urls(nodes),
            "HALOCLINE_TOKEN": token or self.token,
        }
        return subprocess.run(
            [self.binary, *map(str, words)],
            capture_output=True,
            text=True,
            env=env,
            timeout=timeout,
        )

    def begin(self, node, method, path, body=None, token=None, timeout=10):
        """One node's answer, whose body has yet to be read."""
        link = http.client.HTTPSConnection(
            self.address(node), timeout=timeout, context=ssl._create_unverified_context()
        )
        sent = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        link.request(method, path, sent, {"Authorization": f"Bearer {token or self.token}"})
        return link.getresponse()

    def http(self, *request, **options):
        """The status and the JSON or bytes of that answer. The status is 0 if there was none."""
        try:
            with self.begin(*request, **options) as reply:
                data, is_json = reply.read(), "json" in reply.getheader("content-type", "")
                return reply.status, json.loads(data) if data and is_json else data
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def status(self):
        for node in filter(self.runs, self.processes):
            code, answer = self.http(node, "GET", "/v1/status?roll_call=true", timeout=5)
            if code == 200:
                return answer
        return None

    def wait_healthy(self, seconds=120):
        """Waits until nothing is left to repair or to move, and every running node is a live member."""

        def is_healthy():
            status = self.status()
            alive = status and sum(node["alive"] for node in status["nodes"])
            return (
                status
                and status["healthy"]
                and status["settled"]
                and alive == sum(map(self.runs, self.processes))
                and status
            )

        if status := until(is_healthy, seconds):
            return status
        raise TimeoutError(f"not healthy after {seconds} s: {self.status()}")

    # Processes

    def add(self, *flags):
        node = len(self.processes)
        for disk in range(self.disks):
            self.new_disk(node, disk)
        with open(self.dir / f"faults{node}", "w+b") as file:
            file.truncate(128)
            self.controls[node] = mmap.mmap(file.fileno(), 128)
        self.start(node, *flags)
        return node

    def start(self, node, *flags, binary=None, folders=None):
        folders = folders or [self.folder(node, disk) for disk in range(self.disks)]
        command = [
            binary or self.binary,
            "node",
            *(word for folder in folders for word in ("--dir", folder)),
            "--secrets",
            self.secrets,
            "--listen",
            self.address(node),
            "--join",
            ",".join(map(self.address, range(5))),
            "--locations",
            self.dir / "locations.toml",
            *self.flags,
            *flags,
            *(["--rack", f"r{node % self.racks}"] if self.racks else []),
        ]
        env = {
            "LD_PRELOAD": SCRATCH / "faults.so",
            "FAULT_FILE": self.dir / f"faults{node}",
            "SOURCE_IP": self.host(node),
        }
        with open(self.dir / f"node{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                list(map(str, command)), env=os.environ | env, stdout=log, stderr=log
            )

    def runs(self, node):
        return self.processes[node].poll() is None

    def log(self, node):
        return (self.dir / f"node{node}.log").read_text(errors="replace")

    def peak_mib(self, node):
        return (
            int(
                Path(f"/proc/{self.processes[node].pid}/status")
                .read_text()
                .split("VmHWM:")[1]
                .split()[0]
            )
            >> 10
        )

    def kill(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait()

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def pause(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)

    def resume(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def fault(self, node, disk=None, **faults):
        """Sets any of FAULTS: a clock's error, EIO or wrong rounding in parts per million, a hang, or a disk's rate."""
        faults["device"] = 0 if disk is None else self.mount(node, disk).stat().st_dev
        for name in sorted(faults, key=lambda name: name != "device"):
            struct.pack_into("q", self.controls[node], 8 * FAULTS.index(name), int(faults[name]))

    # Disks

    def mount(self, node, disk=0):
        return self.dir / f"disk{node}-{disk}"

    def folder(self, node, disk=0):
        return self.mount(node, disk) / "data"

    def new_disk(self, node, disk=0):
        """Mounts an empty disk in place of any that is there."""
        mount = self.mount(node, disk)
        mount.mkdir(exist_ok=True)
        if mount.is_mount():
            sh("umount", "--lazy", mount)
        if not self.ext4:
            return sh("mount", "-t", "tmpfs", "-o", f"size={self.size}", "disk", mount)
        Path(f"{mount}.img").unlink(missing_ok=True)
        sh("mkfs.ext4", "-q", "-m", 0, "-i", 8192, f"{mount}.img", self.size)
        return sh("mount", "-o", "loop,commit=300", f"{mount}.img", mount)

    def fill(self, node, disk=0, leave=0):
        """Fills all but so many bytes of a disk with a file, and gives its path."""
        path = self.mount(node, disk) / "filler"
        with open(path, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - leave)
        return path

    def erase(self, *nodes):
        """Kills the nodes, and empties their folders."""
        self.kill(*nodes)
        for node in nodes:
            for disk in range(self.disks):
                shutil.rmtree(self.folder(node, disk), ignore_errors=True)

    def power_cut(self, *nodes):
        """Kills the nodes, and drops all that they have not synced. Start them again yourself."""
        assert self.ext4
        mounts = [self.mount(node, disk) for node in nodes for disk in range(self.disks)]
        self.pause(*nodes)
        for mount in mounts:
            root = os.open(mount, os.O_RDONLY)
            fcntl.ioctl(
                root, 0x8004587D, struct.pack("I", 2)
            )  # shut down without flushing the journal
            os.close(root)
        self.kill(*nodes)
        for mount in mounts:
            sh("umount", mount)
            sh("mount", "-o", "loop,commit=300", f"{mount}.img", mount)

    # The network

    def cut(self, some, others=None, one_way=False):
        """Drops the calls from `some` nodes to `others` (by default all the rest), and back. Clients reach both."""
        others = [node for node in self.processes if node not in some] if others is None else others
        for senders, receivers in [(some, others), (others, some)][: 1 if one_way else 2]:
            sources, targets = (", ".join(map(self.host, nodes)) for nodes in (senders, receivers))
            sh(
                "nft",
                f"add rule ip t{self.net} cuts ip saddr {{ {sources} }} ip daddr {{ {targets} }} tcp dport 7400 drop",
            )

    def heal(self):
        sh("nft", f"flush chain ip t{self.net} cuts")


def run(main):
    """Exits with 1 if `main` returns True, which means that the bug showed; with 0 if False; and with 2 otherwise."""
    try:
        code = {True: 1, False: 0}[main()]
        print("BUG" if code else "ok")
    except BaseException:
        traceback.print_exc()
        code = 2
    os._exit(code)


sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
