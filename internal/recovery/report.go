package recovery

import (
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/validator"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ReportOptions concerns only validators.
type ReportOptions struct {
	// SnapshotPath, if set, gets the validator's ledger state and its latest blocks, unless it has no block.
	SnapshotPath string
	// Requested is the directory's latest request, or nil.
	Requested *pb.NodeRegistration
	// UpdateRegistration, if set, may change the addresses.
	UpdateRegistration func(*pb.NodeRegistration) error
}

// Report is a node's unsigned report.
type Report struct {
	*pb.RecoveryReport
	ChainID string
	// Damage is the cause for which a validator's report does not count towards the threshold, or nil.
	Damage error
}

// BuildReport returns the report of the node directory at path. A validator must not be running, and never
// signs with its present consensus keys again. A compute node is only read.
func BuildReport(path string, options ReportOptions) (Report, error) {
	config, configErr := nodedir.ReadConfig(path)
	genesis, genesisErr := configfile.ReadGenesis(nodedir.GetGenesisPath(path))
	if err := errors.Join(configErr, genesisErr); err != nil {
		return Report{}, err
	}
	report := Report{RecoveryReport: &pb.RecoveryReport{Node: config.Name}, ChainID: genesis.ChainId}
	registry, err := protocol.NewBootstrapRegistry(nodedir.AddEntryPoints(path, genesis))
	if err != nil {
		return Report{}, err
	}
	registered := registry.Nodes[config.Name].GetRegistration()
	switch {
	case registered.GetValidator() != nil || nodedir.HoldsValidator(path):
		err = report.stopValidator(path, registered, options)
	case options.SnapshotPath != "":
		err = fmt.Errorf("node=%s is a compute node, and only a validator has a snapshot", config.Name)
	default:
		report.HighestBlock, err = compute.ReadHighestBlock(nodedir.GetDataPath(path))
	}
	return report, err
}

// stopValidator takes the newest registration that the directory has seen in force, or nil.
func (r *Report) stopValidator(path string, registered *pb.NodeRegistration, options ReportOptions) (err error) {
	registration, err := selectRegistration(r.Node, registered, options)
	if err := errors.Join(err, nodedir.CheckOwner(path)); err != nil {
		return err
	}
	if awaitsFirstBlock(path) {
		return fmt.Errorf("node=%s has installed a recovery, and no second one is possible before the new validators have made a block: start it", r.Node)
	}
	directory, err := nodedir.StopSigning(path)
	if err != nil {
		return fmt.Errorf("stop node=%s: %w", r.Node, err)
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	r.Registration = ledger.RequestRegistration(protocol.NewChain(r.ChainID), registration, directory.Keys)
	stopped, err := validator.OpenStopped(directory.Directory)
	if err != nil {
		return fmt.Errorf("%w; if the disk is damaged, move %s aside and report again", err, directory.DataPath)
	}
	defer func() { err = errors.Join(err, stopped.Close()) }()
	if r.HighestBlock, r.ReportedBlock, err = stopped.LoadHeldBlocks(); err != nil {
		return err
	}
	switch r.LockedBlock, err = stopped.LoadLockedBlock(); {
	case errors.Is(err, comet.ErrIncompleteRecord):
		r.Damage = err
	case err != nil:
		return err
	default:
		r.StoppedKeys = listStoppedKeys(directory, registered)
	}
	if options.SnapshotPath == "" || r.HighestBlock == nil {
		return nil
	}
	err = stopped.ReadChain(func(stored validator.StoredChain) error {
		return configfile.WriteStream(options.SnapshotPath, configfile.PublicMode, func(output io.Writer) error {
			return writeSnapshot(r.ChainID, stored, output)
		})
	})
	if err != nil {
		return fmt.Errorf("node=%s has no snapshot, so report without one: %w", r.Node, err)
	}
	return nil
}

// awaitsFirstBlock keeps a repeated report from deleting the keys without which an installed recovery never
// starts. It is false if the directory is unreadable, which the report then handles.
func awaitsFirstBlock(path string) bool {
	directory, err := nodedir.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = directory.Close() }() // It only releases the lock.
	stopped, err := validator.OpenStopped(directory)
	if err != nil {
		return false
	}
	defer func() { _ = stopped.Close() }() // The report opens the archive again.
	latest, _, err := stopped.LoadHeldBlocks()
	if err != nil || latest.GetRecovery() == nil {
		return false
	}
	locked, err := stopped.LoadLockedBlock()
	return err == nil && locked == nil
}

func selectRegistration(name string, registered *pb.NodeRegistration, options ReportOptions) (*pb.NodeRegistration, error) {
	if options.Requested.GetSequence() > registered.GetSequence() {
		registered = options.Requested
	}
	if registered.GetValidator() == nil {
		return nil, fmt.Errorf(`the directory holds no registration of node=%s: create another with "maren node init", and move data/ there`, name)
	}
	registration := proto.CloneOf(registered)
	if options.UpdateRegistration != nil {
		return registration, options.UpdateRegistration(registration)
	}
	registration.Sequence = ledger.ComputeNextSequence(registration.Sequence, time.Now())
	return registration, nil
}

// listStoppedKeys names the registered key if the directory has lost the secret one.
func listStoppedKeys(directory *nodedir.StoppedDirectory, registered *pb.NodeRegistration) (keys [][]byte) {
	for _, key := range directory.StoppedKeys {
		keys = append(keys, key[:])
	}
	if key := registered.GetValidator().GetConsensusKey(); keys == nil && key != nil {
		return [][]byte{key}
	}
	return keys
}

// DescribeReport returns one line.
func DescribeReport(report *pb.RecoveryReport) string {
	description := fmt.Sprintf("node=%.80q height=%d", report.Node, getHeight(report.HighestBlock))
	if report.Registration == nil {
		return description
	}
	return fmt.Sprintf("%s is_intact=%t is_locked=%t", description, len(report.StoppedKeys) > 0, report.LockedBlock != nil)
}

func getHeight(block *pb.SignedBlock) uint64 { return block.GetHeader().GetHeight() }
