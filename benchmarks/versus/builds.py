"""This machine's node of one build."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Timer
from typing import Any

#: How long a purged output may take to leave the disk.
PURGE_SECONDS = 120


@dataclass
class Build:
    """A folder that versus-node.sh made, with a `token`. A client's needs no node in it."""

    folder: Path

    def _text(self, name: str) -> str:
        return (self.folder / name).read_text().strip()

    @property
    def pid(self) -> int:
        return int(self._text("pid"))

    def call(self, *words: object, program_of: "Build | None" = None) -> Any:
        """Runs a command against this build's cluster, with its own program or another's."""
        access = {"HALOCLINE_CLUSTER": self._text("url"), "HALOCLINE_TOKEN": self._text("token")}
        command = [str((program_of or self).folder / "halocline"), *map(str, words), "--json"]
        done = subprocess.run(command, env=os.environ | access, stdout=subprocess.PIPE, check=True)
        return json.loads(done.stdout)

    def _shards(self) -> list[Path]:
        return list((self.folder / "data" / "shards").glob("*"))

    def jobs(self) -> set[str]:
        """The jobs of which the node stores a shard."""
        return {shard.name.split(".")[0] for shard in self._shards()}

    def evict(self) -> None:
        """Drops everything that the node stores from the page cache."""
        for path in (path for shard in self._shards() for path in shard.glob("*")):
            # A shard may move away meanwhile.
            with suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def await_only(self, jobs: set[str]) -> None:
        """Waits until the disk has freed the shards of all other jobs."""
        deadline = time.monotonic() + PURGE_SECONDS
        while self.jobs() - jobs:
            if time.monotonic() > deadline:
                raise SystemExit(f"{self.folder} still has the purged output")
            time.sleep(0.1)
        os.sync()

    @contextmanager
    def killed(self, after_seconds: float) -> Iterator[None]:
        """Kills the node meanwhile, and starts it again afterwards."""
        command = Path(f"/proc/{self.pid}/cmdline").read_bytes().split(b"\0")[:-1]
        timer = Timer(after_seconds, os.kill, (self.pid, signal.SIGKILL))
        timer.start()
        yield
        if not timer.finished.is_set():
            timer.cancel()
            raise SystemExit("the job ended before the fault came; lower --kill-after")
        with (self.folder / "log").open("a") as log:
            node = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        (self.folder / "pid").write_text(f"{node.pid}\n")
