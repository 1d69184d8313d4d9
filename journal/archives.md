# Guarding an archive without guessing

**Problem.** Three guards each tried to infer what a user meant, and each let a loss or a wrong answer through.

- The guard against replacing an archive compared times, and shapes where there were none. `mean sst sst` passed, as did a job with its names
  swapped, an import of another variable, and an import of one latitude. The archive expired a day later.
- The guard against storing a day twice judged labels by lists of English words. A day that was issued again was refused with a new `created`,
  and stored twice with a new `stamp` or `batch_id`. Files whose only clock is text, as WRF's is, had no guard at all.
- A label that a part lacked was taken to be the array's. So a flipped map without latitudes, or kelvins without units, went in unnoticed.

Each had been mended before, by a better guess. But a reissued day and a second station's day have the same values, so no guess can be right for both.

## Replacing

| Option | Outcome |
|---|---|
| Compare more: the variable, the grid, the units | A job with swapped names agrees in all of them |
| Ask for `overwrite` whenever the name exists | Every nightly rerun would carry it, and it would then protect nothing |
| **Ask for it whenever the current version came from outside** | Chosen. It needs no labels, so the catalog alone decides, at admission and at the commit |

The API's two checks (220 lines) are gone, and with them a read of the catalog for every named job. The cost is that a repeated `put`, and a change in place,
now need the flag. The old check at the commit stays, since earlier releases' logs must replay to the same outcomes.

## Keys

| Option | Outcome |
|---|---|
| A step is a repeat if all its labels are | Any stamp that changes lets a day in twice |
| Refuse every repeated time | Stations, members and forecasts cannot be stored |
| Always ask for a key | Every plain nightly append would break |
| **Take the only time as the key, and otherwise ask once** | Chosen. Doubt gives a refusal that names `--key` |

Each dimension has its own key, since an array may grow by stations as well as by days. The record says whether the user gave it. A key that was found leaves the
other rules in force: the dimension's own labels stay distinct and in order. Without that, a station could be appended twice if the date of its deployment differed.
A key that was given is the only rule, so that one option settles every such refusal.

**Wrong at first.** We took the only date that varies to be the key. Parts with a scalar `time` and a scalar `created` then took `created`, whenever the first
append was a reissue. So a date that stays the same now counts as a rival, unless the one that varies is called the time, or has always lain along the dimension.

We also took unlisted dates as coordinates only if they were text, and along any dimension. So Argo's `JULD` guarded nothing, while a station's date of service
became part of the grid, and stopped every append once it changed. Dates of either kind are now taken, but only for a variable that has no others.

**What stayed.** The names `time`, `times`, `date` and `year` still mark a time that has no units, since files that count days as 20200101 would otherwise lose their guard.
`later/unkept.rs` stays too, without its word lists. A part may add labels that the array cannot keep, and only that record stops such a day from going in twice.

## Absent labels

A part that lacks a coordinate or the units now needs `--assume-same`. Cells with no labels at all still go by position, since they claim nothing.
Dropping the array's label instead would have let one careless part strip an archive.

**Tests.** `test_overwrites.py`, `test_keys.py`, `test_nightly_files.py`, `test_repeats.py` and `test_contradictions.py`.
