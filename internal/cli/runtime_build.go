package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/execution/build"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/protocol"
)

func newRuntimeNewCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "new DIRECTORY",
		Short:   "Create a Go module with an example runtime and its test",
		Example: "  maren runtime new visits",
		Args:    RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := build.CreateProject(command.Context(), arguments[0]); err != nil {
				return err
			}
			name, err := deriveRuntimeName(arguments[0])
			fmt.Fprintf(command.OutOrStdout(), "Created %s. With a network running:\n  maren runtime deploy %s\n  maren tx %s add '{\"counter\":\"a\",\"amount\":1}'\n",
				filepath.Join(arguments[0], "main.go"), arguments[0], name)
			return err
		},
	}
}

func newRuntimeUpdateSDKCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "update-sdk [DIRECTORY]",
		Short:   "Replace a project's copy of the SDK, in third_party/maren/sdk, with this release's",
		Example: "  maren runtime update-sdk visits",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := build.UpdateSDK(getSourcePath(arguments)); err != nil {
				return err
			}
			printLines(command, "Updated the SDK. Only auditor and admin will read the tables and events that lack sdk.ReadableBy.")
			return nil
		},
	}
}

func newRuntimeBuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "build [DIRECTORY]",
		Short:   "Build a runtime reproducibly, check the module and print its hashes",
		Example: "  maren runtime build visits",
		Args:    cobra.MaximumNArgs(1),
	}
	outputPath := command.Flags().String("output", "", "`file` to write (default NAME.wasm)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := getSourcePath(arguments)
		name, nameErr := deriveRuntimeName(path)
		code, err := loadModule(command.Context(), path)
		if err := errors.Join(nameErr, err); err != nil {
			return err
		}
		report := struct {
			File      string `json:"file"`
			SizeBytes int    `json:"size_bytes"`
			SHA256    string `json:"sha256"`
			WasmHash  string `json:"wasm_hash,omitempty"`
		}{File: cmp.Or(*outputPath, name+".wasm"), SizeBytes: len(code), SHA256: fmt.Sprintf("%x", sha256.Sum256(code))}
		// A wasm_hash is bound to a chain, and a build needs none.
		if homePath, err := ResolveHomePath(command); err == nil {
			if genesis, err := home.ReadGenesis(homePath); err == nil {
				report.WasmHash = protocol.NewChain(genesis.ChainId).Hash(protocol.DomainWasm, code).String()
			}
		}
		if err := configfile.Write(report.File, code, configfile.PublicMode); err != nil {
			return err
		}
		return PrintReport(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "file\t%s\nsize_bytes\t%d\nsha256\t%s\nwasm_hash\t%s\n",
				report.File, report.SizeBytes, report.SHA256, cmp.Or(report.WasmHash, "unknown, because the home has no genesis file"))
		})
	}
	return AddJSONFlag(command)
}

func getSourcePath(arguments []string) string { return append(arguments, ".")[0] }

func deriveRuntimeName(path string) (string, error) {
	absolute, err := configfile.GetAbsolutePath(path)
	return strings.TrimSuffix(filepath.Base(absolute), ".wasm"), err
}

// readModule builds a directory or reads a file.
func readModule(ctx context.Context, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return build.Build(ctx, path)
	}
	if err := protocol.CheckSize("module", int(info.Size()), protocol.MaxWasmBytes); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// loadModule reads a module, and then loads it exactly as a node would.
func loadModule(ctx context.Context, path string) ([]byte, error) {
	code, err := readModule(ctx, path)
	if err == nil {
		err = execution.CheckModule(ctx, code)
	}
	if err == nil {
		_, err = scopes.LoadModule(code)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return code, nil
}
