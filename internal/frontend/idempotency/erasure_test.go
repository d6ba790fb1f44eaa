package idempotency

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

func (f *fixture) reopenExecutor(clockOffset time.Duration) {
	require.NoError(f.t, f.executor.Close())
	f.ClockOffset.Store(int64(clockOffset))
	f.CommitBlock()
	f.openExecutor()
}

func (f *fixture) readRecord(key string) *pb.IdempotencyRecord {
	record, err := f.executor.readRecord(f.buildRequest(key, incrementCall))
	require.NoError(f.t, err)
	return record
}

func TestErasedOutcomeIsFetchedWithinTheRetentionAndNeverExecutedAgain(t *testing.T) {
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{Retention: 5 * time.Minute}))
	first := f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.EraseOldCalls(t.Context(), 5*time.Minute))
	require.Contains(t, string(f.readRecord("key").Report), "value")
	require.NoError(t, f.executor.EraseAllCalls(t.Context()))
	require.NotContains(t, string(f.readRecord("key").Report), "value")
	replayed := f.requireValue("key", `{"value":1}`)
	require.Equal(t, first.Report, replayed.Report)
	require.False(t, replayed.IsErased)

	f.reopenExecutor(6 * time.Minute)
	replayed, err := f.executor.ExecuteOnce(t.Context(), f.buildRequest("key", incrementCall))
	require.NoError(t, err)
	require.True(t, replayed.IsErased)
	require.Equal(t, first.TransactionID, replayed.TransactionID)
	f.requireValue("other", `{"value":2}`)
}

func TestOutcomeOfARuntimeWithoutARetentionStays(t *testing.T) {
	f := newFixture(t)
	f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.EraseAllCalls(t.Context()))
	require.Contains(t, string(f.readRecord("key").Report), "value")
}

func TestTransactionStaysWhileItCanExecuteOrIsTheOnlyWayToItsOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		sinceExpiry              time.Duration
		isKeyPermanent, expected bool
	}{
		"unexpired":                         {-time.Minute, true, false},
		"permanent key":                     {time.Minute, true, true},
		"expiring key within the retention": {time.Minute, false, false},
		"expiring key after the retention":  {2 * time.Hour, false, true},
	} {
		expiry := time.Now().Add(-test.sinceExpiry)
		body := &pb.TransactionBody{Runtime: "kv", ExpiryUnixMs: expiry.UnixMilli(), IdempotencyKey: &pb.IdempotencyKey{}}
		record := &pb.IdempotencyRecord{Transaction: &pb.Signed{Body: protocol.Marshal(body)}, IsKeyPermanent: test.isKeyPermanent}
		isChanged, err := eraseTransaction(record, client.RuntimeInfo{Retention: time.Hour, BlockTime: expiry.Add(-time.Second)})
		require.NoError(t, err)
		require.False(t, isChanged, "the local clock alone has decided")
		isChanged, err = eraseTransaction(record, client.RuntimeInfo{Retention: time.Hour, BlockTime: time.Now()})
		require.NoError(t, err)
		require.Equal(t, test.expected, isChanged, name)
		require.Equal(t, test.expected, record.Transaction == nil && record.HasUnresolvedAttempt, name)
	}
}

func BenchmarkEraseAllCalls(b *testing.B) {
	network := mocknet.StartWithOptions(b, mocknet.Options{Retention: time.Hour})
	networkClient, err := client.New(network.Genesis, client.Options{})
	require.NoError(b, err)
	defer networkClient.Close()
	executor, err := Open(b.TempDir(), networkClient, network.AdminKey)
	require.NoError(b, err)
	defer func() { require.NoError(b, executor.Close()) }()
	for index := range b.N {
		id := computeRecordID(derivedKeyPrefix, strconv.Itoa(index))
		hash := hex.EncodeToString(id[1:])
		report, err := json.Marshal(verify.Report{
			Result: []byte(`{"status":"submitted"}`), Runtime: "kv", Time: time.Now(), Root: hash, TransactionID: hash, Account: hash,
			Events: []verify.EventReport{{Name: "claim_changed", Data: []byte(`{"provider":"n","claim":"c","payer":"a","status":"submitted"}`)}},
		})
		require.NoError(b, err)
		require.NoError(b, executor.records.writeRecord(id, &pb.IdempotencyRecord{Runtime: "kv", Report: report}))
	}
	b.ResetTimer()
	require.NoError(b, executor.EraseAllCalls(b.Context()))
}
