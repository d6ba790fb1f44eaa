//go:build faults

package compute

import (
	"slices"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/testing/fault/byzantine"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type machine struct {
	*byzantine.Machine
	faults *fault.Switch
	// staleRound is the pinned round from which fault.StaleReads answers.
	staleRound atomic.Uint64
}

func (n *node) newMachine(config round.Config) *machine {
	faults, runtimes := fault.NewSwitch(n.directory.Path), n.directory.Genesis.Runtimes
	runtimeIndex := slices.IndexFunc(runtimes, func(descriptor *pb.RuntimeDescriptor) bool { return descriptor.Name == config.Runtime })
	rotatingEpoch, rotatingKind := uint64(0), fault.None
	faulty := byzantine.New(config, func(committee *pb.Committee) fault.Kind {
		if kind := faults.GetKind(); kind != fault.Rotate {
			return kind
		}
		if committee.GetEpoch() != rotatingEpoch {
			rotatingEpoch, rotatingKind = committee.Epoch, byzantine.SelectRotatingKind(n.name, committee, runtimeIndex, len(runtimes))
			if rotatingKind != fault.None {
				n.logger.Warn("rotating fault", "runtime", config.Runtime, "epoch", rotatingEpoch, "kind", rotatingKind, "is_proposer", committee.Members[0].Node == n.name)
			}
		}
		return rotatingKind
	})
	faulty.ObserveDeviation = faults.RecordDeviation
	return &machine{faults: faults, Machine: faulty}
}

func (r *replica) buildQueryResponse(pending *query) (*pb.Response, error) {
	r.mutex.Lock()
	faulty := r.machine
	r.mutex.Unlock()
	kind := faulty.faults.GetKind()
	if kind == fault.StaleReads && pending.request.GetRead() != nil {
		faulty.faults.RecordDeviation(kind)
		return r.readStaleRange(&faulty.staleRound, pending)
	}
	response, err := r.evaluateQuery(pending)
	if proof := response.GetRead().GetProof(); kind == fault.IncompleteReads && len(proof.GetRows()) > 0 {
		faulty.faults.RecordDeviation(kind)
		// The proof is genuine, but of a range that starts after the first row.
		pending.request.GetRead().Start = append(slices.Clip(proof.Rows[0].Key[1:]), 0)
		return r.evaluateQuery(pending)
	}
	if attested := response.GetAttested(); kind == fault.IncompleteReads && attested != nil {
		faulty.faults.RecordDeviation(kind)
		// The seats sign the true answer, and the client gets an empty one.
		attested.Answer = protocol.Marshal(&pb.ScopedAnswer{Complete: true})
	}
	return response, err
}

// readStaleRange ignores min_round, and answers from the same round for as long as reads arrive.
func (r *replica) readStaleRange(staleRound *atomic.Uint64, pending *query) (*pb.Response, error) {
	stale, err := r.snapshots.acquirePinned(staleRound.Load())
	if err != nil {
		if stale, err = r.snapshots.acquireTip(); err != nil {
			return nil, err
		}
	}
	defer stale.release()
	r.snapshots.pinSnapshot(stale, pending.account, false)
	staleRound.Store(stale.round)
	return r.evaluateAtTip(stale, pending)
}
