"""Seeded faults, one after another, each followed by a wait for repair."""

import itertools
import random
import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from history.faults.cluster import Cluster, FaultError, wait_until
from history.log import Call, Json, is_whole
from history.recorder.session import Session, Shared

KINDS = ("kill", "pause", "erase", "roll-back", "kill-all")
_TARGETS = ("leader", "coordinator", "any")
_OUTAGES = (0.0, 1.0, 4.0, 9.0)  # The longest outlasts --dead-after.


class Nemesis:
    """Hurts at most two nodes at a time, but for `kill-all`, which loses no disk."""

    def __init__(self, cluster: Cluster, seed: int, kinds: Sequence[str], patience: float) -> None:
        self._cluster = cluster
        self._urls = cluster.wire().urls
        self._rng = random.Random(seed)
        self._kinds = self._rng.sample(kinds, len(kinds))
        self._patience = patience

    def __call__(self, shared: Shared) -> None:
        """Keeps the load going until every kind of fault has fired, and then to the deadline."""
        session = Session(shared, random.Random(0))
        deadline, shared.deadline = shared.deadline, float("inf")
        try:
            plan = zip(itertools.cycle(self._kinds), itertools.cycle(_TARGETS))
            for fired, (kind, target) in enumerate(plan):
                time.sleep(self._rng.uniform(1, 3))
                if fired >= len(self._kinds) and shared.now() > deadline:
                    return
                self._strike(session, kind, target)
                self._await_repair(session)
        finally:
            shared.deadline = 0

    def _strike(self, session: Session, kind: str, target: str) -> None:
        cluster, rng = self._cluster, self._rng
        outage, count = rng.choice(_OUTAGES), rng.choice([1, 2, 2])
        nodes = rng.sample(range(len(self._urls)), len(self._urls))
        if kind != "kill-all":
            first = self._find(session, target, nodes[0])
            nodes = [first, *(node for node in nodes if node != first)][:count]
        if kind == "roll-back":
            for node in nodes:
                cluster.copy(node, self._old_copy(node))
            time.sleep(3)  # For commits that the copies will lack.
        start = session.shared.now()
        (cluster.pause if kind == "pause" else cluster.kill)(nodes)
        for node in nodes if kind in ("erase", "roll-back") else []:
            shutil.rmtree(cluster.data(node))
            if kind == "roll-back":
                self._old_copy(node).rename(cluster.data(node))
        time.sleep(max(outage, 1.0) if kind == "pause" else outage)
        try:
            if kind == "pause":
                cluster.resume(nodes)
            else:
                cluster.command("up")
        finally:
            args = {"kind": kind, "target": target, "nodes": nodes}
            session.shared.log.add(Call("fault", args, start, session.shared.now(), status=200))

    def _old_copy(self, node: int) -> Path:
        return self._cluster.folder / f"old{node}"

    def _find(self, session: Session, target: str, otherwise: int) -> int:
        urls: list[str] = []
        if target == "leader":
            urls = [node["url"] for node in self._status(session)["nodes"] if node["leader"]]
        elif target == "coordinator" and (jobs := session.attempt("jobs", {"limit": 20})).ok:
            urls = [job["coordinator"] for job in jobs.reply if job["state"] == "running"]
        return next((self._urls.index(url) for url in urls if url), otherwise)

    def _status(self, session: Session) -> Json:
        return self._await_status(session, lambda _: True)

    def _await_repair(self, session: Session) -> None:
        def repaired(status: Json) -> bool:
            alive = {node["url"] for node in status["nodes"] if node["alive"]}
            return is_whole(status) and alive == set(self._urls)

        self._await_status(session, repaired)

    def _await_status(self, session: Session, good: Callable[[Json], bool]) -> Json:
        last: Json = {}

        def poll() -> bool:
            call = session.attempt("status", {})
            last.update(call.reply if call.ok else {})
            return call.ok and good(last)

        try:
            wait_until(poll, self._patience, "the cluster to recover")
        except FaultError as error:
            raise FaultError(f"{error}; its last status was {last}") from None
        return last
