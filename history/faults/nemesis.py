"""Seeded faults, one after another, each followed by a wait for repair."""

import itertools
import random
import time
from collections.abc import Callable, Sequence
from urllib.parse import urlsplit

from history.faults.cluster import HALF_DEAD_KINDS, SCRUB_SECONDS, Cluster, FaultError, wait_until
from history.log import Call, Json, is_whole
from history.recorder.run import Load
from history.recorder.session import Session, Shared

KINDS = ("kill", "pause", "erase", "roll-back", "kill-all")
"""Each hurts one node or two, but for `kill-all`, which loses no disk."""
MOVES = ("add", "drain", "undrain", "remove-dead")
"""Changes of membership. All but the last are no fault, so one or two nodes fail meanwhile."""
SLOW_KINDS = ("erase-in-repair", "restart", "black-out")
"""A second disk lost in the repair of one; a rolling upgrade; and one beyond the fault model."""
SILENT_KINDS = ("rot", "miscalculate", "lag")
"""Faults in which a node goes on answering: with damaged files, wrong arithmetic, or slowly."""
EVERY_KIND = (*KINDS, *MOVES, *SLOW_KINDS, *SILENT_KINDS, *HALF_DEAD_KINDS)
"""The tests run each of these."""

_TARGETS = ("leader", "coordinator", "any")
_OUTAGES = (0.0, 1.0, 4.0, 9.0)  # The longest outlasts --dead-after.
_BLACK_OUT_SECONDS = 45  # Long enough for jobs to give up.
_NOTICE_SECONDS = 40  # How long `status` may count a node that is half dead.
_SPEED_CHANGES = 6
_NAMING_SECONDS = 30  # How long a node miscalculates if no job catches it.


class Nemesis:
    def __init__(self, cluster: Cluster, kinds: Sequence[str], load: Load) -> None:
        self._cluster = cluster
        self._urls = cluster.wire().urls
        self._rng = random.Random(load.seed)
        self._kinds = self._rng.sample(kinds, len(kinds))
        self._load = load

    def __call__(self, shared: Shared) -> None:
        """Goes on until every kind of fault has fired, and the load's time is up."""
        session = Session(shared, random.Random(0))
        for fired, kind in enumerate(itertools.cycle(self._kinds)):
            if fired >= len(self._kinds) and shared.now() > self._load.seconds:
                return
            time.sleep(self._rng.uniform(1, 3))
            # The shift each round pairs every kind with every target.
            target = _TARGETS[sum(divmod(fired, len(self._kinds))) % len(_TARGETS)]
            nodes = self._victims(session, kind, target)
            start = shared.now()
            args = {"kind": kind, "target": target, "nodes": nodes}
            if kind in MOVES:
                args |= self._move(session, kind, nodes[0])
            elif kind == "rot":
                args |= self._rot(session, nodes)
            elif kind == "miscalculate":
                args |= self._miscalculate(session, nodes)
            elif kind == "lag":
                args |= self._lag(session, nodes)
            elif kind in HALF_DEAD_KINDS:
                args |= self._half_kill(session, kind, nodes[0])
            else:
                self._strike(session, kind, nodes)
            shared.log.add(Call("fault", args, start, shared.now(), status=200))
            self._await_status(session, self._repaired)

    def _strike(self, session: Session, kind: str, nodes: list[int]) -> None:
        cluster, outage = self._cluster, self._rng.choice(_OUTAGES)
        match kind:
            case "pause":
                cluster.pause(nodes)
                time.sleep(max(outage, 1.0))
                cluster.resume(nodes)
                return
            case "restart":
                for node in nodes:
                    self._restart(session, node)
                return
            case "erase":
                cluster.erase(nodes)
            case "erase-in-repair":
                cluster.erase(nodes[:1])
                self._await_status(session, self._repair_begun)
                cluster.erase(nodes[1:])
            case "roll-back":
                copies = [cluster.copy(node) for node in nodes]
                time.sleep(3)  # For commits that the copies will lack.
                cluster.erase(nodes)
                for node, copy in zip(nodes, copies, strict=True):
                    copy.rename(cluster.data(node))
            case _:
                cluster.kill(nodes)
        time.sleep(_BLACK_OUT_SECONDS if kind == "black-out" else outage)
        cluster.command("up")

    def _restart(self, session: Session, node: int) -> None:
        """As the operator's guide has it."""

        def safe() -> bool:
            call = session.attempt("can_stop", {"node": urlsplit(self._urls[node]).netloc})
            return call.ok and call.reply["safe"]

        wait_until(safe, self._load.patience, f"node {node} to be safe to stop")
        self._cluster.stop(node)
        self._cluster.command("up")
        self._await_status(session, self._repaired)

    def _rot(self, session: Session, nodes: list[int]) -> Json:
        """The nodes rot again while they repair what the load has found.

        Rot counts as a loss until the scrub has found it, so this then waits for a whole scrub.
        """
        files = 0
        for pause in (0, 2, 2):
            time.sleep(pause)
            files += sum(self._cluster.rot(node, self._rng.getrandbits(32)) for node in nodes)
        rotted = session.shared.now()
        time.sleep(SCRUB_SECONDS)

        def scrubbed(status: Json) -> bool:
            age = status["oldest_check_seconds"]
            # The margin is for the heartbeats that tell the leader of the age and the damage.
            return age is not None and age + 3 < session.shared.now() - rotted

        self._await_status(session, scrubbed)
        return {"files": files}

    def _lag(self, session: Session, nodes: list[int]) -> Json:
        """A third of the nodes are slow, each at its own speed, and which they are keeps changing.

        Halfway through, the victims are killed or paused.
        """
        cluster, also = self._cluster, self._rng.choice(["kill", "pause"])
        for turn in range(_SPEED_CHANGES):
            slow = self._rng.sample(range(len(self._urls)), len(self._urls) // 3)
            speeds = {node: self._rng.choice([0.02, 0.05, 0.2, 0.5]) for node in slow}
            cluster.throttle(speeds, self._rng.uniform(1, 5))
            if turn == _SPEED_CHANGES // 2:
                self._strike(session, also, nodes)
        return {"struck": also}

    def _miscalculate(self, session: Session, nodes: list[int]) -> Json:
        """The first node rounds wrongly until it is mended. Any second one fails meanwhile."""
        cluster, url = self._cluster, self._urls[nodes[0]]
        found: Json = {"url": url}

        def member(status: Json) -> Json:
            return next((m for m in status["nodes"] if m["alive"] and m["url"] == url), {})

        def is_named(status: Json) -> bool:
            return bool(member(status).get("suspicion"))

        def is_repaired_but_for_suspicion(status: Json) -> bool:
            """If the node could not be spared, its copies count only once it is cleared."""
            tolerable = {"losses_tolerable": status["catalog_losses_tolerable"]}
            return not status["repair_bytes"] and self._repaired(status | tolerable)

        def is_clear() -> bool:
            node = member(self._await_status(session, lambda status: bool(member(status))))
            if node["suspicion"]:
                session.attempt("undrain", {"node": node["id"]})
            return not node["suspicion"]

        cluster.spoil(nodes[0])
        if nodes[1:]:
            found["also"] = self._rng.choice(["kill", "pause", "erase"])
            self._strike(session, found["also"], nodes[1:])
        limit = session.shared.now() + _NAMING_SECONDS
        status = self._await_status(session, lambda s: is_named(s) or session.shared.now() > limit)
        found["named"] = is_named(status)
        time.sleep(self._rng.choice(_OUTAGES))
        cluster.kill(nodes[:1])
        cluster.command("up")
        self._await_status(session, is_repaired_but_for_suspicion)
        wait_until(is_clear, self._load.patience, f"node {nodes[0]} to be cleared")
        return found

    def _half_kill(self, session: Session, kind: str, node: int) -> Json:
        """Takes `status` at its word: once it says that two more nodes may be lost, two are."""
        cluster, limit = self._cluster, session.shared.now() + _NOTICE_SECONDS

        def is_counted(status: Json) -> bool:
            return any(it["alive"] and it["url"] == self._urls[node] for it in status["nodes"])

        cluster.half_kill(node, kind)
        if is_counted(
            self._await_status(session, lambda s: not is_counted(s) or session.shared.now() > limit)
        ):
            raise FaultError(f"node {node} still counts, {_NOTICE_SECONDS} s after {kind}")
        self._await_status(session, lambda status: is_whole(status) and not is_counted(status))
        others = self._rng.sample([it for it in range(len(self._urls)) if it != node], 2)
        cluster.erase(others)
        cluster.replace(node)
        cluster.command("up")
        return {"nodes": [node, *others]}

    def _move(self, session: Session, kind: str, node: int) -> Json:
        """Changes the membership, and says what failed meanwhile."""
        cluster, meanwhile = self._cluster, {}
        members = self._await_status(session, self._repaired)["nodes"]
        member = next(m["id"] for m in members if m["alive"] and m["url"] == self._urls[node])

        def phase(status: Json) -> str | None:
            return next((m["phase"] for m in status["nodes"] if m["id"] == member), None)

        def ask(op: str) -> None:
            # A node that has been silent for long enough has left already.
            def done() -> bool:
                return session.attempt(op, {"node": member}).status in (200, 404)

            wait_until(done, self._load.patience, f"{op} of node {node} to be accepted")

        if kind == "remove-dead":
            cluster.kill([node])
        elif kind == "add":
            cluster.command("up", "--nodes", str(len(self._urls) + 1))
            self._urls = session.shared.wire.urls[:] = cluster.wire().urls
            meanwhile = self._strike_in_move(session, spare=None)
        else:
            ask("drain")
            meanwhile = self._strike_in_move(session, spare=node)
        if kind == "undrain":
            ask("undrain")
        elif kind != "add":
            if kind == "drain":
                self._await_status(session, lambda status: phase(status) == "drained")
            ask("remove")
            self._await_status(session, lambda status: phase(status) is None)
            cluster.recycle(node, self._load.patience)
            cluster.command("up")
        return meanwhile

    def _strike_in_move(self, session: Session, spare: int | None) -> Json:
        """Had a move left fewer than three copies, the loss of two disks could show it."""
        soon = session.shared.now() + 5
        status = self._await_status(
            session, lambda status: status["groups_moving"] or session.shared.now() > soon
        )
        time.sleep(self._rng.uniform(0, 1))
        kind = self._rng.choice(["erase", "erase", "kill", "pause"])
        others = [node for node in range(len(self._urls)) if node != spare]
        nodes = self._rng.sample(others, self._rng.choice([1, 2, 2]))
        self._strike(session, kind, nodes)
        return {"meanwhile": kind, "victims": nodes, "groups_moving": status["groups_moving"]}

    def _victims(self, session: Session, kind: str, target: str) -> list[int]:
        urls, count = self._rng.sample(self._urls, len(self._urls)), self._rng.choice([1, 2, 2])
        members = self._await_status(session, lambda _: True)["nodes"]
        if kind == "black-out":  # As many as can go while the catalog keeps its majority.
            voters = [node["url"] for node in members if node["voter"]]
            urls = [url for url in urls if url not in voters] + voters[: len(voters) // 2]
        elif kind not in ("kill-all", "restart"):
            wanted = []
            if target == "leader":
                wanted = [node["url"] for node in members if node["leader"]]
            elif target == "coordinator" and (jobs := session.attempt("jobs", {"limit": 20})).ok:
                wanted = [job["coordinator"] for job in jobs.reply if job["state"] == "running"]
            urls.sort(key=lambda url: url not in wanted)
            urls = urls[: 2 if kind == "erase-in-repair" else count]
        return [self._urls.index(url) for url in urls]

    def _repair_begun(self, status: Json) -> bool:
        """A lost node leaves the list when its bricks start to be copied elsewhere."""
        return len(status["nodes"]) < len(self._urls)

    def _repaired(self, status: Json) -> bool:
        alive = {node["url"] for node in status["nodes"] if node["alive"]}
        return is_whole(status) and alive == set(self._urls)

    def _await_status(self, session: Session, good: Callable[[Json], bool]) -> Json:
        last: Json = {}

        def poll() -> bool:
            call = session.attempt("status", {})
            last.update(call.reply if call.ok else {})
            return call.ok and good(last)

        try:
            wait_until(poll, self._load.patience, "the cluster to recover")
        except FaultError as error:
            raise FaultError(f"{error}; its last status was {last}") from None
        return last
