"""The wheel's build: maturin packs the binary, and this adds the extension module."""

import json
import platform
import subprocess
import sys
from pathlib import Path
from typing import Any

import maturin
from maturin import *  # noqa: F403 - its other hooks serve as they are.

LIBRARY = Path("python/halocline/_rust.abi3.so")


def build_wheel(wheel_directory: str, *more: Any, **named: Any) -> str:
    _build_library()
    try:
        return _tagged(Path(wheel_directory, maturin.build_wheel(wheel_directory, *more, **named)))
    finally:
        # A checkout's tests must not meet a library that is older than the sources.
        LIBRARY.unlink()


def build_editable(*arguments: Any, **named: Any) -> str:
    _build_library()
    return str(maturin.build_editable(*arguments, **named))


def _tagged(wheel: Path) -> str:
    """Names the wheel for this machine's glibc, so that pip refuses it where it cannot load."""
    library, version = platform.libc_ver()
    if library != "glibc":
        return wheel.name
    tag = f"manylinux_{version.replace('.', '_')}_{platform.machine()}"
    command = [sys.executable, "-m", "wheel", "tags", "--remove", "--platform-tag", tag, str(wheel)]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True, text=True).stdout.strip()


def _build_library() -> None:
    command = ["cargo", "build", "--release", "--locked", "--package", "halocline-python"]
    command += ["--message-format", "json-render-diagnostics"]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    messages = map(json.loads, output.splitlines())
    files = (Path(file) for message in messages for file in message.get("filenames", []))
    built = next(file for file in files if file.name == "libhalocline_python.so")
    subprocess.run(["strip", "-o", LIBRARY, built], check=True)
