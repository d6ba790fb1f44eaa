#!/usr/bin/env bash
# Measures what a client sees when the site of a runtime's proposer stops answering: that quarter of the nodes
# is paused from second 10 to second 20.
# The sites have no distance, so a busy client sends its transactions to the proposers.
#
# Usage: NODE_CORES=0-2 GENERATOR_CORES=3 bench/lost_site.sh [flags of maren trace generate]
set -euo pipefail

maren=${MAREN:-bin/maren}
directory=$(mktemp -d)
sites=(127.0.0.{1..4})
run_in_sites() { for site in "${sites[@]}"; do taskset -c "$NODE_CORES" "$maren" devnet "$@" --home "$directory/network/$site" >/dev/null; done; }
trap 'run_in_sites down; rm -r "$directory"' EXIT
files=(--trace "$directory/trace.jsonl" --history "$directory/history.jsonl")

"$maren" trace generate --runtimes 1 --rate 1000 --duration 25s --output "$directory/trace.jsonl" "$@"
"$maren" devnet generate --hosts 127.0.0.1=a,127.0.0.2=b,127.0.0.3=c,127.0.0.4=d --output "$directory/network" --trace "$directory/trace.jsonl" \
	--compute-nodes 12 --committee 4+4 --epoch 10m --base-port "${BASE_PORT:-11000}" >/dev/null
run_in_sites start --all
export MAREN_HOME=$directory/network/client
"$maren" devnet wait >/dev/null
proposer=$("$maren" status --json | grep -o '"proposer": *"[^"]*' | sed -n '1s/.*"//p')
lost_site=$(cd "$directory/network" && dirname "$(dirname ./*/nodes/"$proposer")")
start_time=$((EPOCHSECONDS + 4))
taskset -c "$GENERATOR_CORES" "${CLIENT_MAREN:-$maren}" load "${files[@]}" --start-at "$start_time" 2>"$directory/load.log" >/dev/null &
sleep "$(awk -v now="$EPOCHREALTIME" -v start="$start_time" 'BEGIN { print start + 10 - now }')"
"$maren" devnet pause --all --home "$directory/network/$lost_site" >/dev/null
echo "paused at $(date -u +%T.%3N)"
sleep 10
"$maren" devnet resume --all --home "$directory/network/$lost_site" >/dev/null
wait $!
sed -n 's/^time=[^T]*T\([^Z]*\)Z .*node demoted"/\1/p' "$directory/load.log"
run_in_sites down
"$maren" history check "${files[@]}" --summary "$directory/summary"
"$maren" history report "$directory/summary"
