"""What replaces a private file or store is never more public than that was."""

import os
import subprocess
from pathlib import Path

import pytest

from conftest import Cluster
from halocline import Client
from halocline._saving import replace_file
from support import fresh, sea


@pytest.fixture
def name(client: Client) -> str:
    client.put(name := fresh(), sea(3).to_dataset(name="temp").assign(salt=sea(3)))
    return name


def access(store: Path) -> dict[Path, tuple[int, int, int]]:
    found = {path: path.stat() for path in store.rglob("*") if path.name != "README"}
    return {path: (it.st_mode, it.st_uid, it.st_gid) for path, it in found.items()}


@pytest.mark.parametrize(
    "change",
    [
        "chmod -R go= salt",
        "find . -type f | xargs chmod 600; echo hello > README; chmod 644 README",
        "chown -R 5001 ." if os.geteuid() == 0 else "chmod -R g+w temp",
    ],
)
def test_each_part_of_a_store_keeps_its_own_permissions(
    cluster: Cluster, name: str, change: str, tmp_path: Path
) -> None:
    cluster.run("export", name, store := tmp_path / "sea.zarr")
    subprocess.run(["sh", "-c", change], cwd=store, check=True)
    before = access(store)
    cluster.run("export", name, store, "--overwrite")
    assert access(store) == before


def test_new_chunks_are_as_private_as_their_variable(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    cluster.run("export", name, store := tmp_path / "sea.zarr")
    subprocess.run(["sh", "-c", "chmod -R go= salt; rm -r salt/c"], cwd=store, check=True)
    cluster.run("export", name, store, "--overwrite")
    assert (store / "salt" / "c").exists()
    assert {mode & 0o077 for mode, _, _ in access(store / "salt").values()} == {0}


def test_a_store_in_an_empty_shared_folder_is_its_groups(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    (store := tmp_path / "team.zarr").mkdir()
    group = 4321 if os.geteuid() == 0 else max(os.getgroups(), default=os.getegid())
    os.chown(store, -1, group)
    store.chmod(0o2770)
    cluster.run("export", name, store)
    assert {gid for _, _, gid in access(store).values()} == {group}


def test_a_part_that_is_read_only_leaves_no_hidden_copy(
    cluster: Cluster, name: str, tmp_path: Path
) -> None:
    cluster.run("export", name, store := tmp_path / "sea.zarr")
    subprocess.run(["chmod", "-R", "a-w", store / "salt"], check=True)
    # Root may write anywhere, unless it gives up that power.
    as_user = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0)
    command = [os.environ.get("HALOCLINE_BIN", "halocline"), "--cluster", str(cluster.dir)]
    subprocess.run([*as_user, *command, "export", name, str(store), "--overwrite"], check=True)
    assert [*tmp_path.iterdir()] == [store]


def test_the_draft_of_a_private_plan_is_private(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    modes = []
    monkeypatch.setattr(os, "fsync", lambda file: modes.append(os.fstat(file).st_mode & 0o777))
    (path := tmp_path / "plan.json").touch(0o600)
    replace_file(path, b"{}")
    assert (modes, path.read_bytes()) == ([0o600], b"{}")
