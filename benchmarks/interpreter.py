"""Times the nodes' interpreter against numba, on one core and with no cluster.

    python interpreter.py [NAME ...]

Each function is written as an analyst would write it for numba, and both run it on the same lines,
which lie one after another in memory. Times are CPU nanoseconds for each cell of the first input,
as the best of several rounds that take turns.
"""

import json
import math
import sys
import time
from collections.abc import Callable
from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from halocline._functions.translation import Call, Input, translate
from halocline._native import library

ROUNDS = 9

Cells = NDArray[Any]


def dew_point(t: float, humidity: float) -> float:
    g = math.log(humidity / 100.0) + 17.625 * t / (243.04 + t)
    return 243.04 * g / (17.625 - g)


def wet_bulb(t: float, humidity: float) -> float:
    """By Newton's method, so cells take different numbers of turns."""
    vapour = 0.061094 * humidity * math.exp(17.625 * t / (243.04 + t))
    guess = t
    for _ in range(30):
        full = 6.1094 * math.exp(17.625 * guess / (243.04 + guess))
        slope = full * 4283.58 / (243.04 + guess) ** 2 + 0.66
        step = (full - 0.66 * (t - guess) - vapour) / slope
        guess -= step
        if not abs(step) > 1e-4:
            break
    return guess


def heat_index(t: float, humidity: float) -> float:
    f = 1.8 * t + 32.0
    simple = 0.5 * (f + 61.0 + (f - 68.0) * 1.2 + humidity * 0.094)
    if simple + f < 160.0:
        return simple
    index = -42.379 + 2.04901523 * f + 10.14333127 * humidity - 0.22475541 * f * humidity
    index += -6.83783e-3 * f * f - 5.481717e-2 * humidity * humidity
    index += (1.22874e-3 * f + 8.5282e-4 * humidity - 1.99e-6 * f * humidity) * f * humidity
    if humidity < 13.0 and 80.0 < f < 112.0:
        index -= (13.0 - humidity) / 4.0 * math.sqrt((17.0 - abs(f - 95.0)) / 17.0)
    return index


def soil_water(rain: Cells, demand: Cells) -> Cells:
    stored, water = np.empty(len(rain)), 75.0
    for day in range(len(rain)):
        water = min(water + rain[day], 150.0)
        water -= demand[day] * min(water / 100.0, 1.0)
        if water < 0.0:
            water = 0.0
        stored[day] = water
    return stored


def heat_waves(sst: Cells, threshold: Cells) -> float:
    total, excess, days = 0.0, 0.0, 0
    for day in range(len(sst)):
        if sst[day] > threshold[day]:
            days += 1
            excess += sst[day] - threshold[day]
        else:
            if days >= 5:
                total += excess
            days, excess = 0, 0.0
    return total


def mixed_layer(density: Cells, depth: Cells) -> float:
    if math.isnan(density[0]):
        return math.nan
    limit = density[0] + 0.03
    for k in range(1, len(density)):
        if density[k] > limit:
            part = (limit - density[k - 1]) / (density[k] - density[k - 1])
            return float(depth[k - 1] + part * (depth[k] - depth[k - 1]))
    return math.nan


def sen_slope(y: Cells) -> float:
    slopes, count = np.empty(len(y) * (len(y) - 1) // 2), 0
    for i in range(len(y) - 1):
        for j in range(i + 1, len(y)):
            if not math.isnan(y[j] - y[i]):
                slopes[count] = (y[j] - y[i]) / (j - i)
                count += 1
    return float(np.median(slopes[:count])) if count else math.nan


def mann_kendall(y: Cells) -> float:
    score = 0.0
    for i in range(len(y) - 1):
        for j in range(i + 1, len(y)):
            if y[j] > y[i]:
                score += 1.0
            elif y[j] < y[i]:
                score -= 1.0
    return score


def correlation(x: Cells, y: Cells) -> float:
    a, b = x - x.mean(), y - y.mean()
    return float((a * b).sum() / np.sqrt((a * a).sum() * (b * b).sum()))


def insertion_median(y: Cells) -> float:
    """The worst case, in which every line goes its own way through its own cells."""
    own = y.copy()
    for i in range(1, len(own)):
        cell, j = own[i], i
        while j > 0 and own[j - 1] > cell:
            own[j] = own[j - 1]
            j -= 1
        own[j] = cell
    return float(own[len(own) // 2])


def cases() -> dict[str, tuple[Callable[..., Any], list[Cells]]]:
    """Each input has a line for each index of its first axis, or one that all share."""
    rng = np.random.default_rng(1)

    def with_land(cells: Cells) -> Cells:
        cells[np.arange(len(cells)) % 400 < 120] = np.nan
        return cells

    air = [with_land(rng.uniform(-15, 42, 200_000)), rng.uniform(5, 100, 200_000)]
    rain = rng.exponential(9, (512, 365)) * (rng.random((512, 365)) < 0.4)
    season = 3 * np.sin(np.arange(14_600) * 2 * np.pi / 365)[None]
    weather = np.repeat(rng.normal(size=(144, 1460)), 10, 1) + rng.normal(0, 0.2, (144, 14_600))
    depth = np.cumsum(np.linspace(1, 40, 50))[None]
    density = 1025 + 0.002 * np.maximum(depth - rng.lognormal(4.3, 0.8, (8192, 1)), 0)
    years = rng.normal(size=(2048, 40)) + 0.02 * np.arange(40)
    gappy = np.where(rng.random(years.shape) < 0.05, np.nan, years)
    months = rng.normal(size=(2, 1024, 240))
    return {
        "dew point": (dew_point, air),
        "wet bulb": (wet_bulb, air),
        "heat index": (heat_index, air),
        "soil water, 365 days": (soil_water, [rain, rng.uniform(0, 6, rain.shape)]),
        "heat waves, 14,600 days": (heat_waves, [(season + weather).astype("f4"), season + 1.2]),
        "mixed layer, 50 levels": (mixed_layer, [with_land(density), depth]),
        "Sen's slope, 40 years": (sen_slope, [gappy]),
        "Sen's slope, 240 months": (sen_slope, [months[0, :128]]),
        "Mann-Kendall, 240 months": (mann_kendall, [months[0, :256]]),
        "correlation, 240 months": (correlation, [*months]),
        "insertion sort, 40 years": (insertion_median, [years]),
    }


def with_numba(function: Callable[..., Any], inputs: list[Cells], room: Cells) -> Callable[[], Any]:
    one = numba.njit(function, error_model="numpy")

    def of_one(results: Cells, x: Cells) -> None:
        for line in range(len(x)):
            results[line] = one(x[line])

    def of_two(results: Cells, x: Cells, y: Cells) -> None:
        step = int(len(y) > 1)
        for line in range(len(x)):
            results[line] = one(x[line], y[line * step])

    every = numba.njit(of_one if len(inputs) == 1 else of_two, error_model="numpy")
    return lambda: every(room, *inputs)


def with_halocline(function: Any, inputs: list[Cells], room: Cells) -> Callable[[], Any]:
    given = [Input(f"x{k}", it.dtype, ("n",)[: it.ndim - 1]) for k, it in enumerate(inputs)]
    call = Call(numba.njit(function, error_model="numpy"), given, {}, [("n",)[: room.ndim - 1]])
    program, cells = json.dumps(translate(call).program), [it.tobytes() for it in inputs]
    return lambda: library().run_program(program, inputs[0].shape[1:], len(room), cells)[0]


def nanoseconds(work: Callable[[], Any]) -> int:
    start = time.thread_time_ns()
    work()
    return time.thread_time_ns() - start


def main() -> None:
    print(f"{'':28}{'numba':>10}{'Halocline':>10}{'ratio':>8}")
    ratios = []
    for name, (function, inputs) in cases().items():
        if sys.argv[1:] and not any(word in name for word in sys.argv[1:]):
            continue
        room = np.empty((len(inputs[0]), *np.shape(function(*(it[0] for it in inputs)))))
        runs = with_numba(function, inputs, room), with_halocline(function, inputs, room)
        runs[0]()
        np.testing.assert_allclose(np.frombuffer(runs[1]()), room.ravel(), 1e-9, 1e-9, err_msg=name)
        rounds = np.array([[nanoseconds(run) for run in runs] for _ in range(ROUNDS)])
        theirs, ours = rounds.min(0) / inputs[0].size
        ratios.append(ours / theirs)
        print(f"{name:28}{theirs:10.2f}{ours:10.2f}{ours / theirs:8.2f}")
    print(f"{'geometric mean':48}{np.exp(np.mean(np.log(ratios))):8.2f}")


if __name__ == "__main__":
    main()
