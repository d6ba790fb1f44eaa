package e2e

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestByzantineValidatorStopsNeitherRoundsNorEpochs(t *testing.T) {
	t.Parallel()
	tracePath := writeTrace(t, 100, 8*time.Second)
	n := startNetwork(t, "--trace", tracePath, "--epoch", "1s")
	n.run("devnet", "fault", "validator-0", "invalid-commitment")
	load := n.startLoad(tracePath)
	n.waitForLogLine("validator-1", "proposal rejected")
	for _, kind := range []string{"invalid-dealing", "invalid-reveal", "withhold-reveal"} {
		n.run("devnet", "fault", "validator-0", kind)
		n.waitForEpochs(3)
		var report struct{ Dealers, Revealers []string }
		if n.runJSON(&report, "epoch", "verify"); kind == "invalid-dealing" {
			require.NotContains(t, report.Dealers, "validator-0")
		} else {
			require.NotContains(t, report.Revealers, "validator-0")
		}
	}
	load.finish()
}

func TestEpochContinuesUntilAThresholdReveals(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--epoch", "1s")
	for _, node := range []string{"validator-0", "validator-1", "validator-2"} {
		n.run("devnet", "fault", node, "withhold-reveal")
	}
	stalled := n.getStatus()
	n.waitUntil("an epoch lasts three times its duration", func() bool {
		current := n.getStatus()
		if current.Epoch != stalled.Epoch || current.BeaconPhase != "revealing" {
			stalled = current
		}
		return current.BlockTime.Sub(stalled.BlockTime) > 3*time.Second && current.Height > stalled.Height+4
	})
	n.run("tx", "kv", "put", `{"key": "k", "value": 1}`)
	require.Equal(t, stalled.Epoch, n.getStatus().Epoch)

	n.run("devnet", "fault", "validator-0", "none")
	n.waitForEpochs(1)
	expected := n.getStatus()
	var derived client.Status
	n.runJSON(&derived, "epoch", "verify", fmt.Sprint(expected.Epoch))
	require.Equal(t, expected.BeaconOutput, derived.BeaconOutput)
	require.Equal(t, expected.Runtimes[0].Primary, derived.Runtimes[0].Primary)
}

func TestValidatorsWithAnOldAndAnEmptyDiskSignAgainAfterTheirNonce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	dataPath, copyPath := filepath.Join(n.getNodePath("validator-0"), "data"), filepath.Join(t.TempDir(), "data")
	n.run("devnet", "kill", "validator-0")
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(dataPath)))
	n.run("devnet", "start", "validator-0")
	// With one validator down, each of the others signs every block.
	n.run("devnet", "wipe", "validator-1")
	n.run("tx", "kv", "put", `{"key": "k", "value": 1}`)
	n.run("devnet", "start", "validator-1")
	n.waitForLogLine("validator-1", "signing enabled")

	n.run("devnet", "wipe", "validator-0")
	require.NoError(t, os.Rename(copyPath, dataPath))
	n.run("devnet", "start", "validator-0")
	n.waitForLogLine("validator-0", "signing state is stale")
	n.waitForLogLine("validator-0", "signing enabled")
	n.run("devnet", "kill", "validator-2")
	n.run("tx", "kv", "put", `{"key": "k", "value": 2}`)
	require.NotContains(t, n.readLog("validator-0")+n.readLog("validator-1"), "conflicting vote")
}

func TestValidatorProvesReadsToAnyoneAndStreamsOnlyToRegisteredNodes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	genesis, err := configfile.ReadGenesis(n.getGenesisPath())
	require.NoError(t, err)
	ledger, err := ledgerclient.New(genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	n.run("tx", "kv", "put", `{"key": "k", "value": 1}`)
	roundCount := int(n.getRuntime("kv").Round)
	rounds, err := ledger.FetchRounds(ctx, "kv", 1, roundCount)
	require.NoError(t, err)
	require.Len(t, rounds, roundCount)

	connection, err := transport.Dial(ledger.GetRegistry().ListValidators()[0], protocol.GeneratePrivateKey())
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()
	service, commitment := pb.NewLedgerServiceClient(connection), rounds[0].Proof.Commitment.LedgerTransaction
	feed, err := service.Follow(ctx, &pb.FollowRequest{Runtimes: []string{"kv"}})
	require.NoError(t, err)
	_, err = feed.Recv()
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	submissions, err := service.Submit(ctx)
	require.NoError(t, err)
	// Send returns io.EOF if the refusal has already arrived.
	if err := submissions.Send(&pb.LedgerSubmission{Transactions: [][]byte{commitment}}); err != nil {
		require.ErrorIs(t, err, io.EOF)
	}
	_, err = submissions.CloseAndRecv()
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = service.Publish(ctx, &pb.PublishRequest{Transaction: commitment})
	require.ErrorContains(t, err, "neither a registration nor a ballot")
	_, err = service.ReadLedger(ctx, &pb.ReadLedgerRequest{Height: 1 << 60})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestSilentConsensusLinkIsReplacedInsteadOfOutlivingAPartition(t *testing.T) {
	t.Parallel()
	// With CometBFT's default, no link fails before its first ping at 60 s.
	const defaultPingInterval = time.Minute
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1")
	n.run("devnet", "pause", "validator-0")
	require.Eventually(t, func() bool { return n.hasLogged("validator-1", "pong timeout") }, defaultPingInterval, pollInterval)
	n.run("devnet", "resume", "validator-0")
	n.run("devnet", "kill", "validator-2")
	n.putValues("key", "value", 1)
}
