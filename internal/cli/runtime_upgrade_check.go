package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/execution/build"
	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/execution/schema"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// checkStoredValues returns an error unless the module keeps every value that earlier code can have stored.
func (r *rollout) checkStoredValues(registry *protocol.Registry, reader *protocol.PrivateKey) error {
	earlier, hasUnknownSchema, err := r.fetchEarlierSchemas(registry)
	if err != nil {
		return err
	}
	next, err := schema.LoadModule(r.code)
	switch {
	case errors.Is(err, schema.ErrAbsent) && len(earlier) > 0:
		return errors.New(`the new module has no schema, so it could lose stored values, and every role would read everything; ` +
			`run "maren runtime update-sdk" on its project`)
	case len(earlier) == 0 && !hasUnknownSchema: // No code has run.
		return nil
	case errors.Is(err, schema.ErrAbsent):
		return r.checkModuleWithoutSchema(reader)
	case err != nil:
		return err
	}
	for _, running := range earlier {
		if err := schema.CheckUpgrade(running, next); err != nil {
			return explainDataLoss(err)
		}
	}
	if hasUnknownSchema {
		return r.checkRows(reader, func(key, value []byte) error { return next.CheckRow(key, value, true) })
	}
	return nil
}

// fetchEarlierSchemas covers the code in force, and all code that can take effect before this upgrade does.
func (r *rollout) fetchEarlierSchemas(registry *protocol.Registry) (schemas []*schema.Schema, hasUnknown bool, _ error) {
	ctx := r.command.Context()
	committees := &pb.RuntimeCommittees{}
	if _, err := r.ledger.ReadRow(ctx, protocol.TableCommittees.Key(r.name), committees); err != nil {
		return nil, false, err
	}
	for _, committee := range []*pb.Committee{committees.GetCurrent(), committees.GetNext()} {
		if committee == nil {
			continue
		}
		descriptor, err := r.ledger.FetchDescriptor(ctx, committee.DescriptorHash)
		if err != nil {
			return nil, false, err
		}
		if elected, err := modules.FetchSchema(ctx, registry, descriptor); err == nil {
			schemas = append(schemas, elected)
		} else if !hasUnknown {
			r.command.PrintErrf("Checking every stored row, because the running code's types are unknown: %v\n", err)
			hasUnknown = true
		}
	}
	// Registered code that no quorum has compiled is not elected either, and must stay replaceable.
	if registered, err := modules.FetchSchema(ctx, registry, registry.Runtimes[r.name]); err == nil {
		schemas = append(schemas, registered)
	}
	return schemas, hasUnknown, nil
}

// checkModuleWithoutSchema handles a project with the SDK of protocol 1, whose writes delete unknown fields.
func (r *rollout) checkModuleWithoutSchema(reader *protocol.PrivateKey) error {
	if info, err := os.Stat(r.sourcePath); err != nil || !info.IsDir() {
		return errors.New("the new module has no schema to check the stored values against; " +
			"pass its Go project, add the section of docs/abi.md, or pass --allow-data-loss")
	}
	next, err := build.DeriveSchema(r.command.Context(), r.sourcePath)
	if err != nil {
		return fmt.Errorf("the project's schema is unknown, so only --allow-data-loss can upgrade to it: %w", err)
	}
	return r.checkRows(reader, func(key, value []byte) error { return next.CheckRow(key, value, false) })
}

func (r *rollout) checkRows(reader *protocol.PrivateKey, checkRow func(key, value []byte) error) error {
	networkClient, err := client.New(r.home.Genesis, client.Options{})
	if err != nil {
		return err
	}
	defer networkClient.Close()
	var loss error
	err = networkClient.ScanPrefix(r.command.Context(), reader, client.PrefixQuery{Runtime: r.name}, func(page *client.Page) error {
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
