package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/mirror"
	"github.com/maren-ledger/maren/protocol"
)

func newMirrorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mirror RUNTIME --database ADDRESS",
		Short: "Keep a verified copy of a runtime's rows in SQLite or PostgreSQL",
		Long: "The table \"entries\" equals one finalized round at all times, and \"mirror_state\" names that round. The command\n" +
			"resumes after any interruption. A scoped role gets the rows of its scopes. PostgreSQL's password can come from\n" +
			"PGPASSWORD or ~/.pgpass, which keeps it out of the list of processes.",
		Example: "  maren mirror claims --database sqlite:claims.db --once\n  maren mirror claims --database postgres://reports@db.example/claims --history",
		Args:    RequireArguments(1),
	}
	var config mirror.Config
	flags := command.Flags()
	address := flags.String("database", "", "`address` of the database: sqlite:FILE or postgres://USER@HOST/DATABASE")
	flags.BoolVar(&config.StopsAtTip, "once", false, "stop at the newest round")
	flags.BoolVar(&config.KeepsHistory, "history", false, "also keep every version of each row in \"entry_history\", even of an erased row")
	flags.BoolVar(&config.ForcesSnapshot, "new-snapshot", false, "discard the stored cursor, for example after the account's scopes have changed")
	flags.DurationVar(&config.IdleTimeout, TimeoutFlagName, 2*time.Minute, idleTimeoutUsage+"; without --once, the default is no limit")
	runWithClient(command, func(arguments []string, networkClient *client.Client, key *protocol.PrivateKey) (err error) {
		if config.Database, err = mirror.ParseDatabase(*address); err != nil {
			return fmt.Errorf("--database: %w", err)
		}
		opened, err := OpenHome(command)
		if err != nil {
			return err
		}
		config.Client, config.Key, config.ChainID, config.Runtime = networkClient, key, opened.Genesis.ChainId, arguments[0]
		config.Logger = NewLogger(command)
		if !config.StopsAtTip && !flags.Changed(TimeoutFlagName) {
			config.IdleTimeout = 0
		}
		networkClient.RaiseHighestRound(config.Runtime, getRecordedRound(command, config.Runtime))
		report, err := mirror.Run(command.Context(), config)
		switch {
		case errors.Is(err, client.ErrInvalidCursor) && !errors.Is(err, mirror.ErrUnsuitableDatabase):
			return fmt.Errorf("%w; --new-snapshot replaces the table's rows", err)
		case err != nil && (config.StopsAtTip || command.Context().Err() == nil):
			return err
		}
		recordRound(command, config.Runtime, report.Round)
		return printJSON(command, report)
	})
	return AddJSONFlag(command)
}
