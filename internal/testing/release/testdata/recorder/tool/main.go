// This program compiles only inside a checkout of the recorded release. record.sh runs it.
package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	dbm "github.com/cometbft/cometbft-db"
	cometstore "github.com/cometbft/cometbft/store"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var output = json.NewEncoder(os.Stdout)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	opened := must(home.Open(os.Args[2]))
	switch os.Args[1] {
	case "enact":
		action := &pb.GovernanceAction{}
		must(0, protocol.DecodeJSON([]byte(os.Args[3]), action))
		ledger := must(ledgerclient.New(opened.Genesis, ledgerclient.Options{}))
		must(governance.Enact(context.Background(), ledger, opened.Keyring, "recording", action))
	case "blocks":
		printBlocks(opened)
	case "rounds":
		printRounds(opened, os.Args[3])
	case "add-defects":
		addDefects(opened, os.Args[3])
	case "round-logs":
		printRoundLogs(opened)
	}
}

func printBlocks(opened *home.Home) {
	const prefix = "1/block/"
	archive := must(pebble.Open(filepath.Join(opened.Path, "nodes/validator-0/data/archive"), nil))
	keys := protocol.NewPrefixRange([]byte(prefix))
	rows := must(archive.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End}))
	table := dbm.NewMemDB()
	for rows.First(); rows.Valid(); rows.Next() {
		must(0, table.Set(append([]byte{}, rows.Key()[len(prefix):]...), append([]byte{}, rows.Value()...)))
	}
	blocks := cometstore.NewBlockStore(table)
	for height := int64(1); height < blocks.Height(); height++ {
		block := blocks.LoadBlock(height)
		must(0, output.Encode(map[string]any{
			"Height": height, "Time": block.Time, "Transactions": block.Txs.ToSliceOfBytes(),
			"StateRoot": blocks.LoadBlock(height + 1).AppHash.Bytes(),
		}))
	}
}

func printRounds(opened *home.Home, runtime string) {
	var logs []*roundlog.Log
	for _, path := range must(filepath.Glob(filepath.Join(opened.Path, "nodes/*/data/runtimes", runtime, "rounds"))) {
		logs = append(logs, openRoundLog(opened, path))
	}
	for round := uint64(1); ; round++ {
		header, proposal := findRound(logs, round)
		if header == nil {
			return
		}
		must(0, output.Encode(map[string]any{"Header": protocol.Marshal(header), "Batch": proposal.Batch}))
	}
}

func findRound(logs []*roundlog.Log, round uint64) (*pb.RoundHeader, *pb.Proposal) {
	for _, log := range logs {
		header, _, _ := log.GetProof(round)
		for _, proposal := range must(log.ListProposals(round)) {
			if proto.Equal(proposal.Input, header.GetInput()) {
				return header, proposal
			}
		}
	}
	return nil, nil
}
