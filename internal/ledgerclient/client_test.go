package ledgerclient

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

type fixture struct {
	*mocknet.Network
	ctx    context.Context
	client *Client
	// ranked holds the validators in the client's initial order of preference.
	ranked []string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	network := mocknet.Start(t)
	client, err := New(network.Genesis, Options{Node: "compute-2", Key: network.NodeKeys["compute-2"].Node})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return &fixture{Network: network, ctx: ctx, client: client, ranked: client.validators.listForRequest()}
}

func TestReadPassesOverFaultyValidator(t *testing.T) {
	alter := mocknet.AlterResponses[*pb.ReadLedgerResponse]
	for name, fault := range map[string]mocknet.Fault{
		"silent":           mocknet.DropRequests,
		"empty response":   alter(func(r *pb.ReadLedgerResponse) { r.Reset() }),
		"omitted row":      alter(func(r *pb.ReadLedgerResponse) { r.Proof.Rows = r.Proof.Rows[1:] }),
		"altered row":      alter(func(r *pb.ReadLedgerResponse) { r.Proof.Rows[0].Value[9]++ }),
		"altered app_hash": alter(func(r *pb.ReadLedgerResponse) { r.Block.Header.AppHash[0]++ }),
		"withheld changes": mocknet.AlterResponses(func(r *pb.GetValidatorSetChangesResponse) { r.Reset() }),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.Equal(t, "validator-2", f.ranked[0], "the validator of the node's own operator")
			f.SetFault(fault, f.ranked[0])
			for _, label := range []string{"second", "third", "fourth"} {
				f.ReplaceValidators(label, 4)
			}
			f.PutRow(protocol.TableOperators.Key("added"), &pb.Operator{Name: "added"})
			registry, err := f.client.FetchRegistry(f.ctx)
			require.NoError(t, err)
			require.Len(t, registry.Nodes, len(f.Nodes))
			require.Contains(t, registry.Operators, "added")
			require.NotEqual(t, f.ranked[0], f.client.validators.listForRequest()[0])
		})
	}
}

func TestReadsNeverGoBackward(t *testing.T) {
	f := newFixture(t)
	_, first, err := f.client.ReadRange(f.ctx, protocol.TableTips.Range())
	require.NoError(t, err)
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		request.(*pb.ReadLedgerRequest).Height = first.Header.Height - 1
		return answer()
	}, f.ranked[:3]...)
	_, second, err := f.client.ReadRange(f.ctx, protocol.TableTips.Range())
	require.NoError(t, err)
	require.GreaterOrEqual(t, second.Header.Height, first.Header.Height)
}

func TestReadNeedsNoCorrectClock(t *testing.T) {
	f := newFixture(t)
	f.ClockOffset.Store(int64(time.Hour))
	f.CommitBlock()
	rows, block, err := f.client.ReadRange(f.ctx, protocol.TableTips.Range())
	require.NoError(t, err)
	require.Len(t, rows, 2)
	require.ErrorContains(t, verify.CheckBlockAge(block, time.Now(), protocol.DefaultMaxStaleness), "clock skew")
}

func TestFetchRoundsAcceptsOnlyTheRequestedRounds(t *testing.T) {
	f := newFixture(t)
	_, err := f.client.FetchRounds(f.ctx, "kv", 3, 1)
	require.ErrorIs(t, err, ErrRoundUnavailable)
	expected := []*mocknet.Round{f.FinalizeRound("kv"), f.FinalizeRound("kv")}
	f.SetFault(mocknet.AlterResponses(func(r *pb.GetRoundProofsResponse) { slices.Reverse(r.Blocks) }), f.ranked[0])
	f.SetFault(mocknet.AlterResponses(func(r *pb.GetRoundProofsResponse) { r.Reset() }), f.ranked[1])
	rounds, err := f.client.FetchRounds(f.ctx, "kv", 3, 10)
	require.NoError(t, err)
	require.Len(t, rounds, 2)
	for index, round := range rounds {
		require.True(t, proto.Equal(expected[index].Data.Header, round.Header))
	}
}

func TestAnnouncePassesValidatorThatDropsSubmissions(t *testing.T) {
	f := newFixture(t)
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if _, isSubmission := request.(*pb.LedgerSubmission); isSubmission {
			return nil
		}
		return answer()
	}, f.ranked[0])
	f.PutRow(protocol.TableStatuses.Key("compute-2"), &pb.NodeStatus{Statement: &pb.NodeStatement{Sequence: 7, Nonce: []byte("earlier process")}})
	status, err := f.client.Announce(f.ctx, &pb.NodeStatement{Nonce: []byte("this process"), ReadyRuntimes: []string{"kv"}})
	require.NoError(t, err)
	require.EqualValues(t, 8, status.Statement.Sequence)
	require.Equal(t, "this process", string(status.Statement.Nonce))
}

func TestFollowReplacesFaultyFeeds(t *testing.T) {
	alter := mocknet.AlterResponses[*pb.FeedBlock]
	for name, fault := range map[string]mocknet.Fault{
		"none":                nil,
		"silent":              mocknet.DropRequests,
		"omitted commitments": alter(func(b *pb.FeedBlock) { b.Commitments = nil }),
		"omitted state":       alter(func(b *pb.FeedBlock) { b.State = nil }),
		"omitted row":         alter(func(b *pb.FeedBlock) { b.State = b.State[1:] }),
		"unreachable height":  alter(func(b *pb.FeedBlock) { b.Block.Header.Height += 1 << 40 }),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.SetFault(fault, f.ranked[:feedCount]...)
			f.PutRow(protocol.TableOperators.Key("added"), &pb.Operator{Name: "added"})
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			var height, lastRound, roundCount, stateCount uint64
			var roundTime time.Time
			require.ErrorIs(t, f.client.Follow(ctx, []string{"kv"}, func(update Update) {
				require.GreaterOrEqual(t, update.Block.Header.Height, height)
				height = update.Block.Header.Height
				for _, round := range update.Rounds {
					require.Greater(t, round.Header.Input.Round, lastRound)
					lastRound, roundCount = round.Header.Input.Round, roundCount+1
					require.True(t, proto.Equal(f.ListRounds("kv")[lastRound].Data.Header, round.Header))
				}
				if update.State != nil {
					stateCount++
					require.Contains(t, f.client.GetRegistry().Operators, "added")
				}
				if roundCount >= 5 && stateCount >= 5 {
					cancel()
				} else if time.Since(roundTime) > 50*time.Millisecond {
					roundTime = time.Now()
					f.FinalizeRound("kv")
				}
			}), context.Canceled)
			require.NoError(t, f.ctx.Err())
		})
	}
}

func TestUnsignedEntryPointsCannotHideTheValidatorsOfTheGenesis(t *testing.T) {
	f := newFixture(t)
	genesis := proto.CloneOf(f.Genesis)
	for _, validator := range f.client.GetRegistry().ListValidators() {
		entryPoint := proto.CloneOf(validator)
		entryPoint.NodeKey = protocol.GeneratePrivateKey().PublicBytes()
		genesis.EntryPoints = append(genesis.EntryPoints, entryPoint)
	}
	client, err := New(genesis, Options{})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.FetchRegistry(f.ctx)
	require.NoError(t, err)
}
