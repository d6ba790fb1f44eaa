package liveness

import (
	"maps"
	"time"
)

// NodeSet holds local verdicts on nodes, each until its expiry. It names nodes and not seats, so a
// verdict outlasts the epoch.
type NodeSet map[string]time.Time

// Add inserts a node or renews its verdict. It removes the expired ones, which bounds the set.
func (s NodeSet) Add(now time.Time, node string, lifetime time.Duration) {
	maps.DeleteFunc(s, func(other string, _ time.Time) bool { return !s.Has(now, other) })
	s[node] = now.Add(lifetime)
}

// Remove withdraws the verdict on a node, if there is one.
func (s NodeSet) Remove(node string) { delete(s, node) }

// Has reports whether an unexpired verdict on the node exists.
func (s NodeSet) Has(now time.Time, node string) bool { return now.Before(s[node]) }
