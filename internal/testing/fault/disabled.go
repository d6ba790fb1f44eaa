//go:build !faults

package fault

// Enabled reports whether the binary was built with -tags faults.
const Enabled = false
