//go:build unix

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/home"
	"github.com/maren-ledger/maren/internal/nodedir"
	"github.com/maren-ledger/maren/protocol"
)

func newReadsCommand(state *fixture.State) *cobra.Command {
	command := &cobra.Command{Use: "reads HOME", Short: "Read preloaded rows from one node, and print verified reads per CPU second", Args: cobra.ExactArgs(1)}
	run, flags := &readsRun{state: state}, command.Flags()
	flags.IntVar(&run.concurrency, "concurrency", 256, "reads in flight")
	flags.IntVar(&run.readCount, "reads", 100_000, "reads of each report")
	reportCount := flags.Int("reports", 4, "number of reports; the first includes filling the caches")
	node := flags.String("node", "compute-0", "`name` of the node")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := home.Open(arguments[0])
		if err != nil {
			return err
		}
		config, err := nodedir.ReadConfig(filepath.Join(network.Path, "nodes", *node))
		if err != nil {
			return err
		}
		run.account, run.metricsURL = network.GetDevelopmentKey(), "http://"+config.DebugAddress+"/metrics"
		if run.reader, err = client.New(network.Genesis, client.Options{Node: *node}); err != nil {
			return err
		}
		defer run.reader.Close()
		for index := 0; index < *reportCount && err == nil; index++ {
			err = run.measureReads(command.Context())
		}
		return err
	}
	return command
}

type readsRun struct {
	state                  *fixture.State
	concurrency, readCount int

	reader     *client.Client
	account    *protocol.PrivateKey
	metricsURL string
}

// measureReads counts all CPU time of both processes, so TLS, gRPC and following the ledger too.
func (r *readsRun) measureReads(ctx context.Context) error {
	startNodeSeconds, err := r.fetchNodeCPUSeconds()
	if err != nil {
		return err
	}
	startTime, startCPUTime := time.Now(), measureCPUTime()
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range r.concurrency {
		workers.Go(func() (err error) {
			for index := worker; index < r.readCount && err == nil; index += r.concurrency {
				err = r.checkRow(ctx, rand.Uint64N(r.state.CountRows()))
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	elapsed, clientCPUTime := time.Since(startTime), measureCPUTime()-startCPUTime
	nodeSeconds, err := r.fetchNodeCPUSeconds()
	if err != nil {
		return err
	}
	count := float64(r.readCount)
	fmt.Printf("row_count=%d %.0f reads/s; per CPU second: node=%.0f client=%.0f\n",
		r.state.CountRows(), count/elapsed.Seconds(), count/(nodeSeconds-startNodeSeconds), count/clientCPUTime.Seconds())
	return nil
}

func (r *readsRun) checkRow(ctx context.Context, index uint64) error {
	row := r.state.ListRows(index, index+1)[0]
	value, err := r.reader.ReadKey(ctx, r.account, client.KeyQuery{Runtime: runtimeName, Key: string(row.Key[1:])})
	if err == nil && !bytes.Equal(value.JSON, row.Value) {
		return fmt.Errorf("key=%s has value=%s, expected %s", row.Key[1:], value.JSON, row.Value)
	}
	return err
}

func (r *readsRun) fetchNodeCPUSeconds() (seconds float64, err error) {
	response, err := http.Get(r.metricsURL)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	_, sample, _ := bytes.Cut(metrics, []byte("\nprocess_cpu_seconds_total "))
	if _, err := fmt.Sscan(string(sample), &seconds); err != nil {
		return 0, fmt.Errorf("parse process_cpu_seconds_total of url=%s: %w", r.metricsURL, err)
	}
	return seconds, nil
}
