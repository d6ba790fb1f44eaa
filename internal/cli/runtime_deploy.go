package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/storage/backup"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	builtinFlagName  = "builtin"
	rolloutTimeout   = 5 * time.Minute
	proposalLifetime = 14 * 24 * time.Hour
	rolloutHelp      = `PATH is a Go project or a .wasm file, by default the current directory.

On a devnet, the command votes for all operators. Elsewhere it writes a proposal for
"maren governance vote"; run it again once that is enacted, to upload the files.`
)

// rollout puts a module in force. Every step can be repeated, so a second run resumes the first.
type rollout struct {
	command *cobra.Command
	home    *home.Home
	ledger  *ledgerclient.Client
	// state is what the proposal is written from.
	state      *governance.State
	name       string
	sourcePath string
	// A deployment has builtin instead of code and hash.
	builtin      string
	code         []byte
	hash         protocol.Hash
	initialState *backup.InitialState
}

func newRuntimeDeployCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "deploy [PATH]",
		Short: "Create a runtime from a module or a builtin application, with the home's account as its admin",
		Example: "  maren runtime deploy visits\n  maren runtime deploy visits.wasm --name visits-2 --committee 9+6\n" +
			"  maren runtime deploy --builtin claims --name claims-2019 --initial-state claims.state",
	}
	var committee governance.CommitteeSize
	command.Flags().Func("committee", "seats as `primary+backup` (default: as the first runtime of the genesis, with at least a third of the hosts as primaries)", committee.Set)
	hosts := command.Flags().StringSlice("hosts", nil, "the `members` that may host the runtime (default all)")
	command.Flags().String(builtinFlagName, "", "run this builtin `application` instead of PATH")
	quotaBytes := command.Flags().Int64("state-quota", 0, "the `bytes` that the runtime's rows may take (default 160 GB)")
	retention := command.Flags().Duration("retention", 0, "how long hosts keep history, after which they erase it (default 168h)")
	archiveHosts := command.Flags().StringSlice("archive-hosts", nil, "the `members` that keep the history for ever")
	stateFlags := addInitialStateFlags(command)
	return addRollout(command, func(r *rollout, registry *protocol.Registry) error {
		if err := stateFlags.openState(r); err != nil {
			return err
		}
		if existing := registry.Runtimes[r.name]; existing == nil {
			descriptor, err := stateFlags.describeSuccessor(r)
			if err != nil {
				return err
			}
			if len(*hosts) > 0 {
				descriptor.Hosts = *hosts
			} else if len(descriptor.Hosts) == 0 {
				descriptor.Hosts = slices.Sorted(maps.Keys(registry.Operators))
			}
			hostCount := len(descriptor.Hosts)
			if descriptor.ReplacedRuntime != nil {
				committee = cmp.Or(committee, governance.GetCommitteeSize(descriptor).RaiseForHosts(hostCount))
			} else if first := r.home.Genesis.Runtimes; len(first) > 0 {
				committee = cmp.Or(committee, governance.GetCommitteeSize(first[0]).RaiseForHosts(hostCount))
			}
			if committee.Primary == 0 || committee.Primary > hostCount {
				return fmt.Errorf("--committee=%s needs from 1 to host_count=%d primaries", committee, hostCount)
			}
			descriptor.Name, descriptor.Admins = r.name, [][]byte{r.home.GetDefaultAccountKey().PublicBytes()}
			descriptor.PrimarySize, descriptor.BackupSize = uint32(committee.Primary), uint32(committee.Backup)
			descriptor.MaxBatchTransactions = cmp.Or(descriptor.MaxBatchTransactions, protocol.DefaultBatchTransactions)
			descriptor.MaxBatchBytes = cmp.Or(descriptor.MaxBatchBytes, protocol.DefaultBatchBytes)
			descriptor.StateQuotaBytes = cmp.Or(*quotaBytes, descriptor.StateQuotaBytes)
			protocol.SetNetworkVersions(r.setCode(descriptor), r.state.Summary)
			descriptor.RetentionMs = cmp.Or(retention.Milliseconds(), descriptor.RetentionMs)
			if len(*archiveHosts) > 0 {
				descriptor.ArchiveHosts = *archiveHosts
			}
			if *retention != 0 || len(*archiveHosts) > 0 {
				descriptor.AllowsLongerRetention = false
			}
			protocol.SetDefaultRetention(descriptor)
			if err := r.setInitialState(descriptor); err != nil {
				return err
			}
			if err := r.enactAction(&pb.GovernanceAction{Kind: &pb.GovernanceAction_CreateRuntime{CreateRuntime: descriptor}}); err != nil {
				return err
			}
		} else if err := r.checkDeployedState(existing); err != nil {
			return err
		} else if err := r.checkDeployedCode(command.Context(), existing); err != nil {
			return err
		}
		return getTestTools(command).OfferRuntime(r.command.Context(), r.home, r.ledger, r.name)
	})
}

// errOtherCodeEnacted fails a command only after its upload.
var errOtherCodeEnacted = errors.New("the module is uploaded, but other code is enacted and will replace it")

// checkDeployedCode also allows an upload of the code in force and the sealed code, which the hosts may have lost.
func (r *rollout) checkDeployedCode(ctx context.Context, existing *pb.RuntimeDescriptor) error {
	if hasSameCode(existing, r.setCode(&pb.RuntimeDescriptor{})) {
		return nil
	}
	sealed, err := ledger.ReadSealedDescriptors(ctx, r.ledger, r.name)
	switch {
	case err != nil:
		return err
	case !r.hash.Equal(sealed.Current.GetWasmHash()) && !r.hash.Equal(sealed.Next.GetWasmHash()):
		return fmt.Errorf(`runtime=%s exists with other code: use "maren runtime upgrade", or another --name`, r.name)
	case existing.Retired:
		return nil
	}
	return fmt.Errorf(`runtime=%s: %w; to keep this module, use "maren runtime upgrade"`, r.name, errOtherCodeEnacted)
}

func newRuntimeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "upgrade [PATH]",
		Short:   "Replace a runtime's code at an epoch boundary, keeping its state",
		Example: "  maren runtime upgrade visits",
	}
	checkFlags := addUpgradeCheckFlags(command)
	return addRollout(command, func(r *rollout, registry *protocol.Registry) error {
		existing := registry.Runtimes[r.name]
		if existing == nil {
			return fmt.Errorf(`runtime=%s does not exist: use "maren runtime deploy", or another --name`, r.name)
		}
		descriptor := r.setCode(proto.CloneOf(existing))
		governance.UpgradeDescriptor(descriptor, r.state.Summary, len(existing.Hosts))
		check := upgradeCheck{upgradeCheckFlags: checkFlags, ledger: r.ledger, registry: registry, runtime: r.name}
		var err error
		switch {
		case checkFlags.allowsDataLoss:
		case r.hash.Equal(existing.GetWasmHash()):
			err = check.checkEnactedModule(r.code)
		default:
			err = check.checkModule(r.sourcePath, r.code)
		}
		if err != nil {
			return fmt.Errorf("runtime=%s is unchanged: %w", r.name, err)
		}
		if proto.Equal(descriptor, existing) {
			return nil
		}
		descriptor.Hosts = nil // Keeps those in force when the proposal is enacted.
		return r.enactAction(&pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}})
	})
}

// addRollout runs register, which makes the registry name the module, between the common steps.
func addRollout(command *cobra.Command, register func(*rollout, *protocol.Registry) error) *cobra.Command {
	command.Long, command.Args = command.Short+".\n\n"+rolloutHelp, cobra.MaximumNArgs(1)
	name := command.Flags().String("name", "", "the runtime's `name` (default: the last element of PATH)")
	wait := command.Flags().Bool("wait", true, "return only once the code is in force, which can take two epochs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		r, err := openRollout(command, arguments, *name)
		if err != nil {
			return err
		}
		defer r.Close()
		if r.state, err = governance.FetchState(ctx, r.ledger, governance.NoProposals); err != nil {
			return err
		}
		r.printReadAccess()
		registerErr := register(r, r.state.Registry)
		if errors.Is(registerErr, errVotesPending) {
			return nil
		} else if registerErr != nil && !errors.Is(registerErr, errOtherCodeEnacted) {
			return registerErr
		}
		if err := cmp.Or(r.uploadModule(), registerErr); err != nil {
			return err
		}
		if r.builtin == "" {
			fmt.Fprintf(command.ErrOrStderr(), "Uploaded wasm_hash=%s. It takes effect at an epoch boundary.\n", r.hash)
		}
		if err := r.uploadInitialState(); err != nil || !*wait {
			return err
		}
		code := r.setCode(&pb.RuntimeDescriptor{})
		epoch, err := modules.WaitUntilInForce(ctx, r.ledger, r.name, code.GetWasmHash())
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Runtime %s runs %s in epoch %d.\n", r.name, governance.DescribeCode(code), epoch)
		}
		return err
	}
	return AddTimeoutFlag(command, rolloutTimeout)
}

func openRollout(command *cobra.Command, arguments []string, name string) (_ *rollout, err error) {
	r := &rollout{command: command, sourcePath: getSourcePath(arguments)}
	r.builtin, _ = command.Flags().GetString(builtinFlagName) // An upgrade lacks the flag.
	defaultName := r.builtin
	switch {
	case r.builtin == "":
		defaultName, err = deriveRuntimeName(r.sourcePath)
	case len(arguments) > 0:
		err = errors.New("expected either PATH or --builtin")
	}
	r.name = cmp.Or(name, defaultName)
	if err := cmp.Or(err, protocol.ValidateName("--name", r.name)); err != nil {
		return nil, err
	}
	if r.builtin == "" {
		r.code, err = loadModule(command.Context(), r.sourcePath)
	} else {
		_, err = schema.LoadBuiltin(r.builtin)
	}
	if err != nil {
		return nil, err
	}
	opened, err := OpenHome(command)
	if err != nil {
		return nil, err
	}
	r.home, r.hash = opened, protocol.NewChain(opened.Genesis.ChainId).Hash(protocol.DomainWasm, r.code)
	r.ledger, err = ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	return r, err
}

func (r *rollout) Close() {
	r.ledger.Close()
	if r.initialState != nil {
		_ = r.initialState.Close() // The file is only read.
	}
}

func (r *rollout) uploadModule() error {
	if r.builtin != "" {
		return nil
	}
	return modules.Upload(r.command.Context(), r.ledger, r.name, r.code)
}

// supportsVersions is false under protocol 1, which refuses a descriptor that names versions.
func (r *rollout) supportsVersions() bool { return r.state.Summary.GetProtocolVersion() > 1 }

func (r *rollout) setCode(descriptor *pb.RuntimeDescriptor) *pb.RuntimeDescriptor {
	descriptor.Code = &pb.RuntimeDescriptor_WasmHash{WasmHash: r.hash[:]}
	if r.builtin != "" {
		descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: r.builtin}
	}
	return descriptor
}

var errVotesPending = errors.New("the proposal needs the members' votes")

func (r *rollout) enactAction(action *pb.GovernanceAction) error {
	description := r.command.Name() + " runtime " + r.name
	if _, err := governance.Enact(r.command.Context(), r.ledger, r.home.Keyring, description, action); !errors.Is(err, governance.ErrTooFewKeys) {
		return err
	}
	path := r.name + "-proposal.json"
	proposal := &pb.GovernanceProposal{
		Description: description, ExpiryUnixMs: time.Now().Add(proposalLifetime).UnixMilli(),
		Actions: []*pb.GovernanceAction{action}, BaseRegistryVersion: r.state.GetBaseVersion(),
	}
	if err := governance.WriteDocument(path, r.home.Genesis.ChainId, &pb.Document{Kind: &pb.Document_Proposal{Proposal: proposal}}); err != nil {
		return err
	}
	printLines(r.command, governance.DescribeProposal(r.ledger.LightClient().Chain(), proposal)...)
	printLines(r.command, fmt.Sprintf("Members approve this with \"maren governance vote %s\". Once it is enacted, repeat this command to upload the files.", path))
	return errVotesPending
}
