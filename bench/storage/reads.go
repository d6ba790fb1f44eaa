//go:build unix

package main

import (
	"bytes"
	"cmp"
	"errors"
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
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

func newReadsCommand(state *fixture.State) *cobra.Command {
	command := &cobra.Command{Use: "reads HOME", Short: "Measure verified reads of preloaded rows from one running node", Args: cobra.ExactArgs(1)}
	run := newReadsRun(command, state)
	node := command.Flags().String("node", "compute-0", "`name` of the node")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := home.Open(arguments[0])
		if err != nil {
			return err
		}
		config, err := nodedir.ReadConfig(filepath.Join(network.Path, "nodes", *node))
		if err != nil {
			return err
		}
		reader, err := client.New(network.Genesis, client.Options{Node: *node})
		if err != nil {
			return err
		}
		defer reader.Close()
		account := network.GetDefaultAccountKey()
		run.readValue = func(key []byte) ([]byte, error) {
			value, err := reader.ReadKey(command.Context(), account, client.KeyQuery{Runtime: runtimeName, Key: string(key[1:])})
			if err != nil {
				return nil, err
			}
			return value.JSON, nil
		}
		// These count all CPU time of both processes, so TLS, gRPC and following the ledger too.
		return run.printReports(
			counter{"node_cpu_us", func() float64 {
				seconds, err := fetchCPUSeconds("http://" + config.DebugAddress + "/metrics")
				cobra.CheckErr(err)
				return seconds * 1e6
			}},
			counter{"client_cpu_us", measureCPUMicroseconds},
		)
	}
	return command
}

func newProofsCommand(state *fixture.State) *cobra.Command {
	command := &cobra.Command{Use: "proofs DIRECTORY", Short: "Measure point proofs in a store", Args: cobra.ExactArgs(1)}
	run := newReadsRun(command, state)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		opened, err := openStore(arguments[0])
		if err != nil {
			return err
		}
		tip := opened.AcquireLatest()
		run.readValue = func(key []byte) ([]byte, error) { return proveValue(tip, key) }
		err = run.printReports(
			counter{"cpu_us", measureCPUMicroseconds},
			counter{"disk_bytes", func() float64 { return float64(measureUsage().Inblock) * 512 }},
		)
		return errors.Join(err, opened.Close())
	}
	return command
}

func proveValue(version *store.Version, key []byte) ([]byte, error) {
	proof, err := version.Prove(protocol.NewPointRange(key), 1, 0)
	if err != nil || len(proof.Rows) != 1 {
		return nil, errors.Join(fmt.Errorf("key=%s is not readable; --size-gb and --row-bytes must be those of the state", key), err)
	}
	return proof.Rows[0].Value, nil
}

func measureCPUMicroseconds() float64 { return float64(measureCPUTime().Microseconds()) }

type readsRun struct {
	state                                                *fixture.State
	concurrency, readCount, serialReadCount, reportCount int
	usesZipfKeys                                         bool
	readValue                                            func(key []byte) ([]byte, error)
}

func newReadsRun(command *cobra.Command, state *fixture.State) *readsRun {
	run, flags := &readsRun{state: state}, command.Flags()
	flags.IntVar(&run.concurrency, "concurrency", 256, "reads in flight")
	flags.IntVar(&run.readCount, "reads", 100_000, "concurrent reads of each report")
	flags.IntVar(&run.serialReadCount, "serial-reads", 5000, "further reads of each report, one at a time, for the latency")
	flags.IntVar(&run.reportCount, "reports", 4, "number of reports; the first includes filling the caches")
	flags.BoolVar(&run.usesZipfKeys, "zipf", false, "draw keys by Zipf's law instead of uniformly")
	return run
}

// counter is a cumulative cost.
type counter struct {
	name         string
	measureTotal func() float64
}

func (r *readsRun) printReports(counters ...counter) error {
	for range r.reportCount {
		var startTotals []float64
		for _, cost := range counters {
			startTotals = append(startTotals, cost.measureTotal())
		}
		startTime := time.Now()
		if _, err := r.measureReads(r.readCount, r.concurrency); err != nil {
			return err
		}
		fmt.Printf("%.0f reads/s, each", float64(r.readCount)/time.Since(startTime).Seconds())
		for index, cost := range counters {
			fmt.Printf(" %s=%.0f", cost.name, (cost.measureTotal()-startTotals[index])/float64(r.readCount))
		}
		results, err := r.measureReads(r.serialReadCount, 1)
		if err != nil {
			return err
		}
		fmt.Printf("; serial: %v\n", results)
	}
	return nil
}

// measureReads checks every value.
func (r *readsRun) measureReads(readCount, concurrency int) (latencies, error) {
	results := make(latencies, readCount)
	var workers errgroup.Group
	for worker := range concurrency {
		traffic := r.state.NewTraffic(rand.Uint64(), 0)
		drawIndex := traffic.DrawUniformIndex
		if r.usesZipfKeys {
			drawIndex = traffic.DrawZipfIndex
		}
		workers.Go(func() error {
			for index := worker; index < readCount; index += concurrency {
				rowIndex := drawIndex()
				row := r.state.ListRows(rowIndex, rowIndex+1)[0]
				startTime := time.Now()
				value, err := r.readValue(row.Key)
				if results[index] = time.Since(startTime); !bytes.Equal(value, row.Value) {
					return cmp.Or(err, fmt.Errorf("key=%s has value=%s, expected %s", row.Key[1:], value, row.Value))
				}
			}
			return nil
		})
	}
	return results, workers.Wait()
}

func fetchCPUSeconds(metricsURL string) (seconds float64, err error) {
	response, err := http.Get(metricsURL)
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
		return 0, fmt.Errorf("parse process_cpu_seconds_total of url=%s: %w", metricsURL, err)
	}
	return seconds, nil
}
