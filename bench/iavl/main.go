// Command iavl compares the restore and write rates of the store and of IAVL on the same rows. It
// is a module of its own, so that the product does not depend on IAVL. Run it with "go run .".
package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/maren-ledger/maren/bench/fixture"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const roundWrites = 2500

// measurement holds the time to restore the state into an empty directory, and the time to then
// commit the rounds. Both end with the data written out.
type measurement struct{ restore, write time.Duration }

func main() {
	sizeGB := flag.Float64("size-gb", 1, "size of the initial keys and values")
	rowBytes := flag.Int("row-bytes", 300, "size of one key and value")
	roundCount := flag.Int("rounds", 100, "rounds of 2,500 writes, half inserts and half Zipf overwrites")
	repeatCount := flag.Int("repeats", 3, "alternating runs of each store")
	flag.Parse()

	state := fixture.State{SizeBytes: uint64(*sizeGB * 1e9), RowBytes: *rowBytes}
	traffic, rounds, writeCount := state.NewTraffic(1, 50), make([]*pb.WriteLog, *roundCount), 0
	for index := range rounds {
		rounds[index] = traffic.DrawRound(roundWrites, 0)
		writeCount += len(rounds[index].Writes)
	}
	directory := requireValue(os.MkdirTemp("", "maren-iavl-"))
	defer func() { requireSuccess(os.RemoveAll(directory)) }()
	measureStore, stopSource := prepareStore(filepath.Join(directory, "source"), state)
	defer stopSource()
	measureIAVL := prepareIAVL(state)

	printRun := func(name string, measure func(string, []*pb.WriteLog) measurement) measurement {
		destination := filepath.Join(directory, name)
		result := measure(destination, rounds)
		requireSuccess(os.RemoveAll(destination))
		fmt.Printf("%s: %.0f MB/s, %.0f writes/s; ", name, float64(state.SizeBytes)/1e6/result.restore.Seconds(), float64(writeCount)/result.write.Seconds())
		return result
	}
	for range *repeatCount {
		own, peer := printRun("maren", measureStore), printRun("iavl", measureIAVL)
		fmt.Printf("restore %.1fx, write %.1fx\n", peer.restore.Seconds()/own.restore.Seconds(), peer.write.Seconds()/own.write.Seconds())
	}
}

func measureDuration(run func()) time.Duration {
	startTime := time.Now()
	run()
	return time.Since(startTime)
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}
