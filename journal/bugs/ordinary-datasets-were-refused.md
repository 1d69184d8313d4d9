# Ordinary datasets were refused, or failed midway

**Found by** the testers of files and of clients, with Argo's dates and empty history, a square kernel, a key beside a fixed variable, a 3-D mask, a zipped store, and chunks by time beside a mask.

**Cause.** The listing took every variable for one that an array can hold, asked only the largest for the time, and looked only at a zip's root. Keys and chunks went to variables that lacked their labels.

**Fix.** Dates that other variables have as a coordinate get no array. Empty and square variables are left out and named. The other variables are asked for the time, and a lone folder is entered. Keys and chunks go only where they apply.

**Tests.** In `test_odd_datasets.py`, those of a file of profiles, the largest variable, a zipped store and the arguments.

**Cost.** None.
