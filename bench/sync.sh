#!/bin/bash
# Times a new node's checkpoint sync and backfill of a large kv state on one Linux machine, under load,
# with one corrupting and one trickling peer. docs/checkpoint-sync.md has the results.
#
# Usage: bench/sync.sh SIZE_GB ROW_BYTES SOURCE_DIRECTORY TARGET_DIRECTORY
#
# The source nodes share one copy of the state. The first run creates their directory, later ones continue
# on it, and the caller deletes it. The target directory must be new, and is deleted.
#   SOURCE_COUNT                 number of source nodes, of which two are faulty
#   NEW_NODE_CORES, OTHER_CORES  CPU lists for taskset
#   SOURCE_CORES                 the same for the sources, if not OTHER_CORES
#   MEMORY_CGROUP                directory of a cgroup with a memory limit, for the new node
#   KILL_PERCENT                 kill the new node once at this share of the download
#   HISTORY_SECONDS              first adds about 20 MB of history to each source for each of these seconds
#   RATE                         transactions per second
set -euo pipefail
source "$(dirname "$0")/common.sh"
size_gb=$1 row_bytes=$2 source_directory=$3 target_directory=$4
source_count=${SOURCE_COUNT:-8}
mapfile -t sources < <(seq -f compute-%g 0 $((source_count - 1)))
new_name=compute-$source_count
all_cores=0-$(($(nproc) - 1))
on_other_cores=(taskset -c "${OTHER_CORES:-$all_cores}")
state=(--size-gb "$size_gb" --row-bytes "$row_bytes")

CGO_ENABLED=0 go build -tags faults -o bin/sync/ ./cmd/maren ./bench/storage
mkdir "$target_directory"
export PATH=$PWD/bin/sync:$PATH MAREN_HOME=$source_directory/127.0.0.1
trap 'jobs -p | xargs -r kill; maren devnet down; rm -rf "$target_directory"' EXIT
if [[ ! -d $source_directory ]]; then
	maren devnet generate --hosts 127.0.0.1 --output "$source_directory" --base-port "${BASE_PORT:-21000}" \
		--compute-nodes $((source_count + 1))
	storage preload "${state[@]}" "${sources[@]/#/$MAREN_HOME/nodes/}"
fi
new_node=$MAREN_HOME/nodes/$new_name
ln -sfn "$(realpath "$target_directory")" "$new_node/data"
debug_url=http://$(sed -n "s/^debug_address = '\(.*\)'/\1/p" "$new_node/node.toml")

get_metric() { curl -s "$debug_url/metrics" | awk -v name="$1" 'index($1, name) == 1 { sum += $2 } END { printf "%.0f", sum }'; }
read_first_answer() { maren get kv absent --node "$new_name" --timeout 15m >/dev/null; }
start_new_node() { run_limited taskset -c "${NEW_NODE_CORES:-$all_cores}" maren devnet start "$new_name"; }

"${on_other_cores[@]}" maren devnet start validator-{0..3}
taskset -c "${SOURCE_CORES:-${OTHER_CORES:-$all_cores}}" maren devnet start "${sources[@]}"
maren devnet wait --timeout 5m
if [[ -n ${HISTORY_SECONDS:-} ]]; then
	"${on_other_cores[@]}" timeout --preserve-status "$HISTORY_SECONDS" \
		storage load --size-gb 0.1 --row-bytes 20000 --rate 1000 "$MAREN_HOME" >/dev/null
fi
maren devnet fault compute-0 corrupt-chunks
maren devnet fault compute-1 trickle-chunks
"${on_other_cores[@]}" storage load "${state[@]}" --rate "${RATE:-2000}" --warm-up 5s "$MAREN_HOME" >"$source_directory/load.txt" &
load_pid=$!
# The load's phases are 1 before the sync, 2 during it, and 3 during the backfill.
start_phase() { kill -USR1 "$load_pid"; }
sleep 5 && start_phase
sleep 15 && start_phase

start_time=$EPOCHREALTIME
rm -f "$new_node/node.log"
start_new_node
if [[ -n ${KILL_PERCENT:-} ]]; then
	kill_bytes=$(awk "BEGIN { printf \"%.0f\", $size_gb * 1e7 * $KILL_PERCENT }")
	while (($(get_metric maren_sync_restored_bytes) < kill_bytes)); do sleep 0.1; done
	echo "killed at downloaded_bytes=$(get_metric maren_sync_downloaded_bytes)"
	maren devnet kill "$new_name"
	start_new_node
fi
read_first_answer
start_phase
results=$(print_elapsed "start to first verified answer" "$start_time")
results+=" cpu_seconds=$(get_metric process_cpu_seconds_total) $(grep VmHWM "/proc/$(get_node_pid "$new_name")/status")"
maren devnet ready "$new_name" >/dev/null
start_phase
results+=$'\n'$(print_elapsed "start to ready" "$start_time")" cpu_seconds=$(get_metric process_cpu_seconds_total)"
results+=" history_mib=$(du -sm "$target_directory/runtimes/kv/rounds" | cut -f1)"

maren devnet kill "$new_name"
start_time=$EPOCHREALTIME
start_new_node
read_first_answer
print_elapsed "restart after SIGKILL to first verified answer" "$start_time"

kill "$load_pid"
wait "$load_pid"
cat "$source_directory/load.txt"
grep -o 'peer=compute-. kind=[a-z]*' "$new_node/node.log" | sort | uniq -c || true
grep -o 'msg=synced.*' "$new_node/node.log"
echo "$results"
