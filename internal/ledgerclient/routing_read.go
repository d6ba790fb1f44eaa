package ledgerclient

import (
	"context"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// listRegistryRanges returns the rows of ReadRoutingResponse.registry.
func listRegistryRanges() []protocol.KeyRange {
	return []protocol.KeyRange{protocol.TableSummary.Range(), protocol.TableRegistry.Range()}
}

// ReadRoutingFrom is ReadRanges for protocol.ListRoutingRanges, with one call to the RoutingCache of a compute node.
// It also stores the registry, so that RefreshRegistry needs no validator. The caller checks the block's age.
func (c *Client) ReadRoutingFrom(
	ctx context.Context, host pb.RuntimeServiceClient, runtimes []string, needsNewest bool,
) ([]*pb.Row, *pb.SignedBlock, error) {
	request := &pb.ReadRoutingRequest{
		Runtimes: runtimes, NeedsNewest: needsNewest, MinHeight: max(c.getHighestHeight(), firstStateHeight),
		NextRegistryVersion: c.nextRegistryVersion.Load(), ValidatorChangeCount: uint32(len(c.lightClient.ListValidatorSetChanges())),
	}
	response, err := host.ReadRouting(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	if len(response.ValidatorChanges) > 0 {
		if err := c.lightClient.AddValidatorSetChanges(response.ValidatorChanges); err != nil {
			return nil, nil, err
		}
	}
	routing, summary, err := c.verifyRanges(response.Routing, protocol.ListRoutingRanges(runtimes), request.MinHeight)
	if err != nil {
		return nil, nil, err
	}
	if err := c.lightClient.CheckChangeCount(routing.getHeight(), summary); err != nil {
		return nil, nil, err
	}
	if summary.RegistryVersion >= request.NextRegistryVersion {
		if err := c.storeProvenRegistry(response.Registry, summary.RegistryVersion); err != nil {
			return nil, nil, fmt.Errorf("registry: %w", err)
		}
	}
	c.recordHeight(routing.getHeight())
	return routing.rows, routing.block, nil
}

func (c *Client) storeProvenRegistry(proven *pb.ProvenRanges, minVersion uint64) error {
	registry, summary, err := c.verifyRanges(proven, listRegistryRanges(), firstStateHeight)
	if err != nil {
		return err
	}
	if summary.RegistryVersion < minVersion {
		return fmt.Errorf("registry_version=%d is below min_version=%d", summary.RegistryVersion, minVersion)
	}
	if _, err := c.storeRegistryRows(registry.rows, registry.block); err != nil {
		return err
	}
	c.nextRegistryVersion.Store(minVersion + 1)
	return nil
}

// verifyRanges requires ranges that include the summary.
func (c *Client) verifyRanges(proven *pb.ProvenRanges, ranges []protocol.KeyRange, minHeight uint64) (*rangeReader, *pb.LedgerSummary, error) {
	block, err := c.lightClient.ResolveBlock(proven.GetBlock())
	if err != nil {
		return nil, nil, err
	}
	reader, pages := &rangeReader{client: c, minHeight: minHeight, block: block}, proven.Pages
	for _, keys := range ranges {
		for isComplete := false; !isComplete; pages = pages[1:] {
			if len(pages) == 0 {
				return nil, nil, fmt.Errorf("no page proves the rows from key=%q", keys.Start)
			}
			if isComplete, err = reader.addPage(&keys, pages[0]); err != nil {
				return nil, nil, err
			}
		}
	}
	summary, err := reader.decodeSummary()
	if err == nil && summary == nil {
		err = errors.New("the ledger has no summary")
	}
	return reader, summary, err
}
