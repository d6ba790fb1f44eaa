package engines

import (
	"context"
	"iter"
	"math/rand/v2"
	"os"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/execution/modules"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// listModuleCandidates yields the operator's copy of a module, and then the peers' in random order.
func (l *Loader) listModuleCandidates(ctx context.Context, hash protocol.Hash) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if code, err := os.ReadFile(nodedir.GetModulePath(l.config.Directory.Path, hash)); err == nil && !yield(code) {
			return
		}
		hosts := l.config.Ledger.GetRegistry().ListHosts(l.config.Runtime)
		for _, index := range rand.Perm(len(hosts)) {
			if name := hosts[index].Name; name != l.config.Node {
				if code, err := l.fetchModule(ctx, name, hash); err != nil {
					l.config.Logger.Debug("module not fetched", "peer", name, "error", err)
				} else if !yield(code) {
					return
				}
			}
		}
	}
}

func (l *Loader) fetchModule(ctx context.Context, peer string, hash protocol.Hash) ([]byte, error) {
	connection, err := l.config.Connections.Get(peer)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, modules.TransferTimeout)
	defer cancel()
	request := &pb.FetchModuleRequest{Runtime: l.config.Runtime, WasmHash: hash[:]}
	response, err := pb.NewModuleServiceClient(connection).FetchModule(ctx, request)
	return response.GetCode(), err
}
