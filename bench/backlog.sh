#!/usr/bin/env bash
# Measures how a 7+5 committee drains a backlog: the validators are paused for 10 s under load.
# Restrict the cores with taskset, so that the compute nodes are saturated.
#
# Usage: bench/backlog.sh [flags of maren bench]
set -euo pipefail
source "$(dirname "$0")/common.sh"

directory=$(mktemp -d)
MAREN_HOME=$directory/network
validator_pids=()
touch "$directory/output"
"${MAREN:-bin/maren}" bench --keep "$MAREN_HOME" --runtimes 1 --application claims --committee 7+5 --compute-nodes 12 \
	--epoch 120s --reads-per-transaction 0.02 --rate 2500 --duration 20s "$@" >"$directory/output" 2>&1 &
bench_pid=$!
trap 'set +e; { kill -CONT "${validator_pids[@]}"; kill $(jobs -p); } 2>/dev/null; wait; cat "$directory/output"; rm -r "$directory"' EXIT

until grep -q phase=timed "$directory/output"; do
	kill -0 "$bench_pid"
	sleep 0.1
done
sleep 3
for index in 0 1 2 3; do validator_pids+=("$(get_node_pid "validator-$index")"); done
kill -STOP "${validator_pids[@]}"
sleep 10
kill -CONT "${validator_pids[@]}"
validator_pids=()
wait "$bench_pid"
