"""What the scripts about the operator's tools share."""

import json

import numpy as np
import xarray as xr


def sea(days, start=0, lat=40, lon=50, seed=0):
    """Noisy daily maps, with dates."""
    cells = np.random.default_rng([seed, start]).normal(15, 5, (days, lat, lon)).astype("f4")
    time = (np.datetime64("2020-01-01") + np.arange(start, start + days)).astype("M8[ns]")
    coords = {"time": time, "lat": np.linspace(-60, 60, lat), "lon": np.linspace(0, 350, lon)}
    return xr.DataArray(cells, coords, ["time", "lat", "lon"], attrs={"units": "degC"})


def must(lab, *words, **options):
    """The JSON of a command that is part of the set-up."""
    for _ in range(5):  # a backup can fail by chance, which is bug 4.3
        done = lab.cli(*words, "--json", **options)
        if "changed during the import" not in done.stderr:
            break
    assert done.returncode == 0, (words, done.stdout, done.stderr)
    return json.loads(done.stdout)


def show(lab, *words, **options):
    done = lab.cli(*words, **options)
    print("$ halocline", *words)
    print(f"  exit {done.returncode}: {(done.stdout + done.stderr).strip()}")
    return done


def entry(lab, node):
    """A node's part of the status, unless it is retired."""
    nodes = (lab.status() or {}).get("nodes", [])
    return next((it for it in nodes if it["url"].endswith(lab.address(node))), None)
