"""docs/backups.md: "A damaged file is written again from the cluster, which mends the earlier
backups too."
Trigger: one bit flips in `halocline-backup`, the small file at the top of a place of backups.
Expected: the next backup writes it again, and the earlier backup can be read.
Got: every backup to that place fails, and so does every restore from it. The message gives no
remedy.
In the control a pack is damaged instead.
"""

import json

import numpy as np
from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(5)
    lab.connect().put("sst", np.random.default_rng(0).random((8, 48, 48)), dims=["time", "y", "x"])
    place = lab.files / "backups"
    url = f"file://{place}"
    first = json.loads(lab.cli("backup", url, "--json").stdout)["backup"]
    path = (
        next(it for it in place.glob("packs/**/*") if it.is_file())
        if CONTROL
        else place / "halocline-backup"
    )
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 4
    path.write_bytes(data)

    def works():
        results = (
            lab.cli("backup", url),
            lab.cli("restore-backup", url, "--check", "--backup", first),
        )
        for what, result in zip(["backup:", "check:"], results, strict=False):
            print(what, result.stderr.strip()[-160:] if result.returncode else "passes")
        return not any(result.returncode for result in results)

    if works():
        return False
    print("after deleting the file by hand:")
    path.unlink()
    works()
    return True


run(main)
