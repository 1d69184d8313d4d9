"""A stored dataset cannot be read into xarray if two variables spell one unit differently. 0.4.0
reads it.

The control spells both alike.
"""

import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def main():
    client = Cluster(5).connect()
    made = lambda units: xr.DataArray(
        [1.0, 1, 1], {"lat": ("lat", [1.0, 2, 3], {"units": units})}, ["lat"]
    )
    a, b = (
        client.put("a", made("degrees_north")),
        client.put("b", made("degrees_north" if CONTROL else "degree_north")),
    )
    (a + b).compute()  # The cluster takes them for the same.
    stored = halocline.Dataset({"a": a, "b": b}).store("both")
    try:
        stored.compute()
    except halocline.Invalid as cause:
        print(cause)
        return True
    return False


run(main)
