package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/storage/backup"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// workDirectorySuffix names the temporary directory beside an initial state.
const workDirectorySuffix = ".import"

type importFlags struct {
	outputPath, verifiedPath, genesisPath, sourceGenesisPath, modulePath, builtin string
	isRowsOnly                                                                    bool
}

func newRuntimeImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import ROWS --output FILE",
		Short: "Build a runtime's initial state from JSON Lines or a backup",
		Long: `ROWS holds a line such as {"key":"a","value":1} for each row, in any order, or is a backup. "-" is standard input.` + "\n" +
			`"maren runtime deploy --initial-state FILE" starts a runtime from the result. It needs no network.`,
		Example: "  maren runtime import claims.jsonl --builtin claims --output claims.state\n" +
			"  maren runtime import claims.jsonl --verify claims.state",
		Args: RequireArguments(1),
	}
	var f importFlags
	flags := command.Flags()
	flags.StringVar(&f.outputPath, "output", "", "the `file` to write")
	flags.StringVar(&f.verifiedPath, "verify", "", "write nothing, and check that this `file` holds exactly ROWS")
	flags.StringVar(&f.modulePath, "module", "", "check the rows against the schema of the Go project or .wasm file at this `path`")
	flags.StringVar(&f.builtin, "builtin", "", "check the rows against the schema of this builtin `application`")
	flags.StringVar(&f.genesisPath, "genesis", "", "the genesis `file` of the network that will run the state (default: that of the home)")
	flags.StringVar(&f.sourceGenesisPath, "source-genesis", "", "the genesis `file` that verifies a backup of another network")
	flags.BoolVar(&f.isRowsOnly, "rows-only", false, "omit a backup's idempotency keys, for a copy that does not replace its runtime")
	command.MarkFlagsOneRequired("output", "verify")
	command.MarkFlagsMutuallyExclusive("output", "verify")
	command.MarkFlagsMutuallyExclusive("module", "builtin")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input := os.Stdin
		if arguments[0] != "-" {
			var err error
			if input, err = os.Open(arguments[0]); err != nil {
				return err
			}
			defer func() { _ = input.Close() }() // The file is only read.
		}
		bars := &stepBars{output: command.ErrOrStderr()}
		summary, err := f.importRows(command, input, bars.reportProgress)
		if bars.finishStep(); err != nil {
			return err
		}
		return PrintReport(command, summary, func(output io.Writer) {
			action := "wrote " + f.outputPath
			if f.verifiedPath != "" {
				action = "verified " + f.verifiedPath
			}
			fmt.Fprintf(output, "%s row_count=%d quota_bytes=%d root=%s\n", action, summary.RowCount, summary.QuotaBytes, summary.Root)
			if summary.Runtime != "" {
				fmt.Fprintf(output, "it is the state of a successor of runtime=%s, from restored_round=%d\n", summary.Runtime, summary.Round)
			}
		})
	}
	return AddJSONFlag(command)
}

func (f importFlags) importRows(command *cobra.Command, input *os.File, reportProgress func(backup.Progress)) (summary backup.ImportSummary, _ error) {
	genesis, err := readGenesis(command, f.genesisPath)
	if err != nil {
		return summary, err
	}
	info, err := input.Stat()
	if err != nil {
		return summary, err
	}
	options := backup.ImportOptions{
		ChainID: genesis.ChainId, SourceGenesis: genesis, InputName: input.Name(), InputBytes: info.Size(),
		WorkPath: f.outputPath + f.verifiedPath + workDirectorySuffix, ReportProgress: reportProgress, OmitsKeys: f.isRowsOnly,
	}
	if f.sourceGenesisPath != "" {
		if options.SourceGenesis, err = configfile.ReadGenesis(f.sourceGenesisPath); err != nil {
			return summary, err
		}
	}
	if options.Schema, err = f.loadSchema(command); err != nil {
		return summary, err
	}
	if f.verifiedPath != "" {
		return verifyInitialState(command, genesis, input, f.verifiedPath, options)
	}
	if err := checkOutputDiffers(input, f.outputPath, "ROWS"); err != nil {
		return summary, err
	}
	err = configfile.WriteStream(f.outputPath, configfile.SecretMode, func(output io.Writer) (err error) {
		if err := backup.CheckImportTarget(f.outputPath); err != nil {
			return err
		}
		summary, err = backup.Import(command.Context(), input, output, options)
		return err
	})
	return summary, err
}

func (f importFlags) loadSchema(command *cobra.Command) (*schema.Schema, error) {
	if f.builtin != "" {
		return schema.LoadBuiltin(f.builtin)
	} else if f.modulePath == "" {
		return nil, nil
	}
	code, err := loadModule(command.Context(), f.modulePath)
	if err != nil {
		return nil, err
	}
	return schema.LoadModule(code)
}

// verifyInitialState rebuilds the root of the file at path from input.
func verifyInitialState(command *cobra.Command, genesis *pb.Genesis, input io.Reader, path string, options backup.ImportOptions) (_ backup.ImportSummary, err error) {
	state, err := backup.OpenInitialState(genesis, path)
	if err != nil {
		return backup.ImportSummary{}, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	options.Salt, options.OmitsKeys = state.Salt, state.Predecessor.Runtime == ""
	rebuilt, err := backup.Import(command.Context(), input, nil, options)
	if err != nil {
		return rebuilt, err
	}
	stored, err := state.CheckRows(command.Context(), nil, options.ReportProgress)
	if err == nil && stored.Predecessor != rebuilt.Predecessor {
		err = fmt.Errorf("%s is from round=%d of runtime=%.64q, but %s is no backup of that round", path, stored.Round, stored.Runtime, options.InputName)
	} else if err == nil && stored != rebuilt {
		err = fmt.Errorf(`%s has row_count=%d and root=%s, but %s gives row_count=%d and root=%s; "maren runtime export-backup" lists the former's rows`,
			path, stored.RowCount, stored.Root, options.InputName, rebuilt.RowCount, rebuilt.Root)
	}
	return rebuilt, err
}

// stepBars draws one progress bar for each step of an operation.
type stepBars struct {
	output  io.Writer
	current *progressBar
}

func (b *stepBars) reportProgress(progress backup.Progress) {
	if b.current == nil || b.current.unit != progress.Step {
		b.finishStep()
		b.current = newProgressBar(b.output, progress.Step, progress.Total)
	}
	b.current.setCount(progress.Count)
}

func (b *stepBars) finishStep() {
	if b.current != nil {
		b.current.drawFinalLine()
		b.current = nil
	}
}
