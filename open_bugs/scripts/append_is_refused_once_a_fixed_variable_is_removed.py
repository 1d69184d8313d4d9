"""After `rm sea.mask`, every append to the dataset fails, though none reads the mask. 0.4.0
appends.

The control keeps the mask.
"""

from kit import CONTROL, Cluster, run
from sets_support import day


def main():
    lab = Cluster(5)
    client = lab.connect()
    client.put("sea", day(0))
    if not CONTROL:
        client.delete("sea.mask")
    day(1).to_netcdf(lab.files / "1.nc")
    print(
        lab.cli(
            "import", lab.files / "1.nc", "sea", "--variables", "temp,salt", "--append-dim", "time"
        ).stderr
    )
    return client["sea.temp"].shape[0] != 2


run(main)
