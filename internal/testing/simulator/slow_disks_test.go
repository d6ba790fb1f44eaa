package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

// ExecutionTime includes a round's fsyncs. No timeout grows to exceed it.
func TestOpenBugSlowDisksOfAllHostsCauseTakeoversAndStallTheRuntime(t *testing.T) {
	result := Run(buildShortScenario(func(s *Scenario) {
		s.NodeCount, s.PrimarySize, s.BackupSize = 5, 3, 2
		s.EpochDuration = time.Hour
		s.ExecutionTime = 4 * time.Second
		s.TransactionsPerSecond = 50
		s.Duration = 40 * time.Second
	}), nil)
	var violation error
	if result.Violation != nil {
		violation = fmt.Errorf("check=%s: %s", result.Violation.Check, result.Violation.Detail)
	}
	knownbug.ExpectFailure(t, "slow-disks", "check=progress-bound", violation)
}
