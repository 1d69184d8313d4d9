#!/usr/bin/env bash
# Times Halocline on a Zarr store, on a throwaway cluster on this machine. Prints every run's seconds.
# Usage: halocline.sh STORE 'FLAGS OF `up`' ['FLAGS OF `bench`']
set -euo pipefail
read -ra up <<<"$2"
read -ra bench <<<"${3:-}"
# Beside the store, so that both sides write to the same disk.
HALOCLINE_CLUSTER=$(mktemp -d "$(dirname "$1")/cluster-XXXXXX")
export HALOCLINE_CLUSTER
trap 'halocline down >/dev/null; rm -rf "$HALOCLINE_CLUSTER"' EXIT

halocline up "${up[@]}" >/dev/null
halocline import "$1" source >/dev/null
sync
# Dask's source is in the page cache, so this one is too.
halocline bench --source source --warm --no-limit --json "${bench[@]}" | python3 -c '
import itertools, json, sys

for job, group in itertools.groupby(json.load(sys.stdin)["runs"], lambda run: run["op"]):
    runs = list(group)
    print(job, *("%.2f" % run["seconds"] for run in runs), "(wrote %.2f)" % runs[0]["written_share"])
'
