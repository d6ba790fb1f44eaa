package compute

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type attestationService struct {
	pb.UnimplementedAttestationServiceServer
	node *node
}

// AttestReads serves only the runtime's hosts, because a leaf confirms a guess of the answer.
func (s *attestationService) AttestReads(ctx context.Context, request *pb.AttestReadsRequest) (*pb.AttestReadsResponse, error) {
	sender, err := s.node.identifyPeer(ctx)
	if err != nil {
		return nil, err
	}
	hosted := s.node.listReplicas()[request.Runtime]
	if hosted == nil || hosted.peers.findPeer(sender) == nil {
		return nil, status.Errorf(codes.PermissionDenied, "node=%s and node=%s do not share runtime=%.64q", sender, s.node.name, request.Runtime)
	}
	return hosted.attestReads(ctx, sender, request.Queries)
}

func (r *replica) attestReads(ctx context.Context, sender string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
	r.metrics.attestations.Add(float64(len(queries)))
	return r.seat.AttestReads(ctx, attestation.Forwarder{
		Operator: r.node.getOperator(sender),
		FetchOutcomes: func(ctx context.Context, firstRound, lastRound uint64) ([]attestation.FetchedRound, time.Duration, error) {
			var work workMeter
			rounds, err := r.fetchOutcomes(ctx, sender, firstRound, lastRound-firstRound+1, &work)
			return rounds, work.cost, err
		},
	}, queries)
}

// fetchOutcomes returns verified rounds in ascending order. A host sends them in descending order up to
// a size limit, so the range shrinks until an answer reaches firstRound.
func (r *replica) fetchOutcomes(
	ctx context.Context, host string, firstRound, roundCount uint64, work *workMeter,
) ([]attestation.FetchedRound, error) {
	fetcher := newRoundFetcher(r.peers)
	request := fetcher.buildRequest(firstRound+roundCount-1, roundCount, true)
	var rounds []roundlog.Round
	_, err := fetcher.askHost(ctx, host, minRoundFetchTimeout, request, func(ctx context.Context, answer []*pb.StoredRound) (err error) {
		for _, stored := range answer {
			work.addWork(len(stored.GetProof().GetBlock().GetPrecommits()), protocol.SignatureCost)
			work.addWork(proto.Size(stored), protocol.ByteCost)
		}
		rounds, err = fetcher.verifyRounds(ctx, request, answer)
		return err
	})
	if err != nil {
		return nil, err
	}
	if receivedCount := uint64(len(rounds)); receivedCount < roundCount {
		return r.fetchOutcomes(ctx, host, firstRound, min(receivedCount, roundCount/2), work)
	}
	fetched := make([]attestation.FetchedRound, 0, len(rounds))
	for _, round := range slices.Backward(rounds) {
		fetched = append(fetched, attestation.FetchedRound{Header: round.Data.Header, Outcomes: round.Outcomes})
	}
	return fetched, nil
}

func (r *replica) prepareAttestation() {
	n := r.node
	r.collector = attestation.NewCollector(n.chain, n.name, r.forwardQueries)
	r.seat = attestation.NewSeat(attestation.SeatConfig{
		Chain: n.chain, Runtime: r.runtime, Key: n.directory.Keys.Node, Replica: attestingReplica{r}, NodeAllowance: n.attestationWork,
	})
}

// forwardQueries implements attestation.Transport. Queries hold keys, so they go to no former host.
func (r *replica) forwardQueries(ctx context.Context, node string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
	if node == r.node.name {
		return r.attestReads(ctx, node, queries)
	}
	if r.peers.findPeer(node) == nil {
		return nil, status.Errorf(codes.NotFound, "node=%s is no host of runtime=%s", node, r.runtime)
	}
	connection, err := r.node.peers.Get(node)
	if err != nil {
		return nil, err
	}
	return pb.NewAttestationServiceClient(connection).AttestReads(ctx, &pb.AttestReadsRequest{Runtime: r.runtime, Queries: queries})
}

// attestingReplica implements attestation.Replica.
type attestingReplica struct{ *replica }

func (r attestingReplica) WaitForRound(number uint64) {
	if r.snapshots.getServedRound() < number {
		r.snapshots.waitForRound(number, time.After(roundWaitTimeout))
	}
}

func (r attestingReplica) AcquireTip() (attestation.Round, error) {
	tip, err := r.snapshots.acquireTip()
	return attestedRound{r.replica, tip}, err
}

func (r attestingReplica) AcquireRound(number uint64) (_ attestation.Round, found bool) {
	earlier, err := r.snapshots.acquirePinned(number)
	return attestedRound{r.replica, earlier}, err == nil
}

func (r attestingReplica) FindScopes(epoch uint64) (*scopes.Scopes, error) {
	return r.readPolicy.Load().findScopes(epoch)
}

func (r attestingReplica) CheckExpiry(expiryUnixMs int64) error {
	if err := r.node.clock.checkUnexpired("scoped_query", expiryUnixMs); err != nil {
		return err
	}
	return r.node.clock.checkLifetime("scoped_query", expiryUnixMs, protocol.MaxCredentialLifetime)
}

func (r attestingReplica) DescribeError(err error) *pb.Refusal {
	return r.buildRefusal(err).GetRefusal()
}

// attestedRound implements attestation.Round.
type attestedRound struct {
	replica  *replica
	snapshot *snapshot
}

func (a attestedRound) GetHeader() *pb.RoundHeader { return a.snapshot.header }

func (a attestedRound) GetState() store.Reader { return a.snapshot.version }

func (a attestedRound) ListRoles(account protocol.PublicKey) ([]string, error) {
	return a.snapshot.listRoles(account)
}

func (a attestedRound) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	// attestation.Evaluate estimates this work itself.
	round, err := a.replica.loadOutcomes(a.snapshot, number, &workMeter{})
	if err != nil {
		return nil, nil, err
	}
	return round.Data.Header, round.Outcomes, nil
}

func (a attestedRound) Pin(account protocol.PublicKey) {
	a.replica.snapshots.pinSnapshot(a.snapshot, account, false)
}

func (a attestedRound) Release() { a.snapshot.release() }
