package devnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/execution/build"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Engine selects how a network runs the bundled applications.
type Engine string

// The engines.
const (
	EngineBuiltin Engine = "builtin"
	EngineWasm    Engine = "wasm"
)

// Set parses a flag's value.
func (e *Engine) Set(text string) error {
	if *e = Engine(text); *e != EngineBuiltin && *e != EngineWasm {
		return fmt.Errorf("expected %s or %s", EngineBuiltin, EngineWasm)
	}
	return nil
}

func getEngine(descriptor *pb.RuntimeDescriptor) Engine {
	if descriptor.GetWasmHash() != nil {
		return EngineWasm
	}
	return EngineBuiltin
}

// buildModules replaces each runtime's builtin application with its module.
func (d *deployment) buildModules() (err error) {
	d.modules = map[string][]byte{}
	for _, descriptor := range d.genesis.Runtimes {
		application := descriptor.GetBuiltin()
		if d.modules[application] == nil {
			if d.modules[application], err = build.CompileBundled(context.Background(), application); err != nil {
				return fmt.Errorf("--engine=%s: build application=%s: %w", EngineWasm, application, err)
			}
		}
		hash := d.hashModule(d.modules[application])
		descriptor.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: hash[:]}
	}
	return nil
}

func (d *deployment) hashModule(code []byte) protocol.Hash {
	return protocol.NewChain(d.genesis.ChainId).Hash(protocol.DomainWasm, code)
}

// writeModules stores the modules once, and links each node's directory to them.
func (d *deployment) writeModules(homePath string, nodes []deployedNode) error {
	if len(d.modules) == 0 {
		return nil
	}
	if err := configfile.CreateDirectory(filepath.Join(homePath, nodedir.ModulesDirectoryName)); err != nil {
		return err
	}
	for _, code := range d.modules {
		if err := configfile.Write(nodedir.GetModulePath(homePath, d.hashModule(code)), code, configfile.PublicMode); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		link := filepath.Join(locateNode(homePath, node.config.Name).Path, nodedir.ModulesDirectoryName)
		if err := os.Symlink(filepath.Join("..", "..", nodedir.ModulesDirectoryName), link); err != nil {
			return err
		}
	}
	return nil
}
