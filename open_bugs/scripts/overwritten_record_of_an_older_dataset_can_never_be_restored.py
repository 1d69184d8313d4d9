"""A dataset from a backup (or from 0.4.0) is overwritten by mistake, and `restore` refuses its
kept record.

So its global attributes, scalars and list of variables stay those of the mistake. 0.4.0
restores them.
The control writes the dataset on the cluster itself.
"""

from kit import CONTROL, Cluster, run
from sets_support import day


def main():
    lab = Cluster(5)
    lab.connect().put("sea", day(0))
    if not CONTROL:
        url = f"file://{lab.files}/vault"
        assert lab.cli("backup", url).returncode == 0
        lab = Cluster(5)
        assert lab.cli("restore-backup", url).returncode == 0
    client = lab.connect()
    client.put("sea", day(99)[["temp"]].assign_attrs(title="mistake"), overwrite=True)
    assert lab.cli("restore", "sea.temp@1").returncode == 0
    print(lab.cli("restore", "sea@1").stderr)
    sea = client.dataset("sea")
    print(list(sea), sea.attrs)
    return sea.attrs["title"] != "archive"


run(main)
