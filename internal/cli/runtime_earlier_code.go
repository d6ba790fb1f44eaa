package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/maren-ledger/maren/internal/execution/build"
	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// codeSchema describes what one version of a runtime's code stores.
type codeSchema struct {
	*schema.Schema
	// isDerived reports a module that embeds no schema, whose types come from its Go project.
	isDerived bool
}

// loadModuleSchema returns schema.ErrAbsent only for a .wasm file.
func loadModuleSchema(ctx context.Context, sourcePath string, code []byte) (codeSchema, error) {
	embedded, err := schema.LoadModule(code)
	info, statErr := os.Stat(sourcePath)
	isProject := statErr == nil && info.IsDir()
	if err == nil && embedded.MayOmitTables {
		embedded.MayOmitTables = build.UsesSDK(code) && (!isProject || build.CheckTableDeclarations(ctx, sourcePath) != nil)
	}
	if !errors.Is(err, schema.ErrAbsent) || !isProject {
		return codeSchema{Schema: embedded}, err
	}
	derived, err := build.DeriveSchema(ctx, sourcePath)
	if err != nil {
		return codeSchema{}, fmt.Errorf("the types of project=%s are unknown, so the upgrade needs --allow-data-loss: %w", sourcePath, err)
	}
	derived.MarkDiscarding()
	return codeSchema{derived, true}, nil
}

func hasSameCode(left, right *pb.RuntimeDescriptor) bool {
	return left.GetBuiltin() == right.GetBuiltin() && bytes.Equal(left.GetWasmHash(), right.GetWasmHash())
}

// listEarlierCode returns the descriptor in force, and then those that can take effect before this upgrade does.
// That includes the registered one even if no host has its module, since anyone can upload it at any time.
func (c upgradeCheck) listEarlierCode() ([]*pb.RuntimeDescriptor, error) {
	sealed, err := ledger.ReadSealedDescriptors(c.command.Context(), c.ledger, c.runtime)
	if err != nil {
		return nil, err
	}
	return listCodeChanges(sealed.Current, sealed.Next, c.registry.Runtimes[c.runtime]), nil
}

// listCodeChanges omits the descriptors that are nil or have the code of their predecessor.
func listCodeChanges(descriptors ...*pb.RuntimeDescriptor) []*pb.RuntimeDescriptor {
	descriptors = slices.DeleteFunc(descriptors, func(descriptor *pb.RuntimeDescriptor) bool { return descriptor == nil })
	return slices.CompactFunc(descriptors, hasSameCode)
}

// fetchEarlierSchemas fails unless it finds the types of all earlier code. Stored rows cannot stand in for them:
// they show neither an empty table nor what is written between the check and the activation.
func (c upgradeCheck) fetchEarlierSchemas() (schemas []codeSchema, _ error) {
	descriptors, err := c.listEarlierCode()
	if err != nil {
		return nil, err
	}
	supplied, err := c.loadEarlierModules()
	if err != nil {
		return nil, err
	}
	for _, descriptor := range descriptors {
		earlier, found := supplied[string(descriptor.GetWasmHash())]
		if !found {
			earlier.Schema, err = modules.FetchSchema(c.command.Context(), c.registry, descriptor)
		}
		switch {
		case errors.Is(err, schema.ErrAbsent):
			return nil, fmt.Errorf("wasm_hash=%x runs before the new code and has no schema; pass --earlier-module with the unchanged "+
				"Go project that builds it, or skip the check of stored values with --allow-data-loss", descriptor.GetWasmHash())
		case err != nil:
			return nil, fmt.Errorf("wasm_hash=%x can run before the new code, and its types are unknown: %w\n"+
				"Retry once its hosts have compiled it, pass --earlier-module with its project or .wasm file, "+
				"or skip the check of stored values with --allow-data-loss", descriptor.GetWasmHash(), err)
		}
		schemas = append(schemas, earlier)
	}
	return schemas, nil
}

// loadEarlierModules returns the schemas of --earlier-module by wasm_hash.
func (c upgradeCheck) loadEarlierModules() (map[string]codeSchema, error) {
	ctx, schemas := c.command.Context(), map[string]codeSchema{}
	for _, path := range c.earlierModulePaths {
		code, err := readModule(ctx, path)
		if err != nil {
			return nil, fmt.Errorf("--earlier-module=%s: %w", path, err)
		}
		hash := c.ledger.LightClient().Chain().Hash(protocol.DomainWasm, code)
		if schemas[string(hash[:])], err = loadModuleSchema(ctx, path, code); err != nil {
			return nil, fmt.Errorf("--earlier-module=%s: %w", path, err)
		}
		c.command.PrintErrf("--earlier-module=%s has wasm_hash=%s\n", path, hash)
	}
	return schemas, nil
}
