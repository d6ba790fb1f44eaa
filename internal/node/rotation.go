package node

import (
	"context"
	"errors"
	"time"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const keyPollInterval = 500 * time.Millisecond

var errKeysReplaced = errors.New("the ledger has put the staged keys in force")

// watchStagedKeys returns errKeysReplaced once it has promoted keys that the registry holds. It
// contacts no validator while no key is staged.
func watchStagedKeys(ctx context.Context, directory *nodedir.Directory) error {
	for len(nodedir.ListStagedKeys(directory.Path)) == 0 {
		if err := wait.Sleep(ctx, keyPollInterval); err != nil {
			return err
		}
	}
	// The client is anonymous, since validators refuse the old node key from the switch on.
	client, err := ledgerclient.New(directory.LoadEntryPoints(), ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	for ; err == nil; err = wait.Sleep(ctx, keyPollInterval) {
		registered := &pb.Node{}
		if _, err := client.ReadRow(ctx, protocol.TableNodes.Key(directory.Config.Name), registered); err != nil {
			return err
		}
		promotedCount, err := nodedir.PromoteKeys(directory.Path, registered.Registration)
		if err != nil {
			return err
		}
		if promotedCount > 0 {
			return errKeysReplaced
		}
	}
	return err
}
