"""When a selection may be read whole into memory, because NumPy or a user asks for its cells."""

import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import numpy as np

from .errors import Invalid

#: The most that is read without `read` being called. The cluster has this limit on `compute`.
MOST_BYTES = 1 << 30
#: The functions of xarray that must not be given a plan.
BY_POSITION = {"apply_ufunc", "dot", "cov", "corr", "cross"}
#: What does the work of some of its calls on the cluster.
ON_THE_CLUSTER = {
    "apply_ufunc": "use halocline.apply_ufunc",
    "where": "use halocline.where",
    "dot": "use halocline.dot",
    "cov": "use halocline.cov",
    "corr": "use halocline.corr",
}


def check_small(size: int) -> None:
    if size > MOST_BYTES:
        raise Invalid(
            f"the cells take {size:,} bytes, which is past the limit of {MOST_BYTES >> 30} GiB; "
            "select less, or use to_xarray(), which is lazy, or read(), which has no limit"
        )


def check_not_for_xarray() -> None:
    """Refuses to give bare cells to xarray, which would match their axes by position.

    It treats every object but its own so, and offers no hook. Its constructors, `copy` and
    the engine are told the names.
    """
    frame: FrameType | None = sys._getframe(2)
    called = set()
    while frame and (package := _package(frame)) in ("numpy", "pandas", "dask", "xarray"):
        if package == "xarray":
            called.add(frame.f_code.co_name)
        frame = frame.f_back
    if called and called.isdisjoint({"__init__", "copy", "open_dataset"}):
        raise Invalid(
            "xarray would match a stored array's axes by position; give it to_xarray(), or for "
            "xarray.where use halocline.where"
        )


def takes_by_position(frame: FrameType) -> bool:
    """Whether this frame, which asks for a plan's class, is of a function that ignores its names.

    `apply_ufunc` hands a plan to the user's function as it is, so nothing later shows who called.
    """
    function = frame.f_code.co_qualname.partition(".")[0]
    return function in BY_POSITION and _package(frame) == "xarray"


def refusal_of(frame: FrameType) -> Invalid:
    """The refusal of the user's call that has led to this frame of xarray."""
    called = frame.f_code.co_name
    while frame.f_back and _package(frame := frame.f_back) == "xarray":
        # A local function is only a decorator's wrapper.
        called = called if "<locals>" in frame.f_code.co_qualname else frame.f_code.co_name
    instead = f"; or, on the cluster, {ON_THE_CLUSTER[called]}" if called in ON_THE_CLUSTER else ""
    return Invalid(
        f"xarray's {called} would take the axes of a stored array or a plan by position; give it "
        f"to_xarray() or compute(){instead}"
    )


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


class NumpyFunctions:
    """An `__array_function__` that only NumPy sees, which looks for one on the class.

    `array_equal` takes any failure to read its arguments for a difference, so they are read first.
    xarray looks on the object, and would take one that had it for an array in memory.
    """

    def __get__(self, plan: object, kind: type) -> Callable[..., Any]:
        if plan is not None:
            raise AttributeError("__array_function__")
        return _call_numpy


def _call_numpy(_: object, function: Any, types: Any, arguments: Any, named: Any) -> Any:
    if function in (np.array_equal, np.array_equiv):
        arguments = (*map(np.asarray, arguments[:2]), *arguments[2:])
        named = {k: np.asarray(it) if k in ("a1", "a2") else it for k, it in named.items()}
    return np.empty(0).__array_function__(function, (np.ndarray,), arguments, named)
