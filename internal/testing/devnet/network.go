package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/internal/config/home"
)

const (
	nodesDirectoryName = "nodes"
	// traceHeaderFileName holds the header of the trace with which the network was generated.
	traceHeaderFileName = "trace-header.jsonl"
)

// Network is a home with the nodes that run on this machine. A client home has none.
type Network struct {
	*home.Home
}

// Open reads the network in an existing home.
func Open(homePath string) (*Network, error) {
	opened, err := home.Open(homePath)
	if err != nil {
		return nil, err
	}
	return &Network{opened}, nil
}

// ListNodes returns the node directories that the home holds now.
func (n *Network) ListNodes() ([]Node, error) { return listNodes(n.Path) }

// SelectNodes returns the named nodes, each once.
func (n *Network) SelectNodes(names []string) ([]Node, error) {
	nodes, err := n.ListNodes()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !containsNode(nodes, name) {
			return nil, fmt.Errorf("node=%.80q does not exist in %s", name, filepath.Join(n.Path, nodesDirectoryName))
		}
	}
	return slices.DeleteFunc(nodes, func(node Node) bool { return !slices.Contains(names, node.Name) }), nil
}

// IsStopped reports whether the home holds nodes and none of them runs.
func IsStopped(homePath string) bool {
	nodes, err := listNodes(homePath)
	return err == nil && len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node Node) bool {
		running, err := node.IsRunning()
		return running || err != nil
	})
}

// StartNodes starts those of nodes that are stopped, resumes those that are paused, and waits
// until all accept connections. If one fails, it stops those that it started.
func StartNodes(ctx context.Context, nodes []Node) (err error) {
	var started []Node
	defer func() {
		if err != nil {
			err = errors.Join(err, ApplyToNodes(started, Node.Stop))
		}
	}()
	for _, node := range nodes {
		spawned, err := node.spawn()
		if spawned {
			started = append(started, node)
		} else if err == nil {
			err = node.Resume()
		}
		if err != nil {
			return fmt.Errorf("start node=%s: %w", node.Name, err)
		}
	}
	return waitForNodes(ctx, nodes, checkListening)
}

// RestartNodes shuts down and starts one node after another, and waits until each is ready.
func RestartNodes(ctx context.Context, nodes []Node) error {
	for _, node := range nodes {
		if err := node.Stop(); err != nil {
			return err
		}
		if _, err := node.spawn(); err != nil {
			return fmt.Errorf("start node=%s: %w", node.Name, err)
		}
		if err := WaitUntilReady(ctx, []Node{node}); err != nil {
			return err
		}
	}
	return nil
}

// ApplyToNodes calls action on all nodes concurrently and returns every error.
func ApplyToNodes(nodes []Node, action func(Node) error) error {
	var group sync.WaitGroup
	errs := make([]error, len(nodes))
	for index, node := range nodes {
		group.Go(func() { errs[index] = action(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}

// listNodes reads no other file of the home, so that a damaged home can still be stopped.
func listNodes(homePath string) ([]Node, error) {
	entries, err := os.ReadDir(filepath.Join(homePath, nodesDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var nodes []Node
	for _, entry := range entries {
		if entry.IsDir() {
			nodes = append(nodes, locateNode(homePath, entry.Name()))
		}
	}
	return nodes, nil
}

func locateNode(homePath, name string) Node {
	return Node{Name: name, Path: filepath.Join(homePath, nodesDirectoryName, name)}
}

func containsNode(nodes []Node, name string) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == name })
}
