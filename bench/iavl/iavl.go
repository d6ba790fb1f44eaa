package main

import (
	"bytes"
	"errors"

	cosmosdb "github.com/cosmos/cosmos-db"
	"github.com/cosmos/iavl"
	iavldb "github.com/cosmos/iavl/db"

	"github.com/maren-ledger/maren/bench/fixture"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	cachedNodeCount = 1_000_000
	// IAVL's flat index speeds up reads, but slows down restores and writes.
	skipFlatIndex = true
)

// prepareIAVL exports a tree to memory, so that IAVL's restore pays for no source, decoding or network.
func prepareIAVL(state fixture.State) func(directory string, rounds []*pb.WriteLog) measurement {
	source := iavl.NewMutableTree(iavldb.NewMemDB(), cachedNodeCount, skipFlatIndex, iavl.NewNopLogger())
	for _, row := range state.ListRows(0, state.CountRows()) {
		requireValue(source.Set(row.Key, row.Value))
	}
	root, version, err := source.SaveVersion()
	requireSuccess(err)
	exporter := requireValue(source.Export())
	defer exporter.Close()
	var nodes []*iavl.ExportNode
	for node, err := exporter.Next(); !errors.Is(err, iavl.ErrorExportDone); node, err = exporter.Next() {
		nodes = append(nodes, requireValue(node, err))
	}

	return func(directory string, rounds []*pb.WriteLog) (result measurement) {
		database := requireValue(cosmosdb.NewGoLevelDB("iavl", directory, nil))
		tree := iavl.NewMutableTree(iavldb.NewWrapper(database), cachedNodeCount, skipFlatIndex, iavl.NewNopLogger())
		result.restore = measureDuration(func() {
			importer := requireValue(tree.Import(version))
			for _, node := range nodes {
				requireSuccess(importer.Add(node))
			}
			requireSuccess(importer.Commit())
		})
		if !bytes.Equal(tree.Hash(), root) {
			panic("the restored tree has another root than its source")
		}
		result.write = measureDuration(func() {
			for _, round := range rounds {
				for _, write := range round.Writes {
					requireValue(tree.Set(write.Key, write.Value))
				}
				_, _, err := tree.SaveVersion()
				requireSuccess(err)
			}
			requireSuccess(database.Close())
		})
		return result
	}
}
