package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// selectBaseRegistration returns the settings that "node update" keeps unless a flag changes them. They never come from another
// directory's registration, which has that directory's addresses. pending may be nil. ownKeys holds the current and the staged keys.
func selectBaseRegistration(command *cobra.Command, current, pending *pb.NodeRegistration, ownKeys ...ledger.NodeKeys) (*pb.NodeRegistration, error) {
	if pending != nil {
		if _, foreignCount := ledger.CountKeys(pending, ownKeys...); foreignCount == 0 {
			return pending, nil
		}
		command.PrintErrf("maren: this request replaces a pending registration with other keys and address=%q\n", pending.Address)
	}
	if ownCount, _ := ledger.CountKeys(current, ownKeys...); ownCount == 0 {
		flags := []string{"address", "runtimes"}
		if current.Validator != nil {
			flags[1] = "consensus-address"
		}
		if slices.ContainsFunc(flags, func(name string) bool { return !command.Flags().Changed(name) }) {
			return nil, fmt.Errorf("node=%q is registered at address=%q with none of this directory's keys: give --%s and --%s",
				current.Name, current.Address, flags[0], flags[1])
		}
	}
	base := proto.CloneOf(current)
	base.Sequence = cmp.Or(pending, current).Sequence
	return base, nil
}
