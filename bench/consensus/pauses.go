package main

import (
	"context"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/maren-ledger/maren/internal/wait"
)

// pauseRepeatedly stops process for half of the time, as a hypervisor would, until ctx or the process ends.
func pauseRepeatedly(ctx context.Context, process *os.Process) {
	for {
		for _, signal := range []os.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			if wait.Sleep(ctx, rand.N(*maxPause)) != nil || process.Signal(signal) != nil {
				return
			}
		}
	}
}

// pauseOnce stops process for --cut. Its peers see neither messages nor closed connections.
func pauseOnce(ctx context.Context, process *os.Process) {
	const cutDelay = 2 * time.Second
	if wait.Sleep(ctx, *warmUp+cutDelay) == nil && process.Signal(syscall.SIGSTOP) == nil && wait.Sleep(ctx, *cutDuration) == nil {
		_ = process.Signal(syscall.SIGCONT) // It fails if the process has ended.
	}
}
