package nodedir

import (
	"path/filepath"

	"github.com/maren-ledger/maren/protocol"
)

// ModulesDirectoryName is the optional directory in which an operator provides WebAssembly modules.
const ModulesDirectoryName = "modules"

// GetModulePath returns the file in which the directory at path provides a module.
func GetModulePath(path string, wasmHash protocol.Hash) string {
	return filepath.Join(path, ModulesDirectoryName, GetModuleFileName(wasmHash))
}

// GetModuleFileName returns the name of a module's file.
func GetModuleFileName(wasmHash protocol.Hash) string { return wasmHash.String() + ".wasm" }

// GetStoredModulesPath returns the directory in which the node itself stores the modules of a runtime.
func (d *Directory) GetStoredModulesPath(runtime string) string {
	return filepath.Join(d.DataPath, "modules", runtime)
}
