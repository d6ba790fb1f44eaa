package governance

import (
	"cmp"
	"context"
	"fmt"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FindAwaitedVersion returns the protocol version whose signals decide what a proposal does, or 0.
func (d *Draft) FindAwaitedVersion(proposal *pb.GovernanceProposal) (version uint32) {
	if d.state == nil {
		return 0
	}
	for _, action := range proposal.Actions {
		if action.GetSetHaltHeight() != 0 && ledger.CanSignalsReplaceHalt(d.state.Summary) {
			version = protocol.LatestProtocolVersion
		}
		version = cmp.Or(action.GetSetProtocolVersion(), version)
	}
	return version
}

// DescribeSignals returns one line on the validators that signal a protocol version.
func DescribeSignals(ctx context.Context, client *ledgerclient.Client, version uint32) (string, error) {
	rows, _, err := client.ReadRanges(ctx, protocol.TableStatuses.Range(), protocol.TableSummary.Range())
	statuses, statusesErr := protocol.DecodeTable[pb.NodeStatus](protocol.TableStatuses, rows)
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	validators := summaries[""].GetValidators()
	var missing []string
	for _, name := range validators {
		if ledger.GetSignalledVersion(statuses[name], summaries[""].Epoch) < version {
			missing = append(missing, name)
		}
	}
	return fmt.Sprintf("%d of %d validators signal protocol_version=%d, which begins without a halt if %d do; missing: %q",
		len(validators)-len(missing), len(validators), version, ledger.ComputeSignalThreshold(len(validators)), missing,
	), cmp.Or(err, statusesErr, summaryErr)
}
