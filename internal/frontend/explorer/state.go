package explorer

import (
	"cmp"
	"context"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// ledgerState holds the verified rows of one block, by runtime or node name.
type ledgerState struct {
	height     uint64
	timeUnixMs int64
	summary    *pb.LedgerSummary
	// registry may be that of a later block.
	registry   *protocol.Registry
	committees map[string]*pb.RuntimeCommittees
	tips       map[string]*pb.RuntimeTip
	counters   map[string]*pb.RuntimeCounters
	statuses   map[string]*pb.NodeStatus
}

func readState(ctx context.Context, ledger *ledgerclient.Client) (*ledgerState, error) {
	rows, block, err := ledger.ReadRanges(ctx, protocol.TableSummary.Range(), protocol.TableCommittees.Range(),
		protocol.TableTips.Range(), protocol.TableCounters.Range(), protocol.TableStatuses.Range())
	if err != nil {
		return nil, err
	}
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	committees, committeesErr := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	tips, tipsErr := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	counters, countersErr := protocol.DecodeTable[pb.RuntimeCounters](protocol.TableCounters, rows)
	statuses, statusesErr := protocol.DecodeTable[pb.NodeStatus](protocol.TableStatuses, rows)
	if err := cmp.Or(summaryErr, committeesErr, tipsErr, countersErr, statusesErr); err != nil {
		return nil, err
	}
	registry, err := ledger.RefreshRegistry(ctx, summaries[""])
	if err != nil {
		return nil, err
	}
	return &ledgerState{
		height: block.Header.Height, timeUnixMs: verify.GetBlockTime(block).UnixMilli(), summary: summaries[""],
		registry: registry, committees: committees, tips: tips, counters: counters, statuses: statuses,
	}, nil
}
