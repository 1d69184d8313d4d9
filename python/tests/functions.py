"""Running a function with the nodes' interpreter in this process, and comparing with Python."""

import json
import re
import warnings

import numpy as np

import halocline
from halocline._functions.translation import Call, Input, translate
from halocline._native import library


def run(function, *arrays, outputs=((),), kwargs=None, sizes=None, is_vectorized=True):
    """Each array has a line for each index of its first axis. Its other axes are `n` and `m`."""
    cores = [("n", "m")[: it.ndim - 1] for it in arrays]
    inputs = [
        Input(f"input {k}", it.dtype, core, frozenset(["line"]))
        for k, (it, core) in enumerate(zip(arrays, cores, strict=True))
    ]
    others = None if is_vectorized else ["line"]
    made = translate(Call(function, inputs, kwargs or {}, outputs, others, sizes=sizes or {}))
    program, lines = made.program, len(arrays[0])
    lengths = made.sizes | {
        dim: n
        for it, core in zip(arrays, cores, strict=True)
        for dim, n in zip(core, it.shape[1:], strict=True)
    }
    cells = [
        it.astype(port["type"]).tobytes()
        for it, port in zip(arrays, program["inputs"], strict=True)
    ]
    found = library().run_program(
        json.dumps(program), [lengths[it] for it in program["dims"]], lines, cells
    )
    return [
        np.frombuffer(it, port["type"])
        .astype(dtype)
        .reshape(lines, *(lengths[dim] for dim in dims))
        for it, port, dtype, dims in zip(
            found, program["outputs"], made.dtypes, outputs, strict=True
        )
    ]


def in_python(function, *lines):
    """Its results as arrays, or else the error that it raises."""
    with warnings.catch_warnings(action="ignore"):
        try:
            result = function(*(it.copy() for it in lines))
        except Exception as error:
            return error
    results = result if isinstance(result, tuple) else (result,)
    return [np.asarray(np.nan if it is None else it) for it in results]


def assert_as_in_python(function, *arrays, tolerance=0.0, checks_types=True):
    """Each line gives Python's results, or fails where Python raises an error.

    The function is given whole lines, so its cells are NumPy's numbers. A tolerance is in units of
    the coarsest precision, and is relative to the line's largest result.
    """
    expected = [in_python(function, *lines) for lines in zip(*arrays, strict=True)]
    sound = [k for k, it in enumerate(expected) if not isinstance(it, Exception)]
    assert sound, expected[0]
    by_shape = {}
    for k in sound:
        by_shape.setdefault(tuple(it.shape for it in expected[k]), []).append(k)
    for shapes, lines in by_shape.items():
        outputs = [
            tuple(f"out{k}_{axis}" for axis in range(len(it))) for k, it in enumerate(shapes)
        ]
        sizes = {
            dim: n
            for dims, it in zip(outputs, shapes, strict=True)
            for dim, n in zip(dims, it, strict=True)
        }
        found = run(function, *(it[lines] for it in arrays), outputs=outputs, sizes=sizes)
        for place, own in enumerate(found):
            wanted = np.stack([expected[k][place] for k in lines])
            types = {expected[k][place].dtype for k in sound}
            assert own.dtype in types or not checks_types, (
                f"output {place} is {own.dtype}, not {types}"
            )
            precision = np.finfo(
                min((it.dtype for it in (own, *arrays) if it.dtype.kind == "f"), default=float)
            ).eps
            _assert_close(own, wanted, tolerance * precision, f"output {place}")
    for k, error in enumerate(expected):
        if isinstance(error, Exception):
            _assert_fails(function, [it[k : k + 1] for it in arrays], outputs, sizes, error)


def _assert_close(found, wanted, tolerance, what):
    if not tolerance or wanted.dtype.kind != "f":
        np.testing.assert_array_equal(found, wanted, what)
        return
    for own, line in zip(found, wanted, strict=True):
        largest = np.max(np.abs(line), where=np.isfinite(line), initial=1e-3)
        np.testing.assert_allclose(own, line, 0, tolerance * largest, err_msg=what)


def _assert_fails(function, arrays, outputs, sizes, error):
    try:
        run(function, *arrays, outputs=outputs, sizes=sizes)
    except halocline.Invalid as failure:
        assert re.search(r"line \d+: ", str(failure)), failure  # noqa: PT017
    else:
        raise AssertionError(f"Python raises {error!r} for {arrays}")


def series(dtype, lines=8, length=12, seed=0, gaps=True):
    """Lines with ties. Of floats, some have NaNs, and one has nothing else."""
    rng = np.random.default_rng(seed)
    cells = rng.normal(2, 3, (lines, length))
    cells[1::3] = np.rint(cells[1::3])
    if np.dtype(dtype).kind == "f" and gaps:
        cells[lines // 2 :][rng.random((lines - lines // 2, length)) < 0.2] = np.nan
        cells[-1] = np.nan
    return cells > 2 if dtype is bool else cells.astype(dtype)
