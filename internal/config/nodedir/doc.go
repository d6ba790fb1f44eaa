// Package nodedir defines the directory from which a validator or a compute node runs:
//
//	node.toml     local settings
//	genesis.json  the network's trust anchor
//	keys/         node.key, and on a validator also consensus.key and beacon.key; during a
//	              rotation also NAME.key.next, and during a recovery recovery.toml
//	data/         everything that the node stores; created at the first start
//	node.lock     locked by the running process
//
// No file holds an absolute path, so a directory can be moved while its node is stopped.
// Deleting data/ is equivalent to replacing the node's disk with an empty one.
package nodedir
