package ledgerclient

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	statusPollInterval = 100 * time.Millisecond
	pollsPerSubmission = 5
)

// Announce submits a new statement of the node until the ledger proves it, and returns the status
// that holds it. It does so even if the node's latest statement says the same, which is how
// readiness is renewed. Calls for one node must not overlap.
// It sets the node, the sequence and the versions in a copy of content, and omits what the protocol in force lacks.
func (c *Client) Announce(ctx context.Context, content *pb.NodeStatement) (*pb.NodeStatus, error) {
	statement := proto.CloneOf(content)
	statement.Node = c.options.Node
	slices.Sort(statement.ReadyRuntimes)
	for pollCount := 0; ; pollCount++ {
		status := &pb.NodeStatus{}
		if _, err := c.ReadRow(ctx, protocol.TableStatuses.Key(statement.Node), status); err != nil {
			return nil, fmt.Errorf("announce node=%s: %w", statement.Node, err)
		}
		// A protocol version can begin at any poll.
		summary := &pb.LedgerSummary{}
		if _, err := c.ReadRow(ctx, protocol.TableSummary.Key(""), summary); err != nil {
			return nil, fmt.Errorf("announce node=%s: %w", statement.Node, err)
		}
		statement.Versions = protocol.GetSupportedVersions(summary)
		statement.ObservedHeight = protocol.EncodeObservedHeight(summary, content.ObservedHeight)
		if statement.HeldRounds = content.HeldRounds; summary.ProtocolVersion < 4 {
			statement.HeldRounds = nil
		}
		if latest := status.GetStatement(); latest.GetSequence() >= statement.Sequence {
			if statement.Sequence > 0 && bytes.Equal(latest.Nonce, statement.Nonce) && slices.Equal(latest.ReadyRuntimes, statement.ReadyRuntimes) &&
				slices.EqualFunc(latest.CompiledWasmHashes, statement.CompiledWasmHashes, bytes.Equal) {
				return status, nil
			}
			// Either this is the first poll, or an earlier process's statement took the sequence.
			statement.Sequence, pollCount = latest.GetSequence()+1, 0
		}
		if pollCount%pollsPerSubmission == 0 {
			signed := c.chain.SignMessage(c.options.Key, protocol.DomainStatement, statement)
			c.Submit(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Statement{Statement: signed}}, pollCount > 0)
		}
		if err := wait.Sleep(ctx, statusPollInterval); err != nil {
			return nil, fmt.Errorf("announce node=%s sequence=%d: %w", statement.Node, statement.Sequence, err)
		}
	}
}
