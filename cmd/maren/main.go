// Command maren is the node, the client and the test-network tool of the Maren ledger.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/testcli"
)

func main() {
	if os.Getpid() == 1 {
		os.Exit(runInChildProcess())
	}
	abortOnPanic()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// The first signal starts a graceful shutdown, and the second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Execute(ctx, testcli.NewTools(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
