import copy
import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from history.faults.cluster import running
from history.log import Call, Json, Log, load
from history.recorder import inputs, quiet
from history.recorder.client import Client
from history.recorder.memory import Memory
from history.recorder.revoker import Revoker
from history.recorder.session import Shared
from history.recorder.steward import Steward
from history.tests.planting import ANOMALY, LESS, MAP, SEA, SMOOTH, SOFT, SUM

SCHEMA: Json = {"dims": inputs.DIMS, "shape": [16, 6, 6], "chunks": [4, 3, 3], "dtype": "float64"}
SCHEMA["labels"] = inputs.labels(np.arange(16))


@pytest.fixture(scope="session")
def binary() -> str:
    found = os.environ.get("HALOCLINE_BIN") or shutil.which("halocline")
    assert found, "set HALOCLINE_BIN, or put halocline on the PATH"
    return found


@pytest.fixture(scope="session")
def recorded(binary: str, tmp_path_factory: pytest.TempPathFactory) -> list[Call]:
    """Two versions of one array, three jobs on the second, and a cancelled third.

    The quiet phase adds imports, an export, an array that is appended to and patched, and reruns.
    """
    folder, memory = tmp_path_factory.mktemp("planted"), Memory("p")
    with running(binary, folder / "cluster", 5) as cluster, closing(Log(folder / "log")) as log:
        shared = Shared(cluster.wire(), log, memory.observe, deadline=300, quiet=True)
        for seed in (1, 2):
            client = Client(shared, memory, random.Random(seed))
            client.put(SEA, SCHEMA)
        client.put(MAP, {**SCHEMA, "chunks": [5, 2, 6]})
        source = {"name": SEA, "version": 2}
        client.submit(source, [{"op": "cumsum", "dim": "t"}], SUM, reuse=True)
        client.submit(source, [SMOOTH], SOFT, reuse=True)
        client.submit(source, ANOMALY, LESS, reuse=True)
        client.request("upload", {**SCHEMA, "output": SEA, "overwrite": True})
        client.read_zarr()
        client.call("parts", {**source, "box": "1:15,0:6,2:5"})
        with ThreadPoolExecutor() as pool:
            stewards = [
                kind(shared, f"s{n}", random.Random(n), 120)
                for n, kind in enumerate([Steward, Revoker])
            ]
            finished = [pool.submit(steward.finish) for steward in stewards]
            quiet.run(client, patience=120, files=cluster.files)
            for future in finished:
                future.result()
    return load(folder / "log")


@pytest.fixture
def calls(recorded: list[Call]) -> list[Call]:
    return copy.deepcopy([call for call in recorded if not call.user])


@pytest.fixture
def tended(recorded: list[Call]) -> list[Call]:
    """The stewards' calls."""
    return copy.deepcopy([call for call in recorded if call.user])
