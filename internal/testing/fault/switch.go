//go:build faults

package fault

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Enabled reports whether the binary was built with -tags faults.
const Enabled = true

const reloadInterval = 100 * time.Millisecond

// Switch reads what SetKind wrote. It is safe for concurrent use.
type Switch struct {
	path   string
	reload rate.Sometimes
	kind   atomic.Pointer[Kind]
}

// NewSwitch returns the Switch of the node in nodeDirectory.
func NewSwitch(nodeDirectory string) *Switch {
	return &Switch{path: filepath.Join(nodeDirectory, fileName), reload: rate.Sometimes{Interval: reloadInterval}}
}

// GetKind returns the node's behaviour as of at most reloadInterval ago.
func (s *Switch) GetKind() Kind {
	s.reload.Do(func() {
		content, _ := os.ReadFile(s.path) // A missing file means None.
		s.kind.Store(new(cmp.Or(Kind(bytes.TrimSpace(content)), None)))
	})
	return *s.kind.Load()
}
