package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/wait"
)

const (
	supervisorLockFileName = "supervisor.lock"
	// DefaultStartTimeout bounds the wait for a network or a node to serve.
	DefaultStartTimeout = 5 * time.Minute
)

// Supervisor ties the nodes of a home to this process: however it exits, they stop, unless it has
// called Detach. A home has at most one. The owner calls exactly one of Stop and Detach.
type Supervisor struct {
	HomePath string

	temporary bool
	lock      io.Closer
	watchdog  *watchdog
	// ports keeps other devnets from selecting a new network's ports during a fault that stops all its nodes.
	ports PortReservation
}

// Supervise takes charge of the home at homePath, which need not exist yet.
func Supervise(homePath string) (*Supervisor, error) {
	if err := configfile.CreateDirectory(homePath); err != nil {
		return nil, err
	}
	return newSupervisor(homePath, false)
}

// SuperviseTemporary takes charge of a new, empty home that is deleted when its network stops.
func SuperviseTemporary() (*Supervisor, error) {
	homePath, err := os.MkdirTemp("", "maren-")
	if err != nil {
		return nil, err
	}
	supervisor, err := newSupervisor(homePath, true)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(homePath))
	}
	return supervisor, nil
}

func newSupervisor(homePath string, temporary bool) (*Supervisor, error) {
	lock, err := configfile.AcquireLock(filepath.Join(homePath, supervisorLockFileName))
	if locked, found := errors.AsType[*configfile.LockedError](err); found {
		return nil, fmt.Errorf("home=%s is already supervised by pid=%d; \"maren devnet start --all\" restarts its stopped nodes", homePath, locked.PID)
	} else if err != nil {
		return nil, err
	}
	started, err := startWatchdog(homePath, temporary)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start watchdog: %w", err), lock.Close())
	}
	return &Supervisor{HomePath: homePath, temporary: temporary, lock: lock, watchdog: started}, nil
}

// StartNetwork generates a network with the requested topology unless the home has one, starts
// its nodes and waits until they and every runtime serve. CheckTopology compares an existing one.
func (s *Supervisor) StartNetwork(ctx context.Context, requested Topology) (*Network, error) {
	if !hasNetwork(s.HomePath) {
		reservation, err := generateLocal(s.HomePath, requested)
		if err != nil {
			return nil, err
		}
		s.ports = *reservation
	}
	network, err := Open(s.HomePath)
	if err != nil {
		return nil, err
	}
	nodes, err := network.ListNodes()
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("home=%s is a client home: it has a genesis but no nodes", s.HomePath)
	}
	if err := StartNodes(ctx, nodes); err != nil {
		return nil, err
	}
	return network, runWhileAlive(ctx, nodes, network.WaitUntilServing)
}

// WatchNodes calls report whenever a node's process has exited or started, until ctx ends. It
// restarts nothing, so that injected faults last.
func (s *Supervisor) WatchNodes(ctx context.Context, report func(node Node, running bool)) error {
	stopped := map[string]bool{}
	err := wait.Until(ctx, time.Second, func() (bool, error) {
		nodes, err := listNodes(s.HomePath)
		for _, node := range nodes {
			running, err := node.IsRunning()
			if err != nil {
				return false, err
			}
			if running == stopped[node.Name] {
				stopped[node.Name] = !running
				report(node, running)
			}
		}
		return false, err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// Detach leaves the nodes running.
func (s *Supervisor) Detach() error {
	s.ports.Release()
	return errors.Join(s.watchdog.disarm(), s.lock.Close())
}

// Stop stops every node, and deletes a temporary home.
func (s *Supervisor) Stop() error {
	err := errors.Join(stopAllProcesses(s.HomePath), s.Detach())
	if err != nil || !s.temporary {
		return err
	}
	return os.RemoveAll(s.HomePath)
}

// StopNetwork stops the home's nodes and the other process that supervises them, if there is one.
func StopNetwork(homePath string) error {
	if _, err := os.Stat(filepath.Join(homePath, nodesDirectoryName)); err != nil {
		return fmt.Errorf("home=%s holds no devnet: %w", homePath, err)
	}
	lockPath := filepath.Join(homePath, supervisorLockFileName)
	if _, err := signalLockOwner(lockPath, syscall.SIGTERM, syscall.SIGCONT); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), shutdownTimeout+transitionTimeout, errors.New("the supervisor did not exit after SIGTERM"))
	defer cancel()
	supervisorErr := wait.Until(ctx, processPollInterval, func() (bool, error) {
		pid, err := configfile.FindLockOwner(lockPath)
		return pid == 0, err
	})
	return errors.Join(supervisorErr, stopAllProcesses(homePath))
}

func stopAllProcesses(homePath string) error {
	nodes, err := listNodes(homePath)
	if err != nil {
		return err
	}
	if _, err := os.Stat(locateExplorer(homePath).Path); err == nil {
		nodes = append(nodes, locateExplorer(homePath))
	}
	return ApplyToNodes(nodes, Node.Stop)
}

func hasNetwork(homePath string) bool {
	_, err := os.Stat(filepath.Join(homePath, configfile.GenesisFileName))
	return !errors.Is(err, fs.ErrNotExist)
}
