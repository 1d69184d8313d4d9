"""Python's statements, names and types, translated and compared with Python itself."""

import collections
import functools
import itertools
import math
import operator
import sys
import warnings
from typing import NamedTuple

import numpy as np
import pytest

import halocline
from functions import assert_as_in_python, run, series
from needs import NEWEST

pytestmark = NEWEST
LIMITS = {"low": 0.5, "high": 4, "note": object()}
TABLE = np.array([[1.5, 2.5], [3.5, 4.5]])
COUNTS = collections.defaultdict(int)
PARAMETERS = np.array(
    [(0.3, 4, (0.1, 2.5))], [("rate", "f4"), ("days", "i2"), ("weights", "f8", 2)]
)[0]
FUNCTIONS = []


def case(function):
    FUNCTIONS.append(function)
    return function


@case
def bucket(rain, demand):
    """The soil is one of Python's floats on some days, and has the rain's type on others."""
    soil, out = 7.3, np.empty(len(rain))
    for day in range(len(rain)):
        soil += rain[day]
        if soil > 9.1:
            soil = 9.1
        soil -= demand[day] * min(soil / 10.3, 1.0)
        out[day] = soil = max(soil, 0)
    return out


@case
def parameters_in_a_record(x, y, given=PARAMETERS):
    return x[: given["days"]] * given["rate"], y[:2] * given["weights"]


@case
def mean_by_hand(x, y):
    total = count = 0
    for value in x:
        if not math.isnan(value):
            total += value
            count += 1
    return total / count


@case
def search(x, y):
    for k, (a, b) in enumerate(zip(x, y, strict=True), 1):
        if a > b + 4:
            break
        if a < 0:
            continue
    else:
        return -1, np.nan
    return k, a


@case
def falls_off_the_end(x, y):
    if x[0] > 2:
        return x[1] * 1.0
    if x[0] < 0:
        return 2.5


@case
def unset_on_some_paths(x, y):
    if x[0] > 1:
        found = y[0]
    return found


@case
def none_at_first(x, y):
    previous, largest = None, 0.0
    for value in reversed(x):
        if previous is not None and 0 < value - previous <= 6:
            largest = max(largest, float(value - previous))
        previous = value
    return largest


@case
def swaps(x, y):
    a, b, k = x[0], y[0], 0
    while k < 5:
        a, b, k = b, a + b, k + 1
    return a, b


@case
def swaps_arrays(x, y):
    old, new = x * 1.0, np.zeros_like(x * 1.0)
    for _ in range(3):
        new[1:-1] = old[:-2] + old[2:]
        old, new = new, old
    return old, new


@case
def keeps_the_last_turns_array(x, y):
    last = x
    for k in range(3):
        own = y * k + last[::-1]
        last, before = own, last
    return last, before


@case
def changes_through_views(x, y):
    a = x.copy()
    b = a[2:8]
    b += 1
    a[1:] = a[:-1]
    a[::2] -= a[1::2]
    a[a > 4] = 4
    a[[0, 1]] = a[[1, 0]]
    a[y > 2] += y[y > 2]
    return a, b


@case
def changes_its_input(x, y):
    x[np.isnan(x)] = 0
    return x


@case
def drops_gaps(x, y):
    is_sound = ~np.isnan(x) & ~np.isnan(y)
    if is_sound.sum() < 3:
        return np.nan
    if not is_sound.all():
        x, y = x[is_sound], y[is_sound]
    return np.max(x * y)


@case
def runs(x, y):
    events, own = [], []
    for day, value in enumerate(x):
        if value > 1:
            own.append(value)
        elif own:
            events.append((day - len(own), len(own), max(own)))
            own = []
    if len(events) == 0:
        return 0, 0.0
    return events[-1][0], float(sum(length * peak for _, length, peak in events))


@case
def lists(x, y):
    items = [0] * 3 + [it for it in x if it > 0]
    items[1] = 0.5
    items.insert(2, 7)
    items.extend([1, 2])
    first, last = items.pop(0), items.pop()
    items.sort(reverse=True)
    return np.array(items[1::2], float), first + last + items.index(7) + (0.5 in items)


@case
def grows_an_array(x, y):
    found = np.array([])
    for value in x:
        if value > 3:
            found = np.append(found, value)
    return found


class Range(NamedTuple):
    low: float
    high: float = 3.0


def scaled(value, *factors, by=2, **more):
    for factor in factors:
        value = value * factor
    return value * by + more.get("plus", 0)


@case
def helpers(x, y):
    def clipped(value, ends=Range(LIMITS["low"])):
        return min(max(value, ends.low), ends[1]) + shift

    shift = TABLE[1, 0]
    tripled = functools.partial(scaled, by=3)
    return clipped(x[0]), tripled(x[1], 2, 0.5, plus=1), (lambda: y[LIMITS["high"]])()


@case
def days_of_months(x, y):
    lengths = (31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31.5)
    return sum(lengths[k] for k in range(len(x)) if x[k] > 0) + 0.0, (x, y)[int(x[0] > 1)][3]


@case
def bad_indices(x, y):
    return y[int(x[0]) * 3], x[2:6][int(y[0])]


@case
def raises(x, y):
    assert x[0] > -1, "too low"
    if y[0] > 4:
        raise ValueError(f"{y[0]} is too high")
    return math.sqrt(x[1]) // 1 + 1 / int(y[1])


@case
def catches(x, y):
    step = 0
    try:
        step += 1
        result = math.sqrt(x[0]) // 1
        step += 1
        result += y[int(y[0]) * 4]
        step += 1
        result /= 1 // int(x[1])
    except (IndexError, ZeroDivisionError):
        result = -1.0
    except ValueError:
        return step, -2.0
    return step, float(result)


@case
def is_quiet(x, y):
    import numpy

    with warnings.catch_warnings(), numpy.errstate(all="ignore"):
        warnings.simplefilter("ignore")
        return x / y


@case
def integers(x, y):
    n = int(np.nan_to_num(x[0]) * 100)
    return (
        n // 7,
        n % -7,
        n >> 2,
        n**2,
        2 ** (n % 5 - 2) * 1.0,
        round(n / 8),
        divmod(n, 3)[1],
        True + True,
    )


@case
def narrow_integers(x, y):
    small = np.nan_to_num(x * 9).astype(np.int8)
    return small * small, small + 100, small.astype(np.uint8) - 3, small.sum(), (x > 0) + (y > 0)


@case
def rounds(x, y):
    return round(float(x[0]), 2), round(2.675, 2), round(float(y[0]) * 0 + 0.125, 2), round(x[1], 1)


@case
def adds_arrays_to_a_number(x, y):
    total, k, doubled = 0, 0, np.arange(12)
    for value in y:
        total += x * value
    while k < len(x):
        doubled, k = doubled * 1.5, k + 5
    return total, doubled


@case
def lists_arrays(x, y):
    rows, parts = [], [y[:1]]
    for k in range(len(x) - 9):
        rows.append(x[k : k + 3] * k)
        parts.append(y[y > k])
    return np.array(rows), np.stack(rows, 1), np.concatenate(parts), np.column_stack(rows), rows[1]


@case
def needs_its_turns_one_by_one(x, y):
    planes = [np.outer(x[:2], np.diff(y, k)[:2]) for k in range(3)]
    return np.stack(planes)


@case
def names_its_finding(x, y):
    result = collections.namedtuple("Result", ["trend", "size"])
    trend = "none"
    for a, b in zip(x[:3], y, strict=False):
        if a > b + 1:
            trend = "up"
        elif a < b - 1:
            trend = "down"
    found = result(trend, x[0])
    return found.trend == "up", found.trend in ("none", "down"), found.size


@case
def iterates(x, y):
    spells = [len(list(days)) for is_hot, days in itertools.groupby(x > 2) if is_hot]
    first = next((k for k, value in enumerate(y) if value > 6), -1)
    score = sum(a < b for a, b in itertools.combinations(x, 2))
    return max(spells, default=0), first, score, functools.reduce(operator.sub, y)


@case
def keeps_a_dict(x, y):
    found = {"first": x[0]}
    for name, line in (("x", x), ("y", y)):
        found[name] = line.max()
    if (gap := found["x"] - found["y"]) > 0:
        return np.array([gap, None], float)
    return np.array([gap, found["first"]], float)


@case
def has_no_array_at_first(x, y):
    before, total = None, 0.0
    for k in range(len(x)):
        total += float(np.sort(y * 1.0)[0])
        if before is not None:
            total += float(before[k])
        before = x * (k + 1.0)
    return total


@case
def copies_what_may_be_none(x, y):
    own = x.copy()
    chosen = None if y[0] > 5 else own
    copy = np.array(chosen) if chosen is not None else y.copy()
    copy[0] = 9
    return own


@case
def changes_the_list_that_it_counts(x, y):
    items = [x[0], x[1], x[2]]
    for k, value in enumerate(items):
        items[min(k + 1, 2)] += value
    return items[2]


def adder(value):
    if value > -9:
        step = 1
        return lambda it: it + step
    step = 2
    raise ValueError


@case
def returns_a_closure(x, y):
    conjugate = np.conj(x)
    conjugate[0] = 0
    return adder(np.nan_to_num(y[0]))(x[0]), "absent" in COUNTS


@case
def writes_into_out(x, y):
    shares = np.divide(x, y, out=np.zeros(len(x)), where=y != 0)
    np.round(shares, 1, shares)
    np.multiply(shares[:3], 2, shares[1:4])
    return shares


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.int32])
@pytest.mark.parametrize("function", FUNCTIONS)
def test_a_function_gives_pythons_bits_and_errors(function, dtype):
    assert_as_in_python(function, series(dtype, 24), series(dtype, 24, seed=1), checks_types=False)


def changes_one_of_two(x):
    a = np.zeros(3)
    b = a if x[0] > 0 else np.ones(3)
    b[0] = 5
    return a[0]


def changes_what_it_kept(x):
    own = np.zeros(3)
    kept = np.ones(3)
    for k in range(len(x)):
        own[0] = k
        x = x + kept[0]
        kept = own
    return x[0]


def spoils(a):
    a[0] = 1
    return a


def changes_within_a_formula(x):
    a = x.copy()
    return ((a + 1) + spoils(a))[0]


def changes_a_global(x):
    TABLE[0, 0] = x[0]


def recurses(x):
    return recurses(x[1:]) if len(x) else 0


def gives_unlike_things(x):
    found = x if x[0] > 0 else 0
    return np.sum(found)


def changes_what_it_listed(x):
    row, rows = np.zeros(2), []
    for value in x:
        row[0] = value
        rows.append(row)
    return rows[0][0]


REFUSALS = [
    (changes_one_of_two, "changes_one_of_two, line .*another name.*copy"),
    (changes_what_it_kept, "another name"),
    (changes_within_a_formula, "is changed while"),
    (changes_a_global, "from outside the function cannot be changed"),
    (recurses, "may not call itself. Write it as a loop"),
    (gives_unlike_things, "a 1-D array of float64 on one path, and a number on another"),
    (changes_what_it_listed, "another name"),
    (lambda x: np.random.normal() + x[0], "no random numbers"),
    (lambda x: np.linalg.eig(x), r"<lambda>, line \d+: `np.linalg.eig\(x\)`: eig has no version"),
    (lambda x: x.std(where=x > 0), "takes no where"),
    (lambda x: x[0] is np.nan, "np.isnan"),
    (lambda x: x[0.5], "a float cannot be an index"),
    (lambda x: open("file"), "open has no version"),
    (lambda x: x.values[0], "AttributeError: .* NumPy arrays .* for every line"),
    (lambda x: (x[0], x[1]), "a tuple of 2 for one cell. List each output"),
    (eval("lambda x: x[0]"), "source .* cannot be read"),
]


@pytest.mark.parametrize(("function", "message"), REFUSALS)
def test_what_would_differ_from_python_is_refused(function, message):
    with pytest.raises(halocline.Unsupported, match=message):
        run(function, series(float))


def masks_cells(t, rh):
    out = np.full_like(t, np.nan)
    is_warm = t > 1
    out[is_warm] = np.sqrt(t[is_warm]) * rh[is_warm]
    out[t < 0] = 0
    return out


def loops_over_lines(x):
    rows, length = x.shape
    out = np.full((rows, length), np.nan)
    for row in range(rows):
        if np.isnan(x[row, 0]):
            continue
        total = 0.0
        for day in range(length):
            out[row, day] = total = total / 2 + x[row][day]
    return out


def reshapes_its_lines(x):
    flat = x.reshape(-1, x.shape[-1])
    out = np.empty_like(flat)
    for index in np.ndindex(flat.shape[:-1]):
        out[index] = np.sort(flat[index])
    return out.reshape(x.shape)


def loops_with(work):
    def loop(x):
        out, shared = np.zeros(x.shape), np.zeros(x.shape[-1])
        for row in range(len(x)):
            out[row] = work(x, row, out, shared)
        return out

    return loop


def carries_between_lines(x):
    out, total = np.zeros(x.shape), 0.0
    for row in range(len(x)):
        out[row] = total = total + x[row, 0]
    return out


def stops_at_some_line(x):
    out = np.zeros(x.shape)
    for row in range(len(x)):
        if x[row, 0] > 2:
            break
        out[row] = 1
    return out


def test_dates_give_numpys_months():
    days = np.arange(-150_000, 150_000, 7)

    inputs = np.datetime64("1970-01-01") + days
    (found,) = run(lambda it: it.astype("datetime64[M]").astype(int), inputs, is_vectorized=False)
    np.testing.assert_array_equal(found, inputs.astype("datetime64[M]").astype(int))


def test_whole_arrays_are_taken_where_each_line_has_a_certain_meaning():
    x, y = series(float), series(float, seed=1)
    cells = x.ravel(), y.ravel()
    np.testing.assert_array_equal(
        run(masks_cells, *cells, is_vectorized=False)[0], masks_cells(*cells)
    )
    for function in (
        lambda x: x - x.max(axis=-1, keepdims=True),
        lambda x: np.cumsum(x[:, ::-1], axis=1) / x[..., :1],
        lambda x: np.apply_along_axis(np.sort, -1, x) + np.zeros(x.shape) + np.arange(x.shape[-1]),
        loops_over_lines,
        reshapes_its_lines,
        loops_with(lambda x, row, out, shared: (x * 2)[row] + shared),
        lambda x: np.concatenate([x.T[1:], x.T[:1]]).T,
        lambda x: sum(k * np.roll(x, k, -1) for k in range(3)),
        lambda x: np.stack([x[..., k] for k in range(12)], -1),
    ):
        (found,) = run(function, x, outputs=[("n",)], is_vectorized=False)
        np.testing.assert_array_equal(found, function(x))


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x - x.mean(),
        lambda x: x / len(x),
        lambda x: x - x[0],
        lambda x: x[::-1],
        lambda x: np.cumsum(x, axis=0),
        lambda x: x if x.any() else -x,
        lambda x: x - x.max(axis=-1),
        lambda x: x * x.shape[0],
        lambda x: x.T,
        lambda x: x.reshape(x.shape[::-1]).T,
        lambda x: x * (len(x) > 3),
        lambda x: x + x.size,
        carries_between_lines,
        stops_at_some_line,
        loops_with(lambda x, row, out, shared: x[row - 1]),
        loops_with(lambda x, row, out, shared: x[:, row]),
        loops_with(lambda x, row, out, shared: row if row else 0),
        loops_with(lambda x, row, out, shared: np.add(shared, x[row], out=shared)),
        loops_with(lambda x, row, out, shared: np.add(out, x[row], out=out)[row]),
        lambda x: math.sqrt(x),
    ],
)
def test_whole_arrays_are_refused_where_lines_would_depend_on_each_other(function):
    with pytest.raises(halocline.Unsupported, match="vectorize=True"):
        run(function, series(float), outputs=[("n",)], is_vectorized=False)


def test_lambdas_on_one_line_are_told_apart():
    first, second, third = lambda x: x + 1, lambda x: x * 5, (lambda k: lambda x: x - k)(2)
    assert [run(it, np.array([3.0]))[0][0] for it in (first, second, third)] == [4, 15, 1]


def test_a_file_that_changed_after_its_import_is_refused(tmp_path):
    path, names = tmp_path / "edited.py", {}
    path.write_text("def double(x):\n    return x * 3\n")
    exec(compile("def double(x):\n    return x * 2\n", path, "exec"), names)
    with pytest.raises(halocline.Unsupported, match="has changed since it was defined"):
        run(names["double"], np.ones(2))


def test_an_exit_fails_only_its_line_and_is_no_exception():
    def checked(pressure):
        try:
            if pressure < 0:
                sys.exit(f"a pressure of {pressure}")
        except Exception:
            return 0
        return pressure + 1

    assert run(checked, np.array([2.0]))[0] == 3
    with pytest.raises(halocline.Invalid, match=r"checked, line \d+: SystemExit: a pressure of -2"):
        run(checked, np.array([2.0, -2.0]))


def test_an_integer_that_python_would_let_grow_fails():
    def grows(x):
        total = 1
        for _ in range(70):
            total += total
        return total > 0

    with pytest.raises(halocline.Invalid, match=r"grows, line \d+"):
        run(grows, np.ones(2))
