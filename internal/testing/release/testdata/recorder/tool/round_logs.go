package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func openRoundLog(opened *home.Home, path string) *roundlog.Log {
	return must(roundlog.Open(path, protocol.NewChain(opened.Genesis.ChainId), store.Options{}))
}

// addDefects rewrites a complete log with the calls that a node makes after pruning, a sync, a backfill, a
// salvage and the recovery of an unproved round. A short run of a devnet leaves none of those records.
func addDefects(opened *home.Home, relativePath string) {
	path := filepath.Join(opened.Path, relativePath)
	source, target := openRoundLog(opened, path), openRoundLog(opened, path+".new")
	readRound := func(number uint64) roundlog.Round {
		round := must(source.GetOutcomes(number))
		round.Data = must(source.GetData(number))
		return round
	}
	appendRounds := func(firstRound, lastRound uint64) {
		for number := firstRound; number <= lastRound; number++ {
			for _, proposal := range must(source.ListProposals(number)) {
				must(0, target.SaveProposal(proposal))
			}
			must(0, target.AppendRound(readRound(number)))
		}
	}
	must(0, target.RecordRetention(roundlog.Retention{MaxAge: time.Hour, MaxBytes: 1 << 20}))
	appendRounds(1, 10)
	must(0, target.PruneRounds(4, math.MaxInt64, 0))
	must(0, target.DeleteWriteLogs(1, 6))

	must(0, target.SaveStateProof(12, readRound(12).Proof))
	appendRounds(13, 15)

	must(0, target.MarkGap(21))
	appendRounds(21, 24)
	must(0, target.FillGap(readRound(20)))
	must(0, target.MergeIndex())

	unproved := readRound(25)
	commitment := &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: &pb.Commitment{Header: unproved.Data.Header}}}
	unproved.Proof = &pb.RoundProof{
		Block: readRound(30).Proof.Block, Commitment: &pb.IncludedCommitment{LedgerTransaction: protocol.Marshal(commitment)},
	}
	must(0, target.AppendRound(unproved))
	appendRounds(26, must(source.FindPreviousRound(math.MaxUint64)))
	must(0, errors.Join(target.Sync(), target.Close(), source.Close(), os.RemoveAll(path), os.Rename(path+".new", path)))
}

// printRoundLogs prints what each log answers, as TestRoundLogsAnswerAsTheyDidInTheRelease expects it.
func printRoundLogs(opened *home.Home) {
	for _, path := range must(filepath.Glob(filepath.Join(opened.Path, "nodes/*/data/runtimes/*/rounds"))) {
		log := openRoundLog(opened, path)
		records := []string{}
		addRecord := func(kind string, number uint64, err error, content []byte) {
			if !errors.Is(err, roundlog.ErrNotFound) {
				hash := sha256.Sum256(must(content, err))
				records = append(records, fmt.Sprintf("%s %d %x", kind, number, hash[:8]))
			}
		}
		for number := range must(log.FindPreviousRound(math.MaxUint64)) + 8 {
			round, err := log.GetOutcomes(number)
			addRecord("receipts", number, err, protocol.Marshal(&pb.StoredRound{Data: round.Data, Proof: round.Proof}))
			data, err := log.GetData(number)
			addRecord("data", number, err, protocol.Marshal(data))
			_, proof, err := log.GetStateProof(number)
			addRecord("state-proof", number, err, protocol.Marshal(proof))
			header, err := log.GetBoundaryHeader(number)
			addRecord("boundary", number, err, protocol.Marshal(header))
			for _, proposal := range must(log.ListProposals(number)) {
				addRecord("proposal", number, nil, protocol.Marshal(proposal))
			}
		}
		slices.Sort(records)
		must(0, output.Encode(map[string]any{
			"Path": must(filepath.Rel(opened.Path, path)), "Records": records,
			"Gaps": must(log.ListGaps()), "Placeholders": must(log.ListPlaceholders()),
		}))
		must(0, log.Close())
	}
}
