"""The methods of plans that sort, which are functions like any user's."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np

from .._seams import Seams, seams_for
from ..plan import Plan
from .apply import apply_ufunc, outputs_of, translation
from .library.order import line_ranks
from .translation import Call, Input


def sort(line: Any) -> Any:
    return np.sort(line)


def rank(line: Any, pct: bool) -> Any:
    is_missing = np.isnan(line)
    ranks = np.where(is_missing, np.nan, line_ranks(line))
    return ranks / (len(line) - is_missing.sum()) if pct else ranks


def median(window: Any, least: int) -> Any:
    cells = window[~np.isnan(window)]
    return np.median(cells) if len(cells) >= least else np.nan


def along(function: Any, plan: Plan, dim: str, **named: Any) -> Plan:
    """A function of each line that gives as many cells, in the array's own order of dimensions."""
    cores = [[dim]]
    result: Plan = apply_ufunc(
        function, plan, input_core_dims=cores, output_core_dims=cores, vectorize=True, kwargs=named
    )
    return result.transpose(*plan.dims)


def rolling_median(
    plan: Plan, axes: Mapping[str, Mapping[str, int]], least: int, seams: Seams | None
) -> Plan:
    """`axes` has the `rolling` step's `window`, `center` and `periodic` for each dimension."""
    floats = plan if plan.dtype.kind == "f" else plan.astype(float)
    sizes = {dim: it["window"] for dim, it in axes.items()}
    window = Input("the window", floats.dtype, tuple(sizes))
    call = Call(median, [window], {"least": least}, [()], dtypes=[floats.dtype], sizes=sizes)
    edges = {dim: "periodic" if it["periodic"] else "missing" for dim, it in axes.items()}
    trailing = [dim for dim, it in axes.items() if not it["center"]]
    made = translation(call, {})
    across = seams_for(floats, seams)
    return outputs_of(made, [floats], sizes=sizes, edges=edges, trailing=trailing, **across)[0]
