#!/bin/bash
# Measures verified point reads per CPU second of one compute node and of the Go client, on a million
# rows of 300 bytes. docs/store.md has the results.
#
# Usage: bench/reads.sh [FLAGS OF storage reads]
set -euo pipefail
state=(--size-gb "${SIZE_GB:-0.3}" --row-bytes 300)

CGO_ENABLED=0 go build -o bin/reads/ ./cmd/maren ./bench/storage
directory=$(mktemp -d)
export PATH=$PWD/bin/reads:$PATH MAREN_HOME=$directory/127.0.0.1
trap 'maren devnet down; rm -rf "$directory"' EXIT
maren devnet generate --hosts 127.0.0.1 --output "$directory" --base-port "${BASE_PORT:-21000}"
storage preload "${state[@]}" "$MAREN_HOME"/nodes/compute-*
maren devnet start --all
maren devnet wait
storage reads "${state[@]}" "$@" "$MAREN_HOME"
