package protocol

import (
	"encoding/json"
	"flag"
	"math/big"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const quorumVectorsPath = "../verify/testdata/quorum_vectors.json"

var rewriteQuorumVectors = flag.Bool("rewrite", false, "regenerate "+quorumVectorsPath)

// quorumVector is specified in docs/beacon.md.
type quorumVector struct {
	QuorumRule   pb.QuorumRule `json:"quorum_rule"`
	PrimaryCount int           `json:"primary_count"`
	BackupCount  int           `json:"backup_count"`
	ReserveCount int           `json:"reserve_count"`
	Quorums      []string      `json:"quorums"`
	NonQuorums   []string      `json:"non_quorums"`
}

func (v quorumVector) countSeats() int { return v.PrimaryCount + v.BackupCount + v.ReserveCount }

func (v quorumVector) buildCommittee() *pb.Committee {
	return &pb.Committee{
		QuorumRule: v.QuorumRule, Quorum: uint32(v.PrimaryCount),
		Members: make([]*pb.Member, v.PrimaryCount+v.BackupCount), ReserveMembers: make([]*pb.Member, v.ReserveCount),
	}
}

// isSpecifiedQuorum follows the wording of docs/beacon.md, and shares no code with IsQuorum.
func (v quorumVector) isSpecifiedQuorum(signers string) bool {
	memberCount := v.PrimaryCount + v.BackupCount
	reserveQuorum := (v.countSeats()*v.PrimaryCount + memberCount - 1) / memberCount
	switch v.QuorumRule {
	case pb.QuorumRule_QUORUM_RULE_UNSPECIFIED:
		return strings.Count(signers[:memberCount], "1") >= v.PrimaryCount || strings.Count(signers, "1") >= reserveQuorum
	case pb.QuorumRule_QUORUM_RULE_MARGIN:
		for length := range len(signers) + 1 {
			voteCount, skippedCount := strings.Count(signers[:length], "1"), strings.Count(signers[:length], "0")
			memberVoteCount := strings.Count(signers[:min(length, memberCount)], "1")
			if voteCount >= reserveQuorum || voteCount >= v.PrimaryCount+skippedCount && memberVoteCount >= v.PrimaryCount {
				return true
			}
		}
	}
	return false
}

func (v *quorumVector) addSigners(signers string) {
	if v.isSpecifiedQuorum(signers) {
		v.Quorums = append(v.Quorums, signers)
	} else {
		v.NonQuorums = append(v.NonQuorums, signers)
	}
}

func formatSeats(seats SeatSet, seatCount int) string {
	text := slices.Repeat([]byte("0"), seatCount)
	for seat := range seats.All() {
		text[seat] = '1'
	}
	return string(text)
}

func parseSeats(text string) (seats SeatSet) {
	for seat, character := range text {
		if character == '1' {
			seats = seats.With(uint32(seat))
		}
	}
	return seats
}

// generateQuorumVectors lists every set of a small committee's seats. For a large one, it adds seats until they
// are a quorum, and lists the sets before and after the last.
func generateQuorumVectors() (vectors []quorumVector) {
	const unknownRule = 2
	random := rand.New(rand.NewPCG(0, 0))
	for _, rule := range []pb.QuorumRule{pb.QuorumRule_QUORUM_RULE_UNSPECIFIED, pb.QuorumRule_QUORUM_RULE_MARGIN} {
		for _, sizes := range [][3]int{{1, 0, 0}, {3, 0, 2}, {3, 2, 0}, {2, 1, 4}, {3, 2, 3}, {7, 5, 13}, {9, 6, 10}, {22, 15, 27}} {
			v := quorumVector{QuorumRule: rule, PrimaryCount: sizes[0], BackupCount: sizes[1], ReserveCount: sizes[2]}
			seatCount := v.countSeats()
			for seats := SeatSet(0); seatCount <= 8 && seats < 1<<seatCount; seats++ {
				v.addSigners(formatSeats(seats, seatCount))
			}
			for sample := 0; seatCount > 8 && sample < 40; sample++ {
				// The first seats come first, so that small quorums occur too.
				firstCount := v.PrimaryCount + random.IntN(seatCount-v.PrimaryCount+1)
				var seats SeatSet
				for _, seat := range slices.Concat(random.Perm(firstCount), random.Perm(seatCount)) {
					previous := seats
					if seats = seats.With(uint32(seat)); v.isSpecifiedQuorum(formatSeats(seats, seatCount)) {
						v.addSigners(formatSeats(previous, seatCount))
						v.addSigners(formatSeats(seats, seatCount))
						break
					}
				}
			}
			vectors = append(vectors, v)
		}
	}
	return append(vectors, quorumVector{QuorumRule: unknownRule, PrimaryCount: 1, BackupCount: 1, NonQuorums: []string{"10", "11"}})
}

func TestPublishedQuorumVectors(t *testing.T) {
	if *rewriteQuorumVectors {
		encoded, err := json.Marshal(generateQuorumVectors())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(quorumVectorsPath, []byte(strings.ReplaceAll(string(encoded), "},", "},\n")+"\n"), 0o644))
	}
	encoded, err := os.ReadFile(quorumVectorsPath)
	require.NoError(t, err)
	var vectors []quorumVector
	require.NoError(t, json.Unmarshal(encoded, &vectors))
	require.Equal(t, generateQuorumVectors(), vectors)
	for _, v := range vectors {
		committee := v.buildCommittee()
		for _, signers := range slices.Concat(v.Quorums, v.NonQuorums) {
			require.Equal(t, slices.Contains(v.Quorums, signers), IsQuorum(committee, parseSeats(signers)), "%v signers=%s", committee, signers)
		}
	}
}

// The counts are the odds of docs/security.md: none for eight colluders, and all for the fifteen that ten failures leave.
func TestMarginQuorumsAmongAllSetsOf25Seats(t *testing.T) {
	const seatCount, primaryCount, reserveQuorum = 25, 9, 15
	committee := quorumVector{QuorumRule: pb.QuorumRule_QUORUM_RULE_MARGIN, PrimaryCount: primaryCount, BackupCount: 6, ReserveCount: 10}.buildCommittee()
	var quorumCounts, expectedCounts [seatCount + 1]int64
	for seats := range SeatSet(1 << seatCount) {
		if IsQuorum(committee, seats) {
			quorumCounts[seats.Len()]++
		}
	}
	for size := int64(primaryCount); size <= seatCount; size++ {
		expectedCounts[size] = new(big.Int).Binomial(seatCount, size).Int64()
		if size < reserveQuorum {
			expectedCounts[size] = new(big.Int).Binomial(seatCount, size-primaryCount).Int64()
		}
	}
	require.Equal(t, expectedCounts, quorumCounts)
	require.Equal(t, reserveQuorum, ComputeReserveQuorum(committee))
}

// A client that does not know the rule therefore accepts every margin quorum.
func TestEveryMarginQuorumIsOneUnderTheEarlierRule(t *testing.T) {
	for _, v := range generateQuorumVectors() {
		v.QuorumRule = pb.QuorumRule_QUORUM_RULE_UNSPECIFIED
		for _, signers := range v.Quorums {
			require.True(t, IsQuorum(v.buildCommittee(), parseSeats(signers)), signers)
		}
	}
}

func TestSpareSeatCountIsThatOfTheWorstFailures(t *testing.T) {
	for _, v := range generateQuorumVectors() {
		committee := v.buildCommittee()
		for seats := SeatSet(0); v.countSeats() <= 8 && seats < 1<<v.countSeats(); seats++ {
			expectedCount := seats.Len()
			for failed := range seats + 1 {
				if failed&^seats == 0 && !CanCertifyRounds(committee, seats&^failed) {
					expectedCount = min(expectedCount, failed.Len()-1)
				}
			}
			require.Equal(t, expectedCount, CountSpareSeats(committee, seats), "%v seats=%b", committee, seats)
		}
	}
}
