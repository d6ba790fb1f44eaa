package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/fault"
)

const (
	withholdingValidator = "validator-1"
	maxProfileSeconds    = 20
	startTimeout         = 5 * time.Minute
)

// serveRuns is a host's part of the series.
func (m *machine) serveRuns(ctx context.Context, runs []run, serveRun func(context.Context, *run) error) error {
	for index := range runs {
		if err := serveRun(ctx, &runs[index]); err != nil {
			return fmt.Errorf("run=%s: %w", runs[index].Name, err)
		}
	}
	return nil
}

// serveRun keeps the nodes' logs and data if it fails.
func (m *machine) serveRun(ctx context.Context, r *run) error {
	homePath, err := m.downloadHome(ctx, r, *self)
	if err != nil {
		return err
	}
	nodes, err := listNodes(homePath)
	if err != nil {
		return err
	}
	record, err := m.runNodes(ctx, r, homePath, nodes)
	return m.finishRun(ctx, r, nodes, record, err)
}

func listNodes(homePath string) ([]devnet.Node, error) {
	network, err := devnet.Open(homePath)
	if err != nil {
		return nil, err
	}
	return network.ListNodes()
}

// finishRun inspects the nodes after the audit unless runErr is set, kills them and publishes the record.
func (m *machine) finishRun(ctx context.Context, r *run, nodes []devnet.Node, record *machineRecord, runErr error) error {
	if runErr == nil {
		runErr = m.inspectNodes(ctx, r, nodes, record)
	}
	if err := errors.Join(runErr, devnet.ApplyToNodes(nodes, devnet.Node.Kill)); err != nil {
		return err
	}
	// The next network starts after the coordinator has this record, and so reuses no running node's port.
	return errors.Join(os.RemoveAll(r.getPrivatePath("")), m.publishValue(r, recordFile, record))
}

// downloadHome returns the path of the named home of the run's network.
func (m *machine) downloadHome(ctx context.Context, r *run, name string) (string, error) {
	archivePath := r.getPrivatePath("home.tar")
	if err := os.RemoveAll(r.getPrivatePath("")); err != nil {
		return "", err
	}
	if err := m.downloadFile(ctx, m.getCoordinator(), r, homeFile+"."+name, archivePath); err != nil {
		return "", err
	}
	return r.getPrivatePath(name), execute(ctx, "tar", "-xf", archivePath, "-C", r.getPrivatePath(""))
}

func (m *machine) runNodes(ctx context.Context, r *run, homePath string, nodes []devnet.Node) (*machineRecord, error) {
	log.Printf("run=%s: starting node_count=%d", r.Name, len(nodes))
	for _, command := range []string{"start", "ready"} {
		if err := execute(ctx, r.Binary, "devnet", command, "--all", "--home", homePath, "--timeout", startTimeout.String()); err != nil {
			return nil, err
		}
	}
	if err := m.publishValue(r, startedFile, true); err != nil {
		return nil, err
	}
	// The faults begin once all nodes are ready, which a convicted one would never be.
	if err := m.waitForCoordinator(ctx, r, servingFile); err != nil {
		return nil, err
	}
	if err := setFaults(ctx, r, homePath, nodes); err != nil {
		return nil, err
	}
	record, startTime, err := m.newRecord(ctx, r)
	if err != nil {
		return nil, err
	}
	var profiles errgroup.Group
	profiles.Go(func() error { return profileNodes(ctx, r, nodes, startTime, record.Files) })
	record.Usage, err = measureUsage(ctx, nodes, startTime, r.getDuration())
	return record, errors.Join(err, profiles.Wait())
}

func (m *machine) inspectNodes(ctx context.Context, r *run, nodes []devnet.Node, record *machineRecord) error {
	if err := m.waitForCoordinator(ctx, r, idleFile); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := record.inspectNode(ctx, node); err != nil {
			return err
		}
	}
	// A node logs errors once its peers on other hosts have stopped.
	if err := m.publishValue(r, inspectedFile, true); err != nil {
		return err
	}
	return m.waitForCoordinator(ctx, r, stopFile)
}

func setFaults(ctx context.Context, r *run, homePath string, nodes []devnet.Node) error {
	for _, node := range nodes {
		kind := fault.None
		if getRole(node.Name) == devnet.RoleCompute {
			kind = fault.Rotate
		} else if node.Name == withholdingValidator {
			kind = fault.WithholdReveal
		}
		if *r.Faults && kind != fault.None {
			if err := execute(ctx, r.Binary, "devnet", "fault", node.Name, string(kind), "--home", homePath); err != nil {
				return err
			}
		}
	}
	return nil
}

func getRole(nodeName string) devnet.Role {
	role, _, _ := strings.Cut(nodeName, "-")
	return devnet.Role(role)
}

// profileNodes adds the CPU profile of each of this host's profiled nodes to files.
func profileNodes(ctx context.Context, r *run, nodes []devnet.Node, startTime time.Time, files map[string][]byte) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node devnet.Node) bool { return !slices.Contains(r.ProfiledNodes, node.Name) })
	seconds := max(1, min(maxProfileSeconds, r.DurationSeconds/2))
	if err := sleepUntil(ctx, startTime.Add((r.getDuration()-time.Duration(seconds)*time.Second)/2)); err != nil {
		return err
	}
	profiles := make([][]byte, len(nodes))
	var group errgroup.Group
	for index, node := range nodes {
		group.Go(func() (err error) {
			profiles[index], err = readDebugPage(ctx, node, fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds))
			return err
		})
	}
	err := group.Wait()
	for index, node := range nodes {
		files[node.Name+".pprof"] = profiles[index]
	}
	return err
}
