package attestation_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// newDistantCollector delays each seat's answer by the result of drawDelay, whose calls do not overlap.
func (c *committee) newDistantCollector(drawDelay func(seat int) time.Duration) *attestation.Collector {
	var mutex sync.Mutex
	allSeats := protocol.SeatSet(1)<<len(c.seats) - 1
	return c.newCollector(allSeats, func(_ *committee, seat int, response *pb.AttestReadsResponse) *pb.AttestReadsResponse {
		mutex.Lock()
		delay := drawDelay(seat)
		mutex.Unlock()
		time.Sleep(delay)
		return response
	})
}

// readAtRate returns the sorted latencies of reads with random intervals.
func (c *committee) readAtRate(collector *attestation.Collector, readCount int, meanInterval time.Duration) []time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	latencies := make([]time.Duration, readCount)
	var readers sync.WaitGroup
	for index := range readCount {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval)))
		read, err := c.evaluateRead(c.north, selectKey("claim/north/c1"))
		require.NoError(c.t, err)
		readers.Go(func() {
			startTime := time.Now()
			_, err := collector.Collect(c.t.Context(), read)
			assert.NoError(c.t, err)
			latencies[index] = time.Since(startTime)
		})
	}
	readers.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestBusyMachinesInFourSitesCauseFewRequests(t *testing.T) {
	const readCount, seatsPerRead = 500, primaryCount + 1
	for meanInterval, maxRequestsPerRead := range map[time.Duration]float64{
		200 * time.Millisecond: 1.2 * seatsPerRead,
		15 * time.Millisecond:  0.6 * seatsPerRead,
	} {
		runInVirtualTime(t, meanInterval.String(), func(t *testing.T, _ *committee) {
			c := newCommitteeOfHosts(t, 25)
			var sources [25]*rand.Rand
			for seat := range sources {
				sources[seat] = rand.New(rand.NewPCG(3, uint64(seat)))
			}
			latencies := c.readAtRate(c.newDistantCollector(func(seat int) time.Duration {
				roundTrip := time.Duration(min(seat%4, 1)) * 30 * time.Millisecond
				return roundTrip + time.Duration(sources[seat].ExpFloat64()*float64(8*time.Millisecond))
			}), readCount, meanInterval)
			requestsPerRead := float64(c.requestCount.Load()) / readCount
			t.Logf("requests_per_read=%.1f queries_per_read=%.1f p50=%v p99=%v",
				requestsPerRead, float64(c.queryCount.Load())/readCount, latencies[readCount/2], latencies[readCount*99/100])
			require.Less(t, requestsPerRead, maxRequestsPerRead)
		})
	}
}

func TestSeatThatIsAlwaysLateDelaysThreeReads(t *testing.T) {
	runInVirtualTime(t, "a primary", func(t *testing.T, _ *committee) {
		c := newCommitteeOfHosts(t, 25)
		collector := c.newDistantCollector(func(seat int) time.Duration {
			if seat == 1 {
				return 100 * time.Millisecond
			}
			return time.Millisecond
		})
		latencies := c.readAtRate(collector, 50, 300*time.Millisecond)
		require.Less(t, latencies[len(latencies)-4], 10*time.Millisecond)
	})
}

func TestConsecutiveReadsOfOneClientWaitForNoBatch(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	runInVirtualTime(t, "distant seats", func(t *testing.T, c *committee) {
		collector := c.newDistantCollector(func(int) time.Duration { return roundTrip })
		for range 50 {
			read, startTime := c.readOwnClaims(), time.Now()
			_, err := collector.Collect(t.Context(), read)
			require.NoError(t, err)
			require.Equal(t, roundTrip, time.Since(startTime))
		}
	})
}
