package ledgerclient

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// reportCounter is the EvidenceService of all validators.
type reportCounter struct {
	pb.UnimplementedEvidenceServiceServer
	reportCount atomic.Int64
	// callerAddresses holds one key for each connection.
	callerAddresses sync.Map
	// getCode takes the number of the report, which starts at 1, and its block's height.
	getCode func(reportNumber int64, height uint64) codes.Code
	// hasOtherNodeKeys makes the servers present keys that are not registered.
	hasOtherNodeKeys bool
	// validatorCount is 0 for the default.
	validatorCount int
}

func (c *reportCounter) ReportBlock(ctx context.Context, request *pb.ReportBlockRequest) (*pb.ReportBlockResponse, error) {
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		c.callerAddresses.Store(caller.Addr.String()+caller.LocalAddr.String(), true)
	}
	return &pb.ReportBlockResponse{}, status.Error(c.getCode(c.reportCount.Add(1), request.Evidence.GetBlock().GetHeader().GetHeight()), "refused")
}

func (c *reportCounter) startValidators(t *testing.T) (*Reporter, *mocknet.Chain) {
	listeners := map[string]net.Listener{}
	network := mocknet.NewChain(t, ledgertest.Config{ValidatorCount: c.validatorCount, EditRegistration: func(node *pb.NodeRegistration) {
		if node.Validator != nil {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			listeners[node.Name], node.Address = listener, listener.Addr().String()
		}
	}}, time.Now)
	client, err := New(network.Genesis, Options{})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for name, listener := range listeners {
		key := network.NodeKeys[name].Node
		if c.hasOtherNodeKeys {
			key = protocol.GeneratePrivateKey()
		}
		server, err := transport.NewServer(key, client.GetRegistry)
		require.NoError(t, err)
		pb.RegisterEvidenceServiceServer(server, c)
		servers.Go(func() { _ = server.Serve(listener) }) // It fails only if Stop precedes it.
		t.Cleanup(server.Stop)
	}
	return client.NewReporter(func(conflict error) { t.Error(conflict) }), network
}

func completeReport(t *testing.T, reporter *Reporter, evidence *pb.BlockEvidence) {
	require.Eventually(t, func() bool { return reporter.AttemptReport(t.Context(), evidence) }, time.Minute, time.Millisecond)
}

func TestRepeatedReportGoesToOneValidatorUntilThatFails(t *testing.T) {
	for _, code := range []codes.Code{codes.OK, codes.InvalidArgument, codes.FailedPrecondition} {
		t.Run(code.String(), func(t *testing.T) {
			var failingNumber atomic.Int64
			counter := &reportCounter{getCode: func(reportNumber int64, _ uint64) codes.Code {
				if reportNumber == failingNumber.Load() {
					return codes.Unavailable
				}
				return code
			}}
			reporter, _ := counter.startValidators(t)
			countReports := func(evidence *pb.BlockEvidence) int64 {
				previousCount := counter.reportCount.Load()
				completeReport(t, reporter, evidence)
				return counter.reportCount.Load() - previousCount
			}
			evidence := &pb.BlockEvidence{}
			require.GreaterOrEqual(t, countReports(evidence), int64(3))
			// A single report can exceed reportTimeout on a loaded machine.
			require.EqualValues(t, 1, min(countReports(evidence), countReports(evidence), countReports(evidence)))
			failingNumber.Store(counter.reportCount.Load() + 1)
			require.GreaterOrEqual(t, countReports(evidence), int64(4))
			require.GreaterOrEqual(t, countReports(&pb.BlockEvidence{}), int64(3), "another block goes to all validators")
		})
	}
}

func TestReportAsksFewValidatorsAtOnceAndEachInTurn(t *testing.T) {
	const attemptCount = 3
	counter := &reportCounter{
		validatorCount: attemptCount * maxAttemptRecipients, getCode: func(int64, uint64) codes.Code { return codes.Unavailable },
	}
	reporter, _ := counter.startValidators(t)
	evidence := &pb.BlockEvidence{}
	for index := range attemptCount {
		require.False(t, reporter.AttemptReport(t.Context(), evidence))
		require.Len(t, reporter.attemptCounts, (index+1)*maxAttemptRecipients)
		require.LessOrEqual(t, counter.reportCount.Load(), int64((index+1)*maxAttemptRecipients))
	}
	require.False(t, reporter.AttemptUrgentReport(t.Context(), evidence))
	for validator, count := range reporter.attemptCounts {
		require.Equal(t, 2, count, validator)
	}
}

func TestAcknowledgedBlockIsReportedToOneValidatorAtATime(t *testing.T) {
	counter := &reportCounter{validatorCount: 3 * maxAttemptRecipients, getCode: func(int64, uint64) codes.Code { return codes.OK }}
	reporter, _ := counter.startValidators(t)
	evidence := &pb.BlockEvidence{}
	for hasQuorum := false; !hasQuorum; {
		previousCount := len(reporter.acknowledgers)
		hasQuorum = reporter.CollectAcknowledgements(t.Context(), evidence)
		if previousCount >= maxAttemptRecipients {
			require.LessOrEqual(t, len(reporter.acknowledgers), previousCount+1)
		}
	}
	require.Len(t, reporter.acknowledgers, 2*maxAttemptRecipients+1)
}

func TestValidatorThatLacksTheSignersGetsTheBlockOfTheirChange(t *testing.T) {
	var maxVerifiableHeight, acceptedCount atomic.Uint64
	counter := &reportCounter{getCode: func(_ int64, height uint64) codes.Code {
		if height > maxVerifiableHeight.Load() {
			return codes.InvalidArgument
		} else if height == maxVerifiableHeight.Load() {
			acceptedCount.Add(1)
		}
		return codes.OK
	}}
	reporter, chain := counter.startValidators(t)
	for _, label := range []string{"kept", "first lost", "second lost"} {
		chain.ReplaceValidators(label, 4)
	}
	maxVerifiableHeight.Store(chain.ListChanges()[1].Block.Header.Height)
	lightClient := reporter.client.LightClient()
	require.NoError(t, lightClient.AddValidatorSetChanges(chain.ListChanges()))
	completeReport(t, reporter, lightClient.BuildBlockEvidence(chain.CommitBlock().Signed))
	require.GreaterOrEqual(t, acceptedCount.Load(), uint64(3))
}

func buildChangeBlocks(blockCount uint64) (blocks []*pb.BlockEvidence) {
	for index := range blockCount {
		blocks = append(blocks, &pb.BlockEvidence{Block: &pb.SignedBlock{Header: &pb.BlockHeader{Height: index + 1}}})
	}
	return blocks
}

// directConnection calls a reportCounter without a network.
type directConnection struct {
	grpc.ClientConnInterface
	counter *reportCounter
}

func (c directConnection) Invoke(ctx context.Context, _ string, request, _ any, _ ...grpc.CallOption) error {
	_, err := c.counter.ReportBlock(ctx, request.(*pb.ReportBlockRequest))
	return err
}

func TestReportFindsTheVerifiableChangeInFewRequestsDespiteARateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changeCount = 255
		blocks := buildChangeBlocks(changeCount + 1)
		for firstLostHeight := uint64(1); firstLostHeight <= changeCount; firstLostHeight++ {
			var acceptedHeight uint64
			counter := &reportCounter{getCode: func(reportNumber int64, height uint64) codes.Code {
				if reportNumber == 3 {
					return codes.ResourceExhausted
				} else if height > firstLostHeight {
					return codes.InvalidArgument
				}
				acceptedHeight = height
				return codes.OK
			}}
			_, err := sendVerifiableReport(t.Context(), directConnection{counter: counter}, blocks[changeCount],
				func() []*pb.BlockEvidence { return blocks[:changeCount] })
			require.True(t, err == nil || isFinalReportError(err), "error=%v", err)
			require.Equal(t, firstLostHeight, acceptedHeight)
			require.LessOrEqual(t, counter.reportCount.Load(), int64(10))
		}
	})
}

func TestAnswerWithoutTheRegisteredNodeKeyDoesNotCount(t *testing.T) {
	for _, code := range []codes.Code{codes.OK, codes.InvalidArgument, codes.FailedPrecondition, codes.Unimplemented} {
		t.Run(code.String(), func(t *testing.T) {
			counter := &reportCounter{getCode: func(int64, uint64) codes.Code { return code }, hasOtherNodeKeys: true}
			reporter, _ := counter.startValidators(t)
			// The block is delivered all the same, because a restored validator can have an earlier key.
			for evidence := (&pb.BlockEvidence{}); counter.reportCount.Load() < 20; {
				require.False(t, reporter.AttemptReport(t.Context(), evidence))
				require.False(t, reporter.CollectAcknowledgements(t.Context(), evidence))
			}
		})
	}
}

func TestRefusalIsNoAcknowledgementAndIsRepeatedToOneValidatorAtATime(t *testing.T) {
	for _, code := range []codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.Unimplemented} {
		t.Run(code.String(), func(t *testing.T) {
			var isRefusing atomic.Bool
			isRefusing.Store(true)
			counter := &reportCounter{getCode: func(_ int64, height uint64) codes.Code {
				// The change block, which follows a refusal, is always accepted.
				if isRefusing.Load() && height == 0 {
					return code
				}
				return codes.OK
			}}
			reporter, chain := counter.startValidators(t)
			chain.ReplaceValidators("changed", 4)
			require.NoError(t, reporter.client.LightClient().AddValidatorSetChanges(chain.ListChanges()))
			evidence := &pb.BlockEvidence{}
			completeReport(t, reporter, evidence)
			const attemptCount, maxRequestsPerAttempt = 20, 2
			previousCount := counter.reportCount.Load()
			for range attemptCount {
				require.False(t, reporter.CollectAcknowledgements(t.Context(), evidence))
			}
			require.LessOrEqual(t, counter.reportCount.Load()-previousCount, int64(attemptCount*maxRequestsPerAttempt))

			isRefusing.Store(false)
			for range 2 {
				require.False(t, reporter.CollectAcknowledgements(t.Context(), evidence), "two of four validators are too few")
			}
			require.Eventually(t, func() bool { return reporter.CollectAcknowledgements(t.Context(), evidence) }, time.Minute, time.Millisecond)
		})
	}
}

func TestReportsShareOneConnectionToEachValidator(t *testing.T) {
	counter := &reportCounter{getCode: func(int64, uint64) codes.Code { return codes.OK }}
	reporter, network := counter.startValidators(t)
	for range 3 {
		network.CommitBlock()
		require.True(t, reporter.AttemptReport(t.Context(), &pb.BlockEvidence{Block: network.GetNewestBlock().Signed}))
	}
	connectionCount := 0
	for range counter.callerAddresses.Range {
		connectionCount++
	}
	require.EqualValues(t, 3*len(network.Validators), counter.reportCount.Load())
	require.Equal(t, len(network.Validators), connectionCount)
}
