# A saved plan reads the latest version or a numbered one

## The problem

`client["sst"]` was one version while the user calculated, and the latest version once the plan was saved. Whatever the user had taken from it stayed in
the file. After an append, a mean from `len(sst) - 7` gave 43.84 where 50.69 was due, and `sst / float(sst.max())` reached 1.33. Neither warned.

## What had failed

Release 0.3.0 [judged each constant](bugs/saved-plans-held-values-of-their-times.md) by whether it resembled the times that the user had read, and
disassembled the caller to clear those that were typed. That took about 400 lines, and erred both ways. It missed every calculated number, and on an array that
ended on 28 February it refused a limit of 28 that came from a settings file. A Python number has no origin, so no better guess exists.

## The options

| Option | Outcome |
|---|---|
| Refuse every run once the array has changed, if anything of it was read | Printing an array's shape would spoil a sound nightly plan |
| Make lengths and times lazy steps | `int()` and NumPy still need a rule, so this adds to the choice below and cannot replace it. It would let `days_in_month` weigh a saved plan |
| A separate object that gives nothing at all | It is the simplest, but `var`, `weighted` and `x[0]` need the type or the dimensions, and area weights need `lat` |
| **A separate object, which refuses what an append changes and checks the rest** | Chosen |

## The design

`Latest` refuses the three properties through which `Plan` learns of a version, so a method that is added later cannot read a length by accident. The type,
dimensions, attributes and grid are noted on their step as they are read, and every request has an `expect` for them. The package's own calls go the same way. Before,
each call had to remember its guard, and `cumulative().mean()`, `rolling` over two dimensions, `x[0]` and `drop_vars(errors="ignore")` had none.

- A coordinate is checked on the stored array, not on the step that it was read from. Otherwise a selection that the user had only looked at would have to stay valid for ever.
- It is checked by a hash, since a curvilinear grid is larger than a plan may be.
- It comes without its scalar coordinates, since `sst[-1].lat` would bring the last time with it.
- Calls of `latest` for one name share their notes. Notes on other arrays are not added, since every plan would then depend on all that its client had seen.
- `keep_attrs` became a step. It had copied the day's attributes, and checking them would have refused an array whose attributes change nightly.

A number from a pinned version, or from an array that the plan does not read, is a constant. The user has named where it comes from.

## Plans of earlier releases

They have no mark, and the same JSON may have been written by hand. Requiring a mark would have refused every handwritten plan. All three releases wrote one layout,
so `run` refuses that layout unless each `version` is given, as a number or null. An old plan that was reformatted, sent over HTTP or run by an old binary cannot be
known. The nodes cannot refuse the old binary, since its `mean --isel` sends the very same request.

## Clients before 0.3.0

Their wrong weighted means are valid plans, so some check must stay. It knows them by their request ids and their `Accept`, `Content-Type` and `User-Agent`
headers. A simpler rule was tried in 93d8793: every job that totals a product needed a `User-Agent`. That also refused sound programs which use Python's
`http.client`, and which 0.3.0 had served, and it stopped no further wrong answer.
