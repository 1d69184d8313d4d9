"""Compares samples of an output with plain NumPy."""

import numpy as np

from .data import Box, Cells, sides_of, whole
from .tuned import Job, read

# A float32 sum of 160,000 cells, in any order, stays within this.
SUM_TOLERANCE = 1e-3
MEAN_TOLERANCE = 1e-6


def check(job: Job, times: int | None = None) -> None:
    """Raises unless three planes of a smoothing, or a pencil of a scan, are right."""
    sides = sides_of(job.window)
    if job.name != "smooth":
        # Whole chunks are read fastest, so take the last one of each plane and crop it.
        chunk = zip(sides[1:], job.source.open().chunks[1:], strict=True)
        first = slice(0, min(times or sides[0], sides[0]))
        _check_scan(job, (first, *(slice(max(0, n - c), n) for n, c in chunk)))
        return
    for time in (0, sides[0] // 2, sides[0] - 1):
        box = (slice(time, time + 1), *whole(sides[1:]))
        expected = _smoothed(read(job, box), job.wrap)
        np.testing.assert_allclose(job.output.read(box), expected, rtol=MEAN_TOLERANCE)


def _check_scan(job: Job, box: Box) -> None:
    cells, found = (part[:, -1, -2:, -64:] for part in (read(job, box), job.output.read(box)))
    if job.name == "cumsum":
        # Before the first value, xarray writes 0 and the tuned job leaves the cell missing.
        expected = np.nancumsum(cells, axis=0, dtype=np.float64)
        np.testing.assert_allclose(np.nan_to_num(found), expected, rtol=SUM_TOLERANCE)
    elif job.name == "cummax":
        np.testing.assert_array_equal(found, np.fmax.accumulate(cells, axis=0))
    else:
        times = np.arange(len(cells)).reshape(-1, 1, 1) * ~np.isnan(cells)
        latest = np.maximum.accumulate(times, axis=0)
        np.testing.assert_array_equal(found, np.take_along_axis(cells, latest, axis=0))


def _smoothed(cells: Cells, wrap: bool) -> Cells:
    framed = np.pad(cells, ((0, 0), (0, 0), (1, 1), (1, 1)), constant_values=np.nan)
    if wrap:
        framed[..., 1:-1, 0], framed[..., 1:-1, -1] = cells[..., -1], cells[..., 0]
    inside, before, after = slice(1, -1), slice(None, -2), slice(2, None)
    around = ((before, inside), (after, inside), (inside, before), (inside, after))
    taps = np.stack([framed[..., lat, lon] for lat, lon in around])
    mean = (cells + np.nansum(taps, axis=0)) / (1 + np.sum(~np.isnan(taps), axis=0))
    return np.asarray(mean, np.float32)
