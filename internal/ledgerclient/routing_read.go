package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// listRegistryRanges returns the rows of ReadRoutingResponse.registry.
func listRegistryRanges() []protocol.KeyRange {
	return []protocol.KeyRange{protocol.TableSummary.Range(), protocol.TableRegistry.Range()}
}

// RoutingQuery selects the rows of ReadRoutingFrom.
type RoutingQuery struct {
	// Runtimes is empty for all.
	Runtimes    []string
	NeedsNewest bool
	// AcceptsExcerpt allows a Routing with an Excerpt. KnownExcerpt is nil, or that of an earlier result.
	AcceptsExcerpt bool
	KnownExcerpt   *Excerpt
}

// Routing holds the rows of protocol.ListRoutingRanges.
type Routing struct {
	Rows  []*pb.Row
	Block *pb.SignedBlock
	// Excerpt is nil if GetRegistry is at least as new as the summary.
	Excerpt *Excerpt
}

// ReadRoutingFrom makes one call to the RoutingCache of a compute node. The caller checks the block's age.
func (c *Client) ReadRoutingFrom(ctx context.Context, host pb.RuntimeServiceClient, query RoutingQuery) (*Routing, error) {
	nextWholeVersion := c.nextRegistryVersion.Load()
	request := &pb.ReadRoutingRequest{
		Runtimes: query.Runtimes, NeedsNewest: query.NeedsNewest, MinHeight: max(c.getHighestHeight(), firstStateHeight),
		NextRegistryVersion: nextWholeVersion, ValidatorChangeCount: uint32(len(c.lightClient.ListValidatorSetChanges())),
		AcceptsExcerpts: query.AcceptsExcerpt && len(query.Runtimes) > 0,
	}
	if known := query.KnownExcerpt; request.AcceptsExcerpts && known != nil && slices.Equal(known.runtimes, query.Runtimes) {
		request.NextRegistryVersion = max(nextWholeVersion, known.version+1)
	}
	response, err := host.ReadRouting(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := c.lightClient.AddValidatorSetChanges(response.ValidatorChanges); err != nil {
		return nil, err
	}
	reader, summary, err := c.verifyRanges(response.Routing, protocol.ListRoutingRanges(query.Runtimes), request.MinHeight)
	if err != nil {
		return nil, err
	}
	if err := c.lightClient.CheckChangeCount(reader.getHeight(), summary); err != nil {
		return nil, err
	}
	routing := &Routing{Rows: reader.rows, Block: reader.block}
	switch version := summary.RegistryVersion; {
	case version < nextWholeVersion:
	case version < request.NextRegistryVersion:
		routing.Excerpt = query.KnownExcerpt
	case request.AcceptsExcerpts && response.Registry == nil:
		routing.Excerpt, err = c.verifyExcerpts(query.Runtimes, response.Excerpts, version)
	default:
		err = c.storeProvenRegistry(response.Registry, version)
	}
	if err == nil && routing.Excerpt != nil {
		err = routing.Excerpt.checkSeats(routing.Rows)
	}
	if err != nil {
		return nil, fmt.Errorf("registry: %w", err)
	}
	c.recordHeight(reader.getHeight())
	return routing, nil
}

func (c *Client) storeProvenRegistry(proven *pb.ProvenRanges, minVersion uint64) error {
	registry, err := c.verifyRegistryRanges(proven, listRegistryRanges(), minVersion)
	if err != nil {
		return err
	}
	if _, err := c.storeRegistryRows(registry.rows, registry.block); err != nil {
		return err
	}
	c.nextRegistryVersion.Store(minVersion + 1)
	return nil
}

func (c *Client) verifyRegistryRanges(proven *pb.ProvenRanges, ranges []protocol.KeyRange, minVersion uint64) (*rangeReader, error) {
	reader, summary, err := c.verifyRanges(proven, ranges, firstStateHeight)
	if err == nil && summary.RegistryVersion < minVersion {
		err = fmt.Errorf("registry_version=%d is below min_version=%d", summary.RegistryVersion, minVersion)
	}
	return reader, err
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
