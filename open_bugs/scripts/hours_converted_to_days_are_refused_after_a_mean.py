"""Hours that were divided by 24 can no longer be added to dates in days, once they are averaged,
summed, shifted or stored, or were divided in xarray.

The quotient keeps `units: hours`, and `check_added` sees only the last steps on cells.
The control adds the quotient directly.
"""

import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def main():
    client = Cluster(5).connect()
    dates = xr.DataArray([1.0, 2], dims="run", attrs={"units": "days since 2000-01-01"})
    local = xr.DataArray([6.0, 6], dims="run", attrs={"units": "hours"})
    start, days = client.put("start", dates), client.put("lead", local) / 24
    leads = (
        {"direct": days}
        if CONTROL
        else {
            "mean": days.mean("run"),
            "cumsum": days.cumsum("run"),
            "stored": days.submit("days").result(),
            "xarray": local / 24,
        }
    )
    refused = False
    for name, lead in leads.items():
        try:
            assert (start + lead).values[0] == 1.25
        except halocline.Invalid as refusal:
            print(name, "refused:", refusal)
            refused = True
    return refused


run(main)
