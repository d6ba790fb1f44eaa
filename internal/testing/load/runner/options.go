package runner

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

// Options describe a run. Start from DefaultOptions.
type Options struct {
	TracePath, HistoryPath string
	Shard                  trace.Shard
	// Phases selects the phases to run; empty means all.
	Phases []trace.Phase
	// StartAt is the start of the timed phase. If it is zero, the phase starts after the setup.
	StartAt time.Time
	// RequestTimeout is the time after which a request's outcome is unknown.
	RequestTimeout time.Duration
	// SetupConcurrency bounds the outstanding requests of the setup phase.
	SetupConcurrency int
	// ObservePhase, if set, is called before each selected phase, with no request outstanding.
	ObservePhase func(trace.Phase) error
}

// DefaultOptions returns the options of an unsharded run, without the paths.
func DefaultOptions() Options {
	return Options{RequestTimeout: 2 * time.Minute, SetupConcurrency: 4096}
}

// AddFlags defines the flags that set the options.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.TracePath, "trace", "", "trace `file` to read")
	flags.StringVar(&o.HistoryPath, "history", "", "history `file` to write")
	flags.Func("shard", "send only the requests of the runtimes in shard `INDEX/COUNT`, counted from 0", o.Shard.Set)
	flags.Func("phase", "run only the phases in this `list` of setup, timed and audit", o.setPhases)
	flags.Func("start-at", "start the timed phase at this `time`, in Unix seconds or RFC 3339", o.setStartTime)
	flags.DurationVar(&o.RequestTimeout, "timeout", o.RequestTimeout, "time after which a request's outcome is unknown")
	flags.IntVar(&o.SetupConcurrency, "setup-concurrency", o.SetupConcurrency, "`count` of outstanding setup requests")
}

func (o *Options) setPhases(list string) error {
	for name := range strings.SplitSeq(list, ",") {
		phase, err := trace.ParsePhase(strings.TrimSpace(name))
		if err != nil {
			return err
		}
		o.Phases = append(o.Phases, phase)
	}
	return nil
}

func (o *Options) setStartTime(text string) error {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		o.StartAt = time.Unix(seconds, 0)
		return nil
	}
	return o.StartAt.UnmarshalText([]byte(text))
}

// Validate reports the first option that is missing or out of range.
func (o *Options) Validate() error {
	switch {
	case o.TracePath == "" || o.HistoryPath == "":
		return errors.New("--trace and --history are required")
	case o.RequestTimeout <= 0:
		return fmt.Errorf("timeout=%s is not positive", o.RequestTimeout)
	case o.SetupConcurrency < 1 || o.SetupConcurrency > maxOutstandingRequests:
		return fmt.Errorf("setup_concurrency=%d is outside [1, %d]", o.SetupConcurrency, maxOutstandingRequests)
	}
	return nil
}

// GetTransactionLifetime leaves a quarter of the timeout for obtaining a proof of non-execution.
func (o *Options) GetTransactionLifetime() time.Duration {
	return min(o.RequestTimeout/4*3, protocol.MaxTransactionLifetime/2)
}

func (o *Options) hasPhase(phase trace.Phase) bool {
	return len(o.Phases) == 0 || slices.Contains(o.Phases, phase)
}
