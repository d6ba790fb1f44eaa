package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The stores of a node share the page pools, the cache and the descriptors, and close while their versions are held.
func TestStoresThatShareMemoryAndDescriptorsCloseWithoutHarmingEachOther(t *testing.T) {
	options := Options{
		PageCache: NewPageCache(64 << 10), FileCache: NewFileCache(2), ReportCorruption: ignoreCorruption,
		limits: limits{maxPageEntries: 8, minParallelChanges: 8, minSegmentBytes: 8 << 10},
	}
	var runtimes errgroup.Group
	for seed := range uint64(3) {
		r := &simulatedRuntime{options: options, random: rand.New(rand.NewPCG(seed, 2)), committed: model{}}
		r.options.FS = vfs.NewMem()
		runtimes.Go(func() (err error) {
			for restartCount := 0; restartCount < 10 && err == nil; restartCount++ {
				err = r.runUntilClose()
			}
			return err
		})
	}
	require.NoError(t, runtimes.Wait())
}

type simulatedRuntime struct {
	options   Options
	random    *rand.Rand
	committed model
}

// runUntilClose leaves each version and a fork of it to goroutines that release them at about the time of Close.
func (r *simulatedRuntime) runUntilClose() error {
	s, err := Open(testDirectory, testChain, r.options)
	if err != nil {
		return err
	}
	var tasks errgroup.Group
	closing := make(chan struct{})
	holdVersion := func(v *Version, expected model) {
		holdsUntilClose := r.random.IntN(4) == 0
		tasks.Go(func() error {
			defer v.Release()
			if holdsUntilClose {
				<-closing
			}
			return ignoreClosed(compareRows(v, expected))
		})
	}
	tip, expected := s.AcquireLatest(), r.committed
	err = compareRows(tip, expected)
	for round := 0; round < 24 && err == nil; round++ {
		forkLog, log := generateDenseLog(r.random), generateDenseLog(r.random)
		fork, forkErr := tip.Apply(forkLog)
		child, childErr := tip.Apply(log)
		if err = errors.Join(forkErr, childErr); err != nil {
			break
		}
		holdVersion(fork, expected.applyLog(forkLog))
		holdVersion(tip, expected)
		if tip, expected = child, expected.applyLog(log); round%4 != 0 {
			continue
		}
		r.committed, err = expected, s.Commit(tip)
		switch r.random.IntN(3) {
		case 0:
			tasks.Go(func() error { return ignoreClosed(s.Flush()) })
		case 1:
			tasks.Go(func() error { return ignoreClosed(s.RewriteFiles(time.Now().Add(time.Hour))) })
		}
	}
	holdVersion(tip, expected)
	close(closing)
	return errors.Join(err, s.Close(), tasks.Wait())
}

// generateDenseLog changes most pages, so that two forks replace the same ones.
func generateDenseLog(random *rand.Rand) *pb.WriteLog {
	buffer := NewBuffer(nil)
	buffer.DeletePrefix(fmt.Appendf(nil, "%02d", random.IntN(20)))
	for range 40 {
		buffer.Set(fmt.Appendf(nil, "%03d", random.IntN(200)), fmt.Appendf(nil, "%*d", random.IntN(maxInlineValueBytes+100), random.Int()))
	}
	return buffer.BuildWriteLog()
}

func compareRows(v *Version, expected model) error {
	proof, err := v.Prove(protocol.KeyRange{}, protocol.MaxChunkRows, protocol.MaxChunkBytes)
	if err != nil {
		return err
	}
	if !slices.Equal(expected.listRows(protocol.KeyRange{}), listProofRows(proof)) {
		return fmt.Errorf("version_number=%d has other rows than the model", v.Number())
	}
	_, err = checkProof(v, protocol.KeyRange{}, proof)
	return err
}

func ignoreClosed(err error) error {
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return err
}
