package mocknet

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ElectCommittee seats the compute nodes in their order, as primaries, backups and then reserve seats.
// From then on the runtime's read scopes apply.
func (c *Chain) ElectCommittee(runtime string, epoch uint64, primaryCount, backupCount int) *pb.RuntimeCommittees {
	registry := must(protocol.NewGenesisRegistry(c.Genesis))
	var members []*pb.Member
	for _, name := range c.ComputeNodes {
		node := registry.Nodes[name].Registration
		members = append(members, &pb.Member{Node: name, Operator: node.Operator, NodeKey: node.NodeKey})
	}
	descriptor := registry.Runtimes[runtime]
	committees := &pb.RuntimeCommittees{Current: &pb.Committee{
		Epoch: epoch, Quorum: uint32(primaryCount), EngineVersion: descriptor.EngineVersion,
		Members: members[:primaryCount+backupCount], ReserveMembers: members[primaryCount+backupCount:],
	}}
	committees.Current.QuorumRule = protocol.SelectQuorumRule(committees.Current, c.Genesis.ProtocolVersion)
	c.PutRow(protocol.TableCommittees.Key(runtime), committees)
	readScopes := must(scopes.LoadBuiltin(descriptor.GetBuiltin(), descriptor.ApplicationVersion))
	c.runtimes[runtime].policy.Store(&readPolicy{committees, readScopes})
	return committees
}

type readPolicy struct {
	committees *pb.RuntimeCommittees
	scopes     *scopes.Scopes
}

// GrantRoles finalizes a round that gives roles to a new account, and returns its key.
func (c *Chain) GrantRoles(runtime string, roles ...string) *protocol.PrivateKey {
	key := c.DeriveKey("account with " + roles[0])
	var grants []*protocol.Transaction
	for _, role := range roles {
		grants = append(grants, c.signCallAs(c.AdminKey, key.Public(), runtime, "grant_role", `{"role":"`+role+`"}`))
	}
	c.FinalizeRound(runtime, grants...)
	return key
}

// SignRevocation returns the admin's transaction that takes a role from the account of key.
func (c *Chain) SignRevocation(runtime string, key *protocol.PrivateKey, role string) *protocol.Transaction {
	return c.signCallAs(c.AdminKey, key.Public(), runtime, "revoke_role", `{"role":"`+role+`"}`)
}

// SignCallAs is SignCall for another account than the admin.
func (c *Chain) SignCallAs(key *protocol.PrivateKey, runtime, method, args string) *protocol.Transaction {
	return c.signCallAs(key, key.Public(), runtime, method, args)
}

// SubmitClaims finalizes a round of the runtime "claims" with the given claim IDs of one provider.
func (c *Chain) SubmitClaims(key *protocol.PrivateKey, provider, payer string, claims ...string) *Round {
	var batch []*protocol.Transaction
	for _, claim := range claims {
		batch = append(batch, c.SignCallAs(key, "claims", "submit", fmt.Sprintf(
			`{"provider":%q,"claim":%q,"payer":%q,"patient":%[2]q,"day":1,"code":"x","amount":5,"note":""}`, provider, claim, payer)))
	}
	return c.FinalizeRound("claims", batch...)
}

// AttestQuery returns the honest response to a signed ScopedQuery, with the attestations of seats.
func (c *Chain) AttestQuery(runtime string, signed *pb.Signed, seats protocol.SeatSet) *pb.Response {
	freshness := c.GetNewestBlock().ProveTip(runtime)
	query := must(attestation.DecodeQuery(c.Chain, runtime, signed))
	policy := c.runtimes[runtime].policy.Load()
	view := c.ViewRound(runtime, query.Body.GetRows().GetRound())
	answer, err := attestation.Evaluate(view, policy.scopes, query)
	if refusal, isRefusal := errors.AsType[*protocol.RefusalError](err); isRefusal {
		return buildRefusal(refusal.Code)
	}
	attested := &pb.AttestedAnswer{Answer: must(answer.Encoded, err), Epoch: policy.committees.Current.Epoch, Freshness: freshness}
	leaf := c.Chain.HashAttestationLeaf(attested.Epoch, c.Chain.HashHeader(view.GetHeader()), query.Hash, attested.Answer)
	attested.Attestations = c.SignLeaf(leaf, seats)
	round := view.getRound()
	return &pb.Response{Round: round.Number, RoundProof: round.Proof, Kind: &pb.Response_Attested{Attested: attested}}
}

// SignLeaf returns the attestations of seats. Each signs as many other leaves as its number.
func (c *Chain) SignLeaf(leaf protocol.Hash, seats protocol.SeatSet) (attestations []*pb.Attestation) {
	for seat := range seats.All() {
		leaves := make([]protocol.Hash, seat+1)
		leaves[seat/2] = leaf
		tree, signedHash := c.Chain.BuildAttestationTree(leaves)
		signature := c.NodeKeys[c.ComputeNodes[seat]].Node.Sign(signedHash)
		attestations = append(attestations, &pb.Attestation{Seat: seat, Path: tree.BuildPath(int(seat / 2)), Signature: signature})
	}
	return attestations
}

func (s *runtimeService) isScoped(runtime string, account protocol.PublicKey, tip *Round) bool {
	policy := s.network.runtimes[runtime].policy.Load()
	return policy != nil && !policy.scopes.IsUnrestricted() && !scopes.HasFullAccess(must(execution.ListRoles(tip.state, account)))
}

func (s *runtimeService) answerScoped(request *pb.Request) *pb.Response {
	policy := s.network.runtimes[request.Runtime].policy.Load()
	if request.ScopedQuery != nil {
		return s.network.AttestQuery(request.Runtime, request.ScopedQuery, 1<<policy.committees.Current.Quorum-1)
	}
	response := buildRefusal(pb.RefusalCode_REFUSAL_CODE_FORBIDDEN)
	response.GetRefusal().NeedsScopedQuery = true
	return response
}

// RoundView implements attestation.Round for the last of its rounds.
type RoundView []*Round

// ViewRound returns a round, or for number 0 the newest.
func (c *Chain) ViewRound(runtime string, number uint64) RoundView {
	rounds := c.ListRounds(runtime)
	if number == 0 {
		return rounds
	}
	return rounds[:number+1]
}

func (v RoundView) getRound() *Round { return v[len(v)-1] }

// GetHeader implements attestation.Round.
func (v RoundView) GetHeader() *pb.RoundHeader { return v.getRound().Data.Header }

// GetState implements attestation.Round.
func (v RoundView) GetState() store.Reader { return v.getRound().state }

// ListRoles implements attestation.Round.
func (v RoundView) ListRoles(account protocol.PublicKey) ([]string, error) {
	return execution.ListRoles(v.GetState(), account)
}

// LoadChanges implements attestation.Round.
func (v RoundView) LoadChanges(number uint64) (*pb.RoundHeader, *pb.ApplicationWrites, error) {
	return v[number].Data.Header, v[number].applicationWrites, nil
}

// LoadOutcomes implements attestation.Round.
func (v RoundView) LoadOutcomes(number uint64) (*pb.RoundHeader, []*pb.Outcome, error) {
	outcomes, err := protocol.DecodeOutcomes(v[number].Data.Outcomes)
	return v[number].Data.Header, outcomes, err
}

// GetIndexes implements attestation.Round.
func (RoundView) GetIndexes() *attestation.RuntimeIndexes { return nil }

// Pin implements attestation.Round. A Chain keeps every round.
func (RoundView) Pin(protocol.PublicKey) {}

// Release implements attestation.Round.
func (RoundView) Release() {}
