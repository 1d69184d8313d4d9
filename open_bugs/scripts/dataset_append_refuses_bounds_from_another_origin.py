"""A dataset cannot be appended to if each night's file counts its time from its own day, and the
advice in the refusal ruins the dataset.
Trigger: two daily files have `time_bnds`, and each counts "hours since" its own midnight.
Expected: the append converts the bounds as it does the time, or leaves them out and names them
as a series does. The dataset then has both days.
Got: it is refused, with "leave them out with --variables". After that is done, the dataset can
no longer be exported or opened, as its bounds are a day short.
With --control both files count from the same day.
"""

from files_support import cluster, must, ncgen, tell
from kit import CONTROL, run

import halocline


def main():
    lab = cluster()
    for day in (1, 2):
        origin = 1 if CONTROL else day
        start = 24 * (day - origin)
        ncgen(
            f"day{day}.nc",
            f"""dimensions: time = UNLIMITED; nv = 2;
            variables: double time(time); time:units = "hours since 2026-01-0{origin}"; time:bounds = "time_bnds";
                double time_bnds(time, nv); float sst(time);
            data: time = {start + 12}; time_bnds = {start}, {start + 24}; sst = {day};""",
        )
    must(lab, "import", "day1.nc", "sea", "--dataset")
    if tell(lab, "import", "day2.nc", "sea", "--dataset", "--append-dim", "time").returncode:
        tell(lab, "import", "day2.nc", "sea", "--variables", "sst", "--append-dim", "time")
    tell(lab, "export", "sea", "out.nc")
    try:
        sea = lab.connect().dataset("sea").compute()
    except halocline.Invalid as refusal:
        print("compute():", refusal)
        return True
    has_wrong_bounds = "time_bnds" in sea and [str(it)[:13] for it in sea.time_bnds.values[-1]] != [
        "2026-01-02T00",
        "2026-01-03T00",
    ]
    return sea.sst.values.tolist() != [1, 2] or has_wrong_bounds


run(main)
