import sys
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from pathlib import Path

import pytest

from halocline._imported import imported


def test_a_package_that_another_thread_is_importing_is_never_seen_half_made(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "sluggish.py").write_text("import time\ntime.sleep(0.5)\nDataset = 1\n")
    monkeypatch.syspath_prepend(tmp_path)
    assert imported("sluggish") is None
    with ThreadPoolExecutor() as pool:
        importing = pool.submit(import_module, "sluggish")
        while "sluggish" not in sys.modules and not importing.done():
            pass
        assert hasattr(imported("sluggish"), "Dataset")
