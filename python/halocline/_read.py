"""Reading cells: a box is cut into pieces, which are fetched in parallel into the result."""

import math
import sys
from collections.abc import Iterator
from http.client import HTTPResponse, IncompleteRead
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._session import Json, Session, in_parallel, route

Box = tuple[range, ...]

PIECE_BYTES = 16 << 20
#: Tiles span several steps of the first axis, so thinner pieces would decode each many times.
PIECE_STEPS = 32


def read(session: Session, array: Json, box: Box) -> NDArray[Any]:
    """The cells of a box of one version."""
    cells = np.empty([len(axis) for axis in box], array["dtype"])
    pieces = list(_split(box, PIECE_BYTES // cells.itemsize))

    def fetch(piece: Box) -> None:
        ranges = ",".join(f"{axis.start}:{axis.stop}" for axis in piece)
        target = route("arrays", array["name"], "cells", version=array["version"], box=ranges)
        pairs = zip(piece, box, strict=True)
        view = cells[tuple(slice(a.start - b.start, a.stop - b.start) for a, b in pairs) or ...]
        prefer = session.shuffled() if len(pieces) > 1 else ()
        session.send("GET", target, None, lambda response: _fill(view, response), prefer=prefer)

    in_parallel(fetch, pieces)
    return cells if sys.byteorder == "little" else cells.byteswap(inplace=True)


def _split(box: Box, most_cells: int) -> Iterator[Box]:
    """Pieces that are each at most PIECE_STEPS contiguous runs of the box."""
    if math.prod(map(len, box)) <= most_cells:
        yield box
        return
    inner = (axis for axis in range(1, len(box)) if len(box[axis]) > 1)
    axis = 0 if len(box[0]) > PIECE_STEPS else next(inner, 0)
    # Tiles mostly start at round numbers, and a tile that is cut is decoded once for each piece.
    first, last = box[axis][0], box[axis][-1]
    step = 1 << (first ^ last).bit_length() - 1
    middle = last // step * step - first
    for half in (box[axis][:middle], box[axis][middle:]):
        yield from _split((*box[:axis], half, *box[axis + 1 :]), most_cells)


def _fill(view: NDArray[Any], response: HTTPResponse) -> None:
    if not view.flags.c_contiguous:
        for step in view:
            _fill(step, response)
        return
    rest = view.data.cast("B")
    while rest:
        count = response.readinto(rest)
        if count == 0:
            raise IncompleteRead(b"", len(rest))
        rest = rest[count:]
