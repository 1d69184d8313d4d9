"""After two undos, a user is charged twice for shared cells, and `prune` misreports its gain.
Trigger: put (1), append (2), overwrite (3). The user restores 2 (as 4), and then 1 (as 5).
Expected: after `prune --keep 2`, versions 4 and 5 share nearly all bricks, and are charged
once.
Got: the second undo takes its charge from the unrelated version 3. The prune says that it frees
nearly nothing, although a whole array leaves the disks, and the user stays charged for two.
Control: there is no overwrite between.
"""

from kit import CONTROL, Cluster, run
from ops_support import sea

GRID = {"lat": 100, "lon": 100}


def main():
    client = Cluster(5).connect()
    client.put("sst", sea(200, **GRID), chunks={"time": 8})
    client.put("sst", sea(1, 200, **GRID), append_dim="time")
    one = client.usage_by_array()[0]["bytes"]
    if CONTROL:
        client.delete("sst")
    else:
        client.put("sst", sea(201, seed=1, **GRID), overwrite=True)
    client.restore("sst", 2)
    client.restore("sst", 1)
    freed = client.prune("sst", keep=2)["bytes"]
    left = client.usage_by_array()[0]["bytes"]
    print(f"the two versions took {one}; prune says that it freed {freed}; now charged {left}")
    return left > 1.3 * one


run(main)
