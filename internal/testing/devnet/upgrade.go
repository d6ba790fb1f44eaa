package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// minHaltLeadBlocks is the first attempt's distance to the halt. A busy network needs more.
	minHaltLeadBlocks = 6
	// maxAwaitedEpoch is the longest epoch for whose end Upgrade waits.
	maxAwaitedEpoch = time.Minute
	// maxActivationEpochs covers an election that is already sealed, and one that precedes the statements.
	maxActivationEpochs = 3
)

// errRemoteValidators reports that this machine cannot restart all validators after a halt.
var errRemoteValidators = errors.New("some validators run from other homes")

// upgrade brings one network to the latest versions. An interrupted upgrade can run again.
type upgrade struct {
	*Network
	ledger   *ledgerclient.Client
	progress io.Writer
}

// Upgrade moves a serving network to the latest protocol version, and then its runtimes to the latest
// engine and application versions. If the home cannot do that alone, it says so and changes nothing.
func (n *Network) Upgrade(ctx context.Context, progress io.Writer) error {
	if n.Genesis.ProtocolVersion == protocol.LatestProtocolVersion && !slices.ContainsFunc(n.Genesis.Runtimes, isOutdated) {
		return nil
	}
	ledgerClient, err := ledgerclient.New(n.Genesis, ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer ledgerClient.Close()
	u := upgrade{Network: n, ledger: ledgerClient, progress: progress}
	err = u.upgradeProtocol(ctx)
	if err == nil {
		err = u.upgradeRuntimes(ctx)
	}
	if errors.Is(err, errRemoteValidators) || errors.Is(err, governance.ErrTooFewKeys) {
		fmt.Fprintln(progress, "The network keeps its versions:", err)
		return nil
	}
	return err
}

func (u upgrade) upgradeProtocol(ctx context.Context) error {
	summary, _, err := u.readSummary(ctx)
	if err != nil || summary.ProtocolVersion == protocol.LatestProtocolVersion {
		return err
	}
	nodes, err := u.ListNodes()
	if err != nil {
		return err
	}
	validators := slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return !slices.Contains(summary.Validators, node.Name)
	})
	if len(validators) < len(summary.Validators) {
		return errRemoteValidators
	}
	fmt.Fprintf(u.progress, "Upgrading the network to protocol_version=%d\n", protocol.LatestProtocolVersion)
	haltHeight, err := u.scheduleHalt(ctx, nodes)
	if err != nil {
		return err
	}
	if err := u.waitForHalt(ctx, validators, haltHeight); err != nil {
		return err
	}
	// The compute nodes restart too, since an earlier release may have started them.
	if err := ApplyToNodes(nodes, Node.Stop); err != nil {
		return err
	}
	if err := StartNodes(ctx, nodes); err != nil {
		return err
	}
	return runWhileAlive(ctx, nodes, func(ctx context.Context) error {
		err := wait.Until(ctx, networkPollInterval, func() (bool, error) {
			summary, _, err := u.readSummary(ctx)
			return summary.GetProtocolVersion() == protocol.LatestProtocolVersion, err
		})
		if err != nil {
			return err
		}
		return u.WaitUntilServing(ctx)
	})
}

// scheduleHalt writes resume_height before the vote, so that the nodes can start after any interruption.
func (u upgrade) scheduleHalt(ctx context.Context, nodes []Node) (uint64, error) {
	for leadBlocks := uint64(minHaltLeadBlocks); ; leadBlocks *= 2 {
		_, height, err := u.readSummary(ctx)
		if err != nil {
			return 0, err
		}
		haltHeight := height + leadBlocks
		if err := ApplyToNodes(nodes, func(node Node) error { return nodedir.RaiseResumeHeight(node.Path, haltHeight) }); err != nil {
			return 0, err
		}
		action := &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHaltHeight{SetHaltHeight: haltHeight}}
		_, err = governance.Enact(ctx, u.ledger, u.Keyring, "halt for a protocol upgrade", action)
		if !errors.Is(err, ledger.ErrHaltHeightPassed) {
			return haltHeight, err
		}
	}
}

// waitForHalt waits until a validator exits, or until the chain passes haltHeight because the
// validators had started with a sufficient resume_height.
func (u upgrade) waitForHalt(ctx context.Context, validators []Node, haltHeight uint64) error {
	err := runWhileAlive(ctx, validators, func(ctx context.Context) error {
		return wait.Until(ctx, networkPollInterval, func() (bool, error) {
			_, height, err := u.readSummary(ctx)
			return height > haltHeight, err
		})
	})
	for _, validator := range validators {
		if running, runningErr := validator.IsRunning(); !running {
			return runningErr
		}
	}
	return err
}

func (u upgrade) upgradeRuntimes(ctx context.Context) error {
	registry, err := u.ledger.FetchRegistry(ctx)
	if err != nil {
		return err
	}
	outdated := listOutdatedRuntimes(registry)
	if len(outdated) == 0 {
		return nil
	}
	fmt.Fprintf(u.progress, "Upgrading runtime_count=%d to engine_version=%d from their next election on\n",
		len(outdated), protocol.LatestEngineVersion)
	for descriptors := range slices.Chunk(outdated, maxUpgradesPerProposal) {
		var actions []*pb.GovernanceAction
		for _, descriptor := range descriptors {
			actions = append(actions, &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}})
		}
		if _, err := governance.Enact(ctx, u.ledger, u.Keyring, "upgrade the runtimes' versions", actions...); err != nil {
			return err
		}
	}
	return u.waitForVersions(ctx, outdated)
}

// maxUpgradesPerProposal keeps a ballot well below the size limit of a ledger transaction.
const maxUpgradesPerProposal = 16

func isOutdated(descriptor *pb.RuntimeDescriptor) bool {
	latest := proto.CloneOf(descriptor)
	protocol.SetLatestVersions(latest)
	return !proto.Equal(latest, descriptor)
}

// listOutdatedRuntimes returns an upgraded copy of each descriptor that lacks the latest versions. An earlier
// release's devnet allows every operator to host every runtime, so the sizes follow from those that do.
func listOutdatedRuntimes(registry *protocol.Registry) (upgraded []*pb.RuntimeDescriptor) {
	summary := &pb.LedgerSummary{ProtocolVersion: protocol.LatestProtocolVersion}
	for name, descriptor := range registry.Runtimes {
		if isOutdated(descriptor) {
			latest := proto.CloneOf(descriptor)
			hosting := registry.ListEligibleOperators(name, nil)
			governance.UpgradeDescriptor(latest, summary, len(hosting))
			if len(hosting) >= int(latest.PrimarySize) {
				latest.Hosts = selectAllowedHosts(latest.Hosts, hosting, int(latest.PrimarySize))
			}
			upgraded = append(upgraded, latest)
		}
	}
	return upgraded
}

// waitForVersions gives up after maxActivationEpochs: a runtime with too few running hosts keeps
// serving under its former versions.
func (u upgrade) waitForVersions(ctx context.Context, descriptors []*pb.RuntimeDescriptor) error {
	summary, _, err := u.readSummary(ctx)
	if err != nil || summary.Parameters.EpochDurationMs > maxAwaitedEpoch.Milliseconds() {
		return err
	}
	for _, descriptor := range descriptors {
		err := wait.Until(ctx, networkPollInterval, func() (bool, error) {
			committees := &pb.RuntimeCommittees{}
			_, err := u.ledger.ReadRow(ctx, protocol.TableCommittees.Key(descriptor.Name), committees)
			current := committees.GetCurrent()
			isUpgraded := current.GetEngineVersion() == descriptor.EngineVersion &&
				current.GetApplicationVersion() == descriptor.ApplicationVersion
			return isUpgraded || current.GetEpoch() >= summary.Epoch+maxActivationEpochs, err
		})
		if err != nil {
			return fmt.Errorf("wait for the new versions of runtime=%s: %w", descriptor.Name, err)
		}
	}
	return u.WaitUntilServing(ctx)
}

func (u upgrade) readSummary(ctx context.Context) (summary *pb.LedgerSummary, height uint64, err error) {
	rows, block, err := u.ledger.ReadRange(ctx, protocol.TableSummary.Range())
	if err != nil {
		return nil, 0, err
	}
	summaries, err := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	return summaries[""], block.Header.Height, err
}
