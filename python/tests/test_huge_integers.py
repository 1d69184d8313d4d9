"""An integer of over 64 bits does not silently become a float."""

import numpy as np
import pytest

import halocline
from support import fresh


def test_it_is_compared_exactly_or_refused(client: halocline.Client) -> None:
    high = client.put(fresh(), np.array([2**64 - 1], "u8"))
    low = client.put(fresh(), np.array([-(2**63)], "i8"))
    assert ((high < 2**64) & (high != 2**64) & (low > -(2**63) - 1) & (low < 10**400)).item()
    assert (high / 2**64).item() == 1
    assert (low.astype(float) * 2**64).item() == -(2.0**127)
    with pytest.raises(halocline.Invalid, match="does not fit in uint64"):
        high * 2**64
    with pytest.raises(halocline.Invalid, match="does not fit in int64"):
        low.where(low > 0, 2**64)
