package compute

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxSearchProposals bounds the proposals that one search takes from each other host.
	maxSearchProposals = 2 * maxUnprovedRounds
	// hostSearchTimeout ends a search that a faulty host delays. The next one has another order of hosts.
	hostSearchTimeout = time.Minute
)

// headerSearch finds the headers before a finalized one. It executes saved proposals, depth first, until a
// sequence of them gives that header's parent hash. Only that hash authenticates them, since the ledger may
// no longer name their committees. No state of the search is kept.
type headerSearch struct {
	chain      *protocol.Chain
	descendant *pb.RoundHeader
	// sources names the hosts in the order in which they are asked. The first is the node itself.
	sources []string
	// listProposals returns what a source has saved for the round after parent.
	listProposals   func(ctx context.Context, source string, parent *pb.RoundHeader) ([]*pb.Proposal, error)
	executeProposal func(parent heldState, proposal *pb.Proposal) (heldState, error)
	// fetchDescriptor returns a descriptor that the members have enacted.
	fetchDescriptor func(ctx context.Context, hash []byte) (*pb.RuntimeDescriptor, error)

	executedInputs map[protocol.Hash]bool
	proposalCounts map[string]int
	failedSources  map[string]bool
}

// deriveHeaders returns the headers between parent and the finalized header descendant.
func (r *replica) deriveHeaders(parent heldState, descendant *pb.RoundHeader) ([]*pb.RoundHeader, error) {
	search := headerSearch{
		chain: r.node.chain, descendant: descendant, sources: []string{r.node.name}, listProposals: r.listSavedProposals,
		fetchDescriptor: r.node.ledger.FetchDescriptor,
		executeProposal: func(parent heldState, proposal *pb.Proposal) (heldState, error) {
			version, data, err := r.executeProposal(r.ctx, parent, round.Execute{Proposal: proposal})
			return heldState{header: data.GetHeader(), version: version}, err
		},
	}
	if headers, err := search.findHeaders(r.ctx, parent); err == nil {
		return headers, nil
	}
	// If the rounds span a handover, no host need have voted in all of them.
	search.sources = append(search.sources, r.peers.listSources()...)
	ctx, cancel := context.WithTimeout(r.ctx, hostSearchTimeout)
	defer cancel()
	return search.findHeaders(ctx, parent)
}

func (r *replica) listSavedProposals(ctx context.Context, host string, parent *pb.RoundHeader) ([]*pb.Proposal, error) {
	number := parent.GetInput().GetRound() + 1
	if host == r.node.name {
		return r.storage.log.ListProposals(number)
	}
	connection, err := r.node.syncPeers.Get(host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	parentHash := r.node.chain.HashHeader(parent)
	request := &pb.SavedProposalsRequest{Runtime: r.runtime, Round: number, ParentHash: parentHash[:]}
	response, err := pb.NewSyncServiceClient(connection).FetchSavedProposals(ctx, request)
	return response.GetProposals(), err
}

func (s *headerSearch) findHeaders(ctx context.Context, parent heldState) ([]*pb.RoundHeader, error) {
	s.executedInputs = map[protocol.Hash]bool{}
	s.proposalCounts = map[string]int{}
	s.failedSources = map[string]bool{}
	return s.searchChildren(ctx, parent)
}

func (s *headerSearch) searchChildren(ctx context.Context, parent heldState) ([]*pb.RoundHeader, error) {
	number := parent.header.GetInput().GetRound() + 1
	failure := fmt.Errorf("no saved proposal of round=%d leads to round=%d", number, s.descendant.Input.Round)
	if number == s.descendant.Input.Round {
		if s.chain.HashHeader(parent.header).Equal(s.descendant.Input.ParentHash) {
			return nil, nil
		}
		return nil, failure
	}
	for _, source := range s.sources {
		for _, proposal := range s.takeProposals(ctx, source, parent.header) {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			if !s.isCandidate(parent.header, proposal) || !s.hasTrustedDescriptor(ctx, source, parent.header, proposal) {
				continue
			}
			s.executedInputs[s.chain.HashInput(proposal.Input)] = true
			child, err := s.executeProposal(parent, proposal)
			if err != nil {
				failure = err
				continue
			}
			headers, err := s.searchChildren(ctx, child)
			child.version.Release()
			if err == nil {
				return slices.Insert(headers, 0, child.header), nil
			}
		}
	}
	return nil, failure
}

// takeProposals returns nothing once a request to source has failed, or source has exceeded maxSearchProposals.
func (s *headerSearch) takeProposals(ctx context.Context, source string, parent *pb.RoundHeader) []*pb.Proposal {
	if s.failedSources[source] {
		return nil
	}
	proposals, err := s.listProposals(ctx, source, parent)
	if source != s.sources[0] {
		s.proposalCounts[source] += len(proposals)
	}
	if err != nil || s.proposalCounts[source] > maxSearchProposals {
		s.failedSources[source] = true
		return nil
	}
	return proposals
}

// isCandidate reports whether an untrusted proposal is well formed, follows parent and has not been executed.
func (s *headerSearch) isCandidate(parent *pb.RoundHeader, proposal *pb.Proposal) bool {
	input := proposal.GetInput()
	switch {
	case protocol.ValidateInput(input) != nil, input.Runtime != s.descendant.Input.Runtime:
		return false
	case input.Round != parent.GetInput().GetRound()+1, !s.chain.HashHeader(parent).Equal(input.ParentHash):
		return false
	case input.TimeUnixMs < parent.GetInput().GetTimeUnixMs(), input.TimeUnixMs > s.descendant.Input.TimeUnixMs:
		return false
	case s.executedInputs[s.chain.HashInput(input)]:
		return false
	}
	// Another batch under a genuine input would otherwise exclude the genuine batch.
	return s.chain.Hash(protocol.DomainBatch, proposal.Batch).Equal(input.BatchHash)
}

// hasTrustedDescriptor keeps another host from running code on this runtime's state that the members have not
// enacted for it. Rounds that span two upgrades have a descriptor that neither of their neighbours names.
func (s *headerSearch) hasTrustedDescriptor(ctx context.Context, source string, parent *pb.RoundHeader, proposal *pb.Proposal) bool {
	hash := proposal.Input.DescriptorHash
	if source == s.sources[0] || bytes.Equal(hash, parent.GetInput().GetDescriptorHash()) || bytes.Equal(hash, s.descendant.Input.DescriptorHash) {
		return true
	}
	descriptor, err := s.fetchDescriptor(ctx, hash)
	return err == nil && descriptor.Name == s.descendant.Input.Runtime
}
