"""A cluster of one node goes back to an earlier catalog, if its two disks fail in turn.

One is away during a commit, and only that one works at the next start. No other voter can tell the
node what it has missed. In the control that disk is not away.
"""

from kit import ALWAYS, CONTROL, Cluster, run, until


def main():
    lab = Cluster(1, "--copies", 1, disks=2)

    def restart(failed_disk):
        lab.kill(0)
        rate = 0 if failed_disk is None else ALWAYS
        lab.fault(0, failed_disk, write_ppm=rate, sync_ppm=rate, read_ppm=rate)
        lab.start(0)
        assert until(lambda: not lab.runs(0) or lab.status())

    restart(None if CONTROL else 1)
    lab.connect().put("latest", [1], dims=["x"])
    restart(0)
    if not lab.runs(0):
        return False  # a refusal to start would be sound
    listing = lab.cli("ls")
    assert listing.returncode == 0, listing.stderr
    return "latest" not in listing.stdout


run(main)
