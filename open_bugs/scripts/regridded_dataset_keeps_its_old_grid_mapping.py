"""A dataset that is regridded to another projection and stored still has its old `crs`.

So it misnames its projection, and refuses a file on its new grid. The control keeps the projection.
"""

import xarray as xr
from kit import CONTROL, Cluster, run

import halocline


def day(number, meridian, lat):
    crs = {"grid_mapping_name": "transverse_mercator", "longitude_of_central_meridian": meridian}
    return xr.Dataset(
        {"sst": (("obs", "y", "x"), [[[1.0, 2.0]]], {"grid_mapping": "crs"}), "crs": ((), 0, crs)},
        {"obs": [number], "lat": (("y", "x"), [[lat, lat]]), "lon": (("y", "x"), [[5.0, 6.0]])},
    )


def main():
    lab = Cluster(5)
    client = lab.connect()
    sea = client.put("sea", day(0, 3.0, 50.0))
    target = day(1, 3.0 if CONTROL else 9.0, 51.0)
    weights = xr.Dataset({"row": ("n", [1, 2]), "col": ("n", [1, 2]), "S": ("n", [1.0, 1.0])})
    regrid = halocline.Regridder(sea.sst, target, weights=weights)
    sea.assign(sst=regrid(sea.sst)).store("sea", overwrite=True)
    print(client.dataset("sea").compute().crs.attrs)
    target.to_netcdf(path := lab.files / "next.nc")
    done = lab.cli("import", path, "sea", "--dataset", "--append-dim=obs")
    print(done.stderr)
    assert done.returncode == 0 or "grid mapping" in done.stderr
    return done.returncode != 0


run(main)
