#!/usr/bin/env bash
# Measures what a small round costs each of a runtime's 25 hosts, by role. It needs Linux.
# The sample starts WARM_UP_S into the load and lasts SAMPLE_S.
#
# Usage: bench/round_cost.sh [flags of maren bench]
set -euo pipefail
source "$(dirname "$0")/common.sh"

host_count=25
warm_up_s=${WARM_UP_S:-5}
sample_s=${SAMPLE_S:-15}
directory=$(mktemp -d)
MAREN_HOME=$directory/network
touch "$directory/output"
"${MAREN:-bin/maren}" bench --keep "$MAREN_HOME" --runtimes 1 --application claims --compute-nodes $host_count \
	--epoch 300s --rate 250 --duration $((warm_up_s + sample_s + 5))s "$@" >"$directory/output" 2>&1 &
bench_pid=$!
trap 'set +e; kill $(jobs -p) 2>/dev/null; wait; tail -1 "$directory/output"; rm -r "$directory"' EXIT

# print_counters NODE prints the name, rounds, executions, CPU nanoseconds, context switches, read calls, write calls,
# bytes written to the disk, and the number of goroutines.
print_counters() {
	local process metrics
	process=/proc/$(get_node_pid "$1")
	metrics=$(curl -s "http://$(get_debug_address "$1")/metrics")
	awk -v node="$1" '
		FILENAME ~ /schedstat$/ { cpu_ns += $1; switches += $3; next }
		/^maren_runtime_applied_round/ { rounds += $2 }
		/^maren_runtime_stage_duration_seconds_count.*stage="execut/ { executions += $2 }
		{ values[$1] = $2 }
		END {
			printf "%s %d %d %.0f %d %d %d %.0f %d\n", node, rounds, executions, cpu_ns, switches,
				values["syscr:"], values["syscw:"], values["write_bytes:"], values["go_goroutines"]
		}' "$process"/task/*/schedstat "$process/io" - <<<"$metrics"
}

sample_hosts() {
	local pids=()
	for ((index = 0; index < host_count; index++)); do
		print_counters "compute-$index" &
		pids+=($!)
	done
	wait "${pids[@]}"
}

until grep -q phase=timed "$directory/output"; do
	kill -0 "$bench_pid"
	sleep 0.1
done
sleep "$warm_up_s"
sample_hosts >"$directory/before"
sleep "$sample_s"
sample_hosts >"$directory/after"
wait "$bench_pid"

# An eager host reads at least two feeds and the round's data for each round.
awk -v sample_s="$sample_s" -v host_count=$host_count '
	NR == FNR { for (field = 2; field <= 8; field++) before[$1, field] = $field; next }
	{
		for (field = 2; field <= 8; field++) change[field] = $field - before[$1, field]
		role = change[3] > change[2] / 2 ? "executor" : change[6] > 4 * change[2] ? "eager" : "lazy"
		counts[role]++
		round_count += change[2] / host_count
		for (field = 4; field <= 9; field++) {
			value = field == 9 ? $9 : change[field] / change[2]
			sums[role, field] += value
			sums["sum", field] += value
		}
	}
	END {
		printf "%.1f rounds/s. Means of a host for one round, and their sum:\n", round_count / sample_s
		printf "%-9s %5s %7s %8s %6s %6s %7s %10s\n", "role", "hosts", "cpu_us", "switches", "reads", "writes", "disk_kb", "goroutines"
		split("executor eager lazy sum", roles)
		for (row = 1; row <= 4; row++) {
			role = roles[row]
			divisor = counts[role] ? counts[role] : 1
			printf "%-9s %5d %7d %8.1f %6.1f %6.1f %7.1f %10d\n", role, role == "sum" ? host_count : counts[role],
				sums[role, 4] / divisor / 1e3, sums[role, 5] / divisor, sums[role, 6] / divisor, sums[role, 7] / divisor,
				sums[role, 8] / divisor / 1e3, sums[role, 9] / divisor
		}
	}' "$directory/before" "$directory/after"
