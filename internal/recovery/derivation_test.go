package recovery

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// recoverAt recovers from two intact validators that hold the latest block as a commit, or only as a lock.
func (c *testChain) recoverAt(isLocked bool, editReports ...func([]*pb.RecoveryReport)) (testRecovery, error) {
	height := c.Height
	if isLocked {
		height--
	}
	reports := c.buildReports(2, height)
	if isLocked {
		reports[1].LockedBlock = c.getLatest().getLocked(1)
	}
	for _, edit := range editReports {
		edit(reports)
	}
	return c.deriveRecovery(reports, c.writeSnapshot(height-2, height))
}

func TestLedgerContinuesAfterARecoveryAtEveryHeightOfAnEpoch(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{Parameters: &pb.Parameters{EpochDurationMs: 6000, SealLeadMs: 2000, MinBlocksBeforeSeal: 2, ActivationDelayBlocks: 2}})
	phases := map[pb.BeaconPhase]bool{}
	for c.ReadSummary().Epoch < 2 || c.Height < c.ReadSummary().EpochStartHeight+1 {
		nextHeight := c.Height + 1
		c.runUntil(func(*pb.LedgerSummary) bool { return c.Height == nextHeight })
		phases[c.ReadSummary().BeaconPhase] = true
		committed, locked := must(c.recoverAt(false)), must(c.recoverAt(true))
		require.Equal(t, committed.computeHash(), locked.computeHash())
		recovered := c.continueAfter(locked)
		if summary := c.ReadSummary(); summary.BeaconPhase != pb.BeaconPhase_BEACON_PHASE_ELECTED {
			require.Len(t, recovered.listRows(ledger.GetTranscriptRange(summary.Epoch+1)), 1, "only the new setup remains")
		}
		recovered.requireLive()
		for epoch := uint64(1); epoch <= recovered.ReadSummary().Epoch; epoch++ {
			_, err := ledger.VerifyEpoch(c.Chain, epoch, recovered.listRows(ledger.GetTranscriptRange(epoch)))
			require.NoError(t, err)
		}
	}
	require.Len(t, phases, 3)
}

func TestRecoveryAroundAnOrdinaryValidatorChange(t *testing.T) {
	// The activation decides the change, the next block names the set, and that set signs the third.
	for blockCount := range 4 {
		for _, isLocked := range []bool{false, true} {
			t.Run(fmt.Sprintf("blocks_after_activation=%d/is_locked=%t", blockCount, isLocked), func(t *testing.T) {
				c := newTestChain(t, ledgertest.Config{})
				oldKey, newKey := c.rotateKey("validator-0")
				for range blockCount {
					c.commitBlock()
				}
				stopKeys := func(keys ...[]byte) func([]*pb.RecoveryReport) {
					return func(reports []*pb.RecoveryReport) { reports[0].StoppedKeys = keys }
				}
				// commitOffset is the distance from the activation to the highest commit.
				commitOffset := blockCount
				if isLocked {
					commitOffset--
				}
				_, oldErr := c.recoverAt(isLocked, stopKeys(oldKey))
				_, newErr := c.recoverAt(isLocked, stopKeys(newKey))
				require.Equal(t, commitOffset < 0, oldErr == nil, "%v", oldErr)
				require.Equal(t, commitOffset > 0, newErr == nil, "%v", newErr)
				c.continueAfter(must(c.recoverAt(isLocked, stopKeys(oldKey, newKey)))).requireLive()
			})
		}
	}
}

func TestRecoveryBeginsProtocol4(t *testing.T) {
	for version := uint32(1); version <= 4; version++ {
		c := newTestChain(t, ledgertest.Config{ProtocolVersion: version})
		c.finalizeRound("before")
		recovered := c.continueAfter(must(c.recoverAt(true)))
		require.EqualValues(t, 4, recovered.ReadSummary().ProtocolVersion)
		// The base itself executes under the earlier version.
		expectedStartHeight := c.Height + 1
		if version == 4 {
			expectedStartHeight = 0
		}
		require.Equal(t, expectedStartHeight, recovered.ReadSummary().ProtocolStartHeight)
		recovered.requireLive()
	}
}

func TestSecondRecovery(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{})
	oldReports := c.buildReports(4, c.Height)
	c = c.continueAfter(must(c.recoverAt(false)))
	baseHeight, base := c.Height, c.changes[0].Block
	reportBase := func() []*pb.RecoveryReport {
		reports := c.buildReports(2, baseHeight)
		reports[0].HighestBlock, reports[1].HighestBlock = base, base
		return reports
	}
	_, err := c.deriveRecovery(reportBase(), c.writeSnapshot(baseHeight, baseHeight))
	require.ErrorContains(t, err, "have made no block")

	// The new validators have only locked their first block.
	c.finalizeRound("first")
	reports := reportBase()
	reports[0].LockedBlock = c.getLatest().getLocked(0)
	second := must(c.deriveRecovery(reports, c.writeSnapshot(baseHeight, baseHeight)))
	require.Equal(t, []uint64{baseHeight}, second.listEarlierBases())
	c.continueAfter(second).requireLive()

	// A stop before the first recovery says nothing about the keys after it.
	reports[1].StoppedKeys = oldReports[1].StoppedKeys
	_, err = c.deriveRecovery(reports, c.writeSnapshot(baseHeight, baseHeight))
	require.ErrorContains(t, err, "intact_report_count=1")
}

func TestBaseIsTheLockedBlockOfTheLatestRound(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{})
	height, rival := c.Height, c.forkChain()
	c.finalizeRound("latest")
	rival.finalizeRound("earlier")
	for _, latestIndex := range []int{0, 1} {
		reports := c.buildReports(3, height)
		reports[latestIndex].LockedBlock, reports[1-latestIndex].LockedBlock = c.getLatest().getLocked(2), rival.getLatest().getLocked(1)
		// This validator lags, and its lock is on a block that the others have committed.
		reports[2].HighestBlock, reports[2].LockedBlock = c.blocks[height-1].getSigned(), c.blocks[height].getLocked(7)
		host := &pb.RecoveryReport{Node: "compute-0", HighestBlock: c.getLatest().getSigned()}
		oldHost := &pb.RecoveryReport{Node: "compute-1", HighestBlock: c.blocks[2].getSigned()}
		recovered := must(c.deriveRecovery(append(reports, host, oldHost), c.writeSnapshot(height-1, height)))
		require.True(t, recovered.baseBlock.Hash.Equal(c.getLatest().block.Hash()))
	}
}

func TestFortyOfAHundredValidatorsAreLost(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{ValidatorCount: 100, OperatorCount: 25})
	snapshotPath := c.writeSnapshot(c.Height-1, c.Height)
	_, err := c.deriveRecovery(c.buildReports(33, c.Height), snapshotPath)
	require.ErrorContains(t, err, "intact_report_count=33 of validator_count=100")
	_ = must(c.deriveRecovery(c.buildReports(34, c.Height), snapshotPath))

	// Ten of the lost validators give no new keys.
	recovered := c.continueAfter(must(c.deriveRecovery(c.buildReports(60, c.Height)[:90], snapshotPath)))
	require.ElementsMatch(t, c.Validators[:90], recovered.ReadSummary().Validators)
	require.True(t, must(readValidatorState(recovered.State)).registry.Nodes["validator-95"].Suspended)
	_, err = must(verify.NewLightClient(c.Genesis)).CheckReceipt(recovered.finalizeRound("after"))
	require.NoError(t, err)
}

func TestRecoveryEndsPendingValidatorChanges(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{ValidatorCount: 10, OperatorCount: 10})
	proposal := &pb.GovernanceProposal{ExpiryUnixMs: c.Time.UnixMilli() + 60_000, Actions: []*pb.GovernanceAction{
		{Kind: &pb.GovernanceAction_RemoveNode{RemoveNode: "validator-8"}}, {Kind: &pb.GovernanceAction_SuspendNode{SuspendNode: "validator-9"}},
	}}
	var ballots [][]byte
	for _, operator := range c.Operators[:7] {
		ballots = append(ballots, c.SignBallot(operator, proposal))
	}
	c.commitBlock(ballots...)
	pending := c.getRegistration("validator-7")
	pending.Sequence++
	c.commitBlock(c.SignRegistration(pending, c.DeriveValidatorKeys("pending")))

	recovered := c.continueAfter(must(c.deriveRecovery(c.buildReports(4, c.Height), c.writeSnapshot(c.Height-1, c.Height))))
	nodes := must(readValidatorState(recovered.State)).registry.Nodes
	require.Empty(t, recovered.listRows(protocol.TablePendingNodes.Range()))
	require.Nil(t, nodes["validator-8"])
	require.True(t, nodes["validator-9"].Suspended)
	recovered.requireLive()
	require.Equal(t, c.Validators[:8], recovered.ReadSummary().Validators)
	require.True(t, recovered.NodeKeys["validator-7"].MatchRegistration(recovered.getRegistration("validator-7")))
}

func TestUnsafePlanIsRefusedWithTheNextStep(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{})
	oldRival := c.forkChain().finalizeRound("old rival").Round.Block
	for range 5 {
		c.commitBlock()
	}
	earlyRival := c.forkChain()
	earlyRival.finalizeRound("early rival")
	c.commitBlock()
	c.commitBlock()
	height, rival := c.Height, c.forkChain()
	next, other := c.forkChain().commitBlock(), rival.finalizeRound("rival").Round.Block
	type reports = []*pb.RecoveryReport
	addHost := func(r reports, block *pb.SignedBlock) reports {
		return append(r, &pb.RecoveryReport{Node: "compute-0", HighestBlock: block})
	}
	requestKeys := func(name string, keys ledger.NodeKeys) *pb.SignedRegistration {
		return ledger.RequestRegistration(c.Chain, must(governance.DecodeRegistration(c.buildReports(0, height)[slices.Index(c.Validators, name)].Registration)), keys)
	}
	for name, test := range map[string]struct {
		edit            func(reports) reports
		cause, nextStep string
	}{
		"one intact report": {
			func(r reports) reports { r[1].StoppedKeys = nil; return r }, "intact_report_count=1 of validator_count=4", "add reports of validators with intact disks",
		},
		"key of another validator": {
			func(r reports) reports {
				r[0].StoppedKeys, r[1].StoppedKeys = append(r[0].StoppedKeys, r[1].StoppedKeys...), nil
				return r
			}, "intact_report_count=1", "found a new network",
		},
		"compute node stops a key": {
			func(r reports) reports {
				return append(r, &pb.RecoveryReport{Node: "compute-0", StoppedKeys: r[0].StoppedKeys})
			}, "stopped_key_count", "omit it",
		},
		"disk is older than its precommit": {
			func(r reports) reports {
				index := slices.IndexFunc(r[:2], func(report *pb.RecoveryReport) bool {
					return slices.IndexFunc(must(verify.NewLightClient(c.Genesis)).ListConsensusKeys(1), func(key []byte) bool { return slices.Equal(key, report.StoppedKeys[0]) }) < 3
				})
				r[index].HighestBlock = c.blocks[height-1].getSigned()
				return r
			}, "intact_report_count=1", "intact disks",
		},
		"host above the base": {
			func(r reports) reports { return addHost(r, next.getSigned()) }, `node="compute-0" holds height=`, "give up the lost rounds",
		},
		"host with a rival of the locked block": {
			func(r reports) reports { r[0].LockedBlock = next.getLocked(3); return addHost(r, other) }, errDiscardedBlock.Error(), "snapshot of a validator that holds",
		},
		"host with a rival of an ancestor": {
			func(r reports) reports { return addHost(r, earlyRival.getLatest().getSigned()) }, errDiscardedBlock.Error(), "give up the lost rounds",
		},
		"host with a rival below the snapshot's blocks": {
			func(r reports) reports { return addHost(r, oldRival) }, errDiscardedBlock.Error(), "give up the lost rounds",
		},
		"host with a forged block": {
			func(r reports) reports {
				forged := next.getSigned()
				forged.Header.Height++
				return addHost(r, forged)
			}, "invalid signature", "replace or omit its report",
		},
		"validator was shown a later block": {
			func(r reports) reports { r[0].ReportedBlock = next.getSigned(); return r }, `node="validator-0" holds height=`, "give up the lost rounds",
		},
		"validator above the snapshot": {
			func(r reports) reports { r[1].HighestBlock = next.getSigned(); return r }, `node="validator-1" reports height=`, "use the snapshot of that node",
		},
		"lock without prevotes": {
			func(r reports) reports { r[0].LockedBlock = next.getCommitted(); return r }, "locked_block: block height=", "replace or omit it",
		},
		"two locks in one round": {
			func(r reports) reports {
				r[0].LockedBlock, r[1].LockedBlock = next.getLocked(0), rival.getLatest().getLocked(0)
				return r
			}, "two blocks have a quorum of prevotes", "found a new network",
		},
		"old consensus key": {
			func(r reports) reports {
				keys := c.deriveNewKeys("validator-2")
				keys.Consensus = c.NodeKeys["validator-2"].Consensus
				r[2].Registration = requestKeys("validator-2", keys)
				return r
			}, "is or was a key of registry/node/validator-2", "replace or omit that report",
		},
		"one new key for two validators": {
			func(r reports) reports {
				keys := c.deriveNewKeys("validator-3")
				keys.Consensus = c.deriveNewKeys("validator-2").Consensus
				r[3].Registration = requestKeys("validator-3", keys)
				return r
			}, "is or was a key of registry/node/validator-2", "replace or omit that report",
		},
		"three new keys": {func(r reports) reports { return r[:3] }, "lacks validators=[validator-3]", "maren node init"},
		"duplicate":      {func(r reports) reports { return append(r, r[0]) }, "has two reports", "omit the earlier one"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := c.deriveRecovery(test.edit(c.buildReports(2, height)), c.writeSnapshot(height-3, height))
			require.ErrorContains(t, err, test.cause)
			require.ErrorContains(t, err, test.nextStep)
		})
	}

	signed := c.signReports(c.buildReports(2, height))
	signed[1].Signature = c.OperatorKeys["operator-0"].Sign(c.Chain.Hash(protocol.DomainRecoveryReport, signed[1].Body))
	_, _, err := AssemblePlan(t.Context(), c.Genesis, signed, c.writeSnapshot(height-1, height))
	require.ErrorContains(t, err, `operator="operator-1" has not signed it`)
	_, err = c.deriveRecovery(c.buildReports(2, height), c.writeSnapshot(height, height))
	require.ErrorContains(t, err, "use the snapshot of another validator")
}

func TestAlteredSnapshotIsRefusedOrGivesTheSamePlan(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{})
	c.finalizeRound("base")
	signed, path := c.signReports(c.buildReports(2, c.Height)), c.writeSnapshot(c.Height-2, c.Height)
	assemble := func(content []byte) (*pb.RecoveryPlan, error) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		plan, _, err := AssemblePlan(t.Context(), c.Genesis, signed, path)
		return plan, err
	}
	content := must(os.ReadFile(path))
	expected := must(assemble(content))
	slices.Reverse(signed)
	require.True(t, proto.Equal(expected, must(assemble(must(os.ReadFile(c.writeSnapshot(0, c.Height)))))))
	for offset := 0; offset < len(content); offset += len(content) / 60 {
		_, err := assemble(content[:offset])
		require.Error(t, err)
		altered := slices.Clone(content)
		altered[offset] ^= 1
		if plan, err := assemble(altered); err == nil {
			require.True(t, proto.Equal(expected, plan), "offset=%d", offset)
		}
	}

	rival := c.forkChain()
	forged := *rival.blocks[c.Height-2]
	forged.state = must(c.blocks[c.Height-3].state.Apply(&pb.WriteLog{Writes: []*pb.Write{{Key: []byte("forged"), Value: []byte("row")}}}))
	rival.blocks[c.Height-2] = &forged
	_, err := assemble(must(os.ReadFile(rival.writeSnapshot(c.Height-2, c.Height))))
	require.ErrorContains(t, err, "has app_hash=")
}

func TestMemberSignsOnePlanThatIncludesItsReports(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{ValidatorCount: 5})
	snapshotPath, signed := c.writeSnapshot(c.Height-1, c.Height), c.signReports(c.buildReports(2, c.Height))
	assemble := func(reports []*pb.Signed) *pb.RecoveryPlan {
		plan, _, err := AssemblePlan(t.Context(), c.Genesis, reports, snapshotPath)
		require.NoError(t, err)
		return plan
	}
	signPlan := func(operator string, plan *pb.RecoveryPlan) error {
		_, _, err := SignPlan(t.Context(), c.Genesis, c.openMember(operator), plan, snapshotPath)
		return err
	}
	complete, partial := assemble(signed), assemble(signed[:4])
	require.ErrorContains(t, signPlan("operator-4", partial), `lacks a report that operator="operator-4" has signed`)
	require.ErrorContains(t, signPlan("operator-0", &pb.RecoveryPlan{Reports: complete.Reports, RecoveryHash: partial.RecoveryHash}), "but its reports give")
	require.NoError(t, signPlan("operator-0", complete))
	require.NoError(t, signPlan("operator-0", complete))
	require.ErrorContains(t, signPlan("operator-0", partial), "complete the earlier plan")
	c.OperatorKeys["operator-1"] = c.DeriveKey("unregistered")
	require.ErrorContains(t, signPlan("operator-1", complete), "is no member")
}
