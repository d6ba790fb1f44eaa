#!/bin/bash
# Usage: record.sh COMMIT
#
# Builds that commit of this repository, runs a devnet through governance changes, a conviction and
# load, kills it with calls in flight, and writes all that it has stored to ../COMMIT.tar.zst. It fits the
# latest release; the Git history has the version that recorded an earlier fixture.
# Needs curl, jq and zstd.
set -euo pipefail
commit=$1
recorder=$(cd "$(dirname "$0")" && pwd)
temporary=$(mktemp -d)
export PATH=$temporary/bin:$PATH MAREN_HOME=$temporary/fixture/home CGO_ENABLED=0
trap 'maren devnet down; kill $(jobs -p) 2>/dev/null || true; rm -rf "$temporary"' EXIT

git -C "$(git -C "$recorder" rev-parse --show-toplevel)" archive --prefix=source/ "$commit" | tar -x -C "$temporary"
cp -R "$recorder/tool" "$temporary/source/cmd/recorder"
go -C "$temporary/source" build -trimpath -tags faults -o "$temporary/bin/" ./cmd/...
maren runtime new "$temporary/visits"
cp "$recorder/module/burn.go" "$temporary/visits"

mkdir -p "$temporary/fixture/expected"
cd "$temporary/fixture"
maren runtime build ../visits --output visits.wasm
maren trace generate --rate 60 --duration 10s --accounts 4 --output trace.jsonl
# The ports lie below those that other devnets select.
maren devnet generate --output ../net --hosts 127.0.0.1 --base-port 9500 --trace trace.jsonl --validators 5 --epoch 4s
cp -RL ../net/127.0.0.1 home
# The nodes must keep their rounds however old the fixture gets.
sed -i "s/^archive = .*/archive = true/" home/nodes/compute-*/node.toml
maren devnet up --detach
maren runtime deploy visits.wasm

wait_for_epochs() {
	local epoch=$(($(maren status --json | jq .epoch) + $1))
	until [ "$(maren status --json | jq .epoch)" -ge $epoch ]; do sleep 0.2; done
}
add_visit() { maren tx visits add '{"counter":"ward","amount":1}' "$@"; }

add_visit --receipt first-receipt.json
recorder enact home '{"suspend_node":"validator-4"}'
faulty_node=$(maren status --json | jq -r '.runtimes[] | select(.name == "visits").primary[1]')
maren devnet fault "$faulty_node" wrong-root
until maren status --json | jq -e '.convicted | length > 0'; do add_visit; done
maren devnet fault "$faulty_node" none
recorder enact home "{\"reinstate_node\":\"$faulty_node\"}"
recorder enact home '{"set_parameters":{"epoch_duration_ms":3000,"seal_lead_ms":1500,"min_blocks_before_seal":4,"activation_delay_blocks":3}}'
maren devnet add-node --runtime kv
wait_for_epochs 2
add_visit --receipt second-receipt.json
add_visit --idempotency-key first-visit
add_visit --idempotency-key first-visit
# The engine stores no key for this call.
add_visit --idempotency-key first-visit --account stranger || [ $? = 2 ]

passing=0 failing=$((1 << 26))
while [ $((failing - passing)) -gt 1 ]; do
	middle=$(((passing + failing) / 2))
	if maren tx visits burn "{\"iterations\":$middle}"; then passing=$middle; else failing=$middle; fi
done

# A restart moves the write-ahead logs into tables.
maren devnet restart compute-1 validator-1
maren load --trace trace.jsonl --history history.jsonl
maren history check --trace trace.jsonl --history history.jsonl
for runtime in claims cohorts pharmacy visits; do
	maren export $runtime --output expected/$runtime.jsonl
	maren events $runtime > expected/$runtime-events.jsonl
done
maren runtime backup claims --node-directory home/nodes/compute-0 --output claims.backup

# This node stays cleanly stopped, with a round log that has a record in every table.
maren devnet stop compute-5
recorder add-defects home nodes/compute-5/data/runtimes/claims/rounds

# The bulk run and the gateway's calls finish, so that their repetition does not depend on the fixture's age.
for _ in $(seq 600); do echo '{"method":"increment","args":{"key":"bulk","delta":1}}'; done > bulk.jsonl
maren gateway --listen 127.0.0.1:9499 --key-retention 876000h &
gateway_pid=$!
until curl -s 127.0.0.1:9499 > /dev/null; do sleep 0.1; done
maren submit bulk.jsonl --runtime kv --concurrency 16 > /dev/null
seq 200 | xargs -P 8 -I KEY curl -sf -o /dev/null -H "Authorization: Bearer $(cat home/gateway/token)" -H 'Idempotency-Key: call-KEY' \
	-d '{"method":"increment","args":{"key":"gateway","delta":1}}' 127.0.0.1:9499/v1/runtimes/kv/transactions

# The gateway and the nodes are killed with other calls in flight.
seq 1000 | xargs -P 8 -I KEY curl -s -o /dev/null -H "Authorization: Bearer $(cat home/gateway/token)" -H 'Idempotency-Key: other-KEY' \
	-d '{"method":"increment","args":{"key":"other","delta":1}}' 127.0.0.1:9499/v1/runtimes/kv/transactions &
until maren get kv other | jq -e '. >= 40'; do :; done
kill -KILL $gateway_pid
maren devnet kill --all
maren devnet down
wait || true

# Opening a database changes its files, so the recording comes from a copy.
cp -R home ../copy
recorder blocks ../copy > blocks.jsonl
for runtime in claims cohorts kv pharmacy visits; do recorder rounds ../copy $runtime; done > rounds.jsonl
recorder round-logs ../copy > expected/round-logs.jsonl

# Logs name local paths, and compiled code depends on the processor.
find home \( -name node.log -o -name explorer -o -name 'wazero-*' \) -prune -exec rm -r {} +
tar --owner=0 --group=0 --numeric-owner -c . | zstd -q -19 --long=27 -f -o "$recorder/../$commit.tar.zst"
