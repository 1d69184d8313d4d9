"""An undo brings back a mix that stood between two commands.
Trigger: after restore-backup a user goes to and fro. Each `restore sea` is refused with "it is not known which version of
sea.temp the dataset sea@N had; restore the right one first, and then the dataset". The user does so, the third time as
`restore sea@N`, and then undoes that with `restore sea`.
Expected: one write whole, or a refusal. Got: write 2's attributes over write 1's cells.
Cause: undo.rs sets is_prepared only if `due` is None. With a number it is known, so note_replaced notes the prepared
variable as that of the record that gives way. (The refusal was needless too: what sea@N published is known.)
The control leaves out the number."""

import re

import kit
import xarray as xr


def main():
    old, lab = kit.Cluster(5), kit.Cluster(5)
    for run in 1, 2:
        old.connect().put(
            "sea", xr.Dataset({"temp": ("x", [float(run)])}, attrs={"run": run}), overwrite=True
        )
    assert old.cli("backup", url := f"file://{old.files}/vault").returncode == 0
    assert lab.cli("restore-backup", url).returncode == 0

    def restore(name):
        done = lab.cli("restore", name)
        print("restore", name, done.returncode, done.stderr.strip()[:90])
        return done

    def state():
        found = lab.connect().dataset("sea").compute()
        print("attributes of write", found.attrs["run"], "and cells of write", float(found.temp[0]))
        return {found.attrs["run"], float(found.temp[0])}

    for nth, run in enumerate([1, 2, 1]):
        if (asked := restore("sea")).returncode:
            assert restore(f"sea.temp@{run}").returncode == 0
            numbered = re.search(r"sea@\d+", asked.stderr)[0]
            assert restore(numbered if nth == 2 and not kit.CONTROL else "sea").returncode == 0
        assert state() == {run}
    restore("sea")
    return len(state()) > 1


kit.run(main)
