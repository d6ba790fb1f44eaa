package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Versions is the verified state of a network's upgrade.
type Versions struct {
	Protocol uint32 `json:"protocol"`
	// ApprovedProtocol waits for the validators, or is 0.
	ApprovedProtocol uint32 `json:"approved_protocol"`
	// Engines holds the engine version of each runtime that has a committee.
	Engines map[string]uint32 `json:"engines"`
	// OutdatedNodes have not stated that they implement LatestProtocol, which is the highest of the two
	// above and this library's. Under protocol 1, no node can state its version.
	LatestProtocol uint32   `json:"latest_protocol"`
	OutdatedNodes  []string `json:"outdated_nodes"`
}

// GetVersions reads the versions in force and those of all nodes from the validators.
func (c *Client) GetVersions(ctx context.Context) (*Versions, error) {
	if err := c.checkOpen(); err != nil {
		return nil, err
	}
	rows, _, err := c.ledger.ReadRanges(ctx,
		protocol.TableSummary.Range(), protocol.TableRegistry.Range(), protocol.TableCommittees.Range(), protocol.TableStatuses.Range())
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	registry, registryErr := protocol.DecodeRegistry(rows)
	committees, committeesErr := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	statuses, statusesErr := protocol.DecodeTable[pb.NodeStatus](protocol.TableStatuses, rows)
	if err := cmp.Or(err, summaryErr, registryErr, committeesErr, statusesErr); err != nil {
		return nil, err
	}
	summary := summaries[""]
	versions := &Versions{
		Protocol: protocol.DecodeVersion(summary.GetProtocolVersion()), ApprovedProtocol: summary.GetApprovedProtocolVersion(),
		Engines: map[string]uint32{}, OutdatedNodes: []string{},
	}
	versions.LatestProtocol = max(versions.Protocol, versions.ApprovedProtocol, protocol.LatestProtocolVersion)
	for runtime, row := range committees {
		if row.Current != nil {
			versions.Engines[runtime] = protocol.DecodeVersion(row.Current.EngineVersion)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(registry.Nodes)) {
		if statuses[node].GetStatement().GetVersions().GetProtocolVersion() < versions.LatestProtocol {
			versions.OutdatedNodes = append(versions.OutdatedNodes, node)
		}
	}
	return versions, nil
}
