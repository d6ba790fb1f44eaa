package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ErrRoundUnknown reports that no validator has answered CheckCurrent.
var ErrRoundUnknown = errors.New(`no validator has answered, so the backup may be stale; compare its round with "maren status"`)

// CheckCurrent returns an error if a restored backup lacks finalized rounds, and no running host claims to have them.
func CheckCurrent(ctx context.Context, directory *nodedir.Directory, restored Summary) error {
	ledger, err := ledgerclient.New(directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	ledgerCtx, cancel := context.WithTimeout(ctx, optionalFetchTimeout)
	defer cancel()
	finalizedRound, err := fetchFinalizedRound(ledgerCtx, ledger, restored.Runtime)
	if err != nil {
		return ErrRoundUnknown
	}
	// A replaced runtime is restored only to read its data.
	isReplaced := ledger.GetRegistry().Runtimes[restored.Runtime].GetSuccessor() != nil
	if finalizedRound <= restored.Round || isReplaced || isRoundHeld(ctx, ledger, directory, restored.Runtime, finalizedRound) {
		return nil
	}
	return fmt.Errorf("the backup is restored, but it is stale: it holds round=%d of runtime=%s, round=%d is finalized, and no running host has that.\n"+
		"Finalized rounds never revert, so the runtime serves again only if such a host starts. If none is left, create a successor (docs/successor.md)",
		restored.Round, restored.Runtime, finalizedRound)
}

// isRoundHeld asks again for a while, because a host learns of a round a little later than a validator.
func isRoundHeld(ctx context.Context, ledger *ledgerclient.Client, directory *nodedir.Directory, runtime string, round uint64) bool {
	connections := transport.NewConnections(directory.Keys.Node, ledger.GetRegistry)
	defer connections.Close()
	ctx, cancel := context.WithTimeout(ctx, optionalFetchTimeout)
	defer cancel()
	var isHeld atomic.Bool
	var requests sync.WaitGroup
	for _, host := range ledger.GetRegistry().ListHosts(runtime) {
		requests.Go(func() {
			_ = wait.Until(ctx, optionalFetchTimeout/4, func() (bool, error) {
				connection, err := connections.Get(host.Name)
				if err != nil {
					return false, err
				}
				request := &pb.ChunkRequest{Runtime: runtime, MinVersion: round, End: []byte{protocol.ApplicationSpace}}
				if _, _, err = new(statesync.Codec).FetchChunk(ctx, pb.NewSyncServiceClient(connection), request); err == nil {
					isHeld.Store(true)
					cancel()
				}
				return err == nil, nil
			})
		})
	}
	requests.Wait()
	return isHeld.Load()
}
