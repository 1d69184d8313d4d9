import os
import shutil

import pytest


@pytest.fixture(scope="session")
def binary() -> str:
    found = os.environ.get("HALOCLINE_BIN") or shutil.which("halocline")
    assert found, "set HALOCLINE_BIN, or put halocline on the PATH"
    return found
