"""A histogram is refused if the last dimension that it reduces has over 16,777,216 cells.
Trigger: `halocline.histogram` of 20,000,000 observations along one dimension.
Expected: NumPy's counts. Got: Invalid, "each result would need 20000000 cells at once ...
reduce over fewer dimensions".
The control uploads the same cells as 20 rows.
"""

import numpy as np
from kit import CONTROL, Cluster, run

import halocline


def main():
    client = Cluster(5).connect()
    cells, edges = np.random.default_rng(0).integers(0, 16, 20_000_000).astype("f4"), np.arange(17)
    stored = client.put("obs", cells.reshape(20, -1) if CONTROL else cells)
    try:
        got = halocline.histogram(stored, bins=edges).values
    except halocline.HaloclineError as error:
        print("got", repr(error))
        return True
    return not np.array_equal(got, np.histogram(cells, edges)[0])


run(main)
