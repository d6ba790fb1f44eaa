package validator

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// hasObsoleteEvidence reports whether the stored block keeps the validator from voting, although the validator has since
// replayed blocks up to a set of which its signers are at most a third. readEvidenceFile ignores such a block.
func (v *validator) hasObsoleteEvidence() bool {
	stored := v.evidence.stored.Load()
	if stored == nil || v.evidence.getForkError() == nil && stored.Block.Header.Height <= v.archive.blocks.GetHeight() {
		return false
	}
	_, isUntrusted := errors.AsType[*verify.UntrustedSignersError](v.archive.checkBlockEvidence(v.directory, stored, nil))
	return isUntrusted
}

// isSyncAllowed reports whether the validator has not halted, or more than a third of the network's present validator set
// refuse the stored block. One of those is honest, so only this validator's outdated set lets that block count.
func (v *validator) isSyncAllowed(ctx context.Context) bool {
	stored := v.evidence.stored.Load()
	if isHalted := v.evidence.getForkError() != nil; !isHalted || stored == nil {
		return !isHalted
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	client, err := ledgerclient.New(v.directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return false
	}
	defer client.Close()
	_, block, err := client.ReadRange(ctx, protocol.TableSummary.Range())
	if err != nil {
		return false
	}
	// A refusal carries no proof, so the registered node keys must authenticate it.
	connections := transport.NewConnections(nil, v.registry.getRegistry)
	defer connections.Close()
	validators := v.registry.getRegistry().ListValidators()
	refusingNames := make([]string, len(validators))
	var reports sync.WaitGroup
	for index, registration := range validators {
		reports.Go(func() {
			connection, err := connections.Get(registration.Name)
			if err == nil {
				_, err = ledgerclient.SendReport(ctx, connection, stored)
			}
			if status.Code(err) == codes.InvalidArgument {
				refusingNames[index] = registration.Name
			}
		})
	}
	reports.Wait()
	consensusKeys := client.LightClient().BuildBlockEvidence(block).ConsensusKeys
	return 3*v.countMembers(refusingNames, consensusKeys) > len(consensusKeys)
}
