package roundlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestApplicationWritesAreStoredOnceAndCountTowardTheWriteLogs(t *testing.T) {
	const roundCount, valueBytes = 10, 100_000
	log := openLog(t, vfs.NewMem())
	writeLogs := map[uint64][]byte{}
	for number := uint64(1); number <= roundCount; number++ {
		round := buildRound(number)
		round.Data.WriteLog = protocol.Marshal(&pb.WriteLog{
			DeletedPrefixes: [][]byte{[]byte("x0")}, Salt: generateBytes(0, protocol.SaltSize), ApplicationSalt: generateBytes(1, protocol.SaltSize),
			Writes: []*pb.Write{{Key: []byte("akey"), Value: generateBytes(number, valueBytes)}, {Key: []byte("b"), Value: []byte("secret")}},
		})
		writeLogs[number] = round.Data.WriteLog
		require.NoError(t, log.AppendRound(round))
	}
	log.recent.removeRounds(0, roundCount+1)
	remainders, err := measureStreams(0, log.writeLogs)
	require.NoError(t, err)
	require.Less(t, remainders.sizeBytes, uint64(valueBytes))

	// The last round is needed, and three more fit.
	require.NoError(t, log.PruneSplitWriteLogs(roundCount, 4*valueBytes))
	for number, expected := range writeLogs {
		data, err := log.GetData(number)
		if number < roundCount-3 {
			require.ErrorIs(t, err, ErrNotFound)
		} else {
			require.NoError(t, err)
			require.Equal(t, expected, data.WriteLog)
		}
		round, err := log.GetEncodedOutcomes(number)
		require.NoError(t, err)
		require.Equal(t, log.chain.SplitWriteLog(expected).Encoded, round.Data.ApplicationWrites.Encoded)
	}
}
