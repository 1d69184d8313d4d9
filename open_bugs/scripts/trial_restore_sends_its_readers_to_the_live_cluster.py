"""Trigger: the folders of seven nodes are archived, and the cluster goes on. Five of them are
restored on spare machines, as docs/operating.md describes. An output with parity is read there
before repair has ended. The spares' disks are slowed only so that repair lasts a few seconds.
Expected: the spares rebuild the missing cells, and the read is exact.
Got: the spares name the two live machines as those cells' keepers. The client calls them with
the trial's token, and the read fails with "the token is unknown or revoked".
The control leaves the live cluster stopped.
"""

import time

from catalog_support import Lab, reads_back, whole_numbers
from kit import CONTROL, run, sh


def main():
    lab = Lab(7, "--brick-bytes", "512KiB", "--no-compress")
    live, client, cells = range(7), lab.connect(), whole_numbers((128, 256, 256))
    client.put("sst", cells, dims=("time", "lat", "lon"), chunks=(16, 64, 64))
    assert (
        client["sst"].cumsum("time").submit("heat", protect="parity").result().protection
        == "parity"
    )
    heat = cells.cumsum(0)

    lab.stop(*live)
    spares = [lab.add("--help") for _ in range(5)]  # only makes their disks
    lab.erase(*spares)
    for node, spare in enumerate(spares):
        sh("cp", "-a", lab.folder(node), lab.folder(spare))
        (lab.folder(spare) / "restored").touch()
    if not CONTROL:
        for node in live:
            lab.start(node)
        lab.wait_healthy()

    lab.machine = dict(enumerate(spares))  # so that `--join` names only the spares
    for spare in spares:
        lab.start(spare)
        lab.fault(spare, bytes_per_s=4_000_000)
    lab.machine = {}
    time.sleep(3)
    assert lab.keyed("recover", "--restored", nodes=spares)[0] == 0
    return not reads_back(lab, "heat", heat, spares)


run(main)
