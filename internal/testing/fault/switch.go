//go:build faults

package fault

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Enabled reports whether the binary was built with -tags faults.
const Enabled = true

// Switch reads what SetKind wrote. It is safe for concurrent use.
type Switch struct {
	path   string
	reload rate.Sometimes
	record rate.Sometimes
	kind   atomic.Pointer[Kind]
}

// NewSwitch returns the Switch of the node in nodeDirectory.
func NewSwitch(nodeDirectory string) *Switch {
	return &Switch{
		path:   filepath.Join(nodeDirectory, fileName),
		reload: rate.Sometimes{Interval: ReloadInterval},
		record: rate.Sometimes{Interval: ReloadInterval},
	}
}

// GetKind returns the node's behaviour as of at most ReloadInterval ago.
func (s *Switch) GetKind() Kind {
	s.reload.Do(func() {
		content, _ := os.ReadFile(s.path) // A missing file means None.
		s.kind.Store(new(cmp.Or(Kind(bytes.TrimSpace(content)), None)))
	})
	return *s.kind.Load()
}

// RecordDeviation lets TakeDeviation report that kind has changed what the node does.
func (s *Switch) RecordDeviation(kind Kind) {
	s.record.Do(func() {
		// After a failed write, the test that needs the record fails.
		_ = os.WriteFile(filepath.Join(filepath.Dir(s.path), deviationFileName), []byte(kind), 0o600)
	})
}
