"""Syncs that fail on real nodes."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

import halocline
from conftest import started

# Once the file FAIL_SYNC exists, each process's next sync of its `shards` folder fails.
FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int fsync(int file) {
    static atomic_flag has_failed = ATOMIC_FLAG_INIT;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && !strcmp(basename(path), "shards") &&
        !access(getenv("FAIL_SYNC"), F_OK) && !atomic_flag_test_and_set(&has_failed)) {
        errno = EIO;
        return -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}
"""


def test_a_job_outlasts_one_failed_sync_on_each_replica(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    library, trigger = tmp_path / "fault.so", tmp_path / "fail"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-ldl", "-o", str(library)]
    subprocess.run(build, input=FAULT, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FAIL_SYNC", str(trigger))
    with started(tmp_path / "cluster") as cluster, halocline.connect(cluster.dir) as client:
        counts = client.put("counts", np.arange(100), dims=["time"])
        trigger.touch()
        total = counts.cumsum("time").submit("total").result(120)
        np.testing.assert_array_equal(total.read(), np.arange(100).cumsum())
