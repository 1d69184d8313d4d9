"""One recording: the load, then the quiet phase."""

import random
import secrets
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from history.log import Log
from history.recorder import quiet
from history.recorder.client import Client
from history.recorder.memory import Memory
from history.recorder.session import Shared
from history.recorder.wire import Wire


@dataclass(frozen=True)
class Load:
    seconds: float = 60
    writers: int = 8
    readers: int = 6
    seed: int = 0
    patience: float = 180


def record(
    wire: Wire, path: Path, load: Load, alongside: Sequence[Callable[[Shared], None]] = ()
) -> None:
    """Writes a history to `path`. The quiet phase also waits for all that runs `alongside`."""
    # The prefix is not seeded, so that recordings on one cluster never share a name.
    memory = Memory(f"h{secrets.token_hex(3)}")
    rng = random.Random(load.seed)
    with closing(Log(path)) as log:
        shared = Shared(wire, log, memory.observe, load.seconds)

        def client() -> Client:
            return Client(shared, memory, random.Random(rng.getrandbits(64)))

        tasks = [client().write_until_deadline for _ in range(load.writers)]
        tasks += [client().read_until_deadline for _ in range(load.readers)]
        tasks.append(client().sum_a_long_axis)
        with ThreadPoolExecutor(len(tasks) + len(alongside)) as pool:
            running = [pool.submit(task) for task in tasks]
            running += [pool.submit(task, shared) for task in alongside]
            for future in running:
                future.result()
        quiet.run(client(), load.patience)
