"""Small cases that users have seen other chunked-array systems get wrong."""

from collections.abc import Callable, Sequence

import numpy as np
import pytest

import halocline
from support import N, assert_same, fresh, run

B = 2.0**24


@pytest.mark.parametrize(
    ("values", "chunk", "operation", "expected"),
    [
        # A fill crosses chunks that are all missing, or one cell long.
        ([1, N, N, N, N, N], 2, lambda a: a.ffill("t"), [1] * 6),
        ([1, N, N, 4], 1, lambda a: a.bfill("t"), [1, 4, 4, 4]),
        # A sum is rounded once, and not at every chunk.
        ([B, 1, 1, 1], 2, lambda a: a.cumsum("t"), [B, B, B + 2, B + 4]),
        # Land stays land, unless asked otherwise.
        ([N, N, N], 2, lambda a: a.cumsum("t"), [N, N, N]),
        ([N, 2, N, 3, 1], 2, lambda a: a.cumsum("t"), [N, 2, 2, 5, 6]),
        ([N, N, N], 2, lambda a: a.cumsum("t", "zero"), [0, 0, 0]),
        ([N, 2, N, 3, 1], 2, lambda a: a.cumsum("t", "zero"), [0, 2, 2, 5, 6]),
        # A selection leaves some chunks with no cells.
        ([9, 9, 9, 1, 2, 3, 9], 2, lambda a: a.isel(t=slice(3, 6)).cumsum("t"), [1, 3, 6]),
    ],
)
def test_scans_cross_chunks(
    client: halocline.Client,
    values: Sequence[float],
    chunk: int,
    operation: Callable[[halocline.Array], halocline.Plan],
    expected: Sequence[float],
) -> None:
    array = client.put(fresh(), np.array(values, np.float32), ["t"], [chunk])
    assert_same(run(operation(array)).read(), np.array(expected, np.float32))


def test_an_empty_chunk_is_refused(client: halocline.Client) -> None:
    with pytest.raises(halocline.Invalid, match="chunk length"):
        client.put(fresh(), [1, 2, 3], ["t"], [0])


def test_a_halo_may_be_wider_than_a_chunk(client: halocline.Client) -> None:
    values = np.arange(11.0)[None] ** 2
    thin = client.put(fresh(), values, ["y", "x"], [1, 5])
    whole = client.put(fresh(), values, ["y", "x"], [1, 11])
    result = run(thin.smooth(["y", "x"], passes=7))
    assert result.chunks == (1, 5)
    assert_same(result.read(), run(whole.smooth(["y", "x"], passes=7)).read())


def test_longitude_wraps_while_latitude_does_not(client: halocline.Client) -> None:
    array = client.put(fresh(), [[1.0, 2.0, 3.0, 4.0]], ["lat", "lon"], [1, 2])
    result = run(array.smooth(["lat", "lon"], periodic="lon"))
    assert_same(result.read(), np.array([[7, 6, 9, 8]]) / 3)


def test_two_hundred_thousand_chunks(client: halocline.Client) -> None:
    ones = np.ones((20_000, 2, 5), np.float32)
    array = client.put(fresh(), ones, ["time", "lat", "lon"], [1, 1, 1])
    job = array.cumsum("time").submit(fresh())
    assert_same(job.result().read(), ones.cumsum(0))
    assert job.stats["chunks_total"] == 200_000

    mean = array.smooth(["lat", "lon"], periodic=["lat", "lon"])
    assert_same(run(mean).read(), ones)
    subset = mean.isel(time=slice(100, 101)).submit(fresh(), reuse=False)
    assert_same(subset.result().read(), ones[:1])
    assert (subset.stats["chunks_total"], subset.stats["bricks_total"]) == (10, 1)
