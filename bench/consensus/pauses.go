package main

import (
	"context"
	"math/rand/v2"
	"os"
	"syscall"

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
