"""Functions that once gave another answer than Python's without a word."""

import json
import math

import numpy as np
import pytest
from scipy import interpolate, ndimage, signal, special, stats

import halocline
from functions import assert_as_in_python, run, series
from halocline._functions.translation import Call, Input, translate
from halocline._native import library
from needs import NEWEST

pytestmark = NEWEST
STEPS = np.arange(12.0)


def finds_the_first_rise(x):
    try:
        return next(k for k in range(len(x)) if x[k + 1] > x[k])
    except (IndexError, StopIteration):
        return -1


def stops_before_a_bad_item(x):
    try:
        return any(math.log(it) > -9 for it in x), all(math.sqrt(it) < 0 for it in x)
    except ValueError:
        return False, True


def scales_under_a_diagonal(x):
    matrix = np.outer(x, x)
    first, second = np.diag(matrix), matrix.diagonal(1)
    matrix /= 2
    return first, second


def changes_what_was_broadcast(x):
    rows = np.broadcast_to(x, (2, len(x)))
    grid, _ = np.meshgrid(x, x)
    grid[0] = x[0] = 99
    return rows[1], grid[1]


def changes_what_objects_hold(x):
    mask, terms = x > 3, x[:3].copy()
    masked, polynomial = np.ma.array(x, mask=mask), np.poly1d(terms)
    mask[:], terms[-1] = False, 5
    return masked.count(), polynomial(0.0)


@pytest.mark.parametrize(
    "function",
    [
        finds_the_first_rise,
        stops_before_a_bad_item,
        scales_under_a_diagonal,
        changes_what_was_broadcast,
        changes_what_objects_hold,
        lambda x: interpolate.interp1d(STEPS, x)(STEPS),
        lambda x: interpolate.interp1d(STEPS // 2, x, bounds_error=False)(STEPS / 2),
        lambda x: signal.fftconvolve(x, STEPS[:4], "same"),
        lambda x: signal.correlate(x, STEPS[:4], method="fft"),
        lambda x: signal.find_peaks(x, prominence=[1, 6])[0],
        lambda x: ndimage.gaussian_filter(x, 0),
        lambda x: ndimage.uniform_filter1d(x > 2, 4),
        lambda x: np.take(x, x > 2),
        lambda x: stats.linregress(np.ones(12), x).slope,
    ],
)
def test_these_give_what_python_gives(function):
    assert_as_in_python(function, series(float), tolerance=100)


def takes_two_items(x):
    items = filter(lambda it: it > 0, x)
    return next(items, 0.0) - next(items, 0.0)


def takes_an_item_each_turn(x):
    items, total = map(abs, x), 0.0
    for _ in range(len(x)):
        total += next(items)
    return total


def zips_once_for_two_loops(x):
    pairs = zip(x, x, strict=True)
    return np.sum([np.sum([a * b for a, b in pairs]) for _ in range(len(x))])


def changes_a_flat_copy(x):
    x[::2].ravel()[0] = 99
    return x[0]


def changes_a_contiguous_copy(x):
    np.ascontiguousarray(x[::2])[0] = 99
    return x[0]


def hands_on_a_lambda(x):
    try:
        return np.vectorize(lambda it: it + 1)(x)[0]
    except TypeError:
        return -1.0


@pytest.mark.parametrize(
    ("function", "why"),
    [
        (takes_two_items, "iterator is used twice"),
        (takes_an_item_each_turn, "iterator is used twice"),
        (zips_once_for_two_loops, "iterator is used twice"),
        (changes_a_flat_copy, "changed through another name"),
        (changes_a_contiguous_copy, "changed through another name"),
        (hands_on_a_lambda, "vectorize has no version"),
        (lambda x: np.sum(sum(np.fft.rfft(x.reshape(3, 4))).real ** 2), "as a sequence"),
        (lambda x: len(np.poly1d(x[:3])), "as a sequence"),
    ],
)
def test_these_are_refused_with_their_line(function, why):
    with pytest.raises(halocline.Unsupported, match=rf"line \d+: .*{why}"):
        run(function, series(float))


def test_whole_arrays_may_not_mark_cells_of_one_table():
    def counts_classes(x):
        is_seen = np.zeros(20)
        is_seen[x.astype(int)] = 1
        return x * is_seen.sum()

    with pytest.raises(halocline.Unsupported, match=r"is_seen.*vectorize=True"):
        run(counts_classes, STEPS, is_vectorized=False)


def test_a_whole_array_does_not_wrap_round_in_its_declared_type():
    cells = Input("x", np.dtype(float), (), frozenset(["line"]))
    call = Call(lambda x: (x > 2) * 300, [cells], {}, [()], ["line"], dtypes=[np.int8])
    program = json.dumps(translate(call).program)
    with pytest.raises(halocline.Invalid, match="300 does not fit in int8"):
        library().run_program(program, [], len(STEPS), [STEPS.tobytes()])


def test_a_file_in_which_only_an_indent_changed_is_refused(tmp_path):
    path, names = tmp_path / "edited.py", {}
    form = "def edited(x):\n if x > 2:\n  x += 1\n {}x *= 2\n return x\n"
    path.write_text(form.format(" "))
    exec(compile(form.format(""), path, "exec"), names)
    with pytest.raises(halocline.Unsupported, match="has changed since it was defined"):
        run(names["edited"], np.ones(2))


def shares_an_array_of_no_dimensions(x):
    total = other = np.zeros(())
    total += x[0]
    return other


def uses_a_zip_of_tuples_twice(x):
    pairs = zip((1, 2), (x[0], x[1]), strict=True)
    return len(list(pairs)) + len(list(pairs))


def stops_early_in_a_map(x):
    try:
        return next(map(math.sqrt, x))
    except ValueError:
        return -1.0


def prints_what_it_pops(x):
    items = [x[0], x[1]]
    print(items.pop())
    return items[-1]


def changes_its_own_array_of_no_dimensions(x):
    total = np.asarray(x[0])
    first = total.copy()
    for it in x:
        total += it
    return total, first


def prints_what_cannot_run(x):
    print(f"{x[0]:.2f}", x.tobytes(), dict.fromkeys(x, 1), sep=" ")
    return x[0]


def maps_before_it_tries(x):
    roots = map(math.sqrt, x)
    try:
        return max(roots)
    except ValueError:
        return -1.0


def counts_its_cells_first(x):
    cells = np.ma.masked_invalid(x)
    return np.ma.filled(cells.mean(), -1.0) if cells.count() else -1.0


WHOLES = np.arange(-4.0, 4.0, 0.5)


@pytest.mark.parametrize(
    "function",
    [
        stops_early_in_a_map,
        maps_before_it_tries,
        prints_what_it_pops,
        prints_what_cannot_run,
        changes_its_own_array_of_no_dimensions,
        counts_its_cells_first,
        lambda x: max(x, key=math.sqrt),
        lambda x: [len(a) * k for k, (a, _) in enumerate(zip((x, x[1:]), "ab", strict=True))],
        lambda x: sum(map(np.sum, (x, x.reshape(3, 4), 2))),
        lambda x: int((x > 2).astype("uint8").sum()) - 13,
        lambda x: np.diff((x > 2).astype("uint8").cumsum()) / (x > 2).astype("uint16").sum(),
        lambda x: special.beta(WHOLES[:, None], WHOLES + (x[0] > 99)),
        lambda x: special.betaln(WHOLES[:, None], WHOLES + (x[0] > 99)),
        lambda x: special.digamma(-0.0 * abs(x[0])),
        lambda x: stats.entropy(x - x[0] + x.mean()),
        lambda x: (stats.entropy(STEPS, x), stats.entropy(x, STEPS + 1)),
        lambda x: np.nanstd((x > 2).astype(int), ddof=12),
        lambda x: stats.spearmanr(np.where(x > 5, np.inf, x), STEPS, nan_policy="omit")[0],
        lambda x: np.poly1d([0, x[0], 1]).coeffs[0],
        lambda x: np.poly1d([0, 0, x[0]]).deriv()(2.0),
    ],
)
def test_these_give_pythons_values(function):
    assert_as_in_python(function, series(float), tolerance=100, checks_types=False)


def adds_to_its_argument(x):
    def add(total):
        for it in x:
            total += it

    add(total := np.zeros(()))
    return total


@pytest.mark.parametrize(
    ("function", "why"),
    [
        (shares_an_array_of_no_dimensions, "has another name"),
        (adds_to_its_argument, "has another name"),
        (uses_a_zip_of_tuples_twice, "iterator is used twice"),
    ],
)
def test_what_python_would_share_is_refused(function, why):
    with pytest.raises(halocline.Unsupported, match=rf"line \d+: .*{why}"):
        run(function, series(float))


def stops_early_in_a_filter(x):
    try:
        return next(filter(math.sqrt, x))
    except ValueError:
        return -1.0


def stops_early_in_a_generator(x):
    try:
        return next(enumerate(math.sqrt(it) for it in x))[1]
    except ValueError:
        return -1.0


def stops_early_in_a_helper(x):
    def first(items):
        for it in items:
            return it

    try:
        return first(math.sqrt(it) for it in x)
    except ValueError:
        return -1.0


def fills_with_a_masked_mean(x):
    cells = np.empty(3)
    cells[:] = np.ma.masked_invalid(x).mean()
    return cells.sum()


def adds_up_masked_extremes(x):
    total, cells = 0.0, np.zeros(3)
    for k in range(3):
        cells[k] = part = np.ma.masked_invalid(x[4 * k :]).max()
        total += part
    return 1.0 if total != 0 else 2.0, cells, float(total)


def gives_masked_or_none(x):
    least = np.ma.masked_invalid(x).min() if x[0] != np.rint(x[0]) else None
    return least is None, least is np.ma.masked, 1 if least else 2


@pytest.mark.parametrize(
    "use",
    [
        lambda it: 1 if it else 2,
        lambda it: 1 if np.isnan(it) else 2,
        lambda it: 1 if not np.isfinite(it) else 2,
        lambda it: 1 if it != 1 else 2,
        lambda it: 1 if np.isnan(abs(-it) * 2 + 1) else 2,
        lambda it: 1 if np.fmax(np.sqrt(it * it), 1.0) else 2,
        lambda it: math.isnan(it),
        lambda it: float(it or 5.0),
        lambda it: np.array([it, 1.0], float),
        lambda it: float(np.ma.filled(it - 1, -1.0)),
        lambda it: (np.ma.is_masked(it), it is np.ma.masked, np.ma.isMaskedArray(it)),
    ],
)
@pytest.mark.parametrize("dtype", ["float32", "int16"])
def test_a_masked_array_with_no_cells_reduces_to_masked(use, dtype):
    cells = series(dtype, gaps=False)
    cells[::2] = -1 - np.abs(cells[::2])
    assert_as_in_python(lambda x: use(np.ma.masked_where(x < 0, x).max()), cells)


def test_masked_passes_through_loops_and_branches_and_is_stored_as_nan():
    assert_as_in_python(adds_up_masked_extremes, series(float))
    assert_as_in_python(gives_masked_or_none, series(float))
    (found,) = run(lambda x: 2 * np.ma.masked_invalid(x).max(), cells := series("float32"))
    np.testing.assert_array_equal(found, 2 * np.fmax.reduce(cells, 1), strict=True)


@pytest.mark.parametrize(
    ("function", "remedy"),
    [
        (stops_early_in_a_helper, "write a for loop"),
        (stops_early_in_a_filter, "write a for loop"),
        (stops_early_in_a_generator, "write a for loop"),
        (lambda x: np.sum(x - np.ma.masked_invalid(x).mean()), "count"),
        (lambda x: np.where(np.ma.masked_invalid(x).max() > 0, 1, 2), "count"),
        (lambda x: max(np.ma.masked_invalid(x).min(), 0.0), "count"),
        (fills_with_a_masked_mean, "count"),
        (lambda x: (x > 2).astype("uint8").sum() - 12 < 0, "use int"),
    ],
)
def test_only_a_line_that_would_differ_fails(function, remedy):
    assert_as_in_python(function, STEPS[None] + 3, tolerance=100)
    with pytest.raises(halocline.Invalid, match=rf"line \d+: .*{remedy}"):
        run(function, series(float))
