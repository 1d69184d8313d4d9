"""Trigger: the folder of the catalog's leader is copied to a new machine, which keeps its
`advertise`, and both run.
Expected: the copy is refused and exits, as that of any other node does.
Got: it runs on. It takes the leader's address for its own, so it never registers or serves.
The control copies a voter that does not lead.
"""

from catalog_support import Lab
from kit import CONTROL, run, sh, until


def main():
    lab = Lab(5)
    twin = lab.add("--help")  # It only makes the disk.
    lab.erase(twin)
    original = (lab.leader() + CONTROL) % 5
    sh("cp", "-a", lab.folder(original), lab.folder(twin))
    lab.start(twin, "--advertise", lab.address(original))
    return not until(lambda: not lab.runs(twin), 30)


run(main)
