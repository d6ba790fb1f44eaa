// Package pebblelogtest writes round logs of format version 3, as the input of tests.
package pebblelogtest

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Writer syncs only in Sync and Close. The table names are those of package pebblelog.
type Writer struct {
	*pebble.DB
	t testing.TB
}

// Open opens or creates a log with the settings of release 6afa18a. The caller closes it.
func Open(t testing.TB, directory string, options store.Options) Writer {
	return OpenWithSettings(t, directory, store.NewPebbleOptions(options))
}

// OpenWithSettings is Open for a modified result of store.NewPebbleOptions.
func OpenWithSettings(t testing.TB, directory string, settings *pebble.Options) Writer {
	settings.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, []byte{startKey[0] + 1}, nil
	}
	settings.Levels[0].FilterPolicy = pebble.NoFilterPolicy
	settings.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := store.OpenPebble(directory, settings)
	require.NoError(t, err)
	w := Writer{database, t}
	w.SetRecord('f', 3, nil)
	w.Sync()
	return w
}

// EncodeKey returns the key of a number in a table.
func EncodeKey(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

// SetRecord stores a value under a number.
func (w Writer) SetRecord(table byte, number uint64, value []byte) {
	require.NoError(w.t, w.Set(EncodeKey(table, number), value, pebble.NoSync))
}

// DeleteRecord deletes the value under a number.
func (w Writer) DeleteRecord(table byte, number uint64) {
	require.NoError(w.t, w.Delete(EncodeKey(table, number), pebble.NoSync))
}

// AppendRound stores a round in one record of the write-ahead log.
func (w Writer) AppendRound(data *pb.RoundData, proof *pb.RoundProof, withWriteLog bool) {
	number, height := data.Header.Input.Round, proof.Block.Header.Height
	outcomes, err := protocol.DecodeOutcomes(data.Outcomes)
	require.NoError(w.t, err)
	var idPrefixes []byte
	for _, outcome := range outcomes {
		idPrefixes = append(idPrefixes, outcome.TransactionId[:8]...)
	}
	batch := w.NewBatch()
	setRecord := func(table byte, number uint64, value []byte) {
		require.NoError(w.t, batch.Set(EncodeKey(table, number), value, nil))
	}
	if proof.Commitment.Path == nil {
		setRecord('u', number, nil)
	}
	setRecord('b', height, protocol.Marshal(proof.Block))
	setRecord('c', number, append(binary.BigEndian.AppendUint64(nil, height), protocol.Marshal(proof.Commitment)...))
	setRecord('o', number, protocol.Marshal(&pb.RoundData{Outcomes: data.Outcomes}))
	setRecord('n', number, idPrefixes)
	if withWriteLog {
		setRecord('w', number, data.WriteLog)
	}
	require.NoError(w.t, batch.Commit(pebble.NoSync))
	require.NoError(w.t, batch.Close())
}

// SaveProposal stores a proposal under its round and its input's hash.
func (w Writer) SaveProposal(chain *protocol.Chain, proposal *pb.Proposal) {
	inputHash := chain.HashInput(proposal.Input)
	require.NoError(w.t, w.Set(append(EncodeKey('p', proposal.Input.Round), inputHash[:]...), protocol.Marshal(proposal), pebble.NoSync))
}

// Sync makes the records durable.
func (w Writer) Sync() { require.NoError(w.t, w.LogData(nil, pebble.Sync)) }
