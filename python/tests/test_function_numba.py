"""Functions that numba decorates, against numba itself, whose types differ from NumPy's."""

import importlib
import math

import numpy as np
import pytest

import halocline
from functions import assert_as_in_python, run, series

pytestmark = pytest.mark.needs("numba")


@pytest.fixture(scope="module")
def numba():
    return importlib.import_module("numba")


def scalars(x, y):
    a, b = x[0], y[1]
    return (
        a * 0.1,
        a + b,
        a * 3,
        a**2,
        abs(a),
        -a,
        float(a),
        a // 2,
        a % 3,
        a / 7,
        max(a, 1),
        min(a, b),
    )


def functions(x, y):
    return math.sqrt(abs(x[0])), np.sqrt(x[1]), math.sqrt(x[2]), np.maximum(x[0], 1), np.floor(x[1])


def arrays(x, y):
    return x * 0.1, x * 3, x + y, x / 2, np.where(x > 0, x, 0), x[x > 1], np.cumsum(x), x.max()


def bucket(rain, demand):
    soil, out = 0, np.empty_like(rain)
    for day in range(len(rain)):
        soil = min(soil + rain[day], 9.1)
        soil -= demand[day] * soil / 10
        out[day] = soil
    return out, soil


def divides(x, y):
    return x[0] / y[0], (x[0] > 0) + (y[0] > 0)


@pytest.mark.parametrize("dtype", [np.float32, np.float64, np.int32])
@pytest.mark.parametrize("function", [scalars, functions, arrays, bucket, divides])
def test_compiled_functions_give_numbas_bits(numba, function, dtype):
    # Numba gives Python's numbers back, which do not show their own types.
    x, y = series(dtype, 12, gaps=dtype is np.float64), series(dtype, 12, seed=1, gaps=False)
    assert_as_in_python(numba.njit(function), x, y, checks_types=False)


def test_a_records_fields_are_also_attributes(numba):
    given = np.array([(0.3, 4)], [("rate", "f4"), ("size", "i2")])[0]

    @numba.njit
    def model(x, given):
        return x[: given.size] * given["rate"]

    assert_as_in_python(lambda x: model(x, given), series(np.float32))


def test_ufuncs_take_whole_arrays(numba):
    @numba.njit
    def warmer(t):
        return t + 0.1

    @numba.vectorize(["float32(float32, int64)", "float64(float64, int64)"])
    def excess(t, limit):
        return warmer(t) / limit if t > limit else 0

    @numba.guvectorize(
        ["(float64[:], float64, float64[:], float64[:], int32[:])"], "(n),(),()->(n),()"
    )
    def decayed(x, rate, first, out, count):
        out[0], count[0] = first[0], 0
        for k in numba.prange(1, x.shape[0]):
            out[k] = out[k - 1] * rate + x[k]
            count[0] += out[k] > numba.float32(3)

    x, limits = series(np.float32), np.arange(8)
    with np.errstate(all="ignore"):
        for function in (excess, numba.vectorize(lambda t, limit: t * 0.1 / limit)):
            (found,) = run(function, x[:, 0], limits, is_vectorized=False)
            np.testing.assert_array_equal(found, function(x[:, 0], limits), strict=True)
        found = run(decayed, x, x[:, 1], limits, outputs=[("n",), ()], is_vectorized=False)
        for own, wanted in zip(found, decayed(x, x[:, 1], limits), strict=True):
            np.testing.assert_array_equal(own, wanted, strict=True)
    with pytest.raises(halocline.Unsupported, match="none of the function's signatures takes"):
        run(excess, x[:, 0], x[:, 1], is_vectorized=False)
