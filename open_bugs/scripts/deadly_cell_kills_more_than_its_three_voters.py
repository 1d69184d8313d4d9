"""A cell that kills any node which computes it takes more than three, if the output has parity.

Its stripe gives way to copies, and further nodes then try the shard. The control asks for copies.
"""

import os

import numpy as np
from kit import CONTROL, Cluster, run, until

DEADLY = 2**23 + 12345


def main():
    os.environ["DEADLY_CELL"] = str(DEADLY)
    lab = Cluster(10, "--brick-bytes", "64KiB")
    cells = np.ones((16, 256, 512), "float32")
    cells[8, 100, 64:96] = DEADLY
    sea = lab.connect().put("sea", cells, chunks=(16, 32, 32))
    (sea * 2.0**106).submit("out", protect="copies" if CONTROL else "parity")

    def dead():
        return [node for node in lab.processes if not lab.runs(node)]

    assert until(dead, 20)
    until(lambda: len(dead()) > 3, 8)
    print("dead:", dead())
    return len(dead()) > 3


run(main)
