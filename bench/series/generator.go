package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/testing/devnet"
)

const summaryExtension = ".summary"

// generateRuns is a generator's part of the series. It generates all traces before any host is needed.
func (m *machine) generateRuns(ctx context.Context, runs []run) error {
	for _, r := range runs {
		path := r.getTracePath()
		if _, err := os.Stat(path); err == nil {
			continue
		}
		if err := execute(ctx, r.ClientBinary, append([]string{"trace", "generate", "--output", path + ".tmp"}, r.listTraceFlags()...)...); err != nil {
			return err
		}
		if err := os.Rename(path+".tmp", path); err != nil {
			return err
		}
	}
	log.Print("the traces are ready")
	group, ctx := errgroup.WithContext(ctx)
	if *self == m.getCoordinator() {
		group.Go(func() error { return m.coordinateRuns(ctx, runs) })
	}
	group.Go(func() error {
		for index := range runs {
			if err := m.generateRun(ctx, &runs[index]); err != nil {
				return fmt.Errorf("run=%s: %w", runs[index].Name, err)
			}
		}
		return nil
	})
	return group.Wait()
}

// generateRun sends one part of every runtime's requests, and checks the history of one shard of the runtimes.
func (m *machine) generateRun(ctx context.Context, r *run) error {
	homePath, err := m.downloadHome(ctx, r, devnet.ClientHomeName)
	if err != nil {
		return err
	}
	share := fmt.Sprintf("%d/%d", slices.Index(m.generators, *self), len(m.generators))
	listLoadArguments := func(phase string) []string {
		return append([]string{"load", "--home", homePath, "--trace", r.getTracePath(), "--part", share, "--phase", phase,
			"--history", r.getPrivatePath(phase)}, strings.Fields(r.LoadFlags)...)
	}
	if err := m.waitForCoordinator(ctx, r, servingFile); err != nil {
		return err
	}
	if err := execute(ctx, r.ClientBinary, append(listLoadArguments("setup"), strings.Fields(r.SetupFlags)...)...); err != nil {
		return err
	}
	if err := m.publishValue(r, preparedFile, true); err != nil {
		return err
	}
	record, startTime, err := m.newRecord(ctx, r)
	if err != nil {
		return err
	}
	if err := m.sendTimedPhase(ctx, r, listLoadArguments("timed"), startTime, record); err != nil {
		return err
	}
	historyPaths, err := m.exchangeHistories(ctx, r)
	if err != nil {
		return err
	}
	// The check reports the requests that a failed audit leaves without an answer.
	if err := execute(ctx, r.ClientBinary, listLoadArguments("audit")...); err != nil {
		log.Printf("run=%s: %v", r.Name, err)
	}
	if err := m.publishValue(r, auditedFile, true); err != nil {
		return err
	}
	summaryPath := r.getPrivatePath("summary")
	// The summary holds the verdict.
	checkErr := execute(ctx, r.ClientBinary, append([]string{"history", "check", "--trace", r.getTracePath(), "--shard", share,
		"--summary", summaryPath, "--history", r.getPrivatePath("setup"), r.getPrivatePath("audit")}, historyPaths...)...)
	if record.Files[*self+summaryExtension], err = os.ReadFile(summaryPath); err != nil {
		return errors.Join(checkErr, err)
	}
	// A history that is not correct stays for inspection.
	if checkErr == nil {
		err = os.RemoveAll(r.getPrivatePath(""))
	}
	return errors.Join(err, m.publishValue(r, recordFile, record), m.removeHistories(ctx, r))
}

func (m *machine) sendTimedPhase(ctx context.Context, r *run, arguments []string, startTime time.Time, record *machineRecord) error {
	log.Printf("run=%s: the timed phase starts at %s", r.Name, startTime.UTC().Format(time.RFC3339Nano))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		record.Usage, err = measureUsage(ctx, nil, startTime, r.getDuration())
		return err
	})
	group.Go(func() error {
		command := exec.CommandContext(ctx, r.ClientBinary, append(arguments, "--json", "--history-shards", fmt.Sprint(len(m.generators)),
			"--start-at", startTime.Format(time.RFC3339Nano))...)
		command.Stderr = os.Stderr
		output, err := command.Output()
		if err != nil {
			return fmt.Errorf("%s: %w", command, err)
		}
		var loadReport struct {
			SendLag struct {
				P99 float64 `json:"p99_ms"`
				Max float64 `json:"max_ms"`
			} `json:"send_lag"`
		}
		err = json.Unmarshal(output, &loadReport)
		record.SendLagP99Ms, record.SendLagMaxMs = loadReport.SendLag.P99, loadReport.SendLag.Max
		return err
	})
	return group.Wait()
}

// exchangeHistories returns the files of this generator's shard, once every generator has ended the timed phase.
func (m *machine) exchangeHistories(ctx context.Context, r *run) (paths []string, err error) {
	for index, generator := range m.generators {
		if err := m.publishFile(r, historyFile+"."+generator, r.getPrivatePath(fmt.Sprintf("timed.%d", index))); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, generator := range m.generators {
		path := r.getPrivatePath("timed-" + generator)
		paths = append(paths, path)
		group.Go(func() error { return m.downloadFile(ctx, generator, r, historyFile+"."+*self, path) })
	}
	return paths, group.Wait()
}

// removeHistories deletes the published histories once every generator has its copy.
func (m *machine) removeHistories(ctx context.Context, r *run) error {
	err := m.waitForFiles(ctx, m.generators, r, auditedFile)
	for _, generator := range m.generators {
		err = errors.Join(err, os.Remove(m.getPublishedPath(r, historyFile+"."+generator)))
	}
	return err
}
