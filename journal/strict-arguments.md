# Arguments that take effect or raise

`plan.attrs["units"] = "J"` showed the new units, and the job wrote the old. `periodic={"lon": True, "lat": False}` wrapped both,
because a dict was iterated as a list. Reading every public method for the same two faults found about thirty more. The worst
lost data: `delete(name, purge="no")` purged, and `set_ttl(name, False)` asked for a life of 0 seconds.

## Changes in place

| Option | Verdict |
|---|---|
| Make plans mutable, as DataArrays are | Not built. A stored array is a version that never changes, and plans share steps, so a change would reach plans that were made earlier. |
| Compare the labels with a snapshot when the plan is run | Not built. It catches everything, but raises far from the line at fault. |
| Hand out fresh copies | Not enough. The change is then lost without a word. |
| **Hand out objects that refuse changes** | Chosen. |

They have to stay what other code expects. `attrs` is a subclass of `dict`, so JSON takes it, and its copies are plain. A coordinate cannot be a
subclass of `DataArray`, since `xarray.testing.assert_identical` compares types. So only its `Variable` refuses changes, and everything that
xarray derives from that is an ordinary one. `values` is read-only for the same reason: `x.values[mask] = nan` is common in xarray.

## Arguments

Checks written into each method would be forgotten in the next. `Strict` reads a method's annotations instead, so a new `bool` parameter
refuses `"no"`, and any other refuses `True`. Plain numbers and names still go to the cluster, whose JSON types are strict already.

JSON had two holes. Serde reads a struct from a list too, so `"time": [3, 7]` was the range 3 to 7, where xarray means two cells. And a route that
reads no query string ignored all of it. One middleware now compares each request with the routes' own description, and a test sends an unknown
field to every route in that description.

## Missing taps in a stencil

Skipping a missing tap counted it as 0, so a nine-point mean of a sea at 28 gave 18.7 at the coast. Rescaling is right for weights of one sign. For a
Laplacian the full sum is 0, and no scale means anything. Taking the centre's value is a boundary with no flow, and 0 is a boundary that is
held at 0. Either can be right, so the user names one.

## Left as it is

Integer `diff` and `-` wrap, as in NumPy. There the wrapped type is the result that was asked for, and not a hidden step on the way.
