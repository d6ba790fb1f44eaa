#!/bin/bash
# Measures reads, rounds and a restart on a large kv state, in the store and through the client, on one
# Linux machine. docs/store.md has the results.
#
# Usage: bench/large_state.sh SIZE_GB ROW_BYTES DIRECTORY
#
# The directory must be new, and is deleted.
#   MEMORY_CGROUP  directory of a cgroup with a memory limit, for the measured node
#   READS          concurrent reads before each latency measurement
set -euo pipefail
source "$(dirname "$0")/common.sh"
state=(--size-gb "$1" --row-bytes "$2") directory=$3
reads=("${state[@]}" --reads "${READS:-300000}" --reports 3)

CGO_ENABLED=0 go build -o bin/large_state/ ./cmd/maren ./bench/storage
mkdir "$directory"
export PATH=$PWD/bin/large_state:$PATH MAREN_HOME=$directory/127.0.0.1
trap 'maren devnet down; rm -rf "$directory"' EXIT
maren devnet generate --hosts 127.0.0.1 --output "$directory" --base-port "${BASE_PORT:-21000}" --compute-nodes 5 >/dev/null
state_path=$MAREN_HOME/nodes/compute-0/data/runtimes/kv/state
store=(--chain-id "$(sed -n 's/.*"chain_id": *"\(.*\)".*/\1/p' "$MAREN_HOME/genesis.json")" "$state_path")

# The earlier lines of a command's output cover its warm-up.
print_result() { printf '%s: ' "$1" && "${@:2}" | tail -1; }

run_limited storage preload "${state[@]}" "$MAREN_HOME"/nodes/compute-*
# A state that fits is then wholly cached, and any other has to evict for each read.
find "$state_path" -name '*.segment' | shuf | run_limited xargs cat >/dev/null
print_result "store, uniform" run_limited storage proofs "${reads[@]}" --concurrency 32 "${store[@]}"
print_result "store, Zipf" run_limited storage proofs "${reads[@]}" --concurrency 32 --zipf "${store[@]}"

# The nodes share their segments, and therefore one page cache. The others join the cgroup after their
# start, so that they cannot enlarge that cache and their heaps do not count against it.
run_limited maren devnet start compute-0
maren devnet start --all
maren devnet wait >/dev/null
maren devnet ready compute-{0..4} >/dev/null
for node in compute-{1..4}; do join_cgroup "$(get_node_pid "$node")"; done
print_result "client, uniform" storage reads "${reads[@]}" "$MAREN_HOME"
print_result "client, Zipf" storage reads "${reads[@]}" --zipf "$MAREN_HOME"
timeout --preserve-status 40 storage load "${state[@]}" --warm-up 10s "$MAREN_HOME" | tail -1

maren devnet kill compute-0
start_time=$EPOCHREALTIME
run_limited maren devnet start compute-0
maren get kv absent --node compute-0 --timeout 5m >/dev/null
print_elapsed "restart after SIGKILL to first verified answer" "$start_time"

maren devnet down
print_result "store, rounds" run_limited storage rounds "${state[@]}" --writes 2000 --executed-ids 2000 --reports 2 "${store[@]}"
