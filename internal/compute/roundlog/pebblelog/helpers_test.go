package pebblelog

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog/pebblelog/pebblelogtest"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func openWriter(t *testing.T, disk vfs.FS) pebblelogtest.Writer {
	log := pebblelogtest.Open(t, "rounds", store.Options{FS: disk})
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func getTransactionID(number uint64) protocol.Hash { return sha256.Sum256(fmt.Append(nil, number)) }

// appendRound stores a round with a write log of 16 KiB. Each block holds four rounds.
func appendRound(log pebblelogtest.Writer, number uint64) {
	header := &pb.RoundHeader{Input: &pb.RoundInput{Round: number, TimeUnixMs: int64(number) * 1000}}
	commitment := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: &pb.Commitment{Header: header}}}
	transactionID := getTransactionID(number)
	outcome := protocol.Marshal(&pb.Outcome{TransactionId: transactionID[:]})
	log.AppendRound(&pb.RoundData{Header: header, WriteLog: bytes.Repeat([]byte{byte(number)}, 16<<10), Outcomes: [][]byte{outcome}}, &pb.RoundProof{
		Commitment: &pb.IncludedCommitment{LedgerTransaction: protocol.Marshal(commitment)},
		Block:      &pb.SignedBlock{Header: &pb.BlockHeader{Height: 1 + number/4}},
	}, true)
}
