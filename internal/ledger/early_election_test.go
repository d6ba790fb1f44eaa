package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func newDailyEpochFixture(t *testing.T, protocolVersion, engineVersion uint32) *fixture {
	return newFixture(t, ledgertest.Config{
		ProtocolVersion: protocolVersion, EditDescriptor: func(d *pb.RuntimeDescriptor) { d.EngineVersion = engineVersion },
		Parameters: &pb.Parameters{
			EpochDurationMs: (24 * time.Hour).Milliseconds(), SealLeadMs: time.Hour.Milliseconds(), MinBlocksBeforeSeal: 2, ActivationDelayBlocks: 2,
		},
	})
}

// countEpochsWithin runs the chain with validators that keep to the beacon's schedule.
func (f *fixture) countEpochsWithin(duration time.Duration) int {
	startEpoch := f.ReadSummary().Epoch
	for end := f.Time.Add(duration); f.Time.Before(end); {
		var senders []string
		for _, validator := range f.Validators {
			if !f.Time.Before(ledger.FindBeaconSendTime(f.ReadSummary(), validator)) {
				senders = append(senders, validator)
			}
		}
		f.proposeBlock(f.buildBeaconTransactions(senders...)...)
	}
	return int(f.ReadSummary().Epoch - startEpoch)
}

// createRuntime returns the statements of the hosts of the runtime "new".
func (f *fixture) createRuntime(edit func(*pb.RuntimeDescriptor)) (statements [][]byte) {
	creation := f.buildRuntimeCreation("new", f.Operators...)
	useDefaultReadyWait(creation.GetCreateRuntime())
	edit(creation.GetCreateRuntime())
	f.enactProposal(creation)
	return f.registerHosts("new")
}

func TestNewRuntimeIsElectedOnceItsHostsAreReady(t *testing.T) {
	f := newDailyEpochFixture(t, 4, 4)
	statements := f.createRuntime(keepDescriptor)
	f.commitBlock(statements[1:]...)
	require.Zero(t, f.countEpochsWithin(2*time.Minute))

	sealed := f.forkChain(t)
	f.commitBlock(statements[0])
	require.Equal(t, 1, f.countEpochsWithin(10*time.Second))
	require.NotEmpty(t, f.ReadCommittees("new").Current.Members)
	require.Zero(t, f.countEpochsWithin(2*time.Minute))

	sealed.Time = sealed.Time.Add(23 * time.Hour)
	sealed.runToPhase(phaseElected)
	sealed.commitBlock(statements[0])
	require.Equal(t, 2, sealed.countEpochsWithin(15*time.Second))
	require.NotEmpty(t, sealed.ReadCommittees("new").Current.Members)
	require.Zero(t, sealed.countEpochsWithin(2*time.Minute))
}

func TestEndOfTheReadyWaitCausesAnElection(t *testing.T) {
	f := newDailyEpochFixture(t, 4, 4)
	f.commitBlock(f.createRuntime(func(d *pb.RuntimeDescriptor) { d.ReadyWaitMs = time.Minute.Milliseconds() })[1:]...)
	require.Zero(t, f.countEpochsWithin(40*time.Second))
	require.Equal(t, 1, f.countEpochsWithin(2*time.Minute))
	require.NotEmpty(t, f.ReadCommittees("new").Current.Members)
}

func TestHostCannotCauseASecondEarlyElection(t *testing.T) {
	// The seal still needs the dealings, so the host can withdraw before it.
	f := newDailyEpochFixture(t, 4, 4)
	f.commitBlock(f.createRuntime(keepDescriptor)...)
	node := "new-" + f.Operators[0]
	f.commitBlock(f.SignStatement(node, 2))
	require.Equal(t, 1, f.countEpochsWithin(10*time.Second))
	require.Empty(t, f.ReadCommittees("new").Current.Members)
	f.commitBlock(f.SignStatement(node, 3, "new"))
	require.Zero(t, f.countEpochsWithin(2*time.Minute))
}

func TestNoEarlyElectionUnderProtocol3OrForARetiredRuntime(t *testing.T) {
	f := newDailyEpochFixture(t, 3, 3)
	f.commitBlock(f.createRuntime(keepDescriptor)...)
	require.Zero(t, f.countEpochsWithin(2*time.Minute))

	f = newDailyEpochFixture(t, 4, 4)
	statements := f.createRuntime(keepDescriptor)
	f.enactProposal(f.parseAction(`"retire_runtime": "new"`))
	f.commitBlock(statements...)
	require.Zero(t, f.countEpochsWithin(2*time.Minute))
}

func TestNewAdminsAreSealedOnceTheHostsHaveEngineVersion4(t *testing.T) {
	f := newDailyEpochFixture(t, 4, 3)
	f.enactProposal(f.buildUpgrade(protocol.SetLatestVersions), buildAdminReplacement(false, f.DeriveKey("first").PublicBytes()))
	require.Zero(t, f.countEpochsWithin(2*time.Minute))
	f.declareReady(f.ComputeNodes...)
	require.Equal(t, 1, f.countEpochsWithin(10*time.Second))
	require.EqualValues(t, 1, f.readDescriptorInForce().AdminGeneration)

	f.enactProposal(buildAdminReplacement(false, f.DeriveKey("second").PublicBytes()))
	require.Equal(t, 1, f.countEpochsWithin(10*time.Second))
	require.EqualValues(t, 2, f.readDescriptorInForce().AdminGeneration)
	require.Zero(t, f.countEpochsWithin(2*time.Minute))
}
