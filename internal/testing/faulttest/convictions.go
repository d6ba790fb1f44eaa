package faulttest

import (
	"context"
	"fmt"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// convictionChecker accepts a conviction only for a round in which its node could cast a wrong vote.
type convictionChecker struct {
	network *devnet.Network
	ledger  *ledgerclient.Client
	// faultyNodes holds the nodes that can cast wrong votes now.
	faultyNodes []string
	// lastTips holds, by node and runtime, the tips at the end of the node's latest such fault.
	lastTips map[string]map[string]*pb.RuntimeTip
}

func (c *convictionChecker) beginFault(nodes []string) { c.faultyNodes = nodes }

// endFaults returns once every node has noticed that its behaviour is fault.None.
func (c *convictionChecker) endFaults(ctx context.Context) error {
	if err := wait.Sleep(ctx, fault.ReloadInterval); err != nil || len(c.faultyNodes) == 0 {
		return err
	}
	rows, _, err := c.ledger.ReadRange(ctx, protocol.TableTips.Range())
	if err != nil {
		return err
	}
	tips, err := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	for _, node := range c.faultyNodes {
		c.lastTips[node] = tips
	}
	c.faultyNodes = nil
	return err
}

func (c *convictionChecker) checkConviction(runtime string, conviction *pb.Conviction) error {
	tips, wasFaulty := c.lastTips[conviction.Node]
	lastFaultyRound := tips[runtime].GetHeader().GetInput().GetRound() + protocol.MaxPipelineDepth
	if !wasFaulty || conviction.Round > lastFaultyRound {
		return fmt.Errorf("node=%s is convicted for runtime=%s round=%d, in which it was honest", conviction.Node, runtime, conviction.Round)
	}
	return nil
}

// reinstateFaultyNodes checks every conviction and ends it, which keeps later committees full.
func (c *convictionChecker) reinstateFaultyNodes(ctx context.Context) error {
	rows, _, err := c.ledger.ReadRange(ctx, protocol.TableCommittees.Range())
	if err != nil {
		return err
	}
	committeesByRuntime, err := protocol.DecodeTable[pb.RuntimeCommittees](protocol.TableCommittees, rows)
	if err != nil {
		return err
	}
	convicted := map[string]bool{}
	for runtime, committees := range committeesByRuntime {
		for _, conviction := range committees.Convictions {
			if err := c.checkConviction(runtime, conviction); err != nil {
				return err
			}
			convicted[conviction.Node] = true
		}
	}
	var actions []*pb.GovernanceAction
	for node := range convicted {
		actions = append(actions, &pb.GovernanceAction{Kind: &pb.GovernanceAction_ReinstateNode{ReinstateNode: node}})
	}
	if len(actions) == 0 {
		return nil
	}
	_, err = governance.Enact(ctx, c.ledger, c.network.Keyring, "end of a fault test", actions...)
	return err
}
