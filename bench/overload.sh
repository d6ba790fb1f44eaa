#!/usr/bin/env bash
# Measures an overload: 10 s at BASE_RATE, 20 s at PEAK_RATE, and RECOVERY_SECONDS at BASE_RATE again. The first of two
# kv runtimes on the same hosts takes 98% of the load. Give the nodes so few cores that the generator can exceed their capacity.
# With HOST_CORES, a list of three, each compute node moves to a core of its own, and NODE_CORES should name one other.
# The generator gives up a transaction after REQUEST_TIMEOUT, or once it has waited for MAX_OVERLOAD_WAIT. ENGINE=wasm lowers the capacity.
#
# Usage: NODE_CORES=0 GENERATOR_CORES=1-3 bench/overload.sh BASE_RATE PEAK_RATE RECOVERY_SECONDS [flags of maren trace generate]
set -euo pipefail
source "$(dirname "$0")/common.sh"

maren=${MAREN:-bin/maren}
directory=$(mktemp -d)
export MAREN_HOME=$directory/network
trap '"$maren" devnet down >/dev/null; rm -r "$directory"' EXIT
files=(--trace "$directory/trace.jsonl" --history "$directory/history.jsonl")

"$maren" trace generate --runtimes 2 --application kv --dominant-share 0.98 --reads-per-transaction 0 \
	--rate "$1" --rate-steps "10s=$2,30s=$1" --duration "$((30 + $3))s" --output "$directory/trace.jsonl" "${@:4}"
taskset -c "$NODE_CORES" "$maren" devnet up --detach --trace "$directory/trace.jsonl" \
	--compute-nodes 3 --committee 2+1 --epoch "${EPOCH:-10m}" --engine "${ENGINE:-builtin}" >/dev/null
node_index=0
for core in ${HOST_CORES:-}; do
	node_pid=$(get_node_pid "compute-$node_index")
	# A WebAssembly guest is a child process.
	for pid in "$node_pid" $(cat "/proc/$node_pid"/task/*/children); do taskset --all-tasks --cpu-list --pid "$core" "$pid" >/dev/null; done
	node_index=$((node_index + 1))
done
start_time=$((EPOCHSECONDS + 3))
taskset -c "$GENERATOR_CORES" "${CLIENT_MAREN:-$maren}" load "${files[@]}" --start-at "$start_time" --timeout "${REQUEST_TIMEOUT:-2m}" ${MAX_OVERLOAD_WAIT:+--max-overload-wait "$MAX_OVERLOAD_WAIT"} \
	2>"$directory/load.log" >/dev/null &
load_pid=$!
sum_cpu_seconds() { for node in compute-{0..2} validator-{0..3}; do get_cpu_seconds "$node"; done | awk '{ sum += $1 } END { print sum }'; }
sleep "$(awk -v now="$EPOCHREALTIME" -v start="$start_time" 'BEGIN { print start + 10 - now }')"
cpu_seconds=$(sum_cpu_seconds)
sleep 20
awk -v before="$cpu_seconds" -v after="$(sum_cpu_seconds)" 'BEGIN { printf "cores of all nodes during the peak: %.2f\n", (after - before) / 20 }'
wait "$load_pid"
echo "demotions: $(grep -c 'node demoted' "$directory/load.log")"
for node in compute-{0..2}; do echo "refusals of $node: $(sum_metric "$node" 'maren_runtime_refusals_total.*OVERLOADED')"; done
for event in proposer-withdrawn takeover-attempted committee-alerted backup-called; do
	echo "$event: $(for node in compute-{0..2}; do sum_metric "$node" "maren_runtime_round_events_total.*$event"; done | xargs)"
done
"$maren" devnet down >/dev/null
taskset -c "$GENERATOR_CORES" "$maren" history check "${files[@]}" --summary "$directory/summary"
"$maren" history report "$directory/summary"
