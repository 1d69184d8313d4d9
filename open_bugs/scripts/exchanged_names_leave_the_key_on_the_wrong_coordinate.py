"""A job in place exchanges the names of two coordinates, and a step is then appended twice.

The key keeps its name, which is now the other coordinate's. The control gives it a new name.
"""

import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def casts(numbers, batches):
    labels = {"cast": ("obs", numbers), "batch": ("obs", batches)}
    return xr.DataArray([float(it) for it in numbers], labels, ["obs"])


def main():
    client = Cluster(5).connect()
    names = {"cast": "number"} if CONTROL else {"cast": "batch", "batch": "cast"}
    array = client.put("log", casts([1, 2], [10, 11]), key="cast")
    print(array.rename(**names).submit("log", overwrite=True).result().key)
    try:
        client.put("log", casts([2], [12]).rename(names), append_dim="obs")
    except halocline.Invalid as refusal:
        assert "already has" in str(refusal), refusal
    print(cells := client["log"].read().tolist())
    return cells.count(2) > 1


run(main)
