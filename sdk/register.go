//go:build !wasip1

package sdk

// Register makes the application the one that a WebAssembly module executes. Call it from init,
// because a module's main function never runs. In every build, it panics if two declarations conflict.
func Register(Application) { checkDeclarations(listDeclarations()) }

func isExecuting() bool { return false }
