"""On a node whose disk is nearly full, answers that two users leave unread hold up a third's.

They cannot move to the disk, and so keep their memory. In the control the disk has room.
"""

import numpy as np
from kit import CONTROL, Cluster, run

CELLS = "/v1/arrays/a/cells?version=1"


def main():
    lab = Cluster(1, "--copies", 1, "--memory", "512MiB", size="1g")
    client = lab.connect()
    client.put("a", np.arange(6 << 20, dtype="u4"), dims=["x"])
    ann, bob, eve = map(client.create_token, ["ann", "bob", "eve"])
    if not CONTROL:
        lab.fill(0, leave=32 << 20)
    # Eight answers of 24 MiB take all the room for clients.
    unread = [lab.begin(0, "GET", CELLS, token=token, timeout=60) for token in [ann, bob] * 4]
    assert all(answer.status == 200 for answer in unread)
    code, answer = lab.http(0, "GET", CELLS, token=eve, timeout=8)
    assert code == 200 or "Timeout" in answer, answer
    return code != 200


run(main)
