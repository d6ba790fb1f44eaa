package release

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type recordedRoundLog struct {
	// Path is relative to the home.
	Path string
	// Records holds the kind, the round and a hash of each answer, in sorted order.
	Records            []string
	Gaps, Placeholders []uint64
}

// The log of claims on compute-5 has a record in every table of format version 3.
func TestRoundLogsAnswerAsTheyDidInTheRelease(t *testing.T) {
	r := &replay{t: t, directory: ExtractFixtureOf(t, Protocol3Commit)}
	genesis, err := protocol.DecodeGenesis(r.readFile("home/genesis.json"))
	require.NoError(t, err)
	for _, expected := range decodeLines[recordedRoundLog](t, r.readFile("expected/round-logs.jsonl")) {
		// The first opening migrates the log, and the second reads only what that has stored.
		for range 2 {
			log, err := roundlog.Open(filepath.Join(r.directory, "home", expected.Path), protocol.NewChain(genesis.ChainId), store.Options{})
			require.NoError(t, err)
			actual := recordedRoundLog{Path: expected.Path, Records: hashRecords(t, log)}
			actual.Gaps, err = log.ListGaps()
			require.NoError(t, err)
			actual.Placeholders, err = log.ListPlaceholders()
			require.NoError(t, errors.Join(err, log.Close()))
			require.Equal(t, expected, actual)
		}
	}
}

// hashRecords also requires that the index finds every transaction.
func hashRecords(t *testing.T, log *roundlog.Log) []string {
	records := []string{}
	addRecord := func(kind string, number uint64, err error, content proto.Message) {
		if !errors.Is(err, roundlog.ErrNotFound) {
			require.NoError(t, err)
			hash := sha256.Sum256(protocol.Marshal(content))
			records = append(records, fmt.Sprintf("%s %d %x", kind, number, hash[:8]))
		}
	}
	lastRound, err := log.FindPreviousRound(math.MaxUint64)
	require.NoError(t, err)
	// A proposal can be ahead of the last round.
	for number := range lastRound + 8 {
		round, err := log.GetOutcomes(number)
		addRecord("receipts", number, err, &pb.StoredRound{Data: round.Data, Proof: round.Proof})
		for _, outcome := range round.Outcomes {
			require.Contains(t, listCandidateRounds(t, log, protocol.Hash(outcome.TransactionId)), number)
		}
		data, err := log.GetData(number)
		addRecord("data", number, err, data)
		_, proof, err := log.GetStateProof(number)
		addRecord("state-proof", number, err, proof)
		header, err := log.GetBoundaryHeader(number)
		addRecord("boundary", number, err, header)
		proposals, err := log.ListProposals(number)
		require.NoError(t, err)
		for _, proposal := range proposals {
			addRecord("proposal", number, nil, proposal)
		}
	}
	slices.Sort(records)
	return records
}

func listCandidateRounds(t *testing.T, log *roundlog.Log, transactionID protocol.Hash) (numbers []uint64) {
	for number, err := range log.FindRounds(transactionID, func(int) {}) {
		require.NoError(t, err)
		numbers = append(numbers, number)
	}
	return numbers
}
