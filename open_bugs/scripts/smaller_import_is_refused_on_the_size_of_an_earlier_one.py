"""docs/space.md, "Will a job fit?": an import is expected to compress "as the version that it
replaces, or else to half".
Trigger: a user's import fails as `full`, since its cells do not compress. She rounds the cells,
so that they take a fraction of her quota, and imports the new file under the same name.
Expected: it commits, as in 0.4.0. She stores nothing, and even the estimate fits.
Got: it is refused at submit, on what the *other* file took. So is any upload or import of that
shape to that name.
In the control the first import is left out.
"""

import numpy as np
import xarray
from kit import CONTROL, Cluster, run

import halocline


def main():
    lab = Cluster(5)
    admin = lab.connect()
    ann = lab.connect(token=admin.create_token("ann"))
    admin.set_quota("ann", "10MiB")
    cells = np.random.default_rng(0).random((32, 256, 256))
    for name, values in {"raw": cells, "rounded": np.round(cells * 4)}.items():
        xarray.Dataset({"sst": (["time", "y", "x"], values)}).to_netcdf(lab.files / f"{name}.nc")

    def attempt(what, act):
        try:
            act()
            print(what, "commits, and takes", ann.usage()["bytes"], "bytes")
            return True
        except halocline.HaloclineError as error:
            print(what, "fails:", str(error)[:170])
            return False

    take = lambda name: (
        lambda: ann.import_files("sst", f"file://{lab.files}/{name}.nc", "sst").result()
    )
    assert CONTROL or not attempt("the raw file", take("raw"))
    if attempt("the rounded file", take("rounded")):
        return False
    attempt("an upload of zeros", lambda: ann.put("sst", cells * 0, dims=["time", "y", "x"]))
    return True


run(main)
