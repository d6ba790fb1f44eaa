package execution

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// buildSuccessor returns a runtime of the latest engine version that starts from the rows and keys of r.
func (r *testRuntime) buildSuccessor() *testRuntime {
	checker := InitialStateChecker{IsSuccessor: true}
	writes := []*pb.Write{{Key: []byte(protocol.ApplicationSecretKey), Value: make([]byte, saltSize)}}
	require.NoError(r.t, r.state.Scan(protocol.KeyRange{}, func(key, value []byte) bool {
		if inherited, isKept := InheritRow(key, value); isKept || key[0] == protocol.ApplicationSpace {
			require.NoError(r.t, checker.AddRow(key, inherited))
			writes = append(writes, &pb.Write{Key: key, Value: inherited})
		}
		return true
	}))
	successor := newBuiltinRuntime(r.t, "kv")
	successor.state = storetest.NewMap().Apply(&pb.WriteLog{Writes: writes})
	successor.timeUnixMs, successor.nonce = r.timeUnixMs+1000, r.nonce
	successor.engine.descriptor.InitialStateRoot = make([]byte, protocol.HashSize)
	successor.engine.descriptor.ReplacedRuntime = &pb.ReplacedRuntime{}
	successor.grantRoles("writer")
	return successor
}

func coverKeyRuntime(body *pb.TransactionBody) { body.IdempotencyKey.CoversKeyRuntime = true }

func TestSuccessorsExecuteNoKeyOfTheirPredecessorAgain(t *testing.T) {
	kinds := []func(*pb.TransactionBody){
		func(*pb.TransactionBody) {},
		markTransient,
		func(body *pb.TransactionBody) {
			body.IdempotencyKey.IsTransient, body.IdempotencyKey.IsTimed = true, true
		},
	}
	for engineVersion := uint32(2); engineVersion <= protocol.LatestEngineVersion; engineVersion++ {
		r := newBuiltinRuntime(t, "kv")
		r.engine.descriptor.EngineVersion = engineVersion
		r.grantRoles("writer")
		firstAttemptUnixMs := r.timeUnixMs
		var repetitions []string
		for index, kind := range kinds {
			first := r.newTransaction("increment", incrementArgs, setKey(fmt.Sprint(index), firstAttemptUnixMs), kind)
			r.executeRound(first, r.newTransaction("increment", incrementArgs, setKey(fmt.Sprint(index), firstAttemptUnixMs), kind, signAsMember))
			repetitions = append(repetitions, formatRepetition(first.ID[:], 0))
		}
		successor := r.buildSuccessor().buildSuccessor()
		for index, kind := range kinds {
			key, lostKey := setKey(fmt.Sprint(index), firstAttemptUnixMs), setKey(fmt.Sprint("lost", index), firstAttemptUnixMs)
			require.Equal(t, repetitions[index], successor.executeCall("increment", incrementArgs, key, kind, coverKeyRuntime))
			require.Equal(t, protocol.ErrorKeyConflict, successor.executeCall("unknown", "{}", key, kind, coverKeyRuntime))
			// An earlier client hashes the key with another name, so that it looks new.
			require.Equal(t, protocol.ErrorKeyWindowExpired, successor.executeCall("increment", incrementArgs, lostKey, kind))
			require.JSONEq(t, fmt.Sprintf(`{"value":%d}`, len(kinds)+index+1), successor.executeCall("increment", incrementArgs, lostKey, kind, coverKeyRuntime))
		}
	}
}

func TestSuccessorMayHoldNoRowThatFailsARound(t *testing.T) {
	permanentKey := testChain.EncodeCompactKey(protocol.KeyIdentity{})
	for index, row := range []*pb.Row{
		{Key: permanentKey, Value: make([]byte, 8)},
		{Key: permanentKey, Value: bytes.Repeat([]byte{1}, protocol.MeasureKeyRow(permanentKey))},
		{Key: []byte("m"), Value: make([]byte, 8)},
		{Key: []byte("k"), Value: make([]byte, 8)},
		{Key: []byte("k"), Value: slices.Concat([]byte{0xff, 0xff, 0xff, 0xff}, make([]byte, 16))},
		{Key: []byte("l"), Value: bytes.Repeat([]byte{0xff}, 16)},
		{Key: []byte(protocol.ImpermanenceTimeKey)},
		{Key: []byte("uk"), Value: make([]byte, 7)},
		{Key: []byte("ur"), Value: make([]byte, 8)},
		{Key: protocol.EncodeRoleKey(admin, adminRole)},
		{Key: []byte(protocol.AdminGenerationKey), Value: make([]byte, 8)},
	} {
		checker := InitialStateChecker{IsSuccessor: true}
		require.Error(t, checker.AddRow(row.Key, row.Value), "index=%d", index)
	}
}
