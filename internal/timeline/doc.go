// Package timeline keeps the stage times of a node's recent rounds and blocks in bounded memory, and
// merges the snapshots of several nodes into a report that explains slow windows. No protocol decision
// depends on it, and it holds no application data. docs/latency.md defines the stages.
package timeline
