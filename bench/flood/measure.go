package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const callTimeout = 20 * time.Second

// measureHonestLoad sends in an open loop, and times each call from when it was due until its receipt is verified.
func (b *benchmark) measureHonestLoad(duration time.Duration) string {
	before := b.readUsage()
	latencies := make([]time.Duration, int(duration.Seconds())**honestRate)
	var failureCount atomic.Int64
	var calls sync.WaitGroup
	startTime := time.Now()
	b.floodAnswerCount.Store(0)
	for index := range latencies {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*honestRate))
		time.Sleep(time.Until(dueTime))
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
			defer cancel()
			call := client.Call{Runtime: runtimeName, Method: "increment", Args: []byte(`{"key":"counter","delta":1}`)}
			if result, err := b.client.ExecuteCall(ctx, b.home.GetDefaultAccountKey(), call); err != nil || result.Outcome.Error != "" {
				failureCount.Add(1)
			} else {
				b.newestRound.Store(result.Round)
			}
			latencies[index] = time.Since(dueTime)
		})
	}
	time.Sleep(time.Until(startTime.Add(duration)))
	floodRate := float64(b.floodAnswerCount.Load()) / duration.Seconds()
	calls.Wait()
	after := b.readUsage()
	slices.Sort(latencies)
	cores := (after.cpuSeconds - before.cpuSeconds) / time.Since(startTime).Seconds() / float64(len(b.targets))
	return fmt.Sprintf("p50_ms=%d p99_ms=%d failures=%d flood_rate=%.1f cores=%.2f memory_mib=%.0f disk_mib=%d",
		findPercentileMs(latencies, 50), findPercentileMs(latencies, 99), failureCount.Load(), floodRate,
		cores, after.maxMemoryBytes/(1<<20), after.maxDiskBytes>>20)
}

func findPercentileMs(sorted []time.Duration, percent int) int64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)*percent/100].Milliseconds()
}

// usage describes the flooded nodes.
type usage struct {
	cpuSeconds, maxMemoryBytes float64
	maxDiskBytes               int64
}

func (b *benchmark) readUsage() (total usage) {
	for _, target := range b.targets {
		path := b.getNodePath(target)
		response := must(http.Get("http://" + must(nodedir.ReadConfig(path)).DebugAddress + "/metrics"))
		metrics := string(must(io.ReadAll(response.Body)))
		must(0, response.Body.Close())
		total.cpuSeconds += findMetric(metrics, "process_cpu_seconds_total")
		total.maxMemoryBytes = max(total.maxMemoryBytes, findMetric(metrics, "process_resident_memory_bytes"))
		total.maxDiskBytes = max(total.maxDiskBytes, measureDirectory(path))
	}
	return total
}

func (b *benchmark) getNodePath(node *pb.NodeRegistration) string {
	return filepath.Join(b.home.Path, "nodes", node.Name)
}

func findMetric(metrics, name string) float64 {
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return must(strconv.ParseFloat(value, 64))
}

func measureDirectory(path string) (sizeBytes int64) {
	must(0, filepath.Walk(path, func(_ string, info fs.FileInfo, err error) error {
		// The node deletes files meanwhile.
		if err == nil {
			sizeBytes += info.Size()
		}
		return nil
	}))
	return sizeBytes
}
