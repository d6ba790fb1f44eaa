package compute

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// delistingName is the file in a runtime's directory that holds a delisting as JSON.
	delistingName = "delisted"
	// deletedCopyName is the directory in data/ to which a copy is renamed, so that a crash leaves it whole or gone.
	deletedCopyName        = "deleted-runtime"
	delistingCheckInterval = time.Minute
	delistingReadTimeout   = 10 * time.Second
)

// delisting is the first proved state in which the node saw that it had left a runtime.
type delisting struct {
	Epoch     uint64    `json:"epoch"`
	BlockTime time.Time `json:"block_time"`
}

// findDelistedRetention reports whether a node's copy is due for deletion after retention. A suspension, a conviction or a
// retirement is no delisting. A node that is not registered cannot tell whether its operator is an archive host, and the hosts of
// a replaced runtime may hold rounds that its successor lacks.
func findDelistedRetention(node *pb.Node, descriptor *pb.RuntimeDescriptor, settings nodedir.ComputeConfig) (retention time.Duration, _ bool) {
	registration := node.GetRegistration()
	retention, isArchive := settings.SelectRetention(descriptor, registration.GetOperator())
	if registration == nil || retention == 0 || descriptor.Successor != nil || isArchive {
		return 0, false
	}
	return retention, !slices.Contains(descriptor.Hosts, registration.Operator) || !slices.Contains(registration.Runtimes, descriptor.Name)
}

// allowsDeletion requires a round of a later committee, which proves that a quorum of other hosts holds the state. Both
// block time and the local clock must have passed the retention.
func (d delisting) allowsDeletion(retention time.Duration, tip *pb.RoundHeader, blockTime, localTime time.Time) bool {
	deadline := d.BlockTime.Add(retention)
	return tip.GetInput().GetEpoch() > d.Epoch && !blockTime.Before(deadline) && !localTime.Before(deadline)
}

// delistedCopies keeps a deletion apart from the opening of the same runtime.
type delistedCopies struct {
	// mutex is held for a whole reconcileReplicas, and guards openRuntimes.
	mutex        sync.Mutex
	openRuntimes []string
	// checks gets a signal after each reconcileReplicas.
	checks chan struct{}
}

func (n *node) getDelistingPath(runtime string) string {
	return filepath.Join(n.Directory.GetRuntimeDirectory(runtime).Path, delistingName)
}

// cancelDelistings takes the runtimes that a proved state lets the node host. A later delisting starts the wait again.
func (n *node) cancelDelistings(runtimes []string) {
	for _, runtime := range runtimes {
		if err := configfile.Remove(n.getDelistingPath(runtime)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			n.Stop(err)
		}
	}
}

// deleteDelistedCopies runs until ctx ends. A failure only postpones a deletion.
func (n *node) deleteDelistedCopies(ctx context.Context) {
	for interval := delistingCheckInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.delistedCopies.checks:
		case <-time.After(interval):
		}
		interval = delistingCheckInterval
		err := os.RemoveAll(filepath.Join(n.Directory.DataPath, deletedCopyName))
		registry := n.Ledger.GetRegistry()
		for runtime, descriptor := range registry.Runtimes {
			retention, isDelisted := findDelistedRetention(registry.Nodes[n.Name], descriptor, n.Directory.Config.Compute)
			if !isDelisted {
				continue
			}
			if _, statErr := os.Stat(n.Directory.GetRuntimeDirectory(runtime).Path); statErr == nil {
				interval = min(interval, retention/4)
				err = errors.Join(err, n.checkDelistedCopy(ctx, runtime))
			}
		}
		if err != nil && ctx.Err() == nil {
			n.Logger.Warn("deletion of a delisted copy postponed", "error", err)
		}
	}
}

// checkDelistedCopy decides from one proved state, since the registry may still be that of the last start.
func (n *node) checkDelistedCopy(ctx context.Context, runtime string) error {
	readCtx, cancel := context.WithTimeout(ctx, delistingReadTimeout)
	defer cancel()
	rows, block, err := n.Ledger.ReadRanges(readCtx,
		protocol.NewPointRange(protocol.TableNodes.Key(n.Name)), protocol.NewPointRange(protocol.TableRuntimes.Key(runtime)),
		protocol.NewPointRange(protocol.TableTips.Key(runtime)), protocol.NewPointRange(protocol.TableSummary.Key("")))
	registry, registryErr := protocol.DecodeRegistry(rows)
	tips, tipsErr := protocol.DecodeTable[pb.RuntimeTip](protocol.TableTips, rows)
	summaries, summaryErr := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, rows)
	if err := cmp.Or(err, registryErr, tipsErr, summaryErr); err != nil {
		return err
	}
	descriptor, blockTime := registry.Runtimes[runtime], verify.GetBlockTime(block)
	retention, isDelisted := findDelistedRetention(registry.Nodes[n.Name], descriptor, n.Directory.Config.Compute)
	if block.Header.Height < n.StartHeight || !isDelisted {
		return nil
	}
	isDeleted, err := n.retireCopy(runtime, delisting{Epoch: summaries[""].GetEpoch(), BlockTime: blockTime}, func(recorded delisting) bool {
		return recorded.allowsDeletion(retention, tips[runtime].GetHeader(), blockTime, time.Now())
	})
	if !isDeleted || err != nil {
		return err
	}
	n.Logger.Info("deleting the copy of a runtime that other hosts have taken over", "runtime", runtime)
	defer n.deleteArchivedObjects(ctx, runtime)
	return os.RemoveAll(filepath.Join(n.Directory.DataPath, deletedCopyName))
}

// retireCopy records current unless the copy has a readable delisting, and otherwise renames the copy if that one isDue.
// It keeps the copy of a runtime that has halted on this node.
func (n *node) retireCopy(runtime string, current delisting, isDue func(delisting) bool) (isRenamed bool, _ error) {
	n.delistedCopies.mutex.Lock()
	defer n.delistedCopies.mutex.Unlock()
	if slices.Contains(n.delistedCopies.openRuntimes, runtime) {
		return false, nil
	}
	if _, err := os.Stat(n.Directory.GetRuntimeDirectory(runtime).GetHaltRecordPath()); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	var recorded delisting
	path := n.getDelistingPath(runtime)
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &recorded) != nil || recorded.BlockTime.IsZero() {
		content, err := json.Marshal(current)
		if err != nil {
			return false, err
		}
		return false, configfile.Write(path, content, configfile.PublicMode)
	}
	if !isDue(recorded) {
		return false, nil
	}
	return true, configfile.ReplaceDirectory(filepath.Dir(path), filepath.Join(n.Directory.DataPath, deletedCopyName))
}
