"""Reruns in which only some replicas have the earlier output."""

import math
import random
from contextlib import closing
from pathlib import Path

from history.checker.report import check
from history.faults.cluster import running
from history.log import Json, Log, load
from history.recorder import inputs
from history.recorder.memory import Memory
from history.recorder.session import Shared
from history.recorder.surveyor import Surveyor

SCHEMA: Json = {"dims": inputs.DIMS, "shape": [768, 16, 32], "chunks": [8, 16, 16]}
STEPS: list[Json] = [{"op": "cumsum", "dim": "t"}, {"op": "smooth", "dims": ["y", "x"]}]


def test_a_scan_runs_over_rims_for_a_neighbour_that_lacks_the_earlier_output(
    binary: str, tmp_path: Path
) -> None:
    """A substitute asks for whole halos, of nodes that have fetched only their carries' hashes."""
    path, memory = tmp_path / "history", Memory("p")
    with (
        running(binary, tmp_path / "cluster", 7, "64KiB", as_if_large=True) as cluster,
        closing(Log(path)) as log,
    ):
        shared = Shared(cluster.wire(), log, memory.observe, deadline=math.inf)
        client = Surveyor(shared, memory, random.Random(0))
        upload = client.put(client.output(), SCHEMA | {"dtype": "float64"})
        assert upload
        first = client.submit(upload["result"], STEPS, client.output(), reuse=True)
        assert first
        assert first["stats"]["halos_from_rims"]
        cluster.kill([6])
        longer = client.finish(client.append(upload["result"]))
        assert longer
        again = client.submit(longer["result"], STEPS, client.output(), reuse=True)
        assert again
        assert again["state"] == "committed", again["error"]
        client.read_back()
    report = check(load(path), is_recording=False)
    assert not report.violations, str(report)
    assert report.counts["versions checked"] == 4
