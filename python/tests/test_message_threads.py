"""Long work stays off the threads that pass messages.

The tests compare times on a core, which a busy machine does not change as it does waits.
"""

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import Cluster, started
from test_http import Http


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    flags = ("--threads", 1, "--copies", 1)
    with started(tmp_path_factory.mktemp("cluster"), *flags, nodes=1) as running:
        yield running


def message_share(node: Cluster, work: Callable[[], object], times: int = 1) -> float:
    """The part of a node's time during some work that its one thread for messages takes."""
    process = Path(f"/proc/{node.file['nodes'][0]['pid']}")
    # Later threads of this name are for blocking work.
    thread = next(
        it
        for it in (process / "task").iterdir()
        if (it / "comm").read_text().startswith("messages")
    )

    def ticks(task: Path) -> int:
        return sum(map(int, (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13]))

    own, whole = ticks(thread), ticks(process)
    for _ in range(times):
        work()
    return (ticks(thread) - own) / (ticks(process) - whole)


def test_a_long_description_is_parsed_on_another_thread(node: Cluster) -> None:
    halocline.connect(node.dir).generate("a", {"x": 10})
    http = Http(node.file["url"], node.file["token"])
    places = {"name": "x", "dims": ["x"], "dtype": "float64", "data": [0.5] * 100_000}
    plan = {"source": "a", "steps": [{"op": "interp", "coords": [places]}], "output": "b"}
    job = http.ok("POST", "/v1/jobs?wait=60", plan | {"request_id": "long"})
    for path in f"/v1/jobs/{job['id']}", "/v1/arrays/b":
        assert message_share(node, partial(http.ok, "GET", path), times=5) < 0.6


def test_the_tiles_of_many_points_are_found_on_other_threads(node: Cluster) -> None:
    shape = {"time": 4096, "lat": 360, "lon": 720}
    zeros = halocline.connect(node.dir).put("map", np.zeros((360, 720), "u1"), dims=["lat", "lon"])
    zeros.expand_dims(time=shape["time"]).submit("sst").result()
    track = np.arange(0, 50_000, 5)
    coords = [
        {"name": dim, "dims": ["obs"], "dtype": "float64", "data": (track * step % last).tolist()}
        for dim, step, last in zip(
            shape, (0.7, 0.8, 0.9), np.array([*shape.values()]) - 1, strict=True
        )
    ]
    plan = {"source": "sst", "steps": [{"op": "interp", "coords": coords}], "output": "track"}
    http = Http(node.file["url"], node.file["token"])

    def run() -> None:
        job = http.ok("POST", "/v1/jobs?wait=60", plan | {"request_id": "track"})
        assert job["state"] == "committed"

    assert message_share(node, run) < 0.2
