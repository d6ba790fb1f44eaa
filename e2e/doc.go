// Package e2e tests the maren binary as its users run it: one process for each node, with real
// sockets and disks. harness_test.go and load_harness_test.go hold the shared helpers.
package e2e
