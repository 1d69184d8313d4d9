"""What every version must hold, worked out from the cells and steps that clients sent."""

import json
from functools import reduce

import numpy as np

from history.checker import reference
from history.checker.ledger import Key, Ledger, source_of
from history.checker.reference import Array, Overflow
from history.log import Call, Json, times_of


class Oracle:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.outputs: dict[int, Array] = {}
        """By job, whether or not it committed. Absent where nobody saw the source's cells."""
        self.overflows: set[int] = set()
        self._generated = self._first_reads_of_generated()
        # Ids are given out in order, so a source is always worked out before it is needed.
        for job in sorted(ledger.jobs):
            try:
                if output := self._evaluate(job):
                    self.outputs[job] = output
            except Overflow:
                self.overflows.add(job)

    def version(self, key: Key) -> Array | None:
        commit = self._ledger.commits.get(key)
        return self.outputs.get(commit.job["id"]) if commit else None

    def source(self, job: int) -> Array | None:
        key = source_of(self._ledger.jobs[job])
        return self.version(key) if key else None

    def _evaluate(self, job: int) -> Array | None:
        call = self._ledger.original(job)
        if call is None:
            return None
        if call.op == "submit":
            source = self.source(job)
            return source and reduce(reference.apply, call.args["steps"], source)
        if call.edits:
            base = self.source(job)
            return base and reference.write(base, call.args, call.cells)
        cells = call.cells if call.op == "upload" else self._generated.get(_recipe(call))
        return _new_array(call.args, cells) if cells else None

    def _first_reads_of_generated(self) -> dict[str, bytes]:
        """`generate` has no published formula, so the first whole read of a recipe defines it."""
        found: dict[str, bytes] = {}
        ledger = self._ledger
        for call in ledger.calls:
            if call.op == "cells" and call.ok and "box" not in call.args:
                commit = ledger.commits.get((call.args["name"], call.args["version"]))
                request = commit and ledger.original(commit.job["id"])
                if request and request.op == "generate":
                    found.setdefault(_recipe(request), call.cells)
        return found


def _recipe(call: Call) -> str:
    return json.dumps([call.args[field] for field in ("shape", "chunks", "dtype", "seed")])


def _new_array(schema: Json, cells: bytes) -> Array:
    values = np.frombuffer(cells, schema["dtype"]).reshape(schema["shape"])
    times = times_of(schema.get("labels"))
    return Array(values, schema["dims"], schema["chunks"], [0] * values.ndim, times)
