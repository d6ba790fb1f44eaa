package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/protocol"
)

// upgradeCheckFlags belong to every command that can replace a runtime's code.
type upgradeCheckFlags struct {
	command            *cobra.Command
	allowsDataLoss     bool
	restoresFields     bool
	earlierModulePaths []string
	account            string
}

func addUpgradeCheckFlags(command *cobra.Command) *upgradeCheckFlags {
	f := &upgradeCheckFlags{command: command}
	command.Flags().BoolVar(&f.allowsDataLoss, "allow-data-loss", false, "skip the check that new code keeps every stored value")
	command.Flags().BoolVar(&f.restoresFields, "restore-fields", false,
		"accept that a field which the new code declares again gets the values that an earlier version stored")
	command.Flags().StringArrayVar(&f.earlierModulePaths, "earlier-module", nil,
		"`path` of the Go project or .wasm file of running or enacted code whose schema is unavailable or may omit tables; repeat it for each")
	command.Flags().StringVar(&f.account, "account", "",
		"`name` of the account that reads the stored rows if the check needs them (default: the home's own account)")
	return f
}

// upgradeCheck compares new code with what a runtime has stored.
type upgradeCheck struct {
	*upgradeCheckFlags
	ledger   *ledgerclient.Client
	registry *protocol.Registry
	runtime  string
}

func (c upgradeCheck) checkModule(sourcePath string, code []byte) error {
	next, err := loadModuleSchema(c.command.Context(), sourcePath, code)
	if errors.Is(err, schema.ErrAbsent) {
		return errors.New("the new module has no schema, so it could lose stored values, and every role would read everything; " +
			"pass its Go project, add the section of docs/abi.md, or pass --allow-data-loss")
	} else if err != nil {
		return err
	}
	return c.checkStoredValues(next)
}

// checkStoredValues returns an error unless the new code keeps every value that earlier code can have stored.
func (c upgradeCheck) checkStoredValues(next codeSchema) error {
	earlierSchemas, err := c.fetchEarlierSchemas()
	if err != nil {
		return err
	}
	upgrade := schema.Upgrade{Next: next.Schema, RestoresFields: c.restoresFields}
	for _, earlier := range earlierSchemas {
		if next.isDerived && !earlier.isDerived {
			return errors.New(`the new module has no schema, so it could lose stored values, and every role would read everything; ` +
				`run "maren runtime update-sdk" on its project`)
		}
		upgrade.Earlier = append(upgrade.Earlier, earlier.Schema)
	}
	checkUndeclaredRow := func(key, value []byte) error { return next.CheckRow(key, value, !next.isDerived) }
	// The SDK of protocol 1 lets a method declare a table, which a derived schema lacks.
	if slices.ContainsFunc(earlierSchemas, func(earlier codeSchema) bool { return earlier.isDerived }) {
		c.command.PrintErrln("Checking every stored row, because the earlier code has no schema")
		if err := c.checkRows("", checkUndeclaredRow); err != nil {
			return err
		}
	}
	if err := upgrade.CheckTypes(); err != nil {
		return explainDataLoss(err)
	}
	for _, prefix := range upgrade.ListNewTables() {
		c.command.PrintErrf("Checking any stored rows of table %q, because it is new\n", prefix)
		if err := c.checkRows(prefix, checkUndeclaredRow); err != nil {
			return err
		}
	}
	for _, prefix := range upgrade.ListTables() {
		c.command.PrintErrf("Checking the stored rows of table %q, because its types change\n", prefix)
		if err := c.checkRows(prefix, upgrade.CheckRow); err != nil {
			return err
		}
	}
	if err := upgrade.CheckOmittedTables(); err != nil {
		return fmt.Errorf("every other check has passed, but %w\nPass --earlier-module with the unchanged Go project of the earlier code, "+
			"or its .wasm file if it is in another language. If it declares such a table, compare the types yourself and pass --allow-data-loss", err)
	}
	return nil
}

// checkEnactedModule repeats the comparison of schemas before an upload, because other code may have been enacted
// since the proposal was written: protocol 1 supersedes no proposal. It reads no rows, so that anyone can upload.
func (c upgradeCheck) checkEnactedModule(code []byte) error {
	next, err := schema.LoadModule(code)
	if errors.Is(err, schema.ErrAbsent) {
		return nil
	} else if err != nil {
		return err
	}
	descriptors, err := c.listEarlierCode()
	if err != nil {
		return err
	}
	// The last descriptor is the enacted one.
	for _, descriptor := range descriptors[:len(descriptors)-1] {
		earlier, err := modules.FetchSchema(c.command.Context(), c.registry, descriptor)
		if err != nil {
			c.command.PrintErrf("Only the proposal was checked against wasm_hash=%x: %v\n", descriptor.GetWasmHash(), err)
		} else if err := schema.CheckUpgrade(earlier, next); err != nil {
			return explainDataLoss(err)
		}
	}
	return nil
}

func (c upgradeCheck) checkRows(prefix string, checkRow func(key, value []byte) error) error {
	opened, err := OpenHome(c.command)
	if err != nil {
		return err
	}
	reader := getAccountKey(opened, c.account)
	networkClient, err := client.New(opened.Genesis, client.Options{})
	if err != nil {
		return err
	}
	defer networkClient.Close()
	var loss error
	query := client.PrefixQuery{Runtime: c.runtime, Prefix: prefix}
	err = networkClient.ScanPrefix(c.command.Context(), reader, query, func(page *client.Page) error {
		for _, entry := range page.Entries {
			if loss = checkRow([]byte(entry.Key), entry.Value); loss != nil {
				return loss
			}
		}
		return nil
	})
	switch {
	case loss != nil:
		return explainDataLoss(loss)
	case err != nil:
		return fmt.Errorf("read the stored rows, which needs an --account that may read them all within --timeout: %w", err)
	}
	return nil
}

func explainDataLoss(cause error) error {
	if errors.Is(cause, schema.ErrRestoresField) {
		return fmt.Errorf("the new module would read outdated values:\n%w\n"+
			"Choose another name, or pass --restore-fields if those values are intended", cause)
	}
	return fmt.Errorf("the new module would lose stored values:\n%w\n"+
		`Keep each table declared, and convert each earlier type with sdk.Migrate, which "maren runtime update-sdk" provides`,
		cause)
}
