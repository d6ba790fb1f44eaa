// Package node runs a node directory as a validator or a compute node, with its logger, metrics
// and debug listener.
package node
