package ledger

import (
	"cmp"
	"math/rand/v2"
	"slices"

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

// findDecidingRanks returns up to which rank operators must be faulty to hold either quorum, and to leave
// the others neither of them or no proposer. A reserve seat that is not ready prevents no stall.
func findDecidingRanks(committee *pb.Committee, ranks map[*pb.Member]int, isReady map[*pb.Member]bool) (wrongRank, stallRank int) {
	var seats, readySeats []int
	for _, member := range protocol.ListSeats(committee) {
		seats = append(seats, ranks[member])
		if isReady[member] {
			readySeats = append(readySeats, ranks[member])
		}
	}
	members := slices.Sorted(slices.Values(seats[:len(committee.Members)]))
	slices.Sort(seats)
	slices.Sort(readySeats)
	quorum := int(committee.Quorum)
	reserveQuorum := protocol.ComputeReserveQuorum(committee)
	stallRank = members[len(members)-quorum]
	if len(readySeats) >= reserveQuorum {
		stallRank = max(stallRank, readySeats[len(readySeats)-reserveQuorum])
	}
	return min(members[quorum-1], seats[reserveQuorum-1]), min(stallRank, slices.Max(members))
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
