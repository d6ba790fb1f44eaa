package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// codeCheckFlags gives "governance propose" the check of stored values that "runtime upgrade" makes.
type codeCheckFlags struct {
	*upgradeCheckFlags
	modulePaths []string
}

func addCodeCheckFlags(command *cobra.Command) *codeCheckFlags {
	f := &codeCheckFlags{upgradeCheckFlags: addUpgradeCheckFlags(command)}
	command.Flags().StringArrayVar(&f.modulePaths, "module", nil,
		"`path` of the Go project or .wasm file of a new wasm_hash in --upgrade-runtime; repeat it for each")
	return f
}

// checkAction returns an error if action replaces a runtime's code with code that would lose a stored value.
func (f *codeCheckFlags) checkAction(genesis *pb.Genesis, action *pb.GovernanceAction) error {
	next := action.GetUpgradeRuntime()
	if next == nil || f.allowsDataLoss {
		return nil
	}
	ledger, err := ledgerclient.New(genesis, ledgerclient.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	state, err := governance.FetchState(f.command.Context(), ledger, governance.NoProposals)
	if err != nil {
		return err
	}
	existing := state.Registry.Runtimes[next.Name]
	if existing == nil || hasSameCode(existing, next) {
		return nil
	}
	check := upgradeCheck{upgradeCheckFlags: f.upgradeCheckFlags, ledger: ledger, registry: state.Registry, runtime: next.Name}
	if name := next.GetBuiltin(); name != "" {
		builtin, err := schema.LoadBuiltinVersion(name, next.ApplicationVersion)
		if err != nil {
			return err
		}
		if protocol.DecodeVersion(next.ApplicationVersion) == 1 {
			builtin.MarkDiscarding()
		}
		return check.checkStoredValues(codeSchema{Schema: builtin})
	}
	for _, path := range f.modulePaths {
		code, err := loadModule(f.command.Context(), path)
		if err != nil {
			return err
		}
		if ledger.LightClient().Chain().Hash(protocol.DomainWasm, code).Equal(next.GetWasmHash()) {
			return check.checkModule(path, code)
		}
	}
	return fmt.Errorf("no --module has wasm_hash=%x; name its project or .wasm file, so that the stored values "+
		"of runtime=%s can be checked against it", next.GetWasmHash(), next.Name)
}
