"""The history file: one line of JSON for each call, in the order that they ended."""

import base64
import json
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Json = dict[str, Any]

NO_REPLY = 0
STARTS_JOB = ("submit", "generate", "upload", "resubmit")
GIVES_JOB = (*STARTS_JOB, "finish", "job", "cancel")


@dataclass(eq=False)
class Call:
    """One attempt at one request. A retry is a call of its own."""

    op: str
    args: Json
    start: float
    """Seconds on the recorder's monotonic clock, from before the first byte was sent."""
    end: float
    node: str = ""
    quiet: bool = False
    """Whether it belongs to the last phase, when the load and the faults are over."""
    status: int = NO_REPLY
    reply: Any = None
    cells: bytes = field(default=b"", repr=False)
    """The cells received or, for an upload, those of the whole array."""

    @property
    def ok(self) -> bool:
        return self.status == 200

    @property
    def unknown(self) -> bool:
        """Whether the client cannot tell if the request took effect."""
        return self.status in (NO_REPLY, 503, 507)

    @property
    def edits(self) -> bool:
        """Whether it asks for an append or a region write."""
        return "append_dim" in self.args or "region" in self.args

    @property
    def job(self) -> Json | None:
        if not self.ok or self.op not in GIVES_JOB:
            return None
        job: Json = self.reply["job"] if self.op == "upload" else self.reply
        return job

    def __str__(self) -> str:
        answer = self.status if self.ok else f"{self.status} {json.dumps(self.reply)}"
        when = f"[{self.start:.3f}, {self.end:.3f}]"
        return f"{when} {self.op} {json.dumps(self.args)[:300]} at {self.node} -> {answer}"


class Log:
    """Appends calls to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w")
        self._lock = threading.Lock()

    def add(self, call: Call) -> None:
        line = json.dumps({**vars(call), "cells": base64.b64encode(call.cells).decode()})
        with self._lock:
            print(line, file=self._file, flush=True)

    def close(self) -> None:
        self._file.close()


def load(path: Path) -> list[Call]:
    with path.open() as lines:
        rows: Iterable[Json] = map(json.loads, lines)
        return [Call(**{**row, "cells": base64.b64decode(row["cells"])}) for row in rows]


def times_of(labels: Json | None) -> NDArray[np.float64] | None:
    """The coordinate `t`, which is the only one that the recorder sends."""
    found = [coord["data"] for coord in (labels or {}).get("coords", []) if coord["name"] == "t"]
    return np.frombuffer(base64.b64decode(found[0]), "<f8") if found else None


def is_whole(status: Json) -> bool:
    """Whether `/v1/status` says that repair is done, and that all promised losses are tolerable."""
    tolerant: bool = status["losses_tolerable"] == status["copies"] - 1
    return tolerant and status["ready"] and status["groups_filling"] == 0
