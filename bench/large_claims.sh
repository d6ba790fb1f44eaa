#!/bin/bash
# Measures the receipt latency of a claims runtime with a large state on one host, and checks its history. It needs
# Linux, and twice the size on the disk. A size of 0 gives the figures to compare with. docs/store.md has the results.
#
# Usage: bench/large_claims.sh SIZE_GB DIRECTORY
#
# The first run creates the directory, and later ones continue on its state. The caller deletes it.
#   MEMORY_CGROUP                    directory of a cgroup with a memory limit, for the host
#   UNIFORM_SECONDS, SKEWED_SECONDS  durations of the two loads; 0 omits one
#   IS_AGED                          false omits the garbage that makes the store clean from the start
#   RETENTION                        of a new directory; a short one makes the host rewrite all state files
#   HISTORY_FILE                     where the results are kept, if not in the directory
set -euo pipefail
source "$(dirname "$0")/common.sh"
state=(--size-gb "$1") directory=$2
history_file=${HISTORY_FILE:-$directory/history.jsonl}

CGO_ENABLED=0 go build -o bin/large_claims/ ./cmd/maren ./bench/storage
export PATH=$PWD/bin/large_claims:$PATH MAREN_HOME=$directory/127.0.0.1
if [[ ! -d $directory ]]; then
	maren devnet generate --hosts 127.0.0.1 --output "$directory" --base-port "${BASE_PORT:-21000}" \
		--compute-nodes 1 --committee 1+0 --epoch 30s --retention "${RETENTION:-168h}" >/dev/null
	storage preload --claims --aged="${IS_AGED:-true}" "${state[@]}" "$MAREN_HOME/nodes/compute-0"
fi
# Cached pages would not count against the cgroup.
find "$directory" -name '*.segment' -exec dd if={} iflag=nocache count=0 status=none \;

trap 'maren devnet down' EXIT
run_limited maren devnet start compute-0
maren devnet start --all
maren devnet wait --timeout 5m >/dev/null
maren devnet ready compute-0 >/dev/null

measure_load() {
	if (($2 > 0)); then
		timeout --preserve-status "$2" storage claims "${state[@]}" --warm-up 5s --history "$history_file" "${@:3}" "$MAREN_HOME" | sed "s/^/$1 /"
		echo "$1 so far: cpu_seconds=$(get_cpu_seconds compute-0)" \
			"$(grep -h -e VmHWM -e '^read_bytes' -e '^write_bytes' "/proc/$(get_node_pid compute-0)"/{status,io} | xargs)"
	fi
}
measure_load uniform "${UNIFORM_SECONDS:-900}" --uniform
measure_load skewed "${SKEWED_SECONDS:-120}"
storage check-claims "${state[@]}" "$MAREN_HOME" "$history_file"
