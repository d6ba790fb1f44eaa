package ledgerclient

import (
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Excerpt is the part of the registry that the clients of some runtimes need. It has every seat, and a node of each
// operator that may host them. Its source can hide an operator's further nodes. It is immutable.
type Excerpt struct {
	Registry *protocol.Registry
	runtimes []string
	version  uint64
	// nodes holds the names whose row or absence is proved.
	nodes map[string]bool
}

// listExcerptRanges returns the rows of RegistryExcerpt.rows.
func listExcerptRanges(runtime string, nodes []string) []protocol.KeyRange {
	ranges := []protocol.KeyRange{
		protocol.TableSummary.Range(), protocol.TableOperators.Range(), protocol.NewPointRange(protocol.TableRuntimes.Key(runtime)),
	}
	for _, node := range nodes {
		ranges = append(ranges, protocol.NewPointRange(protocol.TableNodes.Key(node)))
	}
	return ranges
}

// listRegisteredNodes returns the nodes that host runtime or would without a suspension, and whether each operator
// that may host it has one.
func listRegisteredNodes(registry *protocol.Registry, runtime string) (nodes []string, hasAllOperators bool) {
	descriptor, operators := registry.Runtimes[runtime], map[string]bool{}
	for name, node := range registry.Nodes {
		if protocol.IsHost(&pb.Node{Registration: node.Registration}, descriptor) {
			nodes = append(nodes, name)
			operators[node.Registration.Operator] = true
		}
	}
	return nodes, descriptor != nil && len(operators) == len(descriptor.Hosts)
}

func (c *Client) verifyExcerpts(runtimes []string, excerpts []*pb.RegistryExcerpt, minVersion uint64) (*Excerpt, error) {
	if len(excerpts) != len(runtimes) {
		return nil, fmt.Errorf("excerpt_count=%d, expected runtime_count=%d", len(excerpts), len(runtimes))
	}
	var rows []*pb.Row
	nodes := map[string]bool{}
	for index, excerpt := range excerpts {
		if count := len(excerpt.GetNodes()); count > protocol.MaxExcerptNodes {
			return nil, fmt.Errorf("node_count=%d exceeds max_excerpt_nodes=%d", count, protocol.MaxExcerptNodes)
		}
		reader, err := c.verifyRegistryRanges(excerpt.GetRows(), listExcerptRanges(runtimes[index], excerpt.GetNodes()), minVersion)
		if err != nil {
			return nil, err
		}
		rows = append(rows, reader.rows...)
		for _, node := range excerpt.Nodes {
			nodes[node] = true
		}
	}
	registry, err := protocol.DecodeRegistry(rows)
	if err != nil {
		return nil, err
	}
	for _, runtime := range runtimes {
		if _, hasAllOperators := listRegisteredNodes(registry, runtime); !hasAllOperators {
			return nil, fmt.Errorf("the excerpt lacks an operator of runtime=%s", runtime)
		}
	}
	return &Excerpt{Registry: registry, runtimes: runtimes, version: minVersion, nodes: nodes}, nil
}

// checkSeats takes routing rows of the Excerpt's version.
func (e *Excerpt) checkSeats(rows []*pb.Row) error {
	committees, err := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	for runtime, row := range committees {
		current := row.GetCurrent()
		for seat, member := range slices.Concat(current.GetMembers(), current.GetReserveMembers()) {
			if isRevoked := current.RevokedSeats>>seat&1 == 1; !isRevoked && !e.nodes[member.Node] {
				return fmt.Errorf("the excerpt lacks node=%s of the committee of runtime=%s", member.Node, runtime)
			}
		}
	}
	return err
}
