package cli

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/execution/build"
	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// upgradeCheckFlags belong to every command that can replace a runtime's code.
type upgradeCheckFlags struct {
	command        *cobra.Command
	allowsDataLoss bool
	account        string
}

func addUpgradeCheckFlags(command *cobra.Command) *upgradeCheckFlags {
	f := &upgradeCheckFlags{command: command}
	command.Flags().BoolVar(&f.allowsDataLoss, "allow-data-loss", false, "skip the check that new code keeps every stored value")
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
	// sourcePath is empty if the new code is a builtin application.
	sourcePath string
}

func (c upgradeCheck) checkModule(sourcePath string, code []byte) error {
	c.sourcePath = sourcePath
	return c.checkStoredValues(func() (*schema.Schema, error) { return schema.LoadModule(code) })
}

// checkStoredValues returns an error unless the new code keeps every value that earlier code can have stored.
func (c upgradeCheck) checkStoredValues(loadSchema func() (*schema.Schema, error)) error {
	earlier, hasUnknownSchema, err := c.fetchEarlierSchemas()
	if err != nil {
		return err
	}
	next, err := loadSchema()
	switch {
	case errors.Is(err, schema.ErrAbsent) && len(earlier) > 0:
		return errors.New(`the new module has no schema, so it could lose stored values, and every role would read everything; ` +
			`run "maren runtime update-sdk" on its project`)
	case len(earlier) == 0 && !hasUnknownSchema: // No code has run.
		return nil
	case errors.Is(err, schema.ErrAbsent):
		return c.checkModuleWithoutSchema()
	case err != nil:
		return err
	}
	for _, running := range earlier {
		if err := schema.CheckUpgrade(running, next); err != nil {
			return explainDataLoss(err)
		}
	}
	if err := c.checkRetainedFields(earlier, next); err != nil {
		return err
	}
	if hasUnknownSchema {
		return c.checkRows("", func(key, value []byte) error { return next.CheckRow(key, value, true) })
	}
	return nil
}

// checkRetainedFields reads the tables in which next can reuse the name of a field that no earlier schema declares.
func (c upgradeCheck) checkRetainedFields(earlier []*schema.Schema, next *schema.Schema) error {
	var prefixes []string
	for _, running := range earlier {
		prefixes = append(prefixes, schema.ListExtendedTables(running, next)...)
	}
	slices.Sort(prefixes)
	checkRow := func(key, value []byte) error {
		for _, running := range earlier {
			if err := schema.CheckRetainedFields(running, next, key, value); err != nil {
				return err
			}
		}
		return nil
	}
	for _, prefix := range slices.Compact(prefixes) {
		c.command.PrintErrf("Checking the stored rows of table %q, because it gains a field or its migrations change\n", prefix)
		if err := c.checkRows(prefix, checkRow); err != nil {
			return err
		}
	}
	return nil
}

// fetchEarlierSchemas covers the code in force, and all code that can take effect before this upgrade does.
func (c upgradeCheck) fetchEarlierSchemas() (schemas []*schema.Schema, hasUnknown bool, _ error) {
	ctx := c.command.Context()
	committees := &pb.RuntimeCommittees{}
	if _, err := c.ledger.ReadRow(ctx, protocol.TableCommittees.Key(c.runtime), committees); err != nil {
		return nil, false, err
	}
	for _, committee := range []*pb.Committee{committees.GetCurrent(), committees.GetNext()} {
		if committee == nil {
			continue
		}
		descriptor, err := c.ledger.FetchDescriptor(ctx, committee.DescriptorHash)
		if err != nil {
			return nil, false, err
		}
		if elected, err := modules.FetchSchema(ctx, c.registry, descriptor); err == nil {
			schemas = append(schemas, elected)
		} else if !hasUnknown {
			c.command.PrintErrf("Checking every stored row, because the running code's types are unknown: %v\n", err)
			hasUnknown = true
		}
	}
	// Registered code that no quorum has compiled is not elected either, and must stay replaceable.
	if registered, err := modules.FetchSchema(ctx, c.registry, c.registry.Runtimes[c.runtime]); err == nil {
		schemas = append(schemas, registered)
	}
	schemas = slices.CompactFunc(schemas, func(a, b *schema.Schema) bool { return reflect.DeepEqual(a, b) })
	return schemas, hasUnknown, nil
}

// checkModuleWithoutSchema handles a project with the SDK of protocol 1, whose writes delete unknown fields.
func (c upgradeCheck) checkModuleWithoutSchema() error {
	if info, err := os.Stat(c.sourcePath); err != nil || !info.IsDir() {
		return errors.New("the new module has no schema to check the stored values against; " +
			"pass its Go project, add the section of docs/abi.md, or pass --allow-data-loss")
	}
	next, err := build.DeriveSchema(c.command.Context(), c.sourcePath)
	if err != nil {
		return fmt.Errorf("the project's schema is unknown, so only --allow-data-loss can upgrade to it: %w", err)
	}
	return c.checkRows("", func(key, value []byte) error { return next.CheckRow(key, value, false) })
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
	return fmt.Errorf("the new module would lose stored values:\n%w\n"+
		`Keep each table declared, and convert each earlier type with sdk.Migrate, which "maren runtime update-sdk" provides`,
		cause)
}
