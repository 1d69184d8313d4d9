"""Reading cells. The Rust client decodes them straight into the result."""

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._session import Json, Session


def read(session: Session, array: Json, box: tuple[range, ...]) -> NDArray[Any]:
    """The cells of a box of one version."""
    cells = np.empty([len(axis) for axis in box], array["dtype"])
    session.read(array, box, cells)
    return cells if sys.byteorder == "little" else cells.byteswap(inplace=True)
