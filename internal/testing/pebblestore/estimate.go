package pebblestore

import (
	"github.com/maren-ledger/maren/internal/storage/store"
)

// GetDiskUsage returns zeros after Close.
func (s *Store) GetDiskUsage() store.DiskUsage {
	if !s.beginOperation() {
		return store.DiskUsage{}
	}
	defer s.operations.Done()
	metrics := s.database.Metrics()
	return store.DiskUsage{TotalBytes: metrics.DiskSpaceUsage(), CompactionDebtBytes: metrics.Compact.EstimatedDebt}
}
