// Package modules distributes WebAssembly modules: a developer uploads one, and each compute
// node's Set obtains, stores and compiles it.
//
// A module is identified by its hash, which is checked whatever its source, including the node's
// own disk. Work happens in the background and is retried, so a missing or invalid module delays
// only the callers that wait for it. Stored modules are a cache: peers can replace them.
package modules
