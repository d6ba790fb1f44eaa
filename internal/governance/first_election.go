package governance

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// shownCoalitionCount is the number of coalition sizes, from the smallest dangerous one, whose odds a voter sees.
const shownCoalitionCount = 3

// describeFirstElection shows what min_ready_hosts risks. It returns no lines for a descriptor that
// protocol 1 accepts, or whose sizes are invalid.
func describeFirstElection(descriptor *pb.RuntimeDescriptor, indent string) []string {
	quorum := int(descriptor.PrimarySize)
	seatCount := quorum + int(descriptor.BackupSize)
	if descriptor.EngineVersion == 0 || quorum == 0 || seatCount > protocol.MaxCommitteeSeats {
		return nil
	}
	readyCount := ledger.GetMinReadyHosts(descriptor)
	var odds []string
	for size := quorum; size < quorum+shownCoalitionCount && size <= readyCount; size++ {
		probability := computeQuorumProbability(readyCount, min(seatCount, readyCount), quorum, size)
		if descriptor.EngineVersion >= protocol.MinMarginQuorumVersion {
			probability = computeMarginProbability(readyCount, len(descriptor.Hosts), GetCommitteeSize(descriptor), size)
		}
		odds = append(odds, fmt.Sprintf("%.3g%% for %d", 100*probability, size))
	}
	return []string{
		fmt.Sprintf("%sfirst election once all %d hosts are ready, or min_ready_hosts=%d after ready_wait_ms=%d",
			indent, len(descriptor.Hosts), readyCount, ledger.GetReadyWaitMs(descriptor)),
		fmt.Sprintf("%sodds that colluding members among %d ready hosts win a quorum, ignoring regions: %s",
			indent, readyCount, strings.Join(odds, ", ")),
	}
}

// computeQuorumProbability returns the upper tail of the hypergeometric distribution.
func computeQuorumProbability(candidateCount, seatCount, quorum, coalitionSize int) float64 {
	winningCount := new(big.Int)
	for won := quorum; won <= min(seatCount, coalitionSize); won++ {
		count := countSubsets(coalitionSize, won)
		count.Mul(count, countSubsets(candidateCount-coalitionSize, seatCount-won))
		winningCount.Add(winningCount, count)
	}
	probability, _ := new(big.Rat).SetFrac(winningCount, countSubsets(candidateCount, seatCount)).Float64()
	return probability
}

// computeMarginProbability returns the odds of a margin quorum among uniformly ranked candidates. By the reflection
// principle, as many rankings reach the margin as there are of a coalition that is smaller by the margin.
// That is an upper bound if the coalition exceeds the primaries by more than the backups.
func computeMarginProbability(candidateCount, hostCount int, sizes CommitteeSize, coalitionSize int) float64 {
	seatCount := min(hostCount, protocol.MaxCommitteeSeats)
	hasReserveQuorum := coalitionSize*min(sizes.CountSeats(), seatCount) >= seatCount*sizes.Primary
	if hasReserveQuorum || 2*coalitionSize-candidateCount >= sizes.Primary {
		return 1
	}
	winningCount := countSubsets(candidateCount, coalitionSize-sizes.Primary)
	probability, _ := new(big.Rat).SetFrac(winningCount, countSubsets(candidateCount, coalitionSize)).Float64()
	return probability
}

func countSubsets(total, chosen int) *big.Int {
	return new(big.Int).Binomial(int64(total), int64(chosen))
}
