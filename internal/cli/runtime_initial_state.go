package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/storage/backup"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minTransferRate extends the default timeout of a deployment with an initial state, in bytes per second of its file.
const minTransferRate = 1e6

// initialStateFlags belong to "runtime deploy".
type initialStateFlags struct {
	path, replacedRuntime string
	ignoredHosts          []string
}

func addInitialStateFlags(command *cobra.Command) *initialStateFlags {
	f := &initialStateFlags{}
	command.Flags().StringVar(&f.path, "initial-state", "",
		"start from the rows in this `file` of \"maren runtime import\"; the default --timeout grows by a second for each MB")
	command.Flags().StringVar(&f.replacedRuntime, "replace", "", "retire this lost `runtime`, whose backup the initial state is from, and take its settings")
	command.Flags().StringSliceVar(&f.ignoredHosts, "ignore-hosts", nil, "with --replace, give up the later rounds that these `members` hold")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if f.path == "" || command.Flags().Changed(TimeoutFlagName) {
			return nil
		}
		info, err := os.Stat(f.path)
		if err != nil {
			return err
		}
		return command.Flags().Set(TimeoutFlagName, (rolloutTimeout + time.Duration(info.Size()/minTransferRate)*time.Second).String())
	}
	return f
}

// openState gives the rollout its initial state, if there is one. The rollout closes it.
func (f *initialStateFlags) openState(r *rollout) (err error) {
	if f.path == "" && f.replacedRuntime != "" || f.replacedRuntime == "" && len(f.ignoredHosts) > 0 {
		return errors.New("--ignore-hosts needs --replace, and --replace needs --initial-state")
	}
	if f.path != "" {
		r.initialState, err = backup.OpenInitialState(r.home.Genesis, f.path)
	}
	return err
}

// setInitialState checks every row first, because nothing can repair a runtime's initial state.
func (r *rollout) setInitialState(descriptor *pb.RuntimeDescriptor) error {
	if r.initialState == nil {
		return nil
	}
	if version := protocol.DecodeVersion(r.state.Summary.GetProtocolVersion()); version < 4 {
		return fmt.Errorf("--initial-state needs protocol_version=4, and the network has %d", version)
	}
	rowSchema, err := r.loadSchema()
	if errors.Is(err, schema.ErrAbsent) {
		r.command.PrintErrln("The module has no schema, so the types of the rows are not checked.")
	} else if err != nil {
		return err
	}
	bars := &stepBars{output: r.command.ErrOrStderr()}
	summary, err := r.initialState.CheckRows(r.command.Context(), rowSchema, bars.reportProgress)
	if bars.finishStep(); err != nil {
		return err
	}
	if quotaBytes := cmp.Or(descriptor.StateQuotaBytes, protocol.DefaultStateQuotaBytes); summary.QuotaBytes > quotaBytes {
		return fmt.Errorf("the initial state has quota_bytes=%d, which exceeds --state-quota=%d", summary.QuotaBytes, quotaBytes)
	}
	descriptor.InitialStateRoot = r.initialState.Root[:]
	return nil
}

func (r *rollout) loadSchema() (*schema.Schema, error) {
	if r.builtin != "" {
		return schema.LoadBuiltin(r.builtin)
	}
	return schema.LoadModule(r.code)
}

// checkDeployedState lets a repeated deployment omit the file, which another member may upload.
func (r *rollout) checkDeployedState(existing *pb.RuntimeDescriptor) error {
	if r.initialState == nil || r.initialState.Root.Equal(existing.InitialStateRoot) {
		return nil
	}
	return fmt.Errorf("runtime=%s exists with initial_state_root=%q, but the file has root=%s: pass the file of its proposal, or another --name",
		r.name, fmt.Sprintf("%x", existing.InitialStateRoot), r.initialState.Root)
}

func (r *rollout) uploadInitialState() error {
	if r.initialState == nil {
		return nil
	}
	bars := &stepBars{output: r.command.ErrOrStderr()}
	err := r.initialState.Upload(r.command.Context(), r.ledger, r.name, bars.reportProgress)
	if bars.finishStep(); err == nil {
		r.command.PrintErrf("Uploaded initial_state_root=%s. The runtime starts once its hosts have it.\n", r.initialState.Root)
	}
	return err
}
