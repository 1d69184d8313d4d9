"""The whole-array jobs, and how each one's answer is checked."""

import json
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from .answers import Cells, check_strips, cumsum, ffill, mean, smooth
from .cluster import Cluster

Json = dict[str, Any]


@dataclass(frozen=True)
class Job:
    steps: list[Json]
    #: Its answer, unless `halocline bench check` knows it.
    due: Callable[[Cells], Cells] | None = None
    reuses: bool = field(default=False, kw_only=True)

    def run(self, cluster: Cluster, source: Json, output: str, flags: list[str]) -> Json:
        """Returns the committed job."""
        plan = cluster.folder / f"{output}.json"
        plan.write_text(json.dumps({"source": source["name"], "steps": self.steps}))
        reuse = [] if self.reuses else ["--no-reuse"]
        return dict(cluster.run("run", plan, output, *reuse, *flags))

    def check(self, cluster: Cluster, source: Json, output: Json, parts: int) -> int:
        """Compares a random sample of the output. Returns the number of cells."""
        if self.due:
            return check_strips(cluster, source, output, self.due)
        flags = ["--op", self.steps[0]["op"], "--part", f"{random.randrange(parts)}/{parts}"]
        report = cluster.run("bench", "check", source["name"], output["name"], *flags)
        return int(report["cells_compared"])


CUMSUM = {"op": "cumsum", "dim": "time"}
FFILL = {"op": "ffill", "dim": "time"}
SMOOTH = {"op": "smooth", "dims": ["lat", "lon"], "periodic": ["lon"]}
MAIN_JOBS = {
    "cumsum": Job([CUMSUM]),
    "ffill": Job([FFILL]),
    "cummax": Job([{"op": "cummax", "dim": "time"}]),
    "smooth": Job([SMOOTH]),
}
JOBS = MAIN_JOBS | {
    "mean": Job([{"op": "mean", "dims": ["time"]}], mean),
    "chain": Job([FFILL, SMOOTH, CUMSUM], lambda cells: cumsum(smooth(ffill(cells)), axis=0)),
    "eastward": Job([{"op": "cumsum", "dim": "lon"}], lambda cells: cumsum(cells, axis=3)),
}
#: Makes a source that is itself a job's output, and still has gaps.
SHORT_FILL = Job([{"op": "ffill", "dim": "time", "limit": 2}])
