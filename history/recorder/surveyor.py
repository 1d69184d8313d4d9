"""A client that runs plans on one large array of an odd shape, changes it, and runs them again."""

import math
import random
from pathlib import Path

import numpy as np

from history.log import STEPS, Json, was_thwarted
from history.recorder import inputs
from history.recorder.client import pin
from history.recorder.files import Porter
from history.recorder.grower import Grower
from history.recorder.plans import dummy
from history.reference import Overflow, Refused, Unfit, run
from history.reference.reductions import FOLDS

_DIMS = [["t"], ["t", "x"], ["y", "t"], ["x", "t", "y"], ["t", "z", "y", "x"], list("ztywx")]
_DTYPES = ["float32"] * 14 + ["float64"] * 8 + ["bool"]
_DTYPES += [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
_LONGEST = 5000
_PLANS = 8
_WIDE = [kind for kind in STEPS if "+" in kind or kind in (*FOLDS, "rolling", "interpolate_na")]


def odd_schema(rng: random.Random, most_cells: int) -> Json:
    """Many lengths are at or next to a power of two, where vector loops and tiles end."""
    dims = rng.choice(_DIMS + [inputs.DIMS] * 8)
    shares = [rng.random() + 0.1 for _ in dims]
    cells = most_cells / 100 ** rng.random()
    shape = [min(int(cells ** (share / sum(shares))), _LONGEST) for share in shares]
    shape = [rng.choice([n, max(2 ** int(math.log2(n)) + rng.randint(-1, 1), 1)]) for n in shape]
    if rng.random() < 0.2:  # Years of days.
        days = rng.randint(1800, 4000)
        side = max(math.isqrt(most_cells // days), 1)
        dims, shape = inputs.DIMS, [days, *(rng.randint(side // 2 + 1, side + 1) for _ in "yx")]
    chunks = [rng.choice([1, n, rng.randint(1, n), rng.randint(1, min(n, 16))]) for n in shape]
    return {"dims": dims, "shape": shape, "chunks": chunks, "dtype": rng.choice(_DTYPES)}


class Surveyor(Grower, Porter):
    grows = False

    def survey(self, schema: Json, files: Path | None) -> None:
        is_series = schema["dims"][0] == "t"
        if files and is_series and self.rng.random() < 0.3:
            job = self.import_series(files, schema)
        else:
            job = self.put(self.output(), schema)
        if not (source := job and job["result"]):
            return
        chunks = [self.rng.randint(1, n) for n in schema["shape"]]
        self.put(self.output(), schema | {"chunks": chunks})
        plans = [self._run(source) for _ in range(_PLANS)]
        for _ in range(_PLANS // 2):
            self._run(self.known_array() or source)
        if files:
            self.export_and_import(files, self.known_array() or source)
        for write in self.rng.choices([self.append, self.patch], k=2 if is_series else 0):
            if (job := self.finish(write(source))) and job["result"]:
                source = job["result"]
            for steps in plans[:4]:
                if steps and self._fits(source, steps):
                    self._run(source, steps)

    def read_back(self) -> None:
        """Settles what is in doubt, and reads every version. With no faults, it verifies them."""
        for call in list(self.memory.unsettled.values()):
            self.call(call.op, call.args, call.cells)
        for job in list(self.memory.jobs.values()):
            if job["state"] == "running" and job["request"]["kind"] in ("upload", "edit"):
                self.call("cancel", {"id": job["id"]})
            self.await_end(job)
        had_faults, self.shared.quiet = not self.shared.quiet, True
        if not had_faults:
            self.call("status", {})
        for array in self.memory.versions(grown=False):
            if self.call("cells", pin(array)).ok and not had_faults:
                self.call("verify", pin(array))

    def purge(self) -> None:
        for name in {name for name, _ in self.memory.arrays}:
            self.request("delete", {"name": name, "purge": "true"})

    def next_kind(self) -> str:
        """A survey is too short to take each kind in turn."""
        return self.rng.choice(self.rng.choice([STEPS, _WIDE]))

    def output(self) -> str:
        return self.memory.fresh("array")

    def values(self, shape: list[int], dtype: str) -> inputs.Cells:
        """Mostly like a sea: cells that compress, and gaps that cover whole tiles."""
        source, kind = np.random.default_rng(self.rng.getrandbits(64)), np.dtype(dtype)
        if kind.kind in "iu" and self.rng.random() < 0.4:
            return source.integers(np.iinfo(kind).min, np.iinfo(kind).max, shape, kind)
        if kind.kind != "f" or self.rng.random() < 0.3:
            return super().values(shape, dtype)
        axes = np.indices(shape, sparse=True)
        waves = [np.sin(at / source.uniform(2, 60) + source.uniform(0, 6)) for at in axes]
        cells = self.rng.choice([0, 50, 285]) + 9 * sum(waves, source.normal(0, 0.05, shape))
        cells = cells.round(self.rng.choice([0, 2, 15]))
        land = np.broadcast_to(sum(waves[1:]) > source.uniform(0, 2), shape)
        cells[land | (source.random(shape) < self.rng.choice([0, 0, 0.001, 0.3]))] = np.nan
        for filler in self.rng.choices(
            [np.nan, np.nan, 0.0, -0.0, np.inf], k=self.rng.randrange(3)
        ):
            cells[tuple(slice(*sorted(source.integers(0, n + 1, 2))) for n in shape)] = filler
        return cells.astype(dtype)

    def _fits(self, source: Json, steps: list[Json]) -> bool:
        """Steps that were drawn for a shorter array may not."""
        if any(step["op"] == "open" for step in steps):
            return False
        try:
            run(dummy(source, self.call("labels", pin(source)).reply), steps)
        except (Refused, Overflow, Unfit):
            return False
        return True

    def _run(self, source: Json, steps: list[Json] | None = None) -> list[Json] | None:
        if (steps := steps or self.steps(source)) is not None:
            job = self.submit(source, steps, self.output(), reuse=True)
            while job and was_thwarted(job) and not (self.shared.quiet or self.shared.expired()):
                job = self.resubmit_job(job)
        return steps
