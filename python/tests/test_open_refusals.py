"""Known issues in which a sound request is refused."""

import numpy as np
import pytest

import halocline
from support import fresh


@pytest.mark.xfail(reason="it takes nine bytes a step of the plan's limit, not eight", strict=True)
def test_a_running_integral_takes_the_longest_axis(client: halocline.Client) -> None:
    ones = client.put(fresh(), np.ones(500_000), dims=["time"], chunks=[1000])
    assert ones.cumulative_integrate("time").compute()[-1] == 499_999
