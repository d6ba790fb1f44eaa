package governance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// State is the summary, the registry and some proposals, as one block proves them.
type State struct {
	Block     *pb.SignedBlock
	Summary   *pb.LedgerSummary
	Registry  *protocol.Registry
	Proposals map[string]*pb.ProposalStatus
	Decisions map[string]*pb.Decision
}

// CheckNotSuperseded returns ledger.ErrSuperseded if a later decision prevents an open proposal's enactment.
func (s *State) CheckNotSuperseded(status *pb.ProposalStatus) error {
	findDecision := func(subject string) *pb.Decision { return s.Decisions[subject] }
	return ledger.CheckNotSuperseded(status.GetProposal(), status.GetBaseRegistryVersion(), findDecision)
}

// GetBaseVersion returns the base_registry_version of a proposal that is written from this state.
func (s *State) GetBaseVersion() *uint64 {
	if protocol.DecodeVersion(s.Summary.GetProtocolVersion()) == 1 {
		return nil
	}
	return new(s.Summary.RegistryVersion)
}

// NoProposals is the prefix of no proposal's ID.
const NoProposals = "-"

// FetchState reads the registry and the proposals whose ID starts with idPrefix.
func FetchState(ctx context.Context, client *ledgerclient.Client, idPrefix string) (*State, error) {
	rows, block, err := client.ReadRanges(ctx,
		protocol.TableRegistry.Range(), protocol.NewPrefixRange(protocol.TableProposals.Key(idPrefix)),
		protocol.TableSummary.Range(), protocol.TableDecisions.Range())
	if err != nil {
		return nil, err
	}
	registry, registryErr := protocol.DecodeRegistry(rows)
	proposals, proposalsErr := protocol.DecodeTable[pb.ProposalStatus](protocol.TableProposals, rows)
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	decisions, decisionsErr := protocol.DecodeTable[pb.Decision](protocol.TableDecisions, rows)
	state := &State{Block: block, Summary: summaries[""], Registry: registry, Proposals: proposals, Decisions: decisions}
	return state, cmp.Or(registryErr, proposalsErr, summaryErr, decisionsErr)
}

// SignBallot returns an operator's approval of a proposal.
func SignBallot(chain *protocol.Chain, operator string, key *protocol.PrivateKey, proposal *pb.GovernanceProposal) *pb.Signed {
	return chain.SignMessage(key, protocol.DomainBallot, &pb.Ballot{Operator: operator, Proposal: proposal})
}

// Vote publishes ballots for one proposal until each is counted or the proposal is enacted. The
// returned state holds that proposal.
func Vote(ctx context.Context, client *ledgerclient.Client, proposal *pb.GovernanceProposal, ballotsByOperator map[string]*pb.Signed) (state *State, err error) {
	chain := client.LightClient().Chain()
	id := ledger.ComputeProposalID(chain, proposal)
	err = client.Publish(ctx, func() (missing []*pb.LedgerTransaction, err error) {
		if state, err = FetchState(ctx, client, id); err != nil || state.Proposals[id].GetEnactedHeight() > 0 {
			return nil, err
		}
		approvals := ledger.ListValidApprovals(state.Proposals[id], state.Registry.Operators)
		needsRepetition := state.Summary.GetProtocolVersion() >= 3 && ledger.HasEnoughApprovals(state.Proposals[id], state.Registry.Operators)
		for operator, ballot := range ballotsByOperator {
			if needsRepetition || !slices.ContainsFunc(approvals, func(approval *pb.Approval) bool { return approval.Operator == operator }) {
				missing = append(missing, &pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Ballot{Ballot: ballot}})
				// A validator's pool knows neither the height nor the time, and would not name this cause.
				err = ledger.CheckProposalTiming(proposal, state.Block.Header.Height, verify.GetBlockTime(state.Block).UnixMilli())
			}
		}
		return missing, err
	})
	return state, err
}

// Enact proposes actions and votes with the operator keys that keyring derives, which on a devnet
// are all of them. It returns the height of the block that applied the actions.
//
// A runtime that it creates starts once a quorum of hosts is ready, unless its descriptor says otherwise.
// The wait protects members from each other, and here one owner has their keys.
func Enact(
	ctx context.Context, client *ledgerclient.Client, keyring home.Keyring, description string, actions ...*pb.GovernanceAction,
) (height uint64, err error) {
	state, err := FetchState(ctx, client, NoProposals)
	if err != nil {
		return 0, err
	}
	expiry := time.Now().Add(time.Hour)
	proposal := proto.CloneOf(&pb.GovernanceProposal{Description: description, ExpiryUnixMs: expiry.UnixMilli(), Actions: actions})
	if protocol.DecodeVersion(state.Summary.GetProtocolVersion()) > 1 {
		skipReadyWaits(proposal)
	}
	chain := client.LightClient().Chain()
	ballots, err := signMajority(chain, state.Registry.Operators, keyring, proposal)
	if err != nil {
		return 0, err
	}
	if state, err = Vote(ctx, client, proposal, ballots); err != nil {
		return 0, err
	}
	return state.Proposals[ledger.ComputeProposalID(chain, proposal)].EnactedHeight, nil
}

func skipReadyWaits(proposal *pb.GovernanceProposal) {
	for _, action := range proposal.Actions {
		if created := action.GetCreateRuntime(); created != nil && created.MinReadyHosts == 0 && created.ReadyWaitMs == 0 {
			ledger.SkipReadyWait(created)
		}
	}
}

// signMajority returns as many ballots as enact the proposal, by operator.
func signMajority(
	chain *protocol.Chain, operators map[string]*pb.Operator, keyring home.Keyring, proposal *pb.GovernanceProposal,
) (map[string]*pb.Signed, error) {
	requiredCount := ledger.ComputeRequiredApprovals(len(operators))
	ballots := map[string]*pb.Signed{}
	for _, name := range slices.Sorted(maps.Keys(operators)) {
		if key := keyring.GetOperatorKey(name); len(ballots) < requiredCount && bytes.Equal(key.PublicBytes(), operators[name].PublicKey) {
			ballots[name] = SignBallot(chain, name, key, proposal)
		}
	}
	if len(ballots) < requiredCount {
		return nil, fmt.Errorf("%w: key_count=%d, required_count=%d", ErrTooFewKeys, len(ballots), requiredCount)
	}
	return ballots, nil
}

// ErrTooFewKeys reports that Enact was called with a home that is not a devnet's.
var ErrTooFewKeys = errors.New(`this home has too few operator keys to decide alone; use "maren governance propose"`)

// Register publishes a registration. A validator's new keys are then pending until an epoch for which they confirm.
func Register(ctx context.Context, client *ledgerclient.Client, signed *pb.SignedRegistration) error {
	registration, err := DecodeRegistration(signed)
	if err != nil {
		return err
	}
	return client.Publish(ctx, func() ([]*pb.LedgerTransaction, error) {
		isPublished, err := IsPublished(ctx, client, registration)
		if isPublished {
			return nil, nil
		}
		return []*pb.LedgerTransaction{{Kind: &pb.LedgerTransaction_Registration{Registration: signed}}}, err
	})
}
