"""A plan on `client.latest` refuses ordinary steps, two of which are recipes, as if the user had
asked for its times.
Trigger: a winter mean of a climatology, `groupby("time.month").mean().sel(month=[12, 1, 2])`;
the recipe `groupby(["time.month", "time.day"]).mean()`; `sel` or `interp` at dates in text; and
`Dataset.map`.
Expected: the same cells as on `client["sst"]`.
Got: 'a plan on client.latest("sst") has no times until it runs'.
With --control, the plans are made on `client["sst"]`.
"""

from clients_support import Verdict, same, sea
from kit import CONTROL, Cluster, run

import halocline

STEPS = {
    "winter": lambda x: x.groupby("time.month").mean().sel(month=[12, 1, 2]).mean("month"),
    "by_date": lambda x: x.groupby(["time.month", "time.day"]).mean(),
    "listed": lambda x: x.sel(time=["2000-01-08", "2000-03-01"]),
    "interp": lambda x: x.interp(time="2000-06-01T12"),
    "mapped": lambda x: halocline.Dataset({"sst": x}).map(lambda it: it.mean("lon"))["sst"],
}


def main():
    client, verdict = Cluster(5).connect(), Verdict()
    sst = client.put("sst", sea(366))
    for name, step in STEPS.items():
        x = sst if CONTROL else client.latest("sst")
        verdict.check(name, lambda: same(step(x).submit(name).result().values, step(sst).values))
    return verdict.is_bug


run(main)
