# Detrending was off by millions, and `interp` gave only NaN

**Found by** the testers of analyses, of clients and of leads, along durations, dates in digits and the dates of `idxmax`.

**Cause.** Each step measured labels in its own way. `polyfit` did so on the cluster and `polyval` in Python. `interp` measured bare labels before it gave them units, `transform` took dates for numbers, and `coarsen` averaged digits.

**Fix.** New labels first pass `Scale::admit`, and are then measured by one function. `polyval` has the cluster measure its argument, by the step `positions`. A fit along digits says so in its attributes, so that bare numbers are read as digits too. `coarsen` averages days, and writes them as digits again.

**Tried or guessed first.** Making `coordinate` give days in place of digits would have needed no new step, but would silently change a mask such as `coordinate("time") > 20000105`.

**What is left.** `polyval` at digits that a job has computed, as `idxmax` gives them, is refused. No kernel knows calendars.

**Tests.** `test_steps_that_measure`, `test_steps_that_look_labels_up` and `test_steps_that_make_labels` in `test_every_label.py`, and three in `test_meanings.py`.

**Cost.** The API has one more step, which a client before this release does not send.
