package execution

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// requireApplicationWrites checks the part of a round that a reader gets, which only engine version 4 has.
func requireApplicationWrites(t testing.TB, engineVersion uint32, effects *Effects) {
	data := effects.BuildRoundData(protocol.Hash{})
	part := testChain.SplitWriteLog(data.WriteLog)
	isSplit := part != nil
	require.Equal(t, engineVersion >= 4, isSplit)
	if isSplit {
		expected := slices.DeleteFunc(slices.Clone(effects.WriteLog.Writes), func(write *pb.Write) bool { return write.Key[0] != 'a' })
		require.True(t, bytes.Equal(protocol.Marshal(&pb.WriteLog{Writes: expected}), part.Encoded))
		require.NoError(t, testChain.CheckApplicationWrites(data.Header, part))
	}
	joined, isComplete := protocol.JoinWriteLog(protocol.AppendEngineWrites(nil, data.WriteLog, part), part)
	require.True(t, isComplete && bytes.Equal(data.WriteLog, joined))
}

func TestWriteLogHashCoversEveryByteInTwoSaltedParts(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.grantRoles("writer")
	r.timeUnixMs += 65_536
	batch := []*protocol.Transaction{r.newTransaction("increment", incrementArgs, setTimedKey("a", r.timeUnixMs))}
	executeRound := func() (*pb.RoundData, *pb.ApplicationWrites) {
		effects, err := r.engine.ExecuteRound(t.Context(), r.state, r.parent, r.newProposal(), batch)
		require.NoError(t, err)
		requireApplicationWrites(t, 4, effects)
		data := effects.BuildRoundData(protocol.Hash{})
		return data, testChain.SplitWriteLog(data.WriteLog)
	}
	data, part := executeRound()
	decoded, err := store.DecodeWriteLog(data.WriteLog)
	require.NoError(t, err)
	require.Equal(t, data.WriteLog, protocol.Marshal(decoded))
	require.NotEmpty(t, decoded.DeletedPrefixes)
	require.NotEqual(t, decoded.Salt, part.Salt)

	for index := range data.WriteLog {
		changed := slices.Clone(data.WriteLog)
		changed[index] ^= 1
		require.False(t, testChain.HashWriteLog(changed).Equal(data.Header.Output.WriteLogHash), "index=%d", index)
		require.False(t, testChain.HashWriteLog(data.WriteLog[:index]).Equal(data.Header.Output.WriteLogHash), "length=%d", index)
	}

	// The same rows under other entropy share neither hash, so no hash confirms a guess.
	r.entropy[0]++
	_, other := executeRound()
	require.Equal(t, part.Encoded, other.Encoded)
	for name, forged := range map[string]*pb.ApplicationWrites{
		"no writes":   {Salt: part.Salt, EngineHash: part.EngineHash},
		"salt":        {Encoded: part.Encoded, Salt: other.Salt, EngineHash: part.EngineHash},
		"engine hash": {Encoded: part.Encoded, Salt: part.Salt, EngineHash: other.EngineHash},
	} {
		require.Error(t, testChain.CheckApplicationWrites(data.Header, forged), name)
	}
}

func TestStateShowsSinceWhenRoundsHaveApplicationWrites(t *testing.T) {
	r := newBuiltinRuntime(t, "kv")
	r.executeRound()
	unixMs, err := FindEngine4Time(r.state)
	require.NoError(t, err)
	require.Negative(t, unixMs)

	r = newBuiltinRuntime(t, "kv")
	r.engine.descriptor.EngineVersion = 3
	r.executeRound()
	unixMs, err = FindEngine4Time(r.state)
	require.NoError(t, err)
	require.EqualValues(t, int64(math.MaxInt64), unixMs)

	r.engine.descriptor.EngineVersion = 4
	r.executeRound()
	upgradeUnixMs := r.parent.Input.TimeUnixMs
	r.timeUnixMs += 65_536
	r.executeRound()
	unixMs, err = FindEngine4Time(r.state)
	require.NoError(t, err)
	require.Equal(t, upgradeUnixMs, unixMs)
}
