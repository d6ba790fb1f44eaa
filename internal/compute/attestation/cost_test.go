package attestation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/cpuload/cpuloadtest"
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

func TestFullMachineJoinsMoreReadsButDelaysNoConsecutiveOnes(t *testing.T) {
	const readCount, roundTrip = 300, 30 * time.Millisecond
	requestCounts := map[float64]int64{}
	for _, utilization := range []float64{0.5, 1} {
		runInVirtualTime(t, fmt.Sprint("utilization=", utilization), func(t *testing.T, c *committee) {
			c.contention = cpuloadtest.NewSettledMeter(utilization)
			collector := c.newDistantCollector(func(int) time.Duration { return roundTrip })
			latencies := c.readAtRate(collector, readCount, 6*time.Millisecond)
			requestCounts[utilization] = c.requestCount.Load()
			t.Logf("request_count=%d p50=%v", requestCounts[utilization], latencies[readCount/2])
			require.LessOrEqual(t, latencies[readCount-1], 150*time.Millisecond)

			time.Sleep(time.Second)
			require.Equal(t, 10*roundTrip, c.measureConsecutiveReads(collector, 10))
		})
	}
	require.Less(t, 3*requestCounts[1], requestCounts[0.5])
}

func (c *committee) measureConsecutiveReads(collector *attestation.Collector, readCount int) time.Duration {
	startTime := time.Now()
	for range readCount {
		_, err := collector.Collect(c.t.Context(), c.readOwnClaims())
		require.NoError(c.t, err)
	}
	return time.Since(startTime)
}

func TestFullMachineWaitsTwiceAsLongBeforeItAsksFurtherSeats(t *testing.T) {
	for utilization, expected := range map[float64]time.Duration{0.5: 50 * time.Millisecond, 1: 100 * time.Millisecond} {
		runInVirtualTime(t, fmt.Sprint("utilization=", utilization), func(t *testing.T, c *committee) {
			c.contention = cpuloadtest.NewSettledMeter(utilization)
			require.Equal(t, expected, c.measureConsecutiveReads(c.newCollector(1<<1, listFaults()["silence"]), 1))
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
