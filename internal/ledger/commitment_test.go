package ledger_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestExactlyTheQuorumsOfBothCommitteesFinalize(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	committee := f.getCommittee()
	header := f.BuildHeader("kv", committee, nil, f.Time, "round")
	for signers := protocol.SeatSet(1); signers < 1<<5; signers++ {
		commitment := f.SignCommitment(committee, header, slices.Collect(signers.All())...)
		if signers.Len() == 3 {
			require.Len(t, f.forkChain(t).commitBlock(commitment).Rounds, 1)
		} else {
			f.requireInvalidBlock("expected quorum=3", commitment)
		}
	}
}

func TestInvalidCommitmentsAreRejectedAndCountForNothing(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	committee, tip := f.getCommittee(), f.finalizeRound()
	for expectedCause, editInput := range map[string]func(*pb.RoundInput){
		"round=1 is outside": func(input *pb.RoundInput) { input.Round = 1 },
		"expected round=2":   func(input *pb.RoundInput) { input.Round = 3 },
		"parent_hash=":       func(input *pb.RoundInput) { input.ParentHash = input.BatchHash },
		"descriptor_hash=":   func(input *pb.RoundInput) { input.DescriptorHash = input.BatchHash },
		"batch_hash: size":   func(input *pb.RoundInput) { input.BatchHash = nil },
		"epoch=2 has no":     func(input *pb.RoundInput) { input.Epoch = 2 },
		"epoch=1 has no":     func(input *pb.RoundInput) { input.Runtime = "k" },
		"proposer_seat=5":    func(input *pb.RoundInput) { input.ProposerSeat = 5 },
		"proposer_seat=4294": func(input *pb.RoundInput) { input.ProposerSeat = math.MaxUint32 },
		"is below time_unix": func(input *pb.RoundInput) { input.TimeUnixMs = tip.Input.TimeUnixMs - 1 },
		"max_round_time_lead": func(input *pb.RoundInput) {
			input.TimeUnixMs += (protocol.MaxRoundTimeLead + time.Second).Milliseconds() + 1
		},
	} {
		header := f.BuildHeader("kv", committee, tip, f.Time, "round")
		editInput(header.Input)
		f.requireInvalidBlock(expectedCause, f.SignCommitment(committee, header))
		require.Empty(t, f.forkChain(t).proposeBlock(f.SignCommitment(committee, header)).WriteLog.Writes)
	}
	chain := f.buildChain("kv", committee, protocol.MaxPipelineDepth+1, "round")
	for expectedCause, editCommitment := range map[string]func(*pb.Commitment){
		"seats [63] are out of range": func(commitment *pb.Commitment) { commitment.SignerSeats = 0b11 | 1<<63 },
		"signatures: size_bytes=191":  func(commitment *pb.Commitment) { commitment.Signatures = commitment.Signatures[1:] },
		"invalid signature":           func(commitment *pb.Commitment) { copy(commitment.Signatures, commitment.Signatures[128:]) },
		"round input is missing":      func(commitment *pb.Commitment) { commitment.Header = nil },
	} {
		transaction := &pb.LedgerTransaction{}
		require.NoError(t, proto.Unmarshal(chain[0], transaction))
		editCommitment(transaction.GetCommitment())
		f.requireInvalidBlock(expectedCause, protocol.Marshal(transaction))
	}
	f.requireInvalidBlock("not canonical", slices.Concat(chain[0], chain[0]))
	f.requireInvalidBlock("max_pipeline_depth", chain...)
	f.requireInvalidBlock("must precede", f.SignStatement("compute-0", 1), chain[0])
	f.requireInvalidBlock("round=2 is outside", chain[0], f.buildChain("kv", committee, 1, "fork")[0])
	// The valid form of this commitment is cached by now.
	f.requireInvalidBlock("invalid signature", flipLastBit(chain[0]))
}

func TestHandoverEndsWithTheNewCommitteesFirstRoundOrItsLastBlock(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	f.runToPhase(phaseElected)
	previous, next := f.getCommittee(), f.ReadCommittees("kv").Next
	f.requireInvalidBlock("is not active", f.buildChain("kv", next, 1, "early")...)
	f.runToActivation()

	idle := f.forkChain(t)
	for range protocol.HandoverBlocks {
		idle.commitBlock(idle.buildChain("kv", previous, 1, "old")...)
	}
	idle.requireInvalidBlock("expired at handover_end_height", idle.buildChain("kv", previous, 1, "old")...)

	last := f.BuildHeader("kv", previous, nil, f.Time, "old")
	f.commitBlock(f.SignCommitment(previous, last), f.SignCommitment(next, f.BuildHeader("kv", next, last, f.Time, "new")))
	f.requireInvalidBlock("epoch=1 is below epoch=2", f.buildChain("kv", previous, 1, "old")...)
	f.commitBlock(f.SignEvidence(previous, last, 4))
	require.Equal(t, previous.Members[4].Node, f.ReadCommittees("kv").Convictions[0].Node)
}

func TestConvictionExcludesTheOperatorUntilReinstatement(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 10, OperatorCount: 5, Runtimes: []string{"kv", "kv-2"}})
	committee, tip := f.getCommittee(), f.finalizeRound()
	liar, evidence := committee.Members[1], f.SignEvidence(committee, tip, 1)
	f.requireInvalidBlock("convicted", evidence, evidence)
	// The conviction does not affect the commitments of its own block.
	f.commitBlock(f.buildChain("kv", committee, 1, "round")[0], evidence)
	f.requireInvalidBlock("signer seats [1]", f.buildChain("kv", committee, 1, "round")...)
	f.advanceEpoch()
	require.Len(t, f.getCommittee().Members, 4)
	require.Len(t, f.ReadCommittees("kv-2").Current.Members, 5)

	f.enactProposal(f.parseAction(`"remove_node": %q`, liar.Node), f.parseAction(`"reinstate_node": %q`, liar.Node))
	f.advanceEpoch()
	require.Len(t, f.getCommittee().Members, 5)
}

func TestReinstatementCoversExactlyTheFinalizedRounds(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	committee, first, second := f.getCommittee(), f.finalizeRound(), f.finalizeRound()
	f.commitBlock(f.SignEvidence(committee, first, 3))
	f.enactProposal(f.parseAction(`"reinstate_node": %q`, committee.Members[3].Node))
	f.requireInvalidBlock("a reinstatement covers", f.SignEvidence(committee, first, 3))
	f.requireInvalidBlock("a reinstatement covers", f.SignEvidence(committee, second, 3))
	// The next round and other operators are not covered.
	f.commitBlock(f.SignEvidence(committee, f.finalizeRound(), 3), f.SignEvidence(committee, first, 4))
	require.Len(t, f.ReadCommittees("kv").Convictions, 2)
}

func TestChangeOfKeyDoesNotEvadeConviction(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	committee, tip := f.getCommittee(), f.finalizeRound()
	f.commitBlock(f.signUpdate(committee.Members[3].Node, ledger.NodeKeys{Node: f.DeriveKey("new")}), f.SignEvidence(committee, tip, 3))
	require.True(t, protocol.IsConvicted(f.ReadCommittees("kv"), committee.Members[3].Operator))
}

func TestHonestVotesAreNoEvidence(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	committee, tip := f.getCommittee(), f.finalizeRound()
	encodeEvidence := func(voted *pb.RoundHeader, finalized *pb.RoundOutput) []byte {
		evidence := &pb.Evidence{Vote: f.SignVote(committee, voted, 0), FinalizedOutput: finalized}
		return protocol.Marshal(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Evidence{Evidence: evidence}})
	}
	fork := f.BuildHeader("kv", committee, nil, f.Time, "fork")
	f.requireInvalidBlock("equals finalized_output", encodeEvidence(tip, tip.Output))
	f.requireInvalidBlock("is not among", encodeEvidence(tip, fork.Output))
	f.requireInvalidBlock("is not among", encodeEvidence(fork, tip.Output))
	f.requireInvalidBlock("is not among", f.SignEvidence(committee, f.BuildHeader("kv", committee, tip, f.Time, "unfinalized"), 0))

	wrongSigners := &pb.Committee{Members: slices.Repeat(committee.Members[:1], 7)}
	f.requireInvalidBlock("invalid signature", f.SignEvidence(wrongSigners, tip, 1))
	f.requireInvalidBlock("seat=6 is out of range", f.SignEvidence(wrongSigners, tip, 6))

	for range protocol.EvidenceWindowRounds - 1 {
		f.finalizeRound()
	}
	f.forkChain(t).commitBlock(f.SignEvidence(committee, tip, 0))
	f.finalizeRound()
	f.requireInvalidBlock("is not among", f.SignEvidence(committee, tip, 0))
}

func TestCommitmentOfSevenVotesHasAtMost800Bytes(t *testing.T) {
	runtime := strings.Repeat("r", protocol.MaxNameBytes)
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 12, PrimarySize: 7, BackupSize: 5, Runtimes: []string{runtime}})
	committee := f.ReadCommittees(runtime).Current
	header := f.BuildHeader(runtime, committee, nil, f.Time, "round")
	header.Input.Round, header.Input.Epoch, header.Input.ProposerSeat = math.MaxUint64, math.MaxUint64, 11
	header.Output.OutcomeCount, header.Output.Full = protocol.MaxBatchTransactions, true
	require.Equal(t, 772, len(f.SignCommitment(committee, header, 5, 6, 7, 8, 9, 10, 11)))
}

func TestOnlyACommittedBlockIsSparedTheCheckOfItsCommitmentsSignatures(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	committee := f.getCommittee()
	forged := flipLastBit(f.SignCommitment(committee, f.BuildHeader("kv", committee, nil, f.Time, "round")))
	block := f.BuildBlock(forged)
	block.IsCommitted = true
	result, err := f.Ledger.ApplyBlock(f.State, block)
	require.NoError(t, err)
	require.Len(t, result.Rounds, 1)
	// The verdict is not cached.
	f.requireInvalidBlock("invalid signature", forged)
}
