package api

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// AttestReads serves only the runtime's hosts, because a leaf confirms a guess of the answer.
func (s *Service) AttestReads(ctx context.Context, request *pb.AttestReadsRequest) (*pb.AttestReadsResponse, error) {
	sender, err := transport.IdentifyPeer(ctx, s.config.GetRegistry())
	if err != nil {
		return nil, err
	}
	hosted := s.findRuntime(request.Runtime)
	if hosted == nil || !hosted.replica.IsHost(sender.Name) {
		return nil, status.Errorf(codes.PermissionDenied, "node=%s and node=%s do not share runtime=%.64q", sender.Name, s.config.Name, request.Runtime)
	}
	return hosted.attestReads(ctx, sender.Name, request.Queries)
}

func (r *Runtime) attestReads(ctx context.Context, sender string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
	r.metrics.attestations.Add(float64(len(queries)))
	if slices.ContainsFunc(queries, (*pb.ForwardedQuery).GetIsBulk) {
		r.service.queryWork.resizeBulkShare(r.node.Contention.MeasureContention())
	}
	operator := r.node.GetRegistry().Nodes[sender].GetRegistration().GetOperator()
	return r.seat.AttestReads(ctx, attestation.Forwarder{
		Operator: operator,
		FetchOutcomes: func(ctx context.Context, firstRound, lastRound uint64) ([]attestation.FetchedRound, time.Duration, error) {
			var work ratelimit.WorkMeter
			rounds, err := r.replica.FetchOutcomes(ctx, sender, firstRound, lastRound-firstRound+1, &work)
			return rounds, work.Cost, err
		},
	}, queries)
}

func (r *Runtime) prepareAttestation() {
	r.indexes = r.service.indexes.AddRuntime()
	r.collector = attestation.NewCollector(r.node.Chain, r.node.Name, r.forwardQueries, r.node.Contention)
	r.seat = attestation.NewSeat(attestation.SeatConfig{
		Chain: r.node.Chain, Runtime: r.name, Key: r.node.Key, Replica: attestingReplica{r},
		NodeAllowance: r.service.queryWork.attestations, BulkAllowance: r.service.queryWork.bulk,
	})
}

// forwardQueries implements attestation.Transport. Queries hold keys, so they go to no former host.
func (r *Runtime) forwardQueries(ctx context.Context, node string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
	if node == r.node.Name {
		return r.attestReads(ctx, node, queries)
	}
	if !r.replica.IsHost(node) {
		return nil, status.Errorf(codes.NotFound, "node=%s is no host of runtime=%s", node, r.name)
	}
	connection, err := r.node.Connections.Get(node)
	if err != nil {
		return nil, err
	}
	return pb.NewAttestationServiceClient(connection).AttestReads(ctx, &pb.AttestReadsRequest{Runtime: r.name, Queries: queries})
}

// attestingReplica implements attestation.Replica.
type attestingReplica struct{ *Runtime }

func (r attestingReplica) WaitForRound(number uint64) { r.waitForRound(number) }

func (r attestingReplica) AcquireTip() (attestation.Round, error) {
	tip, err := r.acquireTip()
	return attestedRound{r.Runtime, tip}, err
}

func (r attestingReplica) AcquireRound(number uint64) (_ attestation.Round, found bool) {
	earlier, err := r.acquirePinned(number)
	return attestedRound{r.Runtime, earlier}, err == nil
}

func (r attestingReplica) FindScopes(epoch uint64) (*scopes.Scopes, error) {
	return r.readPolicy.Load().findScopes(epoch)
}

func (r attestingReplica) CheckExpiry(expiryUnixMs int64) error {
	if err := r.node.Clock.CheckUnexpired("scoped_query", expiryUnixMs); err != nil {
		return err
	}
	return r.node.Clock.CheckLifetime("scoped_query", expiryUnixMs, protocol.MaxCredentialLifetime)
}

func (r attestingReplica) DescribeError(err error) *pb.Refusal {
	return r.buildRefusal(err).GetRefusal()
}

// attestedRound implements attestation.Round.
type attestedRound struct {
	runtime  *Runtime
	snapshot *state.Snapshot
}

func (a attestedRound) GetHeader() *pb.RoundHeader { return a.snapshot.Header }

func (a attestedRound) GetState() store.Reader { return a.snapshot.Version }

func (a attestedRound) ListRoles(account protocol.PublicKey) ([]string, error) {
	return a.snapshot.ListRoles(account)
}

func (a attestedRound) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	// attestation.Evaluate estimates this work itself, and caches its own form of the round.
	round, err := loadOutcomes(a.runtime, a.snapshot, number, a.runtime.log.GetEncodedOutcomes)
	if err != nil {
		return nil, nil, err
	}
	outcomes, err := protocol.DecodeOutcomeEvents(round.Data.Outcomes)
	return round.Data.Header, outcomes, err
}

func (a attestedRound) GetIndexes() *attestation.RuntimeIndexes { return a.runtime.indexes }

func (a attestedRound) Pin(account protocol.PublicKey) {
	a.runtime.snapshots.PinSnapshot(a.snapshot, account, false)
}

func (a attestedRound) Release() { a.runtime.releaseSnapshot(a.snapshot) }
