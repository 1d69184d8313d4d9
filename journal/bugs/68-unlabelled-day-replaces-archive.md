# A day without labels replaced a dated archive

**Found by** the tester of leads. A (lat, lon) map replaced 30 days of (time, zlev, lat, lon). The core's tester then showed a `put` without times that
committed over an archive which arrived while it ran.

**Cause.** Bare cells were refused only if they had exactly the shape of fewer times. The commit was held to the check only if the new cells had times.
`generate` and jobs were never checked.

**Fix.** Bare cells replace a dated archive only if they have its shape, or more times. Times without a coordinate are judged by their number. Every write
without `overwrite` is held to its check at the commit. `generate`, and a job that does not read its output's name, may not drop times of cells that came from
outside. Such a job records the version that it was compared with, and fails at its commit if another has taken its place and is an archive. Jobs of earlier
releases have no such record, so their entries replay as before.

**Wrong guesses.** Requiring `overwrite` for every name that exists would break each nightly rerun, and users would then always give it. A job's own output can
be made again, so it is still replaced freely.

**Tests.** `test_overwrites.py`, `test_times.py`, and `a_job_that_was_compared_replaces_any_later_version_but_an_archive` in the catalog.

**Cost.** Some writes need `overwrite` that did not. The catalog cannot read dates, so an archive that is committed while a job runs fails that job even if no time
would be lost. [One rule in the catalog](../archives.md) has since replaced these comparisons.
