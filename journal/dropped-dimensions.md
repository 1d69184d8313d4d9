# Dropping a dimension, and the record of how an array was made

**Problem.** `isel(depth=0)` kept `depth` with length 1, where xarray drops it. But an output inherits its source's
layout, and that is why no cell moves. A layout has one cut for each axis.

| Option | Cost |
|---|---|
| Give the output a layout of lower rank | Bricks are numbered and dealt to shards over all axes, so the new layout would have to remember the old one. Stages before and after the drop would differ in rank |
| Drop it in each client | The stored output, Zarr URLs and exports would still have it, and the rule would be written twice |
| **Keep the axis in the grid with one cell, and hide it** | One bit an axis in `Schema`, and three places in the API that translate boxes |

Only the third was built. An axis of length 1 does not change C order, so the engine, store and kernels know nothing of
it. `Schema::axis` refuses a hidden name, which covers every step at once, and `Schema::shown` is what users get. Stored
labels are still shared with the source: `Labels::select` takes the hidden dimension off each coordinate.

A reduction can use the same form: one cell on the axis, hidden. It must also leave out the coordinates along that axis,
which a selection keeps as scalars. Broadcasting by name should compare `shown` schemas. The price is that an output keeps
thin tiles ([thin outputs](thin-outputs.md)).

## Which labels drop it

Labels are found on a node, so the command line and Python cannot differ. The rule is xarray's, which is really two:
pandas drops the dimension for a written date that is as fine as the index, and `CFTimeIndex` never does. One rule for
every calendar would be easier to explain. We follow both so that `plan.sel(x).to_xarray()` is always
`plan.to_xarray().sel(x)`, and a property test holds us to that on eleven time axes in six calendars.

Python resolves plain `isel` itself, since a slice of a `range` is the definition, and asking cost a small read a
round trip to the catalog's leader. Anything that it cannot resolve goes to the cluster, which words the error.

## History

`made_by` names one job and its source, which may be purged, and it does not reach a file. So each job's description
carries the lines for earlier jobs, cut at 4 KiB, and they are shown as CF's `history`. Writing the attribute into the
stored labels would have cost a copy of up to 64 MiB of coordinates for every job. The lines have no time, so the same
work gives the same file.
