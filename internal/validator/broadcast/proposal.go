package broadcast

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// A transaction that is missing has usually been relayed on a slightly slower link, so it is
	// requested from the proposer only after a few polls.
	transactionPollInterval = time.Millisecond
	pollsBeforeFetch        = 5
	fetchTimeout            = time.Second
	// lookupsPerPoll bounds the work in each transactionPollInterval, since the proposal is unverified.
	lookupsPerPoll = 512
)

func (p *Path) compactProposal(proposal *cmtproto.Proposal, block *types.Block) (*pb.CompactProposal, error) {
	stripped, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	compact := &pb.CompactProposal{Proposer: p.Name, TransactionIds: p.transactions.add(stripped.Data.Txs)}
	stripped.Data.Txs = nil
	if compact.Block, err = stripped.Marshal(); err != nil {
		return nil, err
	}
	compact.Proposal, err = proposal.Marshal()
	return compact, err
}

func (p *Path) receiveProposal(ctx context.Context, sender *peer, compact *pb.CompactProposal) error {
	var encodedProposal cmtproto.Proposal
	var block cmtproto.Block
	if err := cmp.Or(encodedProposal.Unmarshal(compact.Proposal), block.Unmarshal(compact.Block)); err != nil {
		return err
	}
	proposal, err := types.ProposalFromProto(&encodedProposal)
	if err != nil || proposal.Height < p.pacer.getPosition().height {
		return err
	}
	if block.Data.Txs, err = p.collectTransactions(ctx, compact.Proposer, compact.TransactionIds); err != nil {
		return err
	}
	encodedBlock, err := block.Marshal()
	if err != nil {
		return err
	}
	parts, err := splitBlock(encodedBlock, proposal.BlockID)
	if err != nil {
		return err
	}
	encoded := protocol.Marshal(&pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Proposal{Proposal: compact}})
	due := position{proposal.Height, proposal.Round}
	p.deliverAt(sender, due, len(encodedBlock)+len(encoded), func() {
		// Filtering on arrival would let a faulty hub cancel the other hub's copy with one that gets dropped.
		if p.duplicates.recordMessage(encoded) {
			_ = p.consensus.SetProposalAndBlock(proposal, nil, parts, p2p.ID(sender.name)) // It only queues.
		}
	})
	return nil
}

func splitBlock(encoded []byte, blockID types.BlockID) (*types.PartSet, error) {
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	if len(encoded) > protocol.MaxBlockBytes || !parts.HasHeader(blockID.PartSetHeader) {
		return nil, fmt.Errorf("block of size_bytes=%d does not match block_id=%v", len(encoded), blockID)
	}
	return parts, nil
}

func (p *Path) collectTransactions(ctx context.Context, proposer string, ids []byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, p.collectTimeout)
	defer cancel()
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		transactions, missingIDs := p.transactions.find(ids)
		if len(missingIDs) == 0 {
			return transactions, nil
		}
		if pollCount == pollsBeforeFetch {
			go p.fetchTransactions(ctx, proposer, missingIDs)
		}
		time.Sleep(transactionPollInterval * time.Duration(1+len(ids)/transactionIDBytes/lookupsPerPoll))
	}
	return nil, fmt.Errorf("collect the transactions of proposer=%.64q: %w", proposer, ctx.Err())
}

// fetchTransactions leaves reporting a failure to the timeout of collectTransactions.
func (p *Path) fetchTransactions(ctx context.Context, source string, ids []byte) {
	if service, err := p.peers.connectService(source); err == nil {
		response, _ := service.FetchTransactions(ctx, &pb.FetchTransactionsRequest{TransactionIds: ids})
		p.transactions.add(response.GetTransactions())
	}
}
