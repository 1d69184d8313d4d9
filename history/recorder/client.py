"""The things that one client does, and the mix in which it does them."""

import math
import random
import time

from history.log import Call, Json
from history.recorder import inputs
from history.recorder.memory import Memory
from history.recorder.plans import Draft, dummy
from history.recorder.session import Session, Shared

_LONG = {"dims": inputs.DIMS, "shape": [40_000, 1, 1], "chunks": [2, 1, 1], "dtype": "float32"}


class Client(Session):
    grows = False
    """Whether it works on the archives and their outputs, or on all the rest."""

    def __init__(self, shared: Shared, memory: Memory, rng: random.Random) -> None:
        super().__init__(shared, rng)
        self.memory = memory

    def write_until_deadline(self) -> None:
        actions = [self.upload, self.generate, self.derive, self.derive_by_name]
        actions += [self.resubmit, self.cancel, self.delete]
        while not self.shared.expired():
            self.rng.choices(actions, [5, 1, 10, 5, 3, 1, 3])[0]()

    def read_until_deadline(self) -> None:
        actions = [self.read_by_name, self.read_by_version, self.read_zarr, self.browse]
        while not self.shared.expired():
            self.rng.choices(actions, [10, 4, 3, 1])[0]()
            time.sleep(0.03)  # Keeps the history to a size that fits in memory.

    def upload(self) -> None:
        self.put(self.output(), inputs.schema(self.rng))

    def put(self, output: str, schema: Json, labelled: bool = True) -> Json | None:
        """It has random dates, unless the schema has labels."""
        cells = self.values(schema["shape"], schema["dtype"])
        args = {**schema, "output": output, "overwrite": True}
        if labelled and "labels" not in schema:
            length = schema["shape"][schema["dims"].index("t")]
            args["labels"] = inputs.labels(inputs.times(self.rng, length))
        finished = self.send(self.request("upload", args, cells.tobytes()), cells)
        return self.follow(finished) if finished else None

    def values(self, shape: list[int], dtype: str) -> inputs.Cells:
        return inputs.values(self.rng, shape, dtype)

    def send(self, opened: Call, cells: inputs.Cells) -> Call | None:
        """Sends an upload's parts, and finishes it."""
        if opened.job is None or (hashes := self.send_parts(opened, cells)) is None:
            return None
        return self._unreliably("finish", {"id": opened.job["id"], "hashes": hashes})

    def send_parts(self, opened: Call, cells: inputs.Cells) -> list[str] | None:
        job, hashes = opened.reply["job"]["id"], []
        for part in opened.reply["parts"]:
            piece = cells[tuple(slice(*bounds) for bounds in part["ranges"])].tobytes()
            sent = self.call("part", {"id": job, "part": part["id"]}, piece)
            if not sent.ok:
                return None
            hashes.append(sent.reply["hash"])
        return hashes

    def generate(self) -> None:
        # Few recipes, so that each is made many times and the results can be compared.
        seed = self.rng.randrange(4)
        schema = {**inputs.schema(random.Random(seed)), "dtype": "float32"}
        args = {**schema, "seed": seed, "output": self.output(), "wait": self._wait()}
        self.follow(self.request("generate", {**args, "overwrite": True}))

    def derive(self) -> None:
        if (source := self.known_array()) and (steps := self.steps(source)) is not None:
            self.submit(source, steps, self.output(), reuse=self.rng.random() < 0.8)

    def steps(self, source: Json) -> list[Json] | None:
        """A request that is valid for `source`, and may open an array of another name."""
        if not source["dims"] or not (labels := self.attempt("labels", pin(source))).ok:
            return None
        other, found = self.known_array(), None
        if other and other["name"] != source["name"]:
            theirs = self.attempt("labels", pin(other))
            found = (other, dummy(other, theirs.reply)) if theirs.ok else None
        draft = Draft(self.rng, dummy(source, labels.reply), found, self.memory.has_room(source))
        return draft.draw(self.next_kind)

    def next_kind(self) -> str:
        return self.memory.next_kind()

    def submit(self, source: Json, steps: list[Json], output: str, reuse: bool) -> Json | None:
        args = {"source": source["name"], "version": source["version"], "steps": steps}
        args |= {"output": output, "reuse": reuse, "overwrite": True, "wait": self._wait()}
        return self.follow(self.request("submit", args))

    def derive_by_name(self) -> None:
        """Lets the cluster choose the source's version. Most write the name that they read."""
        name = self.rng.choice(self.memory.contended)
        source = self.call("open", {"name": name})
        if source.ok and (steps := self.steps(source.reply)) is not None:
            args = {"source": name, "steps": steps, "overwrite": True}
            output = name if self.rng.random() < 0.7 else self.output()
            self.follow(self.request("submit", {**args, "output": output, "wait": self._wait()}))

    def sum_a_long_axis(self) -> None:
        """A sum over 20,000 chunks."""
        upload = self.put(self.memory.fresh("long"), _LONG)
        if upload and upload["result"]:
            steps = [{"op": "cumsum", "dim": "t", "dtype": "float64"}]
            self.submit(upload["result"], steps, self.memory.fresh("long"), reuse=True)

    def resubmit(self) -> None:
        jobs = [job for job in self.memory.recent_jobs() if "-long" not in job["output"]]
        jobs = [job for job in jobs if job["request"]["kind"] in ("derive", "generate")]
        if jobs:
            weights = [1 if job["state"] == "committed" else 4 for job in jobs]
            args = {"id": self.rng.choices(jobs, weights)[0]["id"], "wait": self._wait()}
            self.follow(self.request("resubmit", args))

    def resubmit_job(self, job: Json) -> Json | None:
        if job["request"]["kind"] not in ("derive", "generate"):
            return None
        return self.follow(self.request("resubmit", {"id": job["id"], "wait": 1}))

    def cancel(self) -> None:
        jobs = [job for job in self.memory.recent_jobs() if job["state"] == "running"]
        if jobs := [job for job in jobs if "-long" not in job["output"]]:
            self._unreliably("cancel", {"id": self.rng.choice(jobs)["id"]})

    def delete(self) -> None:
        if array := self.known_array():
            purge = self.rng.choice(["true", "false"])
            self.request("delete", {"name": array["name"], "purge": purge})

    def read_by_name(self) -> None:
        self._read_current(self.rng.choice(self.memory.contended))

    def read_by_version(self) -> None:
        if array := self.known_array(anytime=True):
            self.attempt("open", pin(array))
            self._read_cells(array)

    def read_zarr(self) -> None:
        array = self.known_array(anytime=self.rng.random() < 0.5)
        if array is None or not (url := self.attempt("url", pin(array))).ok:
            return
        name, path = array["name"], url.reply["path"]
        if (group := self.attempt("zarr_group", {"path": path})).ok:
            grid = group.reply["consolidated_metadata"]["metadata"][name]["chunk_grid"]
            sides = zip(array["shape"], grid["configuration"]["chunk_shape"], strict=True)
            key = "/".join(str(self.rng.randrange(math.ceil(n / side))) for n, side in sides)
            self.attempt("zarr_chunk", {"path": path, "name": name, "key": key})

    def browse(self) -> None:
        self.attempt("versions", {"name": self.rng.choice(self.memory.contended)})
        if self.rng.random() < 0.1:
            self.attempt("list", {})

    def request(self, op: str, args: Json, cells: bytes = b"") -> Call:
        return self._unreliably(op, {**args, "request_id": self.memory.fresh("request")}, cells)

    def follow(self, call: Call) -> Json | None:
        """Waits for a job, and reads its output the moment that it is said to be committed."""
        if call.job is None:
            return None
        job = self.await_end(call.job)
        if job["result"]:
            self._read_current(job["output"])
            self.attempt("cells", pin(job["result"]))
        return job

    def _unreliably(self, op: str, args: Json, cells: bytes = b"") -> Call:
        """Now and then loses the first reply, or repeats a request that has succeeded."""
        if self.rng.random() < 0.1:
            self.attempt(op, args, cells, hang_up=True)
        call = self.call(op, args, cells)
        if call.ok and self.rng.random() < 0.15:
            self.attempt(op, args, cells)
        return call

    def _read_current(self, name: str) -> None:
        if (current := self.attempt("open", {"name": name})).ok:
            self._read_cells(current.reply)

    def _read_cells(self, array: Json) -> None:
        is_part = array["dims"] and self.rng.random() < 0.8
        part = {"box": inputs.box(self.rng, array["shape"])} if is_part else {}
        self.attempt("cells", pin(array) | part)

    def known_array(self, anytime: bool = False) -> Json | None:
        arrays = self.memory.versions(self.grows, recent=not anytime)
        arrays = [array for array in arrays if array["dims"] and "-long" not in array["name"]]
        return self.rng.choice(arrays) if arrays else None

    def output(self) -> str:
        contend = self.rng.random() < 0.5
        return self.rng.choice(self.memory.contended) if contend else self.memory.fresh("array")

    def _wait(self) -> int:
        return self.rng.choice([0, 0, 1])


def pin(array: Json) -> Json:
    return {"name": array["name"], "version": array["version"]}
