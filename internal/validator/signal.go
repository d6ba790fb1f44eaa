package validator

import (
	"time"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// publishSignal states the binary's versions. It waits until the signer has its state, since the statement
// would replace the nonce that the signer awaits.
func (d *postCommitWorker) publishSignal(state *store.Version) error {
	if !d.signer.HasState() || time.Since(d.signalTime) < resendInterval {
		return nil
	}
	if isNeeded, err := ledger.NeedsSignal(state, d.name); err != nil || !isNeeded {
		return err
	}
	status := &pb.NodeStatus{}
	if err := readRow(state, protocol.TableStatuses.Key(d.name), status); err != nil {
		return err
	}
	d.signalTime = time.Now()
	return d.sendStatement(state, &pb.NodeStatement{Node: d.name, Sequence: status.GetStatement().GetSequence() + 1, Nonce: generateNonce()}, false)
}
