# Tiers of tests

## The problem

`scripts/test` stopped before any test unless it found Chromium, and MinIO or conda. Three Rust tests did the opposite: without the right to mount,
or without the published sample files, they returned early and were counted as passed. The Python tools were not pinned, and on Python 3.11 pip
chose xarray 2026.9 while users of later Pythons got 2026.12.

## Options

| Option | Outcome |
|---|---|
| Skip, and print the reason | Rust's test harness has no skip at run time, and a skip in pytest leaves a run green. |
| Fail when something is missing | A plain `cargo test` would fail for everyone who may not mount. |
| Name each need, leave its tests out before they run, and list them | Chosen. In CI a missing need fails, and any skip in pytest fails everywhere. |

The tests of full disks are behind a Cargo feature, and run under `unshare`, so they need no root where user namespaces are allowed. The Rust test of
published files moved to Python, where the other tests of those files were, so one mechanism decides about them. Those files cannot be in the repository, so CI may lack them.

There is no `rust-toolchain.toml`, because with it rustup refuses to build on a machine that cannot download that toolchain, even if its own is the same release.
The harm of an unpinned compiler is new lints, so clippy's warnings are errors only on the release in `rust-version`.

## What the oldest libraries showed

The package claimed NumPy 1.26 and xarray 2025.7, and had never been tested with them. The first run failed 63 of 1,692 cases.

- 39 came from pandas 3, whose strings xarray 2025.7 cannot write. The oldest set now has pandas 2.2.
- 13 were zarr-python 3.1.5 misreading its own big-endian arrays, and 6 were NumPy 1's rules for the types of scalars. The libraries give the expected values
  there, so these cases need the newest ones. So does one test in which xarray 2025.7 and cftime 1.6.2 cannot open a file with a missing time.
- One relied on xarray's newer default for `keep_attrs`, and one failed with the newest libraries too.
- Two are a real limit. Given `chunks`, xarray up to at least 2026.4 asks for the modification time of any name, so `open_dataset("sst", engine="halocline", chunks={})`
  raises `FileNotFoundError`. That happens in xarray after the engine has returned.
