// Package probe checks what each compute node answers, which a load history cannot show: the client
// library asks few nodes, sends min_round, and discards stale and invalid answers.
//
// A probe reads from every host of every runtime without min_round. It sends no transaction, so it
// can run beside a load test. docs/testing.md lists its rules.
package probe
