//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// replayer does a follower's work on the state as fast as it can, and checks each root.
type replayer struct {
	groupSize, intervalTransactions, maxTransactions, commitTransactions int
	profilePath                                                          string
}

func newApplyCommand() *cobra.Command {
	r := &replayer{}
	command := &cobra.Command{
		Use: "apply DIRECTORY ROUNDS_FILE", Args: cobra.ExactArgs(2),
		Short: "Apply recorded rounds to the store in DIRECTORY, and print the cost of a transaction",
		RunE:  func(_ *cobra.Command, arguments []string) error { return r.replayFile(arguments[0], arguments[1]) },
	}
	flags := command.Flags()
	flags.IntVar(&r.groupSize, "group", 1, "rounds for each state root")
	flags.IntVar(&r.intervalTransactions, "interval", 1_380_000, "transactions for each line of output")
	flags.IntVar(&r.maxTransactions, "transactions", math.MaxInt, "transactions after which to stop")
	flags.IntVar(&r.commitTransactions, "commit-every", math.MaxInt, "transactions that stand for the minute after which a node commits")
	flags.StringVar(&r.profilePath, "profile", "", "file for a CPU profile")
	return command
}

func (r *replayer) replayFile(directory, path string) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	state, err := openState(directory, cacheMiB<<20)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, state.close()) }()
	if r.profilePath != "" {
		profile, createErr := os.Create(r.profilePath)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, profile.Close()) }()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	usage := newMeter(r.intervalTransactions)
	if err := r.applyRounds(state, &roundReader{file: file}, usage); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := state.waitForCommit(); err != nil {
		return err
	}
	usage.printTotal()
	fmt.Printf("disk_mib=%d\n", state.store.GetDiskUsage().TotalBytes>>20)
	return nil
}

func (r *replayer) applyRounds(state *replicaState, rounds *roundReader, usage *meter) error {
	for committedCount := 0; usage.current.transactionCount < r.maxTransactions; {
		group, logs, err := readGroup(rounds, r.groupSize)
		if err != nil {
			return err
		}
		version, err := state.tip.applySequence(logs)
		if err != nil {
			return err
		}
		if err := state.advanceTip(version, int(group.LogBytes)); err != nil {
			return err
		}
		if version.Root() != group.StateRoot {
			return fmt.Errorf("round=%d has state_root=%s, expected %s", version.Number(), version.Root(), group.StateRoot)
		}
		usage.addRound(int(group.TransactionCount), int(group.LogBytes))
		if usage.current.transactionCount-committedCount >= r.commitTransactions {
			if err := state.waitForCommit(); err != nil {
				return err
			}
			state.startCommit()
			committedCount = usage.current.transactionCount
		}
	}
	return nil
}

// readGroup returns the last root and the total sizes of the next roundCount rounds, and their write logs.
func readGroup(rounds *roundReader, roundCount int) (group roundHeader, logs []*pb.WriteLog, err error) {
	for range roundCount {
		header, encoded, err := rounds.readRound()
		if err != nil {
			return group, nil, err
		}
		log, err := store.DecodeWriteLog(encoded)
		if err != nil {
			return group, nil, err
		}
		group = roundHeader{header.StateRoot, group.TransactionCount + header.TransactionCount, group.LogBytes + header.LogBytes}
		logs = append(logs, log)
	}
	return group, logs, nil
}
