"""A cluster of one node goes back to an earlier catalog, if a disk fails while its other is full.

The full disk's copy has fallen behind, and no other voter can bring it up to date. The node is
silent until it is restarted, and then serves that copy with no warning. In the control no disk fills.
"""

from uuid import uuid4

from kit import ALWAYS, CONTROL, Cluster, run, until


def main():
    lab = Cluster(1, "--copies", 1, disks=2, size="128m")
    client, names = lab.connect(), []
    filler = None if CONTROL else lab.fill(0, 1)

    def misses_a_commit():
        names.append(name := uuid4().hex)
        client.put(name, [1], dims=["x"])
        return name.encode() not in (lab.folder(0, 1) / "catalog" / "log").read_bytes()

    assert bool(until(misses_a_commit, 3 if CONTROL else 30)) != CONTROL
    lab.fault(0, 0, write_ppm=ALWAYS, sync_ppm=ALWAYS, read_ppm=ALWAYS)
    if filler:
        filler.unlink()
    lab.kill(0)
    lab.start(0)
    assert until(lambda: not lab.runs(0) or lab.status())
    if not lab.runs(0):
        return False  # a refusal to start would be sound
    listing = lab.cli("ls")
    assert listing.returncode == 0, listing.stderr
    return names[-1] not in listing.stdout


run(main)
