#!/usr/bin/env bash
# Runs bench/saturate against a new devnet with one runtime.
#
# Usage: [MAREN=bin/maren] [COMMITTEE=1+0] [HOSTS=1] [ENGINE=wasm] bench/saturate.sh TRACE [flags of bench/saturate]
# The default committee has one seat, which shows the limit of a proposer that has the machine to itself.
#
#   go build -o bin/ ./cmd/maren ./bench/saturate
#   bin/maren trace generate --runtimes 1 --application claims --rate 100000 --duration 20s --reads-per-transaction 0 --output TRACE
set -euo pipefail

trace=$1
shift
maren=${MAREN:-bin/maren}
directory=$(mktemp -d)
export MAREN_HOME=$directory/network
trap '"$maren" devnet down >/dev/null 2>&1 || true; rm -r "$directory"' EXIT

"$maren" devnet up --detach --epoch 1h --trace "$trace" --engine "${ENGINE:-builtin}" \
	--committee "${COMMITTEE:-1+0}" --compute-nodes "${HOSTS:-1}" >/dev/null
"$maren" load --trace "$trace" --history "$directory/history" --phase setup >/dev/null
bin/saturate -trace "$trace" "$@"
