#!/usr/bin/env bash
# Runs one flood of bench/flood against a new devnet, whose nodes use four cores each.
#
# Usage: [ENGINE=wasm] bench/flood.sh FLOOD [flags of bench/flood]
set -euo pipefail

flood=$1
shift
directory=$(mktemp -d)
export MAREN_HOME=$directory/network
maren=bin/maren
trap '"$maren" devnet down >/dev/null 2>&1 || true; rm -r "$directory"' EXIT

build_flags=()
if [[ $flood == fuel ]]; then
	# No bundled method can use all of its fuel, so this binary's kv gets a delete that never returns.
	sed 's/^func deleteValue.*{$/& for sum := 0; sum >= 0; sum = (31*sum + len(args.Key)) % 1000003 {}/' \
		runtimes/kv/kv.go >"$directory/kv.go"
	echo "{\"Replace\": {\"runtimes/kv/kv.go\": \"$directory/kv.go\"}}" >"$directory/overlay.json"
	build_flags=(-overlay "$directory/overlay.json")
	maren=bin/maren-fuel
	ENGINE=wasm
fi
go build "${build_flags[@]}" -o "$maren" ./cmd/maren
go build -o bin/flood ./bench/flood

GOMAXPROCS=4 "$maren" devnet up --detach --epoch 1h --engine "${ENGINE:-builtin}" >/dev/null
bin/flood -run "$flood" "$@"
