package api

import (
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/compute/state"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// readScoped answers an account that gets no proofs. Unless it refuses, it sets pending.unattested, and
// the response still needs attestResponses.
func (r *Runtime) readScoped(tip *state.Snapshot, pending *query) (*pb.Response, error) {
	if err := r.checkRole(tip, pending.account); err != nil {
		return nil, err
	}
	if pending.request.ScopedQuery == nil {
		return r.requestScopedQuery(pending.account), nil
	}
	// The seats verify the signature, or this node that of a poll. The charge bounds what an account can make it forward.
	pending.work.AddWork(1, protocol.SignatureCost)
	scoped, err := attestation.DecodeQuery(r.node.Chain, r.name, pending.request.ScopedQuery)
	if err != nil {
		return nil, err
	}
	if scoped.Account != pending.account {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN,
			"scoped_query names account=%s, expected the credential's account=%s", scoped.Account, pending.account)
	}
	source := tip
	if round := scoped.Body.GetRows().GetRound(); round != 0 && round != tip.Round {
		if source, err = r.acquirePinned(round); err != nil {
			return nil, err
		}
		defer r.releaseSnapshot(source)
		if err := attestation.CheckRolesRemain(attestedRound{r, source}, attestedRound{r, tip}, scoped.Account); err != nil {
			return nil, err
		}
	}
	return r.evaluateScopedQuery(source, scoped, pending)
}

func (r *Runtime) requestScopedQuery(account protocol.PublicKey) *pb.Response {
	response := encodeRefusal(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, fmt.Sprintf(
		"account=%s gets no proofs in runtime=%s; upgrade the client to read its own data, or grant it the role auditor",
		account, r.name))
	response.GetRefusal().NeedsScopedQuery = true
	return response
}

func (r *Runtime) evaluateScopedQuery(source *state.Snapshot, scoped *attestation.Query, pending *query) (*pb.Response, error) {
	policy := r.readPolicy.Load()
	readScopes, err := policy.findScopes(policy.getCurrentEpoch())
	if err != nil {
		return nil, err
	}
	round := attestedRound{r, source}
	answer, err := attestation.Evaluate(round, readScopes, scoped)
	pending.work.AddWork(1, answer.Cost)
	if err != nil {
		return nil, err
	}
	if answer.HasNextPage {
		round.Pin(scoped.Account)
		// The client continues at its second host's round, which must become one of the recent rounds.
		r.replica.ReportDemand()
	}
	pending.unattested = &attestation.Read{Query: scoped, Header: source.Header, Answer: answer, Committees: policy.committees, IsBulk: pending.isBulk}
	attested := &pb.AttestedAnswer{Answer: answer.Encoded, Epoch: policy.getCurrentEpoch()}
	if scoped.Body.GetRows().GetRound() == 0 {
		attested.Freshness = selectFreshness(source)
	}
	return &pb.Response{Round: source.Round, RoundProof: source.Proof, Kind: &pb.Response_Attested{Attested: attested}}, nil
}

// unattestedResponse is a response of readScoped.
type unattestedResponse struct {
	*query
	response *pb.Response
}

// attestResponses sends each response once a quorum has signed it. It does not block.
func (r *Runtime) attestResponses(responses []unattestedResponse) {
	reads := make([]attestation.Read, len(responses))
	for index, pending := range responses {
		reads[index] = *pending.unattested
	}
	for index, awaitQuorum := range r.collector.StartCollections(reads) {
		to, response, sizeBytes := responses[index].reply, responses[index].response, goroutineBytes+len(reads[index].Answer.Encoded)
		to.outbox.chargeBytes(sizeBytes)
		r.service.tasks.Go(func() {
			attestations, err := awaitQuorum(r.ctx)
			response.GetAttested().Attestations = attestations
			if err != nil {
				response = r.buildRefusal(err)
			}
			to.outbox.chargeBytes(-sizeBytes)
			r.sendAnswer(to, response)
		})
	}
}
