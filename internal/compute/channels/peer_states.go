package channels

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// peerStateRefreshAge is the age from which a use of a row also reads it again.
	peerStateRefreshAge = 5 * time.Second
	// maxPeerStateAge bounds how long a node that misses a conviction serves the convicted host.
	maxPeerStateAge   = time.Minute
	ledgerReadTimeout = 5 * time.Second
)

// Ledger gives verified ledger state.
type Ledger interface {
	GetRegistry() *protocol.Registry
	LightClient() *verify.LightClient
	ReadRange(ctx context.Context, keys protocol.KeyRange) ([]*pb.Row, *pb.SignedBlock, error)
}

// PeerStates caches the ledger's RuntimeCommittees rows of peers, which the node's feed does not carry. It is safe for
// concurrent use. Callers name only peers, so it holds at most one row for each runtime.
type PeerStates struct {
	Ledger Ledger
	// EstimateTime returns the validators' time.
	EstimateTime func() time.Time

	reads singleflight.Group
	// rows maps a runtime to its *peerState.
	rows sync.Map
}

type peerState struct {
	committees        *pb.RuntimeCommittees
	blockTime, readAt time.Time
}

// fetchCommittees waits for the validators only if the cached row is older than maxPeerStateAge.
func (s *PeerStates) fetchCommittees(ctx context.Context, runtime string) (*pb.RuntimeCommittees, error) {
	cached := s.findRecentRow(runtime)
	if cached == nil || time.Since(cached.readAt) >= peerStateRefreshAge {
		read := s.reads.DoChan(runtime, func() (any, error) { return nil, s.readRow(context.WithoutCancel(ctx), runtime) })
		if cached == nil {
			select {
			case result := <-read:
				if cached = s.findRecentRow(runtime); cached == nil {
					return nil, cmp.Or(result.Err, fmt.Errorf("no validator has proved the committees of runtime=%s within max_age=%v", runtime, maxPeerStateAge))
				}
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return cached.committees, nil
}

func (s *PeerStates) findRecentRow(runtime string) *peerState {
	if row, found := s.rows.Load(runtime); found && s.EstimateTime().Sub(row.(*peerState).blockTime) <= maxPeerStateAge {
		return row.(*peerState)
	}
	return nil
}

func (s *PeerStates) readRow(ctx context.Context, runtime string) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerReadTimeout)
	defer cancel()
	rows, block, err := s.Ledger.ReadRange(ctx, protocol.NewPointRange(protocol.TableCommittees.Key(runtime)))
	committees := &pb.RuntimeCommittees{}
	if err == nil && len(rows) > 0 {
		err = proto.Unmarshal(rows[0].Value, committees)
	}
	if err == nil {
		s.rows.Store(runtime, &peerState{committees: committees, blockTime: verify.GetBlockTime(block), readAt: time.Now()})
	}
	return err
}

// fetchRetiredHeight returns 0 for a runtime whose retirement the node has not seen.
func (s *PeerStates) fetchRetiredHeight(ctx context.Context, runtime string) (uint64, error) {
	if descriptor := s.Ledger.GetRegistry().Runtimes[runtime]; descriptor != nil && !descriptor.Retired {
		return 0, nil
	}
	committees, err := s.fetchCommittees(ctx, runtime)
	return committees.GetRetiredHeight(), err
}

// VerifyDeliveries is the condition for a vote on a proposal. An error proves nothing against the proposer, since this
// node may lack a validator set or a retirement.
func (s *PeerStates) VerifyDeliveries(ctx context.Context, descriptor *pb.RuntimeDescriptor, proposal *pb.Proposal) error {
	deliveries, err := protocol.DecodeDeliveries(descriptor, proposal.Batch)
	if err != nil {
		return err
	}
	for _, delivery := range deliveries {
		var retiredHeight uint64
		if delivery.Message.IsLast {
			if retiredHeight, err = s.fetchRetiredHeight(ctx, delivery.Message.Source); err != nil {
				return err
			}
		}
		if err := s.Ledger.LightClient().CheckDelivery(delivery, time.UnixMilli(proposal.Input.TimeUnixMs), retiredHeight); err != nil {
			return err
		}
	}
	return nil
}
