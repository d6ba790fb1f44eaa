// Command saturate measures the capacity of one runtime of the local devnet in $MAREN_HOME, and the CPU time of each
// role. It signs a trace's transactions in advance and verifies no receipt, so it needs a twentieth of the load
// generator's CPU time. bench/saturate.sh runs it on a new network.
package main

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
)

var (
	tracePath        = flag.String("trace", "", "trace of one runtime, whose setup has run")
	entryRole        = flag.String("entry", "proposer", "role of the host that receives the transactions: proposer, voter or other")
	maxRate          = flag.Float64("rate", 1e6, "maximum transactions per second")
	windowSize       = flag.Int("window", 24_000, "maximum unanswered transactions")
	warmUpDuration   = flag.Duration("warm-up", 4*time.Second, "initial duration that the result excludes")
	duration         = flag.Duration("duration", 6*time.Second, "duration of the measurement")
	profileDirectory = flag.String("profiles", "", "directory for a CPU profile of one node of each role")
)

func main() {
	flag.Parse()
	opened := must(home.Open(must(home.ResolvePath(""))))
	maxCount := int(*maxRate*(*warmUpDuration+*duration).Seconds()) + *windowSize
	runtimeName, transactions := signTrace(opened, maxCount)

	ledger := must(client.New(opened.Genesis, client.Options{}))
	nodes := selectNodes(opened, must(ledger.GetStatus(context.Background())).Runtimes[0])
	ledger.Close()
	entry := nodes[slices.IndexFunc(nodes, func(n node) bool { return n.role == *entryRole })]
	load := newSender(opened, entry.name, runtimeName, transactions)

	load.sendUntil(*warmUpDuration)
	waitForProfiles := startProfiles(nodes)
	start, startUsage := load.getElapsedTime(), readCPUTimes(nodes)
	load.sendUntil(*warmUpDuration + *duration)
	end, endUsage := load.getElapsedTime(), readCPUTimes(nodes)
	waitForProfiles()

	latencies := load.listLatencies(start, end)
	fmt.Printf("tx_per_second=%.0f p50=%v p99=%v refusals=%d cpu_us_per_transaction:",
		float64(len(latencies))/(end-start).Seconds(), latencies[len(latencies)/2].Round(time.Millisecond),
		latencies[len(latencies)*99/100].Round(time.Millisecond), load.refusalCount.Load())
	for index, measured := range nodes {
		fmt.Printf(" %s=%.1f", measured.role, float64((endUsage[index]-startUsage[index]).Microseconds())/float64(len(latencies)))
	}
	fmt.Println()
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
