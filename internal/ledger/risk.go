package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// RiskSampleCount is the number of elections that EstimateRisk simulates. Readiness and regions
// make the draws unequal, so the hypergeometric formula would understate the odds.
const RiskSampleCount = 200_000

// Risk holds the odds of one election for a number of faulty operators.
type Risk struct {
	OperatorCount int `json:"operator_count"`
	// WrongResult is the probability that they hold a quorum of seats.
	WrongResult float64 `json:"wrong_result"`
	// Stall is the probability that the other operators hold no quorum.
	Stall float64 `json:"stall"`
}

// GetSealRanges returns the ranges of the rows that EstimateRisk needs.
func GetSealRanges(epoch uint64) []protocol.KeyRange {
	tables := getTranscriptTables(epoch)
	return []protocol.KeyRange{tables.operators.Range(), tables.seal.Range()}
}

// FindSealedRuntime returns a runtime's part of the seal among those rows, or nil. From protocol 4 on, its sizes
// can be those of a later descriptor than its code.
func FindSealedRuntime(epoch uint64, rows []*pb.Row, runtime string) (*pb.SealedRuntime, error) {
	seal, _, err := decodeSealedInputs(getTranscriptTables(epoch), rows)
	for _, sealed := range seal.GetRuntimes() {
		if sealed.Name == runtime {
			return sealed, err
		}
	}
	return nil, err
}

// EstimateRisk repeats a runtime's election of the given epoch with random outputs. It returns the
// odds for 1, 2 and so on up to all operators of that pool, taking those that win seats most often
// as the faulty ones. It returns nothing if the runtime was not part of that election.
func EstimateRisk(chain *protocol.Chain, epoch uint64, rows []*pb.Row, runtime string) ([]Risk, error) {
	seal, operators, err := decodeSealedInputs(getTranscriptTables(epoch), rows)
	runtimeIndex := slices.IndexFunc(seal.Runtimes, func(sealed *pb.SealedRuntime) bool { return sealed.Name == runtime })
	if err != nil || runtimeIndex < 0 {
		return nil, err
	}
	draw := election{chain: chain, operators: operators, protocolVersion: seal.ProtocolVersion}
	sizes := seal.Runtimes[runtimeIndex]
	pool := draw.rankCandidates(uint32(runtimeIndex), runtime)
	if len(pool) < int(sizes.PrimarySize) {
		return nil, nil
	}
	random := rand.New(rand.NewPCG(0, 0))
	drawCommittee := func() *pb.Committee {
		random.Shuffle(len(pool), func(left, right int) { pool[left], pool[right] = pool[right], pool[left] })
		return draw.assignSeats(pool, sizes)
	}
	frequencyRanks := rankByFrequency(pool, drawCommittee)
	isReady := map[*pb.Member]bool{}
	for _, ranked := range pool {
		isReady[ranked.member] = ranked.isReady
	}

	// Each sample counts at the fewest faulty operators that suffice in it.
	wrongCounts, stallCounts := make([]int, len(pool)), make([]int, len(pool))
	for range RiskSampleCount {
		wrongRank, stallRank := findDecidingRanks(drawCommittee(), frequencyRanks, isReady)
		wrongCounts[wrongRank]++
		stallCounts[stallRank]++
	}
	risks, wrongCount, stallCount := make([]Risk, len(pool)), 0, 0
	for index := range risks {
		wrongCount, stallCount = wrongCount+wrongCounts[index], stallCount+stallCounts[index]
		risks[index] = Risk{OperatorCount: index + 1, WrongResult: float64(wrongCount) / RiskSampleCount, Stall: float64(stallCount) / RiskSampleCount}
	}
	return risks, nil
}

// findDecidingRanks returns up to which rank operators must be faulty to hold a quorum, and to leave the
// others none or no proposer. A reserve seat that is not ready prevents no stall.
func findDecidingRanks(committee *pb.Committee, ranks map[*pb.Member]int, isReady map[*pb.Member]bool) (wrongRank, stallRank int) {
	// faultySeats[rank] holds the seats of the operators up to that rank.
	faultySeats := make([]protocol.SeatSet, len(ranks))
	usable := protocol.GetMemberSeats(committee)
	for seat := range protocol.CountSeats(committee) {
		member := protocol.GetSeat(committee, seat)
		faultySeats[ranks[member]] = protocol.SeatSet(0).With(seat)
		if isReady[member] {
			usable = usable.With(seat)
		}
	}
	for rank := 1; rank < len(faultySeats); rank++ {
		faultySeats[rank] |= faultySeats[rank-1]
	}
	wrongRank = sort.Search(len(faultySeats), func(rank int) bool { return protocol.IsQuorum(committee, faultySeats[rank]) })
	stallRank = sort.Search(len(faultySeats), func(rank int) bool {
		return !protocol.CanCertifyRounds(committee, usable&^faultySeats[rank])
	})
	return wrongRank, stallRank
}

// rankByFrequency gives rank 0 to the member that is seated most often.
func rankByFrequency(pool []candidate, drawCommittee func() *pb.Committee) map[*pb.Member]int {
	seatCounts := map[*pb.Member]int{}
	for range RiskSampleCount / 10 {
		for _, member := range drawCommittee().Members {
			seatCounts[member]++
		}
	}
	slices.SortFunc(pool, func(left, right candidate) int { return cmp.Compare(seatCounts[right.member], seatCounts[left.member]) })
	ranks := map[*pb.Member]int{}
	for rank, ranked := range pool {
		ranks[ranked.member] = rank
	}
	return ranks
}
