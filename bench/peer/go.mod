// go.work supplies the main module and its requirements.
module github.com/maren-ledger/maren/bench/peer

go 1.26.0

// A workspace would otherwise select a version that still contains the googleapis/rpc module.
require google.golang.org/genproto v0.0.0-20261221170044-6871568f69e5 // indirect
