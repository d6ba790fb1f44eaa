// Package storetest provides an in-memory state for tests and the simulator.
package storetest
