#!/usr/bin/env bash
# Starts this machine's node of one build, for `python3 -m versus`. A node that it started there before is stopped first.
# Usage: versus-node.sh FOLDER BINARY SECRETS HOST:PORT HOST:PORT,... [FLAGS OF `node`]
set -euo pipefail
folder=$1 binary=$2 secrets=$3 address=$4 join=$5
shift 5
mkdir -p "$folder"
if pid=$(cat "$folder/pid" 2>/dev/null) && [ "/proc/$pid/exe" -ef "$folder/halocline" ]; then
    kill "$pid"
    while [ -e "/proc/$pid/exe" ]; do sleep 0.1; done
fi
install "$binary" "$folder/halocline"
echo "https://$address" >"$folder/url"
"$folder/halocline" node --dir "$folder/data" --secrets "$secrets" --listen "0.0.0.0:${address##*:}" \
    --advertise "$address" --join "$join" "$@" >>"$folder/log" 2>&1 &
echo $! >"$folder/pid"
