"""A client that appends to a few arrays and patches them, among rivals, and reruns jobs on them."""

import math

import numpy as np

from history.log import Call, Json, times_of
from history.recorder import inputs
from history.recorder.client import Client, pin

FORWARD: list[Json] = [{"op": "cumsum", "dim": "t"}]
BACKWARD: list[Json] = [{"op": "cumsum", "dim": "t", "reverse": True}]
SMOOTH: list[Json] = [{"op": "smooth", "dims": ["y", "x"], "periodic": ["x"]}]
_FILL: list[Json] = [{"op": "ffill", "dim": "t", "limit": 3}]
_RECALL: Json = {"op": "recall", "step": 0}
# Few, so that each is run again and again. All are valid for any array.
_RECIPES: list[list[Json]] = [
    FORWARD,
    BACKWARD,
    SMOOTH,
    _FILL,
    [*_FILL, *FORWARD, *SMOOTH],
    [{"op": "cummax", "dim": "t"}],
    [{"op": "bfill", "dim": "t"}],
    [{"op": "bfill", "dim": "t", "limit": 9}],
    [{"op": "cumsum", "dim": "x", "missing": "keep"}],
    [{"op": "smooth", "dims": ["t", "y"], "passes": 3}],
    [{"op": "isel", "ranges": {"t": {"start": -30}}}, *FORWARD],
    [{"op": "isel", "ranges": {"y": 1}}, *FORWARD],
    [*SMOOTH, {"op": "isel", "ranges": {"t": -1}}],
    [{"op": "rolling", "dim": "t", "window": 7, "fold": "mean", "min_periods": 1}],
    [
        {"op": "interpolate_na", "dim": "t", "max_gap": 4, "use_coordinate": False},
        {"op": "shift", "dim": "t", "by": -2},
    ],
    [{"op": "sum", "dims": ["t"]}],
    [{"op": "smooth", "dims": ["y", "x"], "passes": 12}],
    [*_FILL, {"op": "mean", "dims": ["y", "x"]}, *FORWARD],
    [*_FILL, {"op": "mean", "dims": ["t"]}, _RECALL, {"op": "subtract", "other": {"step": 1}}],
    [*_FILL, {"op": "less", "other": 0}, _RECALL, {**FORWARD[0], "reset": {"step": 1}}],
]
_MOST_CELLS = 3000

Edit = tuple[Call, inputs.Cells]
"""The reply that opened an append or a region write, and the cells still to be sent."""


class Grower(Client):
    grows = True

    def write_until_deadline(self) -> None:
        actions = [self._night, self._write_and_rerun, self._race, self._withdraw, self._retire]
        while not self.shared.expired():
            current = self.call("open", {"name": self.rng.choice(self.memory.archives)})
            if not current.ok:
                self.found(current.args["name"], self.rng.choice([1, 9, 30, 60]))
            elif math.prod(current.reply["shape"]) > _MOST_CELLS:
                self._trim(current.reply)
            else:
                self.rng.choices(actions, [30, 15, 5, 3, 1])[0](current.reply)
            self.rng.choice([self.read_zarr, self.read_by_version, self._read_parts, self._tidy])()

    def found(self, name: str, length: int) -> Json | None:
        shape = [length, self.rng.randint(2, 5), self.rng.randint(2, 6)]
        dtype = self.rng.choice(["float64", "float64", "float32", "int16"])
        schema = {**inputs.schema(self.rng), "shape": shape, "dtype": dtype}
        return self.put(name, schema, labelled=_is_dated(name))

    def append(self, array: Json, dim: str = "t") -> Edit:
        shape, axis = list(array["shape"]), array["dims"].index(dim)
        shape[axis] = self.rng.choice([1, 1, 1, 2, 5, 19]) if dim == "t" else 1
        args: Json = {"append_dim": dim}
        if dim == "t" and (times := self._times(array)) is not None:
            args["labels"] = inputs.labels(times[-1] + 1 + np.arange(shape[0]))
        return self._open(array, shape, args)

    def patch(self, array: Json) -> Edit:
        length, *plane = array["shape"]
        start = self.rng.randrange(length)
        stop = min(start + self.rng.choice([1, 1, 3, 11]), length)
        if self.rng.random() < 0.5 and (times := self._times(array)) is not None:
            args = {"region": "auto", "labels": inputs.labels(times[start:stop])}
            return self._open(array, [stop - start, *plane], args)
        box = [[start, stop], *(sorted(self.rng.sample(range(n + 1), 2)) for n in plane)]
        region = dict(zip(array["dims"], box, strict=True))
        return self._open(array, [b - a for a, b in box], {"region": region})

    def rewrite_early_days(self, array: Json) -> Edit:
        """Sure to change something, where a patch of one cell may put NaN in place of NaN."""
        length, *plane = array["shape"]
        start = self.rng.randrange(length // 4)
        return self._open(array, [11, *plane], {"region": {"t": [start, start + 11]}})

    def finish(self, edit: Edit) -> Json | None:
        """Reads nothing afterwards, so that no node has been prompted to look the name up."""
        finished = self.send(*edit)
        return self.await_end(finished.job) if finished and finished.job else None

    def rerun(self, name: str, steps: list[Json]) -> None:
        same = self.rng.random() < 0.5
        output = f"{name}-out{_RECIPES.index(steps)}" if same else self.memory.fresh("grown")
        args = {"source": name, "steps": steps, "output": output, "wait": 1}
        self.follow(self.request("submit", args))

    def _night(self, array: Json) -> None:
        steps = self.rng.choice(_RECIPES)
        self.rerun(array["name"], steps)
        if (current := self.call("open", {"name": array["name"]})).ok:
            self._write_and_rerun(current.reply, steps)

    def _write_and_rerun(self, array: Json, steps: list[Json] | None = None) -> None:
        job = self.finish(self._any_edit(array))
        self.rerun(array["name"], steps or self.rng.choice(_RECIPES))
        if job and job["result"]:
            self.attempt("cells", pin(job["result"]))
            self.attempt("labels", pin(job["result"]))

    def _race(self, array: Json) -> None:
        for edit in self.rng.sample([self._any_edit(array), self._any_edit(array)], 2):
            self.finish(edit)

    def _withdraw(self, array: Json) -> None:
        """Sends every cell of a write, and then cancels it."""
        opened, cells = self._any_edit(array)
        if opened.job:
            self.send_parts(opened, cells)
            self.call("cancel", {"id": opened.job["id"]})

    def _trim(self, array: Json) -> None:
        """Keeps the last days, so that later writes meet a job's output that has an origin."""
        ranges = {"t": {"start": -self.rng.randint(10, 50)}, "y": {"stop": 5}}
        args = {"source": array["name"], "output": array["name"], "overwrite": True, "wait": 1}
        self.follow(self.request("submit", {**args, "steps": [{"op": "isel", "ranges": ranges}]}))

    def _retire(self, array: Json) -> None:
        purge = self.rng.choice(["true", "false"])
        self.request("delete", {"name": array["name"], "purge": purge})

    def _tidy(self) -> None:
        """Purges an output, whose bricks and tiles later ones may share."""
        if (array := self.known_array()) and array["name"] not in self.memory.archives:
            self.request("delete", {"name": array["name"], "purge": "true"})

    def _read_parts(self) -> None:
        """Reads as the fast clients do, from the nodes that are said to keep the cells."""
        if array := self.known_array(anytime=True):
            cut = self.attempt("parts", pin(array) | {"box": inputs.box(self.rng, array["shape"])})
            for part in cut.reply[:4] if cut.ok else []:
                box = ",".join(f"{start}:{stop}" for start, stop in part["ranges"])
                self.attempt("cells", pin(array) | {"box": box}, among=part["keepers"])

    def _any_edit(self, array: Json) -> Edit:
        if self.rng.random() < 0.45:
            return self.patch(array)
        return self.append(array, "y" if self.rng.random() < 0.04 else "t")

    def _open(self, array: Json, shape: list[int], placing: Json) -> Edit:
        cells = self.values(shape, array["dtype"])
        args = {"output": array["name"], "dims": array["dims"], "dtype": array["dtype"]}
        return self.request("upload", {**args, "shape": shape, **placing}, cells.tobytes()), cells

    def _times(self, array: Json) -> inputs.Cells | None:
        labels = self.call("labels", pin(array))
        return times_of(labels.reply) if labels.ok else None


def _is_dated(name: str) -> bool:
    """Without dates, nothing but the request id keeps an append from being applied twice."""
    return not name.endswith("plain")
