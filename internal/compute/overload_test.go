package compute

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOnlyRepetitionsFromPeersSkipTheSignatureCheck(t *testing.T) {
	n := &node{directory: &nodedir.Directory{Path: t.TempDir(), Genesis: &pb.Genesis{}}}
	r := &replica{machine: n.newMachine(round.Config{Node: "follower", Tuning: round.DefaultTuning()})}
	committee := &pb.Committee{Epoch: 1, Quorum: 1, Members: []*pb.Member{{Node: "proposer"}}}
	r.machine.HandleLedger(time.Now(), round.LedgerView{Committees: &pb.RuntimeCommittees{Current: committee}})
	newTransaction := func(id byte) *protocol.Transaction {
		return &protocol.Transaction{ID: protocol.Hash{id}, Signed: &pb.Signed{}, Body: &pb.TransactionBody{}}
	}
	pooled := newTransaction(1)
	require.NoError(t, r.machine.AddTransaction(time.Now(), round.Admission{Transaction: pooled, HasRole: true}))

	repeated, unseen := &submission{transaction: newTransaction(1)}, &submission{transaction: newTransaction(2)}
	executed := &submission{transaction: newTransaction(3), executed: true}
	require.Equal(t, []*submission{unseen}, r.selectUnverified([]*submission{repeated, unseen, executed}))
	require.Same(t, pooled, repeated.transaction)

	repeated.outbox, executed.outbox = &outbox{}, &outbox{}
	require.Len(t, r.selectUnverified([]*submission{repeated, executed}), 2)
}

func TestOverloadIsRepeatedBrieflyAndOnlyToTheSameAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache overloadCache
		authorized := &outbox{}
		authorized.caller.recordRequest(true)
		newSubmission := func(account byte, responses *outbox, isOverdue bool) *submission {
			return &submission{
				reply: reply{outbox: responses}, request: &pb.SubmitRequest{Overdue: isOverdue},
				transaction: &protocol.Transaction{Account: protocol.PublicKey{account}}, hasRole: true,
			}
		}
		overloaded, halted := newSubmission(1, authorized, false), newSubmission(2, authorized, false)
		overloaded.err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED, "pool is full")
		halted.err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_HALTED, "node has stopped")
		cache.recordRefusal(time.Now(), overloaded)
		cache.recordRefusal(time.Now(), halted)

		require.Equal(t, overloaded.err, cache.findRefusal(newSubmission(1, authorized, false)))
		rival := &outbox{}
		rival.caller.recordRequest(true)
		for name, passed := range map[string]*submission{
			"caller that has signed only for other accounts": newSubmission(1, rival, false),
			"another account": halted, "overdue": newSubmission(1, authorized, true),
			"from a peer": newSubmission(1, nil, false), "anonymous": newSubmission(1, &outbox{}, false),
		} {
			require.NoError(t, cache.findRefusal(passed), name)
		}
		rival.caller.chargeWork = func(time.Duration) {}
		fromSharedAddress := newSubmission(1, rival, false)
		fromSharedAddress.isThrottled = true
		require.ErrorContains(t, cache.findRefusal(fromSharedAddress), "max_repetition_work_per_second")
		time.Sleep(overloadLifetime)
		require.NoError(t, cache.findRefusal(overloaded))
	})
}

func TestBlockWaitsOnlyForItsOwnReplicasAndForAllAtOnce(t *testing.T) {
	replicas := map[string]*replica{"first": {}, "second": {}, "idle": {}}
	n := &node{}
	n.replicas.Store(&replicas)
	update := ledgerclient.Update{Block: &pb.SignedBlock{Header: &pb.BlockHeader{}}}
	for _, runtime := range []string{"first", "second"} {
		update.Rounds = append(update.Rounds, ledgerclient.Round{Header: &pb.RoundHeader{Input: &pb.RoundInput{Runtime: runtime}}})
	}
	var handler sync.WaitGroup
	t.Cleanup(handler.Wait)
	for _, busy := range replicas {
		// The context ends before the cleanup, so the update then finds a closed replica.
		busy.ctx = t.Context()
		busy.mutex.Lock()
		t.Cleanup(busy.mutex.Unlock)
	}
	handler.Go(func() { n.handleUpdate(t.Context(), update) })
	assert.Eventually(t, func() bool {
		return replicas["first"].waitingEventCount.Load() == 1 && replicas["second"].waitingEventCount.Load() == 1
	}, time.Minute, time.Millisecond)
	assert.Zero(t, replicas["idle"].waitingEventCount.Load())
}
