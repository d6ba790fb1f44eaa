//go:build unix

package main

import (
	"context"
	"fmt"
	"math"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/home"
)

const (
	transactionTimeout = 30 * time.Second
	loadReportInterval = 10 * time.Second
)

func newLoadCommand(state *fixture.State) *cobra.Command {
	command := &cobra.Command{Use: "load HOME", Short: "Send kv puts in an open loop until SIGTERM, and print their latency", Args: cobra.ExactArgs(1)}
	rate := command.Flags().Int("rate", 2000, "transactions per second")
	warmUp := command.Flags().Duration("warm-up", 20*time.Second, "initial period that the total omits")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := home.Open(arguments[0])
		if err != nil {
			return err
		}
		sender, err := client.New(network.Genesis, client.Options{})
		if err != nil {
			return err
		}
		defer sender.Close()
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGTERM, syscall.SIGINT)
		defer stop()
		account, traffic := network.GetDefaultAccountKey(), state.NewTraffic(uint64(time.Now().UnixNano()), 50)
		results := runOpenLoop(ctx, *rate, func() func(context.Context) bool {
			key, value := traffic.DrawWrite()
			call := client.Call{Runtime: runtimeName, Method: "put", Args: fmt.Appendf(nil, `{"key":%q,"value":%s}`, key[1:], value)}
			return func(ctx context.Context) bool {
				result, err := sender.ExecuteCall(ctx, account, call)
				return err == nil && result.Outcome.Error == ""
			}
		})
		printLoadReport(results, *rate, *warmUp)
		return nil
	}
	return command
}

const failedLatency = time.Duration(math.MaxInt64)

// runOpenLoop returns the latency of each request from its scheduled time.
func runOpenLoop(ctx context.Context, rate int, prepare func() (send func(context.Context) bool)) (results latencies) {
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for index, startTime := 0, time.Now(); ctx.Err() == nil; index++ {
		scheduledTime, send := startTime.Add(time.Duration(index)*time.Second/time.Duration(rate)), prepare()
		time.Sleep(time.Until(scheduledTime))
		mutex.Lock()
		results = append(results, failedLatency)
		mutex.Unlock()
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), transactionTimeout)
			defer cancel()
			if send(ctx) {
				mutex.Lock()
				defer mutex.Unlock()
				results[index] = time.Since(scheduledTime)
			}
		})
	}
	requests.Wait()
	return results
}

func printLoadReport(results latencies, rate int, warmUp time.Duration) {
	intervalCount := rate * int(loadReportInterval.Seconds())
	for start := 0; start < len(results); start += intervalCount {
		fmt.Printf("from %ds: %v\n", start/rate, results[start:min(start+intervalCount, len(results))])
	}
	measured, failedCount := results[min(rate*int(warmUp.Seconds()), len(results)):], 0
	for _, latency := range measured {
		if latency == failedLatency {
			failedCount++
		}
	}
	fmt.Printf("load: transaction_count=%d failed_count=%d %v\n", len(measured), failedCount, measured)
}
