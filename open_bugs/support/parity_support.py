"""What the scripts about parity share. Import it after `kit`."""

from pathlib import Path

import numpy as np

import halocline

FIRST_PARITY = 1 << 31


def whole_numbers(shape=(64, 96, 96), seed=0):
    """Cells whose sums are exact in any order."""
    return np.random.default_rng(seed).integers(-500, 500, shape).astype("float64")


def put(client, name, cells):
    return client.put(name, cells, dims=("time", "lat", "lon"), chunks=(8, 8, 8))


def with_parity(plan, name):
    """Commits a plan with parity, and gives the job. The set-up has failed if it got none."""
    job = plan.submit(name, protect="parity")
    array = job.result(timeout=120)
    assert array.protection == "parity", job.protection
    return job


def reads_back(lab, name, cells, nodes=None):
    """Whether the running nodes give exactly these cells."""
    try:
        client = lab.connect(nodes or filter(lab.runs, lab.processes), timeout=20)
        is_same = np.array_equal(client[name].read(), cells, equal_nan=True)
        print(f"{name}: {'exact' if is_same else 'WRONG CELLS'}")
        return is_same
    except halocline.HaloclineError as error:
        print(f"{name}: {type(error).__name__}: {error}")
        return False


def summary(status):
    names = "healthy", "settled", "losses_tolerable", "repair_bytes", "move_bytes", "racks"
    return status and {name: status[name] for name in names}


def shards_of(lab, job):
    """The node and the folder of each shard of a job's output. The parities' numbers start at FIRST_PARITY."""
    folders = (
        (node, folder) for node in lab.processes for folder in lab.folder(node).glob(f"*/{job}.*.*")
    )
    return {
        int(folder.name.split(".")[2]): (node, folder)
        for node, folder in folders
        if folder.is_dir()
    }


def files_in(folder):
    """A shard's bricks, or a parity's rows."""
    return sorted(file for file in folder.iterdir() if file.name[0].isdigit())


def bytes_on_disks(lab, jobs):
    """What the outputs of these jobs take on all nodes. A file with several names counts once."""
    files = (
        file
        for node in lab.processes
        for job in jobs
        for file in lab.folder(node).glob(f"*/{job}.*.*/*")
    )
    return sum(
        {(stat.st_dev, stat.st_ino): stat.st_size for stat in map(Path.stat, files)}.values()
    )


def flip_a_byte(path):
    with open(path, "r+b") as file:
        file.seek(100)
        byte = file.read(1)[0]
        file.seek(100)
        file.write(bytes([byte ^ 0xFF]))
