"""Finding `_rust`, the extension module through which every call to a cluster goes."""

import os
from functools import cache
from importlib.util import find_spec, module_from_spec, spec_from_file_location
from pathlib import Path
from typing import Any

from .errors import HaloclineError

MODULE = "halocline._rust"
#: What `cargo build --workspace` calls the module.
FILE = "libhalocline_python.so"


@cache
def library() -> Any:
    """The module that was installed with this package, or in a checkout the one Cargo built."""
    built = Path(os.environ.get("HALOCLINE_BIN", __file__)).parent / FILE
    spec = find_spec(MODULE) or (spec_from_file_location(MODULE, built) if built.exists() else None)
    if spec is None or spec.loader is None:
        raise HaloclineError(
            f"{FILE} is missing; install the package with pip, or in a checkout run "
            "`cargo build --workspace` and set HALOCLINE_BIN to the binary beside it"
        )
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    return module
