package execution

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// rowUsageKey holds the total of the quota of the application's rows.
const rowUsageKey = string(protocol.UsageSpace) + "a"

// InitialStateChecker decides whether rows may be a runtime's state at round 0. Such a state holds the application's
// rows, a salt, and their exact count against the quota. Any other row could grant a role, suppress a transaction or
// fail every round, unseen by members who review only the application's rows. The zero value has seen no row.
type InitialStateChecker struct {
	// IsSuccessor also admits the results of InheritRow.
	IsSuccessor bool

	usedBytes   int64
	hasSalt     bool
	storedUsage []byte
}

// AddRow takes each row once. Its error quotes no more of a key than the first byte.
func (c *InitialStateChecker) AddRow(key, value []byte) error {
	switch {
	case len(key) > 0 && key[0] == protocol.ApplicationSpace:
		c.usedBytes += measureRow(key, value)
	case string(key) == protocol.ApplicationSecretKey && len(value) == saltSize:
		c.hasSalt = true
	case string(key) == rowUsageKey:
		c.storedUsage = bytes.Clone(value)
	case c.IsSuccessor && isInheritedRow(key, value):
	default:
		return fmt.Errorf("an initial state may not hold a row with key_space=%.1q, key_bytes=%d and value_bytes=%d", key, len(key), len(value))
	}
	return nil
}

// GetUsedBytes returns what the application's rows so far count against state_quota_bytes.
func (c *InitialStateChecker) GetUsedBytes() int64 { return c.usedBytes }

// BuildUsageRow returns the row that must follow the application's rows.
func (c *InitialStateChecker) BuildUsageRow() *pb.Row {
	return &pb.Row{Key: []byte(rowUsageKey), Value: binary.BigEndian.AppendUint64(nil, uint64(c.usedBytes))}
}

// CheckComplete follows the last row.
func (c *InitialStateChecker) CheckComplete() error {
	if !c.hasSalt {
		return fmt.Errorf("the initial state lacks its salt under key=%q", protocol.ApplicationSecretKey)
	}
	if !bytes.Equal(c.storedUsage, c.BuildUsageRow().Value) {
		return fmt.Errorf("the initial state has quota_counter=%.16x, but its rows have used_bytes=%d", c.storedUsage, c.usedBytes)
	}
	return nil
}

// CheckInitialState scans a whole state. refusal is set if an InitialStateChecker refuses it, and err if a read fails.
func CheckInitialState(state store.Reader, isSuccessor bool, isCancelled func() bool) (refusal, err error) {
	checker := InitialStateChecker{IsSuccessor: isSuccessor}
	if err := state.Scan(protocol.KeyRange{}, func(key, value []byte) bool {
		refusal = checker.AddRow(key, value)
		return refusal == nil && !isCancelled()
	}); err != nil || refusal != nil {
		return refusal, err
	}
	return checker.CheckComplete(), nil
}
