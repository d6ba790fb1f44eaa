package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/wait"
)

const maxProbeResponseBytes = 4 << 10

// probe returns nil if the node with the given settings is in the expected state.
type probe func(ctx context.Context, config nodedir.Config) error

// WaitUntilReady waits until each of nodes reports that it is ready. It fails if one exits.
func WaitUntilReady(ctx context.Context, nodes []Node) error {
	return waitForNodes(ctx, nodes, checkReady)
}

// AreReady asks each of nodes once. WaitUntilReady does not return to a node that has been ready.
func AreReady(ctx context.Context, nodes []Node) bool {
	return !slices.ContainsFunc(nodes, func(node Node) bool {
		config, err := nodedir.ReadConfig(node.Path)
		return err != nil || checkReady(ctx, config) != nil
	})
}

func waitForNodes(ctx context.Context, nodes []Node, check probe) error {
	return runWhileAlive(ctx, nodes, func(ctx context.Context) error {
		for _, node := range nodes {
			config, err := nodedir.ReadConfig(node.Path)
			if err != nil {
				return err
			}
			if err := retryUntilSuccess(ctx, func() error { return check(ctx, config) }); err != nil {
				return fmt.Errorf("wait for node=%s, which logs to %s: %w", node.Name, node.GetLogPath(), err)
			}
		}
		return nil
	})
}

func checkListening(ctx context.Context, config nodedir.Config) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	return connection.Close()
}

func checkReady(ctx context.Context, config nodedir.Config) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+config.DebugAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return fmt.Errorf("debug_address=%q: %w", config.DebugAddress, err)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProbeResponseBytes))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s", bytes.TrimSpace(body))
	}
	return errors.Join(err, response.Body.Close())
}

// runWhileAlive calls run. If one of nodes exits first, it cancels run and reports that node's log.
func runWhileAlive(ctx context.Context, nodes []Node, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- run(ctx)
		cancel()
	}()
	var exitErr error
	_ = wait.Until(ctx, networkPollInterval, func() (bool, error) {
		exitErr = CheckRunning(nodes)
		return false, exitErr
	})
	cancel()
	if err := <-result; exitErr == nil {
		return err
	}
	return exitErr
}

// CheckRunning fails, with the end of its log, for the first of nodes that has exited.
func CheckRunning(nodes []Node) error {
	for _, node := range nodes {
		if running, err := node.IsRunning(); err != nil {
			return err
		} else if !running {
			return node.describeExit()
		}
	}
	return nil
}
