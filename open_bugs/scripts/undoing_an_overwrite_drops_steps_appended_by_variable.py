"""`restore sea` after a mistaken overwrite reports success, and drops steps that were appended to
each variable.

Clients of 0.4.0 make every dataset append in that way. The control appends to the dataset
whole.
On 0.4.0 `restore sea` takes only the record, so the script then restores each variable, as a
user would.
"""

from kit import CONTROL, Cluster, run
from sets_support import day


def main():
    lab = Cluster(5)
    client = lab.connect()

    def steps():
        return client["sea.temp"].read()[:, 0].tolist()

    client.put("sea", day(0))
    for number in 1, 2:
        if CONTROL:
            client.put("sea", day(number), append_dim="time")
        else:
            for own in "temp", "salt":
                client.put(f"sea.{own}", day(number)[own], append_dim="time")
    before = steps()
    client.put("sea", day(99), overwrite=True)
    undo = lab.cli("restore", "sea")
    if steps() == [99]:
        for own in "temp", "salt", "mask":
            assert lab.cli("restore", f"sea.{own}").returncode == 0
    print(undo.stdout, undo.stderr, "before:", before, "after:", steps())
    return steps() != before


run(main)
