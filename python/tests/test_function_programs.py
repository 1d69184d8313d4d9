"""Seeded random Python functions, translated and compared with Python itself."""

import os
import random
import runpy

import numpy as np
import pytest

import halocline
from functions import assert_as_in_python, in_python, series
from needs import NEWEST

pytestmark = NEWEST
#: `HALOCLINE_FUNCTIONS=5000` lengthens the test.
COUNT = int(os.environ.get("HALOCLINE_FUNCTIONS", "150"))
NUMBERS, ARRAYS = "abc", "uvw"


class Writer:
    """Its functions use only operations that IEEE 754 defines exactly."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.loops = []

    def pick(self, *choices):
        choice = self.random.choice(choices)
        return choice() if callable(choice) else choice

    def index(self):
        return self.pick(*self.loops * 3, "0", "-1", "2", "n", "len(u) - 2")

    def number(self, depth=2):
        if depth == 0:
            cell = f"{self.pick(*ARRAYS, 'x', 'y')}[{self.index()}]"
            return self.pick(
                *NUMBERS, *NUMBERS, cell, cell, cell, "n", "0.1", "2.0", "3", "-7.3", "len(items)"
            )
        a, b = self.number(depth - 1), self.number(self.random.randrange(depth))
        return self.pick(
            *(f"({a} {op} {b})" for op in ("+", "+", "-", "-", "*", "/", "//", "%")),
            *(f"{name}({a}, {b})" for name in ("min", "max", "helper", "np.minimum")),
            *(f"{name}({a})" for name in ("abs", "-", "float", "np.float32")),
            lambda: f"({a} if {self.test(depth - 1)} else {b})",
            lambda: f"({self.array(depth - 1)}.max() + 0)",
            f"({a} or {b})",
            a,
        )

    def test(self, depth=1):
        a, b = self.number(depth), self.number(0)
        return self.pick(
            *(f"{a} {op} {b}" for op in ("<", ">", "<=", "!=")),
            f"math.isnan({a})",
            f"0 < {a} < {b}",
            lambda: f"({self.test(0)} {self.pick('and', 'or', 'and not')} {self.test(0)})",
        )

    def array(self, depth=2):
        """It has six cells, and the type of `x`."""
        if depth == 0:
            return self.pick(*ARRAYS, *ARRAYS, "x.copy()", "u[::-1]")
        a, b = self.array(depth - 1), self.array(0)
        return self.pick(
            *(f"({a} {op} {b})" for op in "+-*"),
            f"np.where({a} > {b}, {a}, 2)",
            f"{a}.copy()",
            f"np.roll({a}, n)",
            lambda: f"({a} if {self.test(0)} else {b})",
            a,
        )

    def body(self, depth):
        count = self.random.randint(1, 3 + depth)
        return [f"    {line}" for _ in range(count) for line in self.statement(depth)]

    def loop(self, depth):
        name = "ijk"[len(self.loops)]
        head = self.pick(
            [f"for {name} in range(3):"],
            [f"for {name} in range(n, -1, -1):"],
            [f"for {name}, c in enumerate(v[1:4]):"],
            [f"for {name} in (1, 3):"],
            [f"{name} = -1", f"while {name} < n:", f"    {name} += 1"],
        )
        self.loops.append(name)
        lines = head + self.body(depth - 1)
        self.loops.pop()
        return lines + self.pick([], [], lambda: ["else:", *self.body(0)])

    def statement(self, depth):
        name, array = self.pick(*NUMBERS), self.pick(*ARRAYS)
        jumps = ("break", "continue") * bool(self.loops)
        simple = (
            lambda: [f"{name} = {self.number()}"],
            lambda: [f"{name} {self.pick('+=', '-=', '*=')} {self.number(1)}"],
            lambda: [f"a, b = b, {self.number(1)}"],
            lambda: [f"{array} = {self.array()}"],
            lambda: [
                self.pick(f"{array} += {self.array(1)}", "u, v = v, u", f"{array}[1:] = w[:-1]")
            ],
            lambda: [f"{array}[{self.index()}] = {self.number(1)}"],
            lambda: [
                self.pick(f"{array}[{self.array(0)} > 1] = {self.number(0)}", "n = (n + 1) % 4")
            ],
            lambda: [
                self.pick(f"items.append({self.number(1)})", f"{name} = items[-1]", "items = [a]")
            ],
            lambda: [
                self.pick(f"kept = {self.array(1)}", "kept = None", f"rows.append({self.array(1)})")
            ],
            lambda: [
                self.pick(
                    f"{array} = {array} + (x[0] if kept is None else kept[n])",
                    f"{name} = rows[-1][n]",
                )
            ],
            lambda: [f"if {self.test()}:", f"    {self.pick(*jumps, *jumps, self.ending)}"],
        )
        nested = (
            lambda: [f"if {self.test()}:", *self.body(depth - 1)],
            lambda: [f"if {self.test()}:", *self.body(depth - 1), "else:", *self.body(depth - 1)],
            lambda: self.loop(depth),
            lambda: self.loop(depth),
            lambda: ["try:", *self.body(depth - 1), "except ZeroDivisionError:", *self.body(0)],
        )
        return self.pick(*simple, *nested * bool(depth))

    def ending(self):
        return f"return np.array([a, b, c, {self.number(1)}, items[-1]], float), u + v * w"

    def source(self):
        lines = [
            "import math",
            "import numpy as np",
            "def helper(p, q):",
            "    if p > q:",
            "        return p - q",
            "    return 0.3",
            "def function(x, y):",
            "    a, b, c, n, items = 0, 0.7, y[0], int(x[1] > 2) + 1, [1]",
            "    u, v, w, kept, rows = x.copy(), x * 2, -x, None, [x]",
            *self.body(3),
            f"    {self.ending()}",
        ]
        return "\n".join(lines) + "\n"


@pytest.mark.parametrize("part", range(5))
def test_random_functions_give_pythons_bits_and_errors(part, tmp_path):
    compared = 0
    for seed in range(part, COUNT, 5):
        path = tmp_path / f"seed{seed}.py"
        path.write_text(source := Writer(seed).source())
        function = runpy.run_path(path)["function"]
        x = series((np.float32, np.float64)[seed % 2], 10, 6, seed)
        y = series((np.float32, np.float64, np.int16)[seed % 3], 10, 6, seed + 1)
        if all(isinstance(in_python(function, *it), Exception) for it in zip(x, y, strict=True)):
            continue
        try:
            assert_as_in_python(function, x, y)
            compared += 1
        except halocline.Unsupported as refusal:
            assert "another name" in str(refusal), source  # noqa: PT017
        except Exception as failure:
            failure.add_note(f"{path}\n{source}")
            raise
    assert compared > COUNT / 5 * 0.6
