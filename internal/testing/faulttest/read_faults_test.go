package faulttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/fault"
)

func TestReadFaultExplainsOnlyItsNodesAnswersUntilItEnds(t *testing.T) {
	var faults ReadFaults
	now := time.Now()
	faults.setEndTime(fault.WrongRoot, []string{"voter"}, time.Time{})
	faults.setEndTime(fault.StaleReads, []string{"server"}, time.Time{})
	require.False(t, faults.ExplainsAnswer("voter", now))
	require.True(t, faults.ExplainsAnswer("server", now))

	faults.setEndTime(fault.StaleReads, []string{"server"}, now)
	require.True(t, faults.ExplainsAnswer("server", now))
	require.False(t, faults.ExplainsAnswer("server", now.Add(behaviourChangeDelay)))
}
