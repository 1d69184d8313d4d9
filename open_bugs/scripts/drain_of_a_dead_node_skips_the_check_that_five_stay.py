"""Trigger: one of five nodes has been silent for `--dead-after`. The operator drains it, as
docs/operating.md suggests before a disk is replaced. The machine then turns out to be sound,
and starts with its disk.
Expected: the drain is refused.
Got: the drain is accepted. The node gives up its data, but can never be drained, since it is
needed as a voter.
The control drains the node before it has been silent for that long.
"""

import time

from catalog_support import Lab, put, summary, whole_numbers
from kit import CONTROL, run, until


def main():
    lab = Lab(5, "--brick-bytes", "32KiB", "--dead-after", "10s")
    put(lab.connect(), "sst", whole_numbers())
    lab.kill(4)
    time.sleep(3)
    assert CONTROL or until(lambda: (lab.status() or {}).get("dead_nodes"))
    answer = lab.cli("node", "drain", lab.address(4), nodes=range(4))
    print(answer.stdout + answer.stderr, end="")
    lab.start(4)
    is_over = until(lambda: lab.members().get(4, {}).get("phase") in ("serving", "drained"), 30)
    print(lab.members()[4]["phase"], lab.members()[4]["stored_bytes"], summary(lab.status()))
    return not is_over


run(main)
