package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/maren-ledger/maren/internal/compute"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// WriteOffline is Write for the newest round in the directory of a stopped node, which may be older than the
// runtime's. It asks a validator only for validator-set changes that the directory lacks.
func WriteOffline(ctx context.Context, directory *nodedir.Directory, runtime string, output io.Writer) (summary Summary, _ error) {
	if err := protocol.ValidateName("runtime", runtime); err != nil {
		return Summary{}, err
	}
	ledger, err := ledgerclient.New(directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return Summary{}, err
	}
	defer ledger.Close()
	// A damaged file adds no change, and a proof that needs one then names the cause.
	_ = ledger.LightClient().AddValidatorSetChanges(directory.LoadValidatorChanges())
	err = compute.ReadStoredRuntime(directory, runtime, func(stored compute.StoredRuntime) error {
		resolveCtx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		proven, err := ledger.ResolveRound(resolveCtx, runtime, stored.State.Number(), stored.Round.Proof)
		if err != nil {
			return err
		}
		var codec statesync.Codec
		header := buildHeader(directory.Genesis, stored.Round, proven, stored.Modules)
		summary, err = writeChunks(directory.Genesis, header, output, func(request *pb.ChunkRequest) ([]byte, error) {
			if err := context.Cause(ctx); err != nil {
				return nil, err
			}
			return codec.BuildChunk(stored.State, request.Start)
		})
		summary.mayLackModules, summary.prunedModules = true, stored.PrunedModules
		return err
	})
	if err != nil {
		return Summary{}, fmt.Errorf("back up runtime=%s from the files of node=%s: %w", runtime, directory.Config.Name, err)
	}
	return summary, nil
}
