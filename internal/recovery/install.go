package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/validator"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// derivedStateDirectoryName is under data/, on the file system of the state that it replaces.
const derivedStateDirectoryName = "recovered-state"

// InstallPlan lets the stopped validator in the directory at path continue after the plan's base. It changes
// nothing unless the signatures certify the plan and the validator holds no block that the plan discards.
// After an interruption or a success it may be repeated.
func InstallPlan(ctx context.Context, path string, plan *pb.RecoveryPlan, signatures []*pb.RecoverySignature, snapshotPath string) (err error) {
	if err := nodedir.CheckOwner(path); err != nil {
		return err
	}
	directory, err := nodedir.OpenStopped(path)
	if errors.Is(err, nodedir.ErrNotStopped) {
		return checkInstalled(path, plan)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	statePath := filepath.Join(directory.DataPath, derivedStateDirectoryName)
	if err := os.RemoveAll(statePath); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(statePath)) }()
	d, err := deriveRecovery(ctx, directory.Genesis, plan.Reports, snapshotPath, statePath)
	if err != nil {
		return err
	}
	if err := d.checkHash(plan); err != nil {
		return err
	}
	name := directory.Config.Name
	if !directory.Keys.MatchRegistration(d.recovered.registry.Nodes[name].GetRegistration()) {
		return fmt.Errorf(`the plan lacks the new keys of node=%s: once the chain runs, replace the directory with "maren node init", and have the members reinstate the node`, name)
	}
	stopped, err := validator.OpenStopped(directory.Directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopped.Close()) }()
	latest, reported, err := stopped.LoadHeldBlocks()
	if err := errors.Join(err, d.checkBlock(name, latest), d.checkBlock(name, reported)); err != nil {
		return err
	}
	installation, err := d.buildInstallation(signatures, statePath)
	if err != nil {
		return err
	}
	if err := stopped.Install(installation); err != nil {
		return err
	}
	return directory.EndRecovery()
}

// checkInstalled never installs again: the keys may have signed since, so the data must not return to the base.
func checkInstalled(path string, plan *pb.RecoveryPlan) error {
	keys, keysErr := nodedir.ReadKeys(path)
	reports, reportsErr := decodeReports(plan.Reports)
	if err := errors.Join(keysErr, reportsErr); err != nil {
		return err
	}
	hasKeys := func(report signedReport) bool {
		registration, err := governance.DecodeRegistration(report.Registration)
		return err == nil && keys.MatchRegistration(registration)
	}
	if slices.ContainsFunc(reports, hasKeys) {
		return nil
	}
	return fmt.Errorf("the plan has no report of %s, so there is nothing to install: start the node, and it follows the new validators", path)
}

func (d *derivation) buildInstallation(signatures []*pb.RecoverySignature, statePath string) (validator.Installation, error) {
	change, err := d.buildChange(signatures)
	if err != nil {
		return validator.Installation{}, err
	}
	d.executed[len(d.executed)-1].Signed = change.Block
	return validator.Installation{
		Restart: comet.Restart{
			Base: d.baseBlock, Certified: d.lightClient.BuildBlockEvidence(change.Block),
			ConsensusKeys: change.ConsensusKeys, StateRoot: protocol.Hash(d.certificate.StateRoot),
		},
		StatePath: statePath, Registry: d.recovered.registry, Changes: d.lightClient.ListValidatorSetChanges(), Blocks: d.executed,
	}, nil
}
