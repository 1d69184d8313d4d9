"""Disks that hang on real nodes."""

import subprocess
from pathlib import Path

import pytest

from servers import Servers
from support import wait

# A sync of a disk's probe hangs while a file named `hang` is beside it, or fails beside `fail`.
FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is_beside(int file, const char *name) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) <= 0 || strcmp(basename(path), "probe")) return 0;
    strcpy(basename(path), name);
    return !access(path, F_OK);
}

int fdatasync(int file) {
    if (is_beside(file, "hang")) {
        close(creat(getenv("HAS_HUNG"), 0600));
        while (is_beside(file, "hang")) usleep(10000);
    }
    if (is_beside(file, "fail")) {
        errno = EIO;
        return -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


def test_a_failed_disk_that_hangs_does_not_hide_the_failure_of_another(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    library, has_hung = tmp_path / "fault.so", tmp_path / "hung"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-ldl", "-o", str(library)]
    subprocess.run(build, input=FAULT, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("HAS_HUNG", str(has_hung))
    with Servers(tmp_path, 1) as servers:
        monkeypatch.setenv("HALOCLINE_TOKEN", servers.token)
        servers.start(0, "abc")
        client = servers.healthy()
        (servers.root / "0c" / "fail").touch()
        wait(lambda: len(client.status()["nodes"][0]["failed_disks"]) == 1)
        (servers.root / "0c" / "hang").touch()
        wait(has_hung.exists)
        (servers.root / "0b" / "fail").touch()
        wait(lambda: len(client.status()["nodes"][0]["failed_disks"]) == 2)
