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
ADMIN = "administrator"
"""The `user` of a steward's calls that carry the recording's own token."""
EPOCH = "2000-12-10"
"""The day that `t` counts from. The next few dozen cross the end of a month and a year."""
STARTS_JOB = ("submit", "generate", "upload", "resubmit", "import")
GIVES_JOB = (*STARTS_JOB, "finish", "job", "cancel")
STEPS = """
    isel cumsum cummax cummin ffill bfill smooth interpolate_na rolling shift diff differentiate
    stencil sum mean min max count add subtract multiply divide power hypot minimum maximum equal
    not_equal less less_equal greater greater_equal and or xor negative abs sqrt invert isnull
    notnull where fillna clip astype open values cumsum+reset cumsum+by mean+by subtract+by
    sum+by min+by max+by count+by greater+by fillna+by smooth+long isel+drop rename drop_vars
    rolling_var rolling_std
""".split()  # noqa: SIM905
"""The kinds of step that a recording must exercise."""
_FAULTS = ("unavailable", "full", "corrupt")
LONG_SMOOTHING = 10
SEASONS = ["DJF", "JJA", "MAM", "SON"]
"""The reference labels a season with its place in this list."""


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
    """The cells received or, for an upload or a file, those of the whole array."""
    user: str = ""
    """Who made it, if a steward did. Those calls have their own names, and their own rules."""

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
        what = f"{self.user} {self.op}".strip()
        shown = 5000 if "steps" in self.args else 300  # Half of a plan is poor evidence.
        return f"{when} {what} {json.dumps(self.args)[:shown]} at {self.node} -> {answer}"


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


def coords_of(labels: Json | None) -> dict[str, NDArray[Any]]:
    """The coordinates of dimensions: `t`, which the recorder sends, and those of groups."""
    return {
        coord["name"]: _labels(coord)
        for coord in (labels or {}).get("coords", [])
        if coord["dims"] == [coord["name"]]
    }


def _labels(coord: Json) -> NDArray[Any]:
    if "text" in coord:
        return np.array([SEASONS.index(text) for text in coord["text"]])
    numbers = np.frombuffer(base64.b64decode(coord["data"]), coord["dtype"])
    unit, _, origin = coord["attrs"].get("units", "").partition(" since ")
    if not origin or (unit, origin, coord["dtype"]) == ("days", EPOCH, "float64"):
        return numbers
    hours = numbers * {"days": 24, "hours": 1}[unit]
    return np.asarray(np.datetime64(origin) + hours.astype("m8[h]"), "M8[h]")


def times_of(labels: Json | None) -> NDArray[np.float64] | None:
    return coords_of(labels).get("t")


def kinds_of(request: Json) -> set[str]:
    steps = request.get("steps", [])
    variants = {f"{s['op']}+{field}" for s in steps for field in ("reset", "by") if s.get(field)}
    if any(step.get("passes", 1) >= LONG_SMOOTHING for step in steps):
        variants.add("smooth+long")
    if any(isinstance(at, int) for step in steps for at in step.get("ranges", {}).values()):
        variants.add("isel+drop")
    return {step["op"] for step in steps} | variants.intersection(STEPS)


def was_thwarted(job: Json) -> bool:
    """Whether a job failed in a way that only a fault can explain."""
    return job["state"] == "failed" and (job["error"] or {}).get("kind") in _FAULTS


def is_whole(status: Json) -> bool:
    """Whether `/v1/status` says that repair is done, and that all promised losses are tolerable."""
    tolerant: bool = status["losses_tolerable"] == status["copies"] - 1
    return tolerant and status["ready"] and status["groups_filling"] == 0
