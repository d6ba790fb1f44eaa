package devnet

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/frontend/explorer"
	"github.com/maren-ledger/maren/internal/frontend/httpserver"
	"github.com/maren-ledger/maren/internal/wait"
)

const (
	explorerDirectoryName = "explorer"
	explorerURLFileName   = "url"
)

// locateExplorer returns the explorer's process, which locks a directory as a node does.
func locateExplorer(homePath string) Node {
	return Node{Name: explorerDirectoryName, Path: filepath.Join(homePath, explorerDirectoryName)}
}

// StartExplorer starts the home's explorer unless it runs, and returns its URL. It stops with the nodes.
func (s *Supervisor) StartExplorer(ctx context.Context) (string, error) {
	process := locateExplorer(s.HomePath)
	urlPath := filepath.Join(process.Path, explorerURLFileName)
	if err := configfile.CreateDirectory(process.Path); err != nil {
		return "", err
	}
	if running, err := process.IsRunning(); err != nil {
		return "", err
	} else if !running {
		if err := os.RemoveAll(urlPath); err != nil {
			return "", err
		}
		if _, err := process.spawnCommand("devnet", "explorer", s.HomePath); err != nil {
			return "", err
		}
	}
	var url []byte
	err := runWhileAlive(ctx, []Node{process}, func(ctx context.Context) error {
		return wait.Until(ctx, processPollInterval, func() (found bool, err error) {
			if url, err = os.ReadFile(urlPath); errors.Is(err, fs.ErrNotExist) {
				return false, nil
			}
			return true, err
		})
	})
	return string(url), err
}

// RunExplorer is the body of the explorer's process. It listens on a free loopback port.
func RunExplorer(ctx context.Context, homePath string, logger *slog.Logger) error {
	path := locateExplorer(homePath).Path
	lock, err := configfile.AcquireLock(nodedir.GetLockPath(path))
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	genesis, err := configfile.ReadGenesis(filepath.Join(homePath, configfile.GenesisFileName))
	if err != nil {
		return err
	}
	server, err := explorer.NewServer(genesis)
	if err != nil {
		return err
	}
	defer server.Close()
	listener, err := net.Listen("tcp", formatAddress(loopbackHost, 0))
	if err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(path, explorerURLFileName), []byte("http://"+listener.Addr().String()), 0o600); err != nil {
		return errors.Join(err, listener.Close())
	}
	return httpserver.Serve(ctx, listener, server, logger)
}
