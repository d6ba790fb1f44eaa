package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// segmentChunkCount gives tables of about 64 MiB.
const segmentChunkCount = 16

// Verify reads a whole backup, and checks that it is a finalized state of the genesis's network.
func Verify(ctx context.Context, genesis *pb.Genesis, input io.Reader) (Summary, error) {
	r, err := openReader(genesis, input)
	if err != nil {
		return Summary{}, err
	}
	err = r.visitChunks(func(*store.Chunk) error { return context.Cause(ctx) })
	return r.summary, err
}

// Restore replaces a runtime's state in a stopped node. It changes nothing if the backup is corrupt
// or older than that state. After an interruption, a second Restore or a checkpoint sync completes it.
func Restore(ctx context.Context, directory *nodedir.Directory, input io.ReadSeeker) (Summary, error) {
	if directory.IsValidator() {
		return Summary{}, fmt.Errorf("node=%s is a validator, which must not hold a runtime's data", directory.Config.Name)
	}
	if _, err := Verify(ctx, directory.Genesis, input); err != nil {
		return Summary{}, err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return Summary{}, err
	}
	r, err := openReader(directory.Genesis, input)
	if err != nil {
		return Summary{}, err
	}
	logPath, statePath := directory.GetRuntimePaths(r.summary.Runtime)
	restorer, err := store.OpenRestorer(statePath, r.chain, store.Options{})
	if err != nil {
		return Summary{}, err
	}
	err = errors.Join(r.restoreState(ctx, restorer, logPath), restorer.Close())
	return r.summary, err
}

func (r *reader) restoreState(ctx context.Context, restorer *store.Restorer, logPath string) error {
	if storedRound := restorer.FindNewestNumber(nil); storedRound > r.summary.Round {
		return fmt.Errorf("the node has reached round=%d of runtime=%s, but the backup holds the earlier round=%d", storedRound, r.summary.Runtime, r.summary.Round)
	}
	if err := errors.Join(restorer.ForgetRanges(), r.storeRound(logPath)); err != nil {
		return err
	}
	segment, chunkCount := restorer.NewSegment(), 0
	if err := r.visitChunks(func(chunk *store.Chunk) error {
		err := errors.Join(context.Cause(ctx), segment.AddChunk(chunk))
		if chunkCount++; err == nil && (r.isComplete || chunkCount%segmentChunkCount == 0) {
			err = segment.Ingest()
		}
		return err
	}); err != nil {
		return errors.Join(err, segment.Discard())
	}
	state, err := restorer.Finish(r.summary.Round, r.root, nil)
	if err != nil {
		return err
	}
	return state.Close()
}

func (r *reader) storeRound(logPath string) error {
	log, err := roundlog.Open(logPath, r.chain, store.Options{})
	if err != nil {
		return err
	}
	return errors.Join(log.MarkGap(r.summary.Round), log.AppendRound(r.round), log.Sync(), log.Close())
}
