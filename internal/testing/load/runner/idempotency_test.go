package runner_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/load/runner"
	"github.com/maren-ledger/maren/protocol"
)

// expiringTarget proves of every transaction that it has expired.
type expiringTarget struct {
	runner.Target
	engineVersion uint32
	mutex         sync.Mutex
	countByKey    map[string]int
	keyTimes      []time.Time
}

func (e *expiringTarget) GetRuntimeInfo(context.Context, string) (client.RuntimeInfo, error) {
	return client.RuntimeInfo{EngineVersion: e.engineVersion}, nil
}

func (e *expiringTarget) SignTransaction(_ *protocol.PrivateKey, call client.Call) (*protocol.Transaction, error) {
	e.countCall(call)
	return &protocol.Transaction{}, nil
}

func (e *expiringTarget) SubmitTransaction(context.Context, *protocol.Transaction) (*client.Result, error) {
	return nil, &client.UnknownOutcomeError{Cause: client.ErrAttemptExpired}
}

func (e *expiringTarget) ExecuteCall(_ context.Context, _ *protocol.PrivateKey, call client.Call) (*client.Result, error) {
	e.countCall(call)
	return nil, &client.NotExecutedError{}
}

func (e *expiringTarget) countCall(call client.Call) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.countByKey[call.IdempotencyKey]++
	if !call.KeyTime.IsZero() {
		e.keyTimes = append(e.keyTimes, call.KeyTime)
	}
}

func TestAQuarterOfTheTransactionsGetAKeyOfTheirOwn(t *testing.T) {
	for engineVersion, expectedKeyCount := range map[uint32]int{1: 0, 2: 20} {
		target := &expiringTarget{engineVersion: engineVersion, countByKey: map[string]int{}}
		options := writeTrace(t, formatTrace(slices.Repeat([]string{`"at_us":0`}, 40)...))
		for range 2 {
			_, err := runner.RunTrace(t.Context(), target, keyring, options, logger)
			require.NoError(t, err)
			require.Equal(t, 40, countOutcomes(t, options, "refused"))
		}
		require.Equal(t, 80-expectedKeyCount, target.countByKey[""])
		require.Len(t, target.countByKey, 1+expectedKeyCount)
	}
}

func TestKeysAreTimedExceptForThePermanentShare(t *testing.T) {
	for permanentShare, expectedTimedCount := range map[float64]int{0: 1000, 0.25: 750, 1: 0} {
		target := &expiringTarget{engineVersion: 4, countByKey: map[string]int{}}
		options := writeTrace(t, formatTrace(slices.Repeat([]string{`"at_us":0`}, 4000)...))
		options.PermanentKeyShare = permanentShare
		start := time.Now()
		_, err := runner.RunTrace(t.Context(), target, keyring, options, logger)
		require.NoError(t, err)
		require.InDelta(t, expectedTimedCount, len(target.keyTimes), float64(expectedTimedCount)/20)
		for _, keyTime := range target.keyTimes {
			require.WithinRange(t, keyTime, start, time.Now())
		}
	}
}
