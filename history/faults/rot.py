"""Damages a share of a node's stored files: `python3 -m history.faults.rot FOLDER SEED`.

It prints how many names it harmed. The node must be paused or down. This is a program of its own,
because in the recorder it would wait for the interpreter's lock at every file.
"""

import os
import random
import sys
from pathlib import Path

_SHARE = 0.3


def _harm(path: Path, rng: random.Random) -> None:
    """Flips a bit, cuts the file short, or removes the name. Rot changes no modification time."""
    before, way = path.stat(), rng.choice(["flip", "flip", "cut", "remove"])
    if way == "remove" or before.st_size == 0:
        path.unlink()
        return
    content, place = bytearray(path.read_bytes()), rng.randrange(before.st_size)
    if way == "flip":
        content[place] ^= 1 << rng.randrange(8)
    else:
        del content[place:]
    path.write_bytes(content)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def rot(folder: Path, rng: random.Random) -> int:
    paths = [*(folder / "shards").rglob("*"), *(folder / "totals").rglob("*")]
    chosen = [path for path in sorted(paths) if path.is_file() and rng.random() < _SHARE]
    for path in chosen:
        _harm(path, rng)
    return len(chosen)


if __name__ == "__main__":
    print(rot(Path(sys.argv[1]), random.Random(sys.argv[2])))
