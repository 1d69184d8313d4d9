"""Random requests. Each step is tried on a dummy for the source, and left out if refused."""

import random
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from history.log import LONG_SMOOTHING, Json, coords_of
from history.reference import Array, Overflow, Plan, Refused, Unfit, dates
from history.reference.array import require
from history.reference.dates import PARTS, PERIODS
from history.reference.elementwise import BINARY, UNARY
from history.reference.reductions import FOLDS
from history.reference.windows import EDGES

_PLAIN = ["cumsum"] * 3 + ["smooth"] * 3 + ["cummax", "cummin", "ffill", "bfill"]
_GROUPS = [*PARTS, *PERIODS, *["month", "dayofyear"] * 4]
_MOST_READ_BYTES = 64 << 20
_MOST_VALUES = (1 << 20) // 8


def dummy(array: Json, labels: Json) -> Array:
    cells = np.ones(array["shape"], array["dtype"])
    return Array(cells, array["dims"], array["chunks"], array["grid_origin"], coords_of(labels))


def _end(array: Array) -> int:
    """Where its dates end on its chunk grid."""
    return int(array.origin[array.axis("t")] + array.cells.shape[array.axis("t")])


class Draft:
    """One request. It opens `other`, which is a version and its dummy, at most once.

    Unless it `has_room`, its dates stay within the source's cells, empty periods and all.
    """

    def __init__(
        self, rng: random.Random, source: Array, other: tuple[Json, Array] | None, has_room: bool
    ) -> None:
        self._rng, self._source, self._other, self._has_room = rng, source, other, has_room
        self._plan = Plan(source, (lambda _: other[1]) if other else None)
        self._steps: list[Json] = []

    def draw(self, next_kind: Callable[[], str]) -> list[Json]:
        """A chain of up to seven operations, with selections between."""
        rng, times = self._rng, self._plan.last.times
        if times is not None and times.dtype.kind == "f" and rng.random() < 0.2:
            first, last = times[0] + rng.randint(0, 3) - 0.5, times[-1] - rng.randint(0, 2)
            ends = {"start": dates.written(first), "stop": dates.written(last)}
            self._attempt(lambda: {"op": "sel", "ranges": {"t": ends}})
        is_plain = rng.random() < 0.3
        for _ in range(rng.choice([0, 1, 1, 1, 2, 2] if is_plain else [1, 2, 3, 3, 7])):
            self.add("isel", chance=0.3)
            self.add(rng.choice(_PLAIN) if is_plain else next_kind())
        self.add("isel", chance=0.2)
        return self._steps

    def add(self, kind: str, chance: float = 1.0) -> None:
        if self._plan.last.dims and self._rng.random() < chance:
            any(self._attempt(lambda: self._step(kind)) for _ in range(5))

    def _attempt(self, make: Callable[[], Json]) -> bool:
        before = len(self._steps)
        with suppress(Refused, Overflow, Unfit):
            self._push(make())
            return True
        del self._steps[before:], self._plan.results[before:]
        return False

    def _push(self, step: Json) -> Json:
        self._plan.add(step)
        self._steps.append(step)
        require(self._plan.last.cells.nbytes <= _MOST_READ_BYTES, "one read cannot return it")
        sent = sum(len(step.get("data", [])) for step in self._steps)
        require(sent <= _MOST_VALUES, "a plan cannot hold so many values")
        if step["op"] in FOLDS and "t" in self._plan.last.dims and not self._has_room:
            # With its empty periods, a result can be far longer than its source.
            require(_end(self._plan.last) <= _end(self._source), "there may be no room to grow")
        return {"step": len(self._steps) - 1}

    def _aside(self, *steps: Json) -> Json:
        """Makes an operand, and returns to the present result."""
        present = self._push({"op": "isel", "ranges": {}})
        operands = [self._push(step) for step in steps]
        self._push({"op": "recall", **present})
        return operands[-1]

    def _dims(self, most: int) -> list[str]:
        dims = self._plan.last.dims
        return self._rng.sample(dims, min(most, len(dims)))

    def _operand(self, kind: str = "") -> Json | float:
        rng, array = self._rng, self._plan.last
        kind = kind or rng.choice(["number", "values", "open", "mean", "cummax", "shift"])
        if kind == "number":
            return rng.choice([0, 1, 3, 0.1, -2.5])
        if kind == "values":
            dims, dtype = self._dims(1), rng.choice(["float32", "float64", "int16"])
            data = [rng.randint(-9, 9) for _ in range(array.cells.shape[array.axis(dims[0])])]
            shape = {"dims": dims, "shape": [len(data)], "dtype": dtype}
            return self._aside({"op": kind, **shape, "data": data})
        return self._stored() if kind == "open" else self._aside(self._step(kind))

    def _stored(self, groups: str = "") -> Json:
        """The other array, with both cut to the cells that they share. It keeps its `groups`."""
        is_open = any(step["op"] == "open" for step in self._steps)
        if self._other is None or is_open:
            raise Refused
        (version, other), array = self._other, self._plan.last
        ours: Json = {}
        theirs: Json = {dim: 0 for dim in other.dims if dim != groups}
        for dim in sorted(set(other.dims) & set(array.dims)):
            if dim != "t" or self._rng.random() < 0.6:
                pair = array.positions(dim), other.positions(dim)
                shared, here, there = np.intersect1d(*pair, return_indices=True)
                require(len(shared), "they share no cells")
                for ranges, at in [(ours, here), (theirs, there)]:
                    ranges[dim] = {"start": int(at[0]), "stop": int(at[-1]) + 1}
        self._push({"op": "isel", "ranges": ours})
        opening = {"op": "open", "source": version["name"], "version": version["version"]}
        return self._aside(opening, {"op": "isel", "ranges": theirs})

    def _table(self, by: str) -> tuple[str, Json]:
        """An entry for each group: the other array if it has groups, or else a reduction."""
        parts = [dim for dim in self._other[1].dims if dim in PARTS] if self._other else []
        if parts and self._rng.random() < 0.7:
            return f"t.{parts[0]}", self._stored(groups=parts[0])
        return by, self._aside({"op": self._rng.choice(["mean", "mean", "max"]), "by": by})

    def _condition(self) -> Json:
        return self._aside({"op": "greater", "other": self._rng.choice([0, 50])})

    def _step(self, kind: str) -> Json:
        rng, (op, _, variant) = self._rng, kind.partition("+")
        by = "t." + rng.choice(["year", "month", "YS-JUL", "7D"] if op == "cumsum" else _GROUPS)
        if op in ("open", "values"):
            return {"op": rng.choice(["add", "multiply"]), "other": self._operand(op)}
        if op == "rename":
            return {"op": op, "names": {"x": "y", "y": "x"}}
        if op == "drop_vars":
            require("t" in self._plan.last.coords, "a scalar date may have been dropped already")
            return {"op": op, "names": ["t"]}
        if op in FOLDS:
            dims = self._dims(rng.choice([1, 1, 1, 2, 2, 3]))
            least = {"min_count": rng.choice([None, 0, 3])} if op == "sum" else {}
            if variant or rng.random() < 0.3:
                return {"op": op, "dims": sorted({"t", *dims[1:]}), "by": by, **least}
            return {"op": op, "dims": dims, **least}
        if op == "cumsum" and variant:
            starts = {"by": by, "dim": "t"} if variant == "by" else {"reset": self._condition()}
            return self._along(op) | starts
        if variant == "long":
            return self._along(op) | {"passes": rng.choice([LONG_SMOOTHING, 17, 40])}
        if variant == "drop":
            return {"op": op, "ranges": {self._dims(1)[0]: rng.randint(-3, 2)}}
        if variant:
            by, table = self._table(by)
            return {"op": op, "by": by, "value" if op == "fillna" else "other": table}
        if op in (*UNARY, *BINARY, "where", "fillna", "clip", "astype"):
            return {"op": op, **self._elementwise(op)}
        return self._along(op)

    def _elementwise(self, op: str) -> Json:
        rng, is_float = self._rng, self._plan.last.cells.dtype.kind == "f"
        if op in ("and", "or", "xor", "invert"):
            other = {} if op == "invert" else {"other": self._condition()}
            if is_float:
                self._push({"op": "less", "other": 10})
            return other
        if op == "power":
            return {"other": rng.choice([2, 0.5])}
        if op in BINARY:
            return {"other": self._operand(), "reflected": rng.random() < 0.3}
        if op == "where":
            return {"other": rng.choice([None, 0, 0.5]), "cond": self._condition()}
        if op == "fillna":
            return {"value": self._operand()}
        if op == "clip":
            return {"min": self._operand(), "max": rng.choice([None, 100])}
        if op == "astype":
            return {"dtype": rng.choice(["float32", "float64", "bool" if is_float else "int8"])}
        return {}

    def _along(self, op: str) -> Json:
        rng, array = self._rng, self._plan.last
        dim = rng.choice([array.dims[0], *array.dims])
        step: Json = {"op": op, "dim": dim}
        if op == "isel":
            lengths = {dim: array.cells.shape[array.axis(dim)] for dim in self._dims(2)}
            ends = {dim: [rng.randint(0, n // 3) for _ in range(2)] for dim, n in lengths.items()}
            ranges = {dim: {"start": a, "stop": -b or None} for dim, (a, b) in ends.items()}
            step = {"op": op, "ranges": ranges}
        elif op == "cumsum":
            step["missing"] = rng.choice(["skip", "keep", "zero", "propagate"])
            step |= {
                "reverse": rng.random() < 0.3,
                "dtype": rng.choice([None, "float32", "float64"]),
            }
        elif op in ("ffill", "bfill"):
            step["limit"] = rng.choice([None, 1, 3, 9])
        elif op == "interpolate_na":
            step |= {
                "limit": rng.choice([None, 1]),
                "max_gap": rng.choice([None, None, 2, "3D", "400D"]),
            }
        elif op == "rolling":
            step |= {
                "window": rng.choice([1, 2, 3, 7, 7, 30, 30, 84]),
                "min_periods": rng.choice([None, 1, 2]),
            }
            step |= {flag: rng.random() < 0.4 for flag in ("center", "periodic")}
            step["fold"] = rng.choice(FOLDS)
        elif op in ("rolling_var", "rolling_std"):
            step = {"op": op, **self._variance(self._along("rolling"))}
        elif op == "shift":
            step |= {"by": rng.choice([1, -1, 2, -9, 37]), "fill_value": rng.choice([None, 0])}
        elif op == "diff":
            step |= {"n": rng.choice([1, 2]), "label": rng.choice(["upper", "lower"])}
        elif op == "differentiate":
            step = {"op": op, "coord": dim, "edge_order": rng.choice([1, 2])}
        elif op in ("smooth", "stencil"):
            step = {"op": op, **self._kernel(op)}
        return step

    def _variance(self, rolling: Json) -> Json:
        """A variance over the same window, which may have a second dimension too."""
        rng = self._rng
        windows = [{key: rolling[key] for key in ("dim", "window", "center", "periodic")}]
        windows += [{"dim": dim, "window": 3} for dim in self._dims(1) if dim != rolling["dim"]]
        return {
            "windows": windows,
            "min_periods": rolling["min_periods"],
            "ddof": rng.randint(0, 1),
        }

    def _kernel(self, op: str) -> Json:
        rng, dims = self._rng, self._dims(2)
        if op == "smooth":
            require(len(dims) == 2, "smooth takes two dimensions")
            return {
                "dims": dims,
                "passes": rng.choice([1, 1, 2, 5]),
                "periodic": [dim for dim in dims if rng.random() < 0.4],
                "center_weight": rng.choice([1.0, 0.3, 4.0]),
            }
        shape = [rng.choice([1, 3, 5]) for _ in dims]
        return {
            "dims": dims,
            "shape": shape,
            "weights": rng.choices([0.0, 1.0, -4.0, 0.3], k=int(np.prod(shape))),
            "edges": rng.choices(list(EDGES), k=len(dims)),
            **rng.choice([{}, {}, {"skipna": True}, {"missing": "center"}, {"missing": "zero"}]),
        }
