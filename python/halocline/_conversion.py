"""When a selection may be read whole into memory, because NumPy or a user asks for its cells."""

import sys
from types import FrameType

from .errors import Invalid

#: The most that is read without `read` being called. The cluster has this limit on `compute`.
MOST_BYTES = 1 << 30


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


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
