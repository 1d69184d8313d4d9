"""`map_window`: a function of the cells around each cell."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from .._builder import in_cells
from .._moving import concat
from .._seams import Seams, seams_for
from .._windows import Edge, edge_rules
from ..errors import Invalid
from ..plan import Plan
from . import calls, decorated, kinds, ops, shapes
from .apply import outputs_of, translation
from .translation import Call, Input, name_of
from .versions import Primitive

#: The dimension along which several arrays are joined, since a window has one input.
ARRAYS = "arrays of map_window"


def map_window(
    func: Callable[..., Any],
    *arrays: Plan,
    window: Mapping[str, int],
    edges: Edge | Mapping[str, Edge] = "missing",
    kwargs: Mapping[str, Any] | None = None,
    seams: Seams | None = None,
) -> Any:
    """Runs a Python function on the cells around each cell, on the cluster.

    >>> plan = halocline.map_window(np.nanmedian, sst, window={"lat": 3, "lon": 3})

    Args:
        func: It gets a window of each array, as floats, and returns a number. If it returns a
            tuple, the call gives a tuple of plans.
        *arrays: Plans or stored arrays, with the same dimensions and coordinates.
        window: The width along each dimension, in the order of the window's axes. The cell itself
            is at index `width // 2`.
        edges: What lies beyond the array, for all dimensions or by name, as in `Plan.stencil`.
        kwargs: For `func`.
        seams: How the grid's edges meet, for all the arrays alike.
    """
    if not arrays or not all(isinstance(it, Plan) for it in arrays):
        raise Invalid("map_window takes a function, and then plans or stored arrays")
    if not isinstance(window, Mapping) or not window:
        raise Invalid('window needs dimensions and widths, as in {"lat": 3, "lon": 3}')
    for width in window.values():
        if not isinstance(in_cells("a window", width), int | np.integer) or width < 1:
            raise Invalid(f"a window's width is a whole number from 1, not {width!r}")
    sizes, rules = {dim: int(it) for dim, it in window.items()}, edge_rules(edges, list(window))
    floats = [it if it.dtype.kind == "f" else it.astype(float) for it in arrays]
    types, whole, function = [it.dtype for it in floats], floats[0], func
    if len(floats) > 1:
        if any(set(it.dims) != set(whole.dims) for it in floats):
            raise Invalid("the arrays need the same dimensions; use broadcast_like")
        whole, function = concat(floats, ARRAYS), _on_parts(func, types)
        sizes, rules = {ARRAYS: len(floats), **sizes}, {ARRAYS: "missing", **rules}
    given = [Input("the window", np.result_type(*types), tuple(sizes))]
    call = Call(function, given, kwargs or {}, [()], sizes=sizes, is_open=True, name=name_of(func))
    results = outputs_of(
        translation(call, {}), [whole], sizes=sizes, edges=rules, **seams_for(whole, seams)
    )
    results = [it.isel({ARRAYS: len(floats) // 2}) if len(floats) > 1 else it for it in results]
    return tuple(results) if len(results) > 1 else results[0]


def _on_parts(function: Callable[..., Any], types: list[np.dtype[Any]]) -> Primitive:
    def call(joined: Any, /, **named: Any) -> Any:
        parts = [shapes.part(joined, [ops.constant("int64", k)]) for k in range(len(types))]
        own = map(decorated.converted, parts, map(kinds.of_dtype, types))
        return calls.call(function, list(own), named)

    return Primitive(call)
