import numpy as np
import xarray as xr


def day(number):
    cells = np.full((1, 3), number, "f4")
    variables = {
        "temp": (("time", "x"), cells),
        "salt": (("time", "x"), cells + 100),
        "mask": ("x", [1, 0, 1]),
    }
    return xr.Dataset(variables, {"time": [float(number)], "x": [1.0, 2, 3]}, {"title": "archive"})
