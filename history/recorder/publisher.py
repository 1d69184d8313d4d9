"""A recording of datasets: rival writes, appends and restores, beside readers."""

import itertools
import math
import random
import secrets
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from history.log import Call, Json, Log, is_whole
from history.recorder.run import Load
from history.recorder.session import Session, Shared
from history.recorder.wire import Wire

VARIABLES = ["u", "v", "w"]
_LIST = "halocline:variables"
_WIDTH = 48  # Enough for a variable to span several bricks.


class Publisher:
    """Every request is repeated until its outcome is known, so none is left in doubt."""

    def __init__(self, shared: Shared, name: str, rng: random.Random, patience: float) -> None:
        self._shared, self._name, self._rng, self._patience = shared, name, rng, patience
        own = f"{name}-{rng.getrandbits(64):x}"
        self._ids = (f"{own}-{n}" for n in itertools.count())

    def write(self) -> None:
        kind = self._rng.choices(["overwrite", "append", "abandon", "restore"], [2, 6, 1, 1])[0]
        if kind == "restore":
            self.restore()
        elif publication := self.draft(is_append=kind != "overwrite"):
            if kind == "abandon":
                self._end(publication["batch"])
            self.publish(publication)

    def read(self, version: int | None = None) -> None:
        """Reads all the variables, of the current version unless one is given."""
        opened = self.open(version)
        for name, number in zip(VARIABLES, opened.get("variables", []), strict=False):
            self._call("cells", {"name": f"{self._name}.{name}", "version": number})

    def browse(self) -> None:
        newest = self.open().get("record", 1)
        self.read(self._rng.choice([None, None, self._rng.randint(1, newest)]))
        time.sleep(0.05)

    def open(self, version: int | None = None) -> Json:
        opened = self._call(
            "dataset", {"name": self._name} | ({"version": version} if version else {})
        )
        return dict(opened.reply) if opened.ok else {}

    def draft(self, is_append: bool) -> Json | None:
        """Uploads each variable, and gives the request that would publish them."""
        batch, rows = next(self._ids), self._rng.randint(1, 12)
        publication: Json = {"name": self._name, "batch": batch, "variables": VARIABLES}
        how: Json = {"overwrite": True, "chunks": [4, 16]}
        uploads: list[tuple[Json, NDArray[Any]]] = []
        if is_append:
            publication["onto"], how = self.open().get("record"), {"append_dim": "obs"}
        else:
            listed = {"name": _LIST, "dims": [_LIST], "text": VARIABLES, "attrs": {}}
            record = {"dims": [_LIST], "labels": {"attrs": {}, "coords": [listed]}}
            zeros = np.zeros(len(VARIABLES), "uint8")
            uploads.append(({"output": self._name, "overwrite": True, **record}, zeros))
        for name in VARIABLES:
            cells = np.frombuffer(self._rng.randbytes(4 * rows * _WIDTH), "int32")
            args = {"output": f"{self._name}.{name}", "dims": ["obs", "x"], **how}
            uploads.append((args, cells.reshape(rows, _WIDTH)))
        drafts = []
        for args, cells in uploads:
            if not (made := self._upload(args | {"batch": batch}, cells)):
                self._end(batch)
                return None
            drafts.append(made["name"])
        return publication | {"drafts": drafts}

    def publish(self, publication: Json) -> bool:
        is_published = self._request("publish", publication).ok
        self._end(publication["batch"])
        return is_published

    def restore(self) -> bool:
        newest = self.open().get("record", 1)
        args = {"name": self._name, "version": self._rng.randint(1, max(newest - 1, 1))}
        return self._request("restore", args | {"overwrite": True}).ok

    def insist(self, attempt: Callable[[], object]) -> None:
        """Tries until something is done. If it never is, the check finds the history too thin."""
        limit = self._shared.now() + self._patience
        while not attempt() and self._shared.now() < limit:
            time.sleep(0.1)

    def create(self) -> None:
        self.insist(lambda: (it := self.draft(is_append=False)) and self.publish(it))

    def finish(self) -> None:
        """Does one of each thing, so that no count depends on luck. Then reads every version."""
        self.insist(lambda: (it := self._call("status", {})).ok and is_whole(it.reply))
        self.create()
        self.insist(self._race)
        self.insist(self.restore)
        for version in range(1, self.open().get("record", 0) + 1):
            self.read(version)

    def _race(self) -> bool:
        first, second = self.draft(is_append=True), self.draft(is_append=True)
        return bool(first and second and self.publish(first) and not self.publish(second))

    def _upload(self, args: Json, cells: NDArray[Any]) -> Json | None:
        args = args | {"shape": list(cells.shape), "dtype": str(cells.dtype)}
        opened = self._request("upload", args, cells.tobytes())
        if opened.job is None:
            return None
        job, hashes, parts = {"id": opened.job["id"]}, [], opened.reply["parts"]
        for part in parts:
            piece = cells[tuple(slice(*bounds) for bounds in part["ranges"])].tobytes()
            sent = self._call("part", job | {"part": part["id"]}, piece)
            if not sent.ok:
                return None
            hashes.append(sent.reply["hash"])
        ended = self._call("finish", job | {"hashes": hashes}).job
        result: Json | None = ended and self._session().await_end(ended)["result"]
        return result

    def _end(self, batch: str) -> None:
        self._request("end_batch", {"batch": batch})

    def _request(self, op: str, args: Json, cells: bytes = b"") -> Call:
        args = {**args, "request_id": next(self._ids)}
        if self._rng.random() < 0.15:
            self._session().attempt(op, args, cells, hang_up=True)
        return self._call(op, args, cells)

    def _call(self, op: str, args: Json, cells: bytes = b"") -> Call:
        return self._session().call(op, args, cells)

    def _session(self) -> Session:
        deadline = self._shared.now() + self._patience
        return Session(replace(self._shared, deadline=deadline), self._rng)


def record_datasets(
    wire: Wire, path: Path, load: Load, alongside: Sequence[Callable[[Shared], None]] = ()
) -> None:
    """Writes a history to `path`. Three writers share each dataset."""
    prefix, rng, over = f"d{secrets.token_hex(3)}", random.Random(load.seed), threading.Event()
    names = [f"{prefix}-{n}" for n in range(-(-load.writers // 3))]
    with closing(Log(path)) as log:
        shared = Shared(wire, log, lambda _: None, deadline=math.inf)

        def clients(count: int) -> list[Publisher]:
            own = [(names[n % len(names)], rng.getrandbits(64)) for n in range(count)]
            return [Publisher(shared, it, random.Random(seed), load.patience) for it, seed in own]

        def repeat(task: Callable[[], None]) -> None:
            while not over.is_set():
                task()

        for client in clients(len(names)):
            client.create()
        tasks = [it.write for it in clients(load.writers)]
        tasks += [it.browse for it in clients(load.readers)]
        with ThreadPoolExecutor(len(tasks) + len(alongside)) as pool:
            running = [pool.submit(repeat, task) for task in tasks]
            try:
                for future in [pool.submit(task, shared) for task in alongside]:
                    future.result()
                time.sleep(max(load.seconds - shared.now(), 0))
            finally:
                over.set()
            for future in running:
                future.result()
        shared.quiet = True
        for client in clients(len(names)):
            client.finish()
