"""A client that changes names as two users and an administrator, one settled step at a time."""

import itertools
import random
import time
from dataclasses import replace

import numpy as np

from history.log import ADMIN, Call, Json
from history.recorder.session import Session, Shared

_SCHEMA: Json = {"dims": ["t", "x"], "shape": [24, 32], "chunks": [4, 16], "dtype": "int32"}
_TTLS = ["1s", "2s", "5s", "20s", "3600s"]
_WATCH_SECONDS = 6


class Steward:
    """Nobody else touches its names, so what each reply should be follows from those before."""

    def __init__(self, shared: Shared, prefix: str, rng: random.Random, patience: float) -> None:
        self.shared, self.prefix, self.rng = shared, prefix, rng
        self.ann, self.bo = f"{prefix}-ann", f"{prefix}-bo"
        self._patience = patience
        self._wires = {ADMIN: shared.wire}
        self._serial = itertools.count()
        self._names: list[str] = []
        self._requests: list[Call] = []

    def tend_until_deadline(self) -> None:
        while not self.shared.expired():
            name = self.new_name()
            self.put(self.rng.choice([self.ann, self.bo]), name, self._ttl())
            for _ in range(10):
                if not self.shared.expired():
                    self._change(name, self.look(name))
            if (self.look(name).get("expires_in_seconds") or _WATCH_SECONDS) < _WATCH_SECONDS:
                self._watch(name, _WATCH_SECONDS)
            self.look(self.rng.choice(self._names))

    def finish(self) -> None:
        """Does one of each thing, so that no count depends on luck. Then looks at every name."""
        ann, bo, kept, brief = self.ann, self.bo, self.new_name(), self.new_name()
        self.put(ann, kept, {"ttl": "2s"})
        self.put(ann, kept, {})
        self.put(ann, brief, {"ttl": "2s"})
        self._watch(brief, self._patience)
        self.look(kept)
        self.put(bo, kept, {})
        for op, args in [("delete", {"purge": "true"}), ("restore", {}), ("ttl", {"ttl": "1s"})]:
            self.request(bo, op, {"name": kept, **args})
        self.request(bo, "prune", {"name": kept, "keep": 0})
        self.request(ann, "restore", {"name": kept, "version": 1})
        self.look(kept)
        held = self._open(ann, kept, {})
        self.request(ADMIN, "chown", {"name": kept, "user": bo})
        self._send(held)
        for name in self._names:
            self.look(name, every_version=True)
        self.dismiss()

    def dismiss(self) -> None:
        for user in self._wires.keys() & {self.ann, self.bo}:
            self.session(ADMIN).call("revoke_tokens", {"user": user})

    def session(self, user: str) -> Session:
        """It retries for `patience`, even past the end of the load, so nothing is left in doubt."""
        if user not in self._wires:
            made = self.session(ADMIN).call("token", {"user": user})
            if not made.ok:
                raise PermissionError(f"no token could be made: {made}")
            self._wires[user] = self.shared.wire.bearing(made.reply["token"])
        deadline = self.shared.now() + self._patience
        own = replace(self.shared, wire=self._wires[user], deadline=deadline, user=user)
        own.observe = lambda _: None
        return Session(own, self.rng)

    def fresh(self, kind: str) -> str:
        return f"{self.prefix}-{kind}{next(self._serial)}"

    def new_name(self) -> str:
        for user in (self.ann, self.bo):  # Only a user who has a token can be given a name.
            self.session(user)
        self._names.append(self.fresh("name"))
        return self._names[-1]

    def request(self, user: str, op: str, args: Json, cells: bytes = b"") -> Call:
        session, args = self.session(user), {**args, "request_id": self.fresh("request")}
        if self.rng.random() < 0.1:
            session.attempt(op, args, cells, hang_up=True)
        self._requests.append(session.call(op, args, cells))
        return self._requests[-1]

    def put(self, user: str, name: str, more: Json) -> Json | None:
        return self._send(self._open(user, name, more))

    def look(self, name: str, every_version: bool = False) -> Json:
        """Reads all that can be known of a name, and gives its usage."""
        session = self.session(self.rng.choice([self.ann, self.bo]))
        usage = session.call("usage", {"name": name})
        session.call("open", {"name": name})
        listed = session.call("versions", {"name": name})
        arrays = listed.reply["arrays"] if listed.ok else []
        for array in arrays if every_version else arrays[-1:]:
            session.call("cells", {"name": name, "version": array["version"]})
        return {**usage.reply, "arrays": arrays} if usage.ok else {}

    def _change(self, name: str, usage: Json) -> None:
        rng, named = self.rng, {"name": name}
        owner, other = (self.bo, self.ann) if usage.get("owner") == self.bo else (self.ann, self.bo)
        user = rng.choices([owner, other, ADMIN], [6, 2, 2])[0]
        kinds = "put append negate delete restore restore ttl chown prune race repeat"
        match rng.choice(kinds.split()):
            case "put":
                self.put(user, name, self._ttl())
            case "append":
                self.put(user, name, {"append_dim": "t", **self._ttl()})
            case "negate":
                args = {"source": name, "output": name, "steps": [{"op": "negative"}], "wait": 1}
                args |= {"overwrite": True}
                if job := self.request(user, "submit", args | self._ttl()).job:
                    self.session(user).await_end(job)
            case "delete":
                self.request(
                    user, "delete", named | {"purge": rng.choice(["true", "false", "false"])}
                )
            case "restore":
                older = [{"version": array["version"]} for array in usage.get("arrays", [])[:-1]]
                self.request(user, "restore", named | rng.choice([{}, *older]) | self._ttl())
            case "ttl":
                self.request(user, "ttl", named | {"ttl": rng.choice([*_TTLS, "never", "never"])})
            case "chown":
                self.request(rng.choice([ADMIN, ADMIN, other]), "chown", named | {"user": other})
            case "prune":
                self.request(user, "prune", named | {"keep": rng.randrange(3)})
            case "race":
                self._race(rng.choice([name, self.new_name()]), owner, other)
            case "repeat":  # What was refused then may be allowed by now, and must not happen.
                old = rng.choice(self._requests[-10:])
                self.session(old.user).call(old.op, old.args, old.cells)

    def _race(self, name: str, first: str, second: str) -> None:
        """The name may become another's while an upload is open."""
        held = self._open(first, name, {})
        if held.job and self.rng.random() < 0.3:
            self.session(second).call("cancel", {"id": held.job["id"]})
        if self.rng.random() < 0.5:
            self.request(ADMIN, "chown", {"name": name, "user": second})
        self.put(second, name, {})
        self._send(held)
        self.look(name)

    def _open(self, user: str, name: str, more: Json) -> Call:
        cells = self.rng.randbytes(4 * _SCHEMA["shape"][0] * _SCHEMA["shape"][1])
        halved = np.frombuffer(cells, "int32") // 2  # So that each has a negative.
        args = {**_SCHEMA, "output": name, "overwrite": "append_dim" not in more, **more}
        return self.request(user, "upload", args, halved.tobytes())

    def _send(self, opened: Call) -> Json | None:
        """Finishes an upload, or else cancels it, and gives the version that it made."""
        if opened.job is None:
            return None
        session, job, hashes = self.session(opened.user), {"id": opened.job["id"]}, []
        cells = np.frombuffer(opened.cells, "int32").reshape(_SCHEMA["shape"])
        for part in opened.reply["parts"]:
            piece = cells[tuple(slice(*bounds) for bounds in part["ranges"])].tobytes()
            sent = session.call("part", job | {"part": part["id"]}, piece)
            hashes += [sent.reply["hash"]] if sent.ok else []
        is_whole = len(hashes) == len(opened.reply["parts"])
        if not (is_whole and (ended := session.call("finish", job | {"hashes": hashes}).job)):
            ended = self.session(opened.user).call("cancel", job).job
        result: Json | None = ended and session.await_end(ended)["result"]
        return result

    def _watch(self, name: str, seconds: float) -> None:
        """Looks often, so that an expiry that is a little early shows."""
        session, until = self.session(self.ann), self.shared.now() + seconds
        while session.call("open", {"name": name}).ok and self.shared.now() < until:
            time.sleep(0.1)

    def _ttl(self) -> Json:
        return {"ttl": self.rng.choice(_TTLS)} if self.rng.random() < 0.4 else {}
