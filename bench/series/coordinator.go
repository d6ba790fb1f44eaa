package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

// coordinateRuns completes every run, and then fails if a history was not correct.
func (m *machine) coordinateRuns(ctx context.Context, runs []run) error {
	var results []*result
	var failures []error
	for index := range runs {
		r := &runs[index]
		result, err := m.coordinateRun(ctx, r)
		if err != nil {
			return fmt.Errorf("run=%s: %w", r.Name, err)
		}
		result.writeTable(os.Stdout)
		// Only the figures stay in memory.
		result.timelines = nil
		results = append(results, result)
		if err := writeFile(filepath.Join(*outputDirectory, "series.md"), func(output io.Writer) error { writeSeriesTable(output, results); return nil }); err != nil {
			return err
		}
		if !result.isCorrect() {
			failures = append(failures, fmt.Errorf("run=%s has the verdicts %s", r.Name, result.verdicts))
		}
	}
	writeSeriesTable(os.Stdout, results)
	return errors.Join(failures...)
}

func (m *machine) coordinateRun(ctx context.Context, r *run) (*result, error) {
	networkPath := filepath.Join(*dataDirectory, "network")
	if err := m.publishHomes(ctx, r, networkPath); err != nil {
		return nil, err
	}
	if _, err := collectFromHosts[bool](ctx, m, m.hosts, r, startedFile); err != nil {
		return nil, err
	}
	if err := execute(ctx, r.ClientBinary, "devnet", "wait", "--home", filepath.Join(networkPath, devnet.ClientHomeName)); err != nil {
		return nil, err
	}
	if err := m.publishValue(r, servingFile, true); err != nil {
		return nil, err
	}
	if err := m.waitForFiles(ctx, m.generators, r, preparedFile); err != nil {
		return nil, err
	}
	directory := filepath.Join(*outputDirectory, r.Name)
	startTime := time.Now().Add(time.Duration(r.StartDelaySeconds) * time.Second).Round(time.Second)
	if err := errors.Join(announceStart(directory, r, startTime), m.publishValue(r, startTimeFile, startTime)); err != nil {
		return nil, err
	}
	if err := sleepUntil(ctx, startTime.Add(r.getDuration())); err != nil {
		return nil, err
	}
	hostRecords, err := m.stopHosts(ctx, r)
	if err != nil {
		return nil, err
	}
	generatorRecords, err := downloadValues[*machineRecord](ctx, m.exchange, m.generators, r, recordFile)
	if err != nil {
		return nil, err
	}
	summaryPaths, err := saveFiles(directory, slices.Concat(hostRecords, generatorRecords))
	if err != nil {
		return nil, err
	}
	result, err := buildResult(r, startTime, hostRecords, generatorRecords, summaryPaths)
	if err != nil {
		return nil, err
	}
	result.lostHosts = slices.Clone(m.lostHosts)
	return result, saveResult(directory, result)
}

// stopHosts returns the hosts' records, once the generators no longer need the network.
func (m *machine) stopHosts(ctx context.Context, r *run) ([]*machineRecord, error) {
	if err := m.waitForFiles(ctx, m.generators, r, auditedFile); err != nil {
		return nil, err
	}
	if err := m.publishValue(r, idleFile, true); err != nil {
		return nil, err
	}
	hosts := slices.Concat(m.hosts, m.joiningHosts)
	if _, err := collectFromHosts[bool](ctx, m, hosts, r, inspectedFile); err != nil {
		return nil, err
	}
	if err := m.publishValue(r, stopFile, true); err != nil {
		return nil, err
	}
	return collectFromHosts[*machineRecord](ctx, m, hosts, r, recordFile)
}

// collectFromHosts tolerates the loss of a tenth of the hosts and of all joining ones, and asks no lost host again.
func collectFromHosts[T any](ctx context.Context, m *machine, hosts []string, r *run, name string) ([]T, error) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return slices.Contains(m.lostHosts, host) })
	values, lostHosts, err := collectValues[T](ctx, m.exchange, hosts, int64(len(m.hosts)-len(m.hosts)/10), r, name)
	m.lostHosts = append(m.lostHosts, lostHosts...)
	return values, err
}

// announceStart lets an operator schedule a fault for a given second of the run.
func announceStart(directory string, r *run, startTime time.Time) error {
	fmt.Printf("\nrun=%s starts at %s, unix_s=%d\n", r.Name, startTime.UTC().Format(time.RFC3339), startTime.Unix())
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, startTimeFile), fmt.Appendln(nil, startTime.Unix()), 0o666)
}

func (m *machine) publishHomes(ctx context.Context, r *run, networkPath string) error {
	if err := os.RemoveAll(networkPath); err != nil {
		return err
	}
	if err := execute(ctx, r.Binary, append([]string{"devnet", "generate", "--output", networkPath, "--hosts", *hostList,
		"--base-port", fmt.Sprint(*exchangePort + 1), "--trace", r.getTracePath()}, strings.Fields(r.NetworkFlags)...)...); err != nil {
		return err
	}
	for _, name := range append(slices.Clone(m.hosts), devnet.ClientHomeName) {
		archivePath := filepath.Join(networkPath, name+".tar")
		if err := execute(ctx, "tar", "-cf", archivePath, "-C", networkPath, name); err != nil {
			return err
		}
		if err := m.publishFile(r, homeFile+"."+name, archivePath); err != nil {
			return err
		}
	}
	return nil
}

func saveFiles(directory string, records []*machineRecord) (summaryPaths []string, err error) {
	for _, record := range records {
		for name, content := range record.Files {
			path := filepath.Join(directory, filepath.Base(name))
			if err := os.WriteFile(path, content, 0o666); err != nil {
				return nil, err
			}
			if filepath.Ext(path) == summaryExtension {
				summaryPaths = append(summaryPaths, path)
			}
		}
	}
	return summaryPaths, nil
}

func saveResult(directory string, result *result) error {
	return errors.Join(
		writeFile(filepath.Join(directory, "table.md"), func(output io.Writer) error { result.writeTable(output); return nil }),
		writeFile(filepath.Join(directory, "latency.svg"), result.load.WritePlot),
		writeFile(filepath.Join(directory, "load.json"), func(output io.Writer) error { return json.NewEncoder(output).Encode(result.load) }),
		writeFile(filepath.Join(directory, "stages.json"), func(output io.Writer) error { return json.NewEncoder(output).Encode(result.stages) }),
		writeFile(filepath.Join(directory, "timelines.jsonl.zst"), func(output io.Writer) error {
			compressed, err := zstd.NewWriter(output)
			if err != nil {
				return err
			}
			for _, snapshot := range result.timelines {
				err = errors.Join(err, json.NewEncoder(compressed).Encode(snapshot))
			}
			return errors.Join(err, compressed.Close())
		}))
}
