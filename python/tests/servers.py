"""Nodes that are started one by one, as an operator starts them."""

import json
import subprocess
from pathlib import Path
from typing import Self

import halocline
from conftest import BRICK_BYTES, Cluster
from support import free_addresses


class Servers:
    """Each node has folders that are named by letters."""

    def __init__(self, root: Path, count: int, brick_bytes: int = BRICK_BYTES) -> None:
        self.root, self.tool, self.brick_bytes = root, Cluster(root), brick_bytes
        made = self.tool.run("init", "--dir", root / "keys", "--json")
        self.binary, self.token = made.args[0], json.loads(made.stdout)["token"]
        self.addresses = free_addresses(count)
        self.url = f"https://{self.addresses[0]}"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for node in list(self.processes):
            self.stop(node)

    def command(self, node: int, *folders: str) -> list[str]:
        words = ["node", f"--secrets={self.root / 'keys'}", f"--listen={self.addresses[node]}"]
        words += [f"--join={self.addresses[0]}", "--threads=1", f"--brick-bytes={self.brick_bytes}"]
        words += [f"--copies={3 if len(self.addresses) >= 5 else 1}"]
        return words + [f"--dir={self.root / folder}" for folder in folders]

    def start(self, node: int, letters: str) -> None:
        self.stop(node)
        words = self.command(node, *(f"{node}{letter}" for letter in letters))
        self.processes[node] = subprocess.Popen([self.binary, *words])

    def stop(self, node: int) -> None:
        if process := self.processes.pop(node, None):
            process.kill()
            process.wait()

    def run(self, *words: str) -> str:
        return self.tool.run("--cluster", self.url, *words).stdout

    def healthy(self) -> halocline.Client:
        self.run("status", "--wait-healthy", "--timeout=3m")
        return halocline.connect(self.url, token=self.token)

    def shards(self, pattern: str) -> list[str]:
        return sorted(path.name for path in self.root.glob(f"{pattern}/shards/*"))
