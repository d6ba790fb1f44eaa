package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// corruptPayload returns a correctly signed dealing or reveal with an invalid proof.
func (f *fixture) corruptPayload(encoded []byte) []byte {
	transaction, message := &pb.LedgerTransaction{}, &pb.BeaconMessage{}
	require.NoError(f.t, proto.Unmarshal(encoded, transaction))
	signed, domain := transaction.GetDealing(), protocol.DomainDealing
	if signed == nil {
		signed, domain = transaction.GetReveal(), protocol.DomainReveal
	}
	require.NoError(f.t, proto.Unmarshal(signed.Body, message))
	message.Payload[len(message.Payload)-2] ^= 1
	proto.Merge(signed, f.Chain.SignMessage(f.NodeKeys[message.Validator].Node, domain, message))
	return protocol.Marshal(transaction)
}

func TestThirdOfHundredValidatorsNeitherDelaysNorBiasesTheBeacon(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{ValidatorCount: 100, OperatorCount: 40})
	f.BlockInterval = 200 * time.Millisecond
	// In epoch 1 these 33 are the first to deal.
	faulty, honest := f.ReadSummary().Validators[66:99], slices.Delete(f.ReadSummary().Validators, 66, 99)
	endTime, garbageCount := f.Time.Add(20*time.Second), 0
	for remaining := slices.Clone(faulty); f.ReadSummary().BeaconPhase != phaseRevealing; {
		var garbage [][]byte
		remaining = slices.DeleteFunc(remaining, func(validator string) bool {
			dealings := f.buildBeaconTransactions(validator)
			for _, dealing := range dealings {
				garbage = append(garbage, f.corruptPayload(dealing))
			}
			return len(dealings) > 0
		})
		garbageCount += len(garbage)
		f.proposeBlock(append(garbage, f.buildBeaconTransactions(honest...)...)...)
	}
	require.Equal(t, 33, garbageCount)

	outputs := map[protocol.Hash]bool{}
	for _, revealers := range [][]string{honest, honest[33:], append(slices.Clone(faulty), honest[0])} {
		fork := f.forkChain(t)
		fork.Validators = revealers
		fork.advanceEpoch()
		require.Equal(t, endTime, fork.Time)
		report, err := ledger.VerifyEpoch(f.Chain, 2, fork.listRows(ledger.GetTranscriptRange(2)))
		require.NoError(t, err)
		require.Subset(t, honest, report.Dealers)
		require.Subset(t, revealers, report.Revealers)
		outputs[report.Output] = true
	}
	require.Len(t, outputs, 1)
}

func TestFewerRevealsThanThresholdExtendTheEpoch(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ValidatorCount: 7})
	f.runToPhase(phaseRevealing)
	baselineChain, committee := f.forkChain(t), f.getCommittee()
	baselineChain.advanceEpoch()

	f.commitBlock(f.buildBeaconTransactions(f.Validators[5:]...)...)
	f.BlockInterval = 24 * time.Hour
	for range 2 * protocol.HandoverBlocks {
		f.finalizeRound()
	}
	require.False(t, f.commitBlock().NeedsBlock)
	require.True(t, proto.Equal(committee, f.getCommittee()))

	f.commitBlock(f.buildBeaconTransactions(f.Validators[4])...)
	f.runToActivation()
	require.Equal(t, baselineChain.ReadSummary().BeaconOutput, f.ReadSummary().BeaconOutput)
	require.True(t, proto.Equal(baselineChain.getCommittee(), f.getCommittee()))
}

func TestInvalidBeaconMessagesAreRejected(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ValidatorCount: 16})
	for f.commitBlock().NeedsBlock {
		require.Less(t, len(f.buildBeaconTransactions(f.Validators...)), 16)
	}
	dealings := f.buildBeaconTransactions(f.Validators...)
	f.requireInvalidBlock("share proof does not verify", f.corruptPayload(dealings[0]))
	f.requireInvalidBlock("invalid signature", flipLastBit(dealings[0]))
	f.requireInvalidBlock("already included", dealings[0], f.buildBeaconTransactions(f.Validators[0])[0])
	f.requireInvalidBlock("max_dealings_per_block", dealings[:5]...)
	f.commitBlock(dealings[:4]...)
	f.requireInvalidBlock("threshold=6 is already reached", dealings[4:7]...)
	f.commitBlock(dealings[4:6]...)

	unsealed := f.forkChain(t)
	require.Empty(t, unsealed.buildBeaconTransactions(f.Validators...), "nobody may reveal before the seal")
	f.runToPhase(phaseRevealing)
	reveals := f.buildBeaconTransactions(f.Validators...)
	unsealed.requireInvalidBlock("is not sealed", reveals[0])
	f.requireInvalidBlock("proof does not verify", f.corruptPayload(reveals[0]))
	f.requireInvalidBlock("already included", reveals[0], reveals[0])

	f.advanceEpoch()
	f.requireInvalidBlock("epoch=2, expected 3", dealings[9])
	f.requireInvalidBlock("epoch=2, expected 3", reveals[9])
}

func TestRestartedValidatorsNeedNoBeaconState(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	for range 45 {
		var err error
		f.Ledger, err = ledger.New(f.Genesis)
		require.NoError(t, err)
		f.proposeBlock(f.buildBeaconTransactions(f.Validators[:2]...)...)
	}
	require.EqualValues(t, 3, f.ReadSummary().Epoch)
}

func TestSealWaitsForTimeAndHeight(t *testing.T) {
	f := newFixture(t, ledgertest.Config{Parameters: &pb.Parameters{EpochDurationMs: 20_000, SealLeadMs: 5_000, MinBlocksBeforeSeal: 6, ActivationDelayBlocks: 3}})
	startTime, startHeight, afterHalt := f.Time, f.Height, f.forkChain(t)
	f.runToPhase(phaseRevealing)
	require.Equal(t, 15*time.Second, f.Time.Sub(startTime))

	afterHalt.BlockInterval = time.Hour
	afterHalt.runToPhase(phaseRevealing)
	require.Equal(t, startHeight+6, afterHalt.Height)
	afterHalt.advanceEpoch()
	require.Equal(t, startHeight+6+1+3, afterHalt.Height)
}

func TestVerifyEpochDerivesTheCommitteesAndDetectsAlteredRows(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 5})
	committee, output := f.getCommittee(), f.ReadSummary().BeaconOutput
	f.enactProposal(f.parseAction(`"remove_member": "operator-4"`))
	f.advanceEpoch()
	rows := f.listRows(ledger.GetTranscriptRange(1))
	report, err := ledger.VerifyEpoch(f.Chain, 1, rows)
	require.NoError(t, err)
	require.Equal(t, output, report.Output[:])
	require.True(t, proto.Equal(committee, report.Committees[0].Committee))

	_, err = ledger.VerifyEpoch(protocol.NewChain("other"), 1, rows)
	require.ErrorContains(t, err, "invalid signature")
	for index, row := range rows {
		_, err := ledger.VerifyEpoch(f.Chain, 1, slices.Delete(slices.Clone(rows), index, index+1))
		require.Error(t, err, "without key=%s", row.Key)
		altered := &pb.Row{Key: row.Key, Value: slices.Clone(row.Value)}
		altered.Value[len(row.Value)-1] ^= 2
		_, err = ledger.VerifyEpoch(f.Chain, 1, slices.Replace(slices.Clone(rows), index, index+1, altered))
		require.Error(t, err, "with altered key=%s", row.Key)
	}
}
