package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const nextProtocolVersion = protocol.LatestProtocolVersion + 1

func (f *fixture) signalVersion(version uint32, validators ...string) {
	for _, name := range validators {
		f.commitBlock(f.signVersions(name, &pb.SupportedVersions{ProtocolVersion: version}))
	}
}

func (f *fixture) approveVersion(version uint32) {
	f.enactProposal(f.parseAction(`"set_protocol_version": %d`, version))
}

// activateAndReadVersion leaves the fixture as it is, since no block can follow a version that this binary lacks.
func (f *fixture) activateAndReadVersion() uint32 {
	fork := f.forkChain(f.t)
	fork.runToActivation()
	return fork.ReadSummary().ProtocolVersion
}

func (f *fixture) maySkipHalt() bool {
	maySkip, err := ledger.MaySkipHalt(f.State)
	require.NoError(f.t, err)
	return maySkip
}

func TestSignalThresholdIsFiveSixths(t *testing.T) {
	for validatorCount, expected := range map[int]int{4: 4, 5: 5, 6: 5, 7: 6, 100: 84} {
		require.Equal(t, expected, ledger.ComputeSignalThreshold(validatorCount))
	}
}

func TestVersionBeginsOnlyWithBothTheApprovalAndTheSignals(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ValidatorCount: 7})
	unapproved := f.forkChain(t)
	unapproved.signalVersion(nextProtocolVersion, f.Validators...)
	require.EqualValues(t, protocol.LatestProtocolVersion, unapproved.activateAndReadVersion())

	f.approveVersion(nextProtocolVersion)
	f.signalVersion(nextProtocolVersion, f.Validators[:5]...)
	f.signalVersion(nextProtocolVersion, f.ComputeNodes...)
	require.EqualValues(t, protocol.LatestProtocolVersion, f.activateAndReadVersion())
	f.signalVersion(nextProtocolVersion+1, f.Validators[5])

	withdrawn := f.forkChain(t)
	withdrawn.approveVersion(0)
	require.EqualValues(t, protocol.LatestProtocolVersion, withdrawn.activateAndReadVersion())

	f.runToActivation()
	summary := f.ReadSummary()
	require.Equal(t, []uint64{nextProtocolVersion, 0, f.Height + 1},
		[]uint64{uint64(summary.ProtocolVersion), uint64(summary.ApprovedProtocolVersion), summary.ProtocolStartHeight})
	_, err := f.CommitBlock()
	require.ErrorContains(t, err, "install a later release")
}

func TestSignalCountsInItsEpochAndTheNext(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.signalVersion(nextProtocolVersion, f.Validators...)
	for _, expected := range []uint32{nextProtocolVersion, protocol.LatestProtocolVersion} {
		f.advanceEpoch()
		approved := f.forkChain(t)
		approved.approveVersion(nextProtocolVersion)
		require.Equal(t, expected, approved.activateAndReadVersion())
	}
}

func TestBothValidatorSetsMustSignal(t *testing.T) {
	// Of seven validators one may lack the version, and of six too. Of five, none may.
	for _, test := range []struct {
		validatorCount, silentCount int
		isRemovedSilent             bool
	}{{7, 2, true}, {6, 1, false}} {
		f := newFixture(t, ledgertest.Config{ValidatorCount: test.validatorCount})
		f.approveVersion(nextProtocolVersion)
		f.signalVersion(nextProtocolVersion, f.Validators[test.silentCount:]...)
		removed := f.Validators[len(f.Validators)-1]
		if test.isRemovedSilent {
			removed = f.Validators[0]
		}
		f.enactProposal(f.parseAction(`"remove_node": %q`, removed))
		f.runToActivation()
		require.NotContains(t, f.ReadSummary().Validators, removed)
		require.EqualValues(t, protocol.LatestProtocolVersion, f.ReadSummary().ProtocolVersion, "%+v", test)
	}
}

func TestApprovalNeedsProtocol4AndALaterVersion(t *testing.T) {
	for protocolVersion, expectedCause := range map[uint32]string{
		1: "unknown under protocol_version=1", 2: "unknown under protocol_version=2", 3: "unknown under protocol_version=3",
		4: "protocol_version=4 is outside",
	} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
		f.requireInvalidBlock(expectedCause, f.SignBallot("operator-0", f.buildProposal(f.parseAction(`"set_protocol_version": 4`))))
	}
}

func TestSignalsReplaceTheHaltOfAnEarlierProtocol(t *testing.T) {
	for _, test := range []struct {
		protocolVersion uint32
		signals         [4]uint32
		maySkip         bool
		expectedMarker  uint32
	}{
		{3, [4]uint32{4, 4, 4, 4}, true, 4},
		{3, [4]uint32{4, 5, 5, 5}, true, 4},
		{2, [4]uint32{3, 4, 4, 4}, true, 3},
		{3, [4]uint32{3, 4, 4, 4}, false, 4},
		{3, [4]uint32{5, 5, 5, 5}, false, 4},
	} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: test.protocolVersion})
		for index, version := range test.signals {
			f.signalVersion(version, f.Validators[index])
		}
		f.runToHalt()
		require.Equal(t, test.maySkip, f.maySkipHalt(), "%+v", test)
		require.Equal(t, [][]byte{encodeMarker(test.expectedMarker)}, f.selectTransactions(math.MaxInt), "%+v", test)
		require.ErrorContains(t, f.forkChain(t).commitBlock().CheckProposal(), "lacks the marker")
		require.NoError(t, f.proposeBlock().CheckProposal())
	}

	f := newFixture(t, ledgertest.Config{})
	f.signalVersion(nextProtocolVersion, f.Validators...)
	f.runToHalt()
	require.False(t, f.maySkipHalt(), "from protocol 4 on, a halt is only that")
}

func TestHaltAtAnActivationAlsoNeedsTheOutgoingValidators(t *testing.T) {
	for silentCount, expected := range map[int]bool{1: true, 2: false} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, ValidatorCount: 7})
		f.signalVersion(4, f.Validators[silentCount:]...)
		f.enactProposal(f.parseAction(`"remove_node": %q`, f.Validators[0]))
		f.runToActivation()
		require.True(t, f.maySkipHalt(), "the incoming validators alone suffice at a later height")
		summary := f.ReadSummary()
		summary.HaltHeight = f.Height
		f.State = f.State.Apply(&pb.WriteLog{Writes: []*pb.Write{{Key: protocol.TableSummary.Key(""), Value: protocol.Marshal(summary)}}})
		require.Equal(t, expected, f.maySkipHalt())
	}
}

func TestValidatorRepeatsItsSignalOnlyWhileItIsAhead(t *testing.T) {
	for protocolVersion, expected := range map[uint32][3]bool{1: {}, 3: {true, false, true}, 4: {true, false, false}} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
		needsSignal := func() bool {
			isNeeded, err := ledger.NeedsSignal(f.State, f.Validators[0])
			require.NoError(t, err)
			return isNeeded
		}
		atStart := needsSignal()
		f.commitBlock(f.signVersions(f.Validators[0], protocol.GetSupportedVersions(f.ReadSummary())))
		afterSignal := needsSignal()
		f.advanceEpoch()
		require.Equal(t, expected, [3]bool{atStart, afterSignal, needsSignal()}, "protocol_version=%d", protocolVersion)

		keys := f.NodeKeys[f.Validators[0]]
		keys.Consensus = f.DeriveKey("next")
		f.commitBlock(f.signUpdate(f.Validators[0], keys))
		require.False(t, needsSignal(), "a key awaits its power")
	}
}
