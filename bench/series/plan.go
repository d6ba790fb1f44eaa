package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

const (
	planFormatVersion = 1
	// minStartDelaySeconds is the time that a generator needs to skip a short setup and connect to every runtime.
	minStartDelaySeconds = 6
)

// run is one load test on a new network.
type run struct {
	Name string `toml:"name"`
	// Binary runs the nodes, and ClientBinary the trace, the load and the check.
	Binary       string `toml:"binary"`
	ClientBinary string `toml:"client_binary"`
	// NetworkFlags are for `devnet generate`, TraceFlags for `trace generate` and LoadFlags for `load`.
	NetworkFlags    string `toml:"network_flags"`
	TraceFlags      string `toml:"trace_flags"`
	LoadFlags       string `toml:"load_flags"`
	Seed            int    `toml:"seed"`
	DurationSeconds int    `toml:"duration_s"`
	// SetupFlags follow LoadFlags in the setup phase.
	SetupFlags string `toml:"setup_flags"`
	// StartDelaySeconds is the time from the announcement of the timed phase to its start.
	StartDelaySeconds int `toml:"start_delay_s"`
	// The joining hosts add their nodes one after another, during JoinSpreadSeconds from JoinAtSeconds of the timed phase.
	JoinAtSeconds     int `toml:"join_at_s"`
	JoinSpreadSeconds int `toml:"join_spread_s"`
	// Faults gives every compute node the fault `rotate`, and one validator `withhold-reveal`.
	Faults *bool `toml:"faults"`
	// ProfiledNodes are the nodes whose CPU is profiled in the middle of the run.
	ProfiledNodes []string `toml:"profiled_nodes"`
}

// readPlan returns the runs, with each omitted setting taken from the table "defaults".
func readPlan(path string) ([]run, error) {
	var plan struct {
		configfile.Header
		Defaults run   `toml:"defaults"`
		Runs     []run `toml:"run"`
	}
	if err := configfile.ReadTOML(path, planFormatVersion, &plan); err != nil {
		return nil, err
	}
	if len(plan.Runs) == 0 {
		return nil, fmt.Errorf("%s has no [[run]]", path)
	}
	for index := range plan.Runs {
		r := &plan.Runs[index]
		r.applyDefaults(plan.Defaults)
		if err := r.validate(plan.Runs[:index]); err != nil {
			return nil, fmt.Errorf("%s: run %d: %w", path, index+1, err)
		}
	}
	return plan.Runs, nil
}

func (r *run) applyDefaults(defaults run) {
	r.Binary = cmp.Or(r.Binary, defaults.Binary)
	r.ClientBinary = cmp.Or(r.ClientBinary, defaults.ClientBinary, r.Binary)
	r.NetworkFlags = cmp.Or(r.NetworkFlags, defaults.NetworkFlags)
	r.TraceFlags = cmp.Or(r.TraceFlags, defaults.TraceFlags)
	r.LoadFlags = cmp.Or(r.LoadFlags, defaults.LoadFlags)
	r.SetupFlags = cmp.Or(r.SetupFlags, defaults.SetupFlags)
	r.StartDelaySeconds = cmp.Or(r.StartDelaySeconds, defaults.StartDelaySeconds, minStartDelaySeconds)
	r.JoinAtSeconds = cmp.Or(r.JoinAtSeconds, defaults.JoinAtSeconds)
	r.JoinSpreadSeconds = cmp.Or(r.JoinSpreadSeconds, defaults.JoinSpreadSeconds)
	r.Seed = cmp.Or(r.Seed, defaults.Seed, 1)
	r.DurationSeconds = cmp.Or(r.DurationSeconds, defaults.DurationSeconds)
	r.Faults = cmp.Or(r.Faults, defaults.Faults, new(false))
	if r.ProfiledNodes == nil {
		r.ProfiledNodes = defaults.ProfiledNodes
	}
}

func (r *run) validate(earlier []run) error {
	if slices.ContainsFunc(earlier, func(other run) bool { return other.Name == r.Name }) {
		return fmt.Errorf("name=%q appears twice", r.Name)
	}
	if r.DurationSeconds < 1 {
		return fmt.Errorf("duration_s=%d is not positive", r.DurationSeconds)
	}
	if err := protocol.CheckBounds("start_delay_s", r.StartDelaySeconds, minStartDelaySeconds, 600); err != nil {
		return err
	}
	for _, binary := range []string{r.Binary, r.ClientBinary} {
		if _, err := exec.LookPath(binary); err != nil {
			return fmt.Errorf("binary: %w", err)
		}
	}
	return protocol.ValidateName("name", r.Name)
}

func (r *run) getDuration() time.Duration { return time.Duration(r.DurationSeconds) * time.Second }

func (r *run) listTraceFlags() []string {
	return append(strings.Fields(r.TraceFlags), "--seed", fmt.Sprint(r.Seed), "--duration", r.getDuration().String())
}

// getTracePath is the same for all runs with equal traces. The flags themselves can be too long for a file name.
func (r *run) getTracePath() string {
	hash := sha256.Sum256([]byte(strings.Join(r.listTraceFlags(), " ")))
	return filepath.Join(*dataDirectory, fmt.Sprintf("trace-%x.jsonl", hash[:8]))
}

// getPrivatePath returns a path that no other machine can read.
func (r *run) getPrivatePath(name string) string { return filepath.Join(*dataDirectory, r.Name, name) }

// execute runs a command with its output on this process's standard error.
func execute(ctx context.Context, binary string, arguments ...string) error {
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w", command, err)
	}
	return nil
}
