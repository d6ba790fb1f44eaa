package compute

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// reportRecorder is the EvidenceService of all validators.
type reportRecorder struct {
	pb.UnimplementedEvidenceServiceServer
	heights sync.Map
}

func (r *reportRecorder) ReportBlock(_ context.Context, request *pb.ReportBlockRequest) (*pb.ReportBlockResponse, error) {
	r.heights.Store(request.Evidence.Block.Header.Height, true)
	return &pb.ReportBlockResponse{}, nil
}

func (r *reportRecorder) hasReport(block *pb.SignedBlock) bool {
	_, found := r.heights.Load(block.Header.Height)
	return found
}

// startValidators returns a compute node that reports to r.
func (r *reportRecorder) startValidators(t *testing.T) (*node, *mocknet.Chain) {
	listeners := map[string]net.Listener{}
	chain := mocknet.NewChain(t, ledgertest.Config{EditRegistration: func(node *pb.NodeRegistration) {
		if node.Validator != nil {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			listeners[node.Name], node.Address = listener, listener.Addr().String()
		}
	}}, time.Now)
	n := newStorageNode(t, chain)
	n.evidence, n.reports, n.stop = openTestEvidenceFile(t, n.directory.DataPath), make(reportRequests, 1), func(error) {}
	var err error
	n.ledger, err = ledgerclient.New(chain.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	t.Cleanup(n.ledger.Close)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for name, listener := range listeners {
		server, err := transport.NewServer(chain.NodeKeys[name].Node, n.ledger.GetRegistry)
		require.NoError(t, err)
		pb.RegisterEvidenceServiceServer(server, r)
		servers.Go(func() { _ = server.Serve(listener) }) // It fails only if Stop precedes it.
		t.Cleanup(server.Stop)
	}
	return n, chain
}

func TestForkReportIncludesTheBlocksThatAHigherOneHasReplaced(t *testing.T) {
	recorder := &reportRecorder{}
	n, chain := recorder.startValidators(t)
	applied := chain.FinalizeRound("kv")
	interrupted, pending := chain.CommitBlock().Signed, chain.CommitBlock().Signed
	require.NoError(t, n.storeBlock(pending))
	n.reports.requestReport(n.evidence)
	require.NoError(t, n.storeBlock(chain.CommitBlock().Signed))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r := &replica{node: n, cancel: cancel, tip: newSnapshot(heldState{header: applied.Data.Header}, applied.Proof)}
	r.isHalted.Store(true)
	r.stopAtFork(errFork)
	n.reportFork(ctx, n.reportBlocks(ctx, n.ledger.LightClient().BuildBlockEvidence(interrupted)))
	for name, block := range map[string]*pb.SignedBlock{"applied": applied.Proof.Block, "interrupted": interrupted, "pending": pending} {
		require.True(t, recorder.hasReport(block), "block=%s", name)
	}
}

func TestReportIncludesTheBlockThatWasStoredAtTheFeedFailure(t *testing.T) {
	recorder := &reportRecorder{}
	n, chain := recorder.startValidators(t)
	replaced := chain.CommitBlock().Signed
	require.NoError(t, n.storeBlock(replaced))
	n.reports.requestReport(n.evidence)
	require.NoError(t, n.storeBlock(chain.CommitBlock().Signed))

	var reports sync.WaitGroup
	t.Cleanup(reports.Wait)
	reports.Go(func() { n.reportBlocks(t.Context()) })
	require.Eventually(t, func() bool { return recorder.hasReport(replaced) }, 30*time.Second, 10*time.Millisecond)
}

func TestOpenBugRestartLosesABlockWhoseReportIsPending(t *testing.T) {
	const expectedMessage = "the replaced block is not reported"
	recorder := &reportRecorder{}
	n, chain := recorder.startValidators(t)
	replaced := chain.CommitBlock().Signed
	require.NoError(t, n.storeBlock(replaced))
	n.reports.requestReport(n.evidence)
	require.NoError(t, n.storeBlock(chain.CommitBlock().Signed))

	n.evidence, n.reports = openTestEvidenceFile(t, n.directory.DataPath), make(reportRequests, 1)
	n.reportFork(t.Context(), nil)
	var violation error
	if !recorder.hasReport(replaced) {
		violation = errors.New(expectedMessage)
	}
	knownbug.ExpectFailure(t, "rollback-overwritten-block", expectedMessage, violation)
}
