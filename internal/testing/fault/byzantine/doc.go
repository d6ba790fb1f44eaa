// Package byzantine makes a compute node misbehave in the round protocol. It wraps an honest
// executor.Machine and corrupts what enters and leaves it, so the protocol code knows nothing of
// faults. docs/testing.md lists the behaviours.
//
// Only the simulator and files with the build tag "faults" may import this package.
package byzantine
